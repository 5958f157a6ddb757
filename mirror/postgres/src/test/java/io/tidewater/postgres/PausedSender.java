package io.tidewater.postgres;

import io.tidewater.testkit.Eventually;
import java.util.ArrayList;
import java.util.List;

/** Lets PostgreSQL's sender fall behind the log, as on a busy server. */
final class PausedSender implements AutoCloseable {
    private final MirrorRig rig;
    private final List<String> senders = new ArrayList<>();

    /** It is stopped only while it waits, since it might otherwise hold a lock that every writer needs. */
    PausedSender(MirrorRig rig) {
        this.rig = rig;
        Eventually.until("the sender is paused", () -> {
            senders.clear();
            senders.addAll(idleSenders());
            signal("STOP");
            if (!senders.isEmpty() && idleSenders().equals(senders)) {
                return true;
            }
            signal("CONT");
            return false;
        });
    }

    private List<String> idleSenders() {
        return rig.query("""
                SELECT pid FROM pg_stat_activity
                WHERE datname = current_database() AND lower(wait_event) = 'walsenderwaitforwal'""");
    }

    private void signal(String name) {
        senders.forEach(
                pid -> rig.sql("COPY (SELECT WHERE false) TO PROGRAM 'kill -%s %s || true'".formatted(name, pid)));
    }

    @Override
    public void close() {
        signal("CONT");
    }
}
