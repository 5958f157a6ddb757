package io.tidewater.postgres.install;

import io.tidewater.postgres.connection.SourceConnections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongConsumer;

/** The tables that cannot join the publication while another transaction has it locked. Thread-safe. */
public final class LateTables {
    private final Set<Long> tables = ConcurrentHashMap.newKeySet();
    private final BlockingQueue<Map.Entry<Long, LockQueue>> turns = new LinkedBlockingQueue<>();

    public void add(long table, LockQueue publication) {
        if (tables.add(table)) {
            turns.add(Map.entry(table, publication));
        }
    }

    public boolean contains(long table) {
        return tables.contains(table);
    }

    /** What they wait for a lock on, if there are any. */
    public Optional<String> lockWait() {
        return tables.isEmpty() ? Optional.empty() : Optional.of("the publication");
    }

    /** @param announce gets each table after its turn. If that failed, announcing it finds out why. */
    public void keepPublishing(SourceConnections links, LongConsumer announce) throws InterruptedException {
        while (true) {
            Map.Entry<Long, LockQueue> turn = turns.take();
            var _ = turn.getValue().pass(links, link -> Announcer.prepare(link, turn.getKey(), false));
            tables.remove(turn.getKey());
            announce.accept(turn.getKey());
        }
    }
}
