package io.tidewater.cluster.portal;

import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.util.List;

/** A physical replica of the primary. */
record Standby(TestPostgres postgres) implements Server {
    static Standby start(Primary primary, Cores cores, int gigabytes) {
        TestPostgres postgres =
                primary.postgres().baseBackup("--write-recovery-conf", "--create-slot", "--slot=standby");
        postgres.configure(
                "shared_buffers = " + gigabytes * 512 + "MB",
                "hot_standby_feedback = on",
                "max_parallel_workers = " + cores.count());
        postgres.start();
        cores.confine(postgres.process());
        postgres.process().children().forEach(cores::confine);
        return new Standby(postgres);
    }

    @Override
    public Address address() {
        return Address.of(postgres);
    }

    @Override
    public ProcessHandle process() {
        return postgres.process();
    }

    @Override
    public List<ProcessHandle> supporters() {
        return List.of();
    }

    @Override
    public void close() throws IOException {
        postgres.close();
    }
}
