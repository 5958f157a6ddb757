package io.tidewater.postgres.history;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Installation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Holds back what a failover would lose. Decoding brings a commit as soon as the primary has it, so nothing is published
 * until the standbys have it too: those of {@code synchronous_standby_names} and of {@code synchronized_standby_slots}.
 */
public final class Standbys implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration NOTABLE_WAIT = Duration.ofSeconds(2);

    /** PostgreSQL waits for its standbys only if a transaction has an id and has written to the log. */
    private static final String SYNCHRONOUS_COMMIT = """
            SELECT set_config('synchronous_commit', 'on', true), pg_current_xact_id(), pg_logical_emit_message(false, '', '')""";

    private static final String SLOTS_BEHIND = """
            SELECT name[1] FROM regexp_matches(lower(current_setting('synchronized_standby_slots', true)), '\\w+', 'g') name
            WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = name[1] AND restart_lsn - '0/0' >= ?)""";

    private record Wait(String standby, long sinceNanos) {}

    private final Environment environment;
    private final SourceConnections links;
    private volatile @Nullable SourceConnection link;
    private volatile @Nullable Wait wait;
    private long safeThrough;

    public Standbys(SourceDatabase database) {
        this.environment = database.environment();
        this.links = new SourceConnections(database);
    }

    /** It never connects again, since another server's standbys say nothing about this log. */
    public void connect() {
        link = links.connect();
    }

    /** Returns once the standbys have the log up to a place that the primary has flushed. Any thread may call it. */
    public synchronized void await(long place) {
        if (place <= safeThrough) {
            return;
        }
        SourceConnection primary = requireNonNull(link);
        long start = environment.nanoTime();
        try {
            // A commit of our own needs no right to read pg_stat_replication, and leaves quorums to PostgreSQL.
            while (primary.test("SELECT current_setting('synchronous_standby_names') <> ''")) {
                wait = new Wait("the synchronous standby", start);
                if (primary.runsWithoutWarning(SYNCHRONOUS_COMMIT)) { // A cancelled wait only warns.
                    break;
                }
            }
            for (List<String> behind = slotsBehind(primary, place);
                    !behind.isEmpty();
                    behind = slotsBehind(primary, place)) {
                wait = new Wait("the standby of the slot " + behind.getFirst(), start);
                environment.sleep(POLL);
            }
            // Only now is every commit up to the place visible, and with it any that disabled an event trigger.
            if (!Installation.isIntact(primary)) {
                throw new UserError("Tidewater's event triggers or publication were changed.");
            }
            safeThrough = place;
        } finally {
            wait = null;
        }
    }

    /** The slots of {@code synchronized_standby_slots} that lack the log up to this place. */
    public static List<String> slotsBehind(SourceConnection primary, long place) {
        return primary.query(SLOTS_BEHIND, row -> row.getString(1), place);
    }

    /** A sentence on a wait that has lasted. Any thread may ask. */
    public Optional<String> problem() {
        return Optional.ofNullable(wait)
                .filter(it -> environment.nanoTime() - it.sinceNanos() > NOTABLE_WAIT.toNanos())
                .map(it -> "Capture is waiting for %s, which lacks the newest commits. A failover would lose them."
                        .formatted(it.standby()));
    }

    @Override
    public void close() {
        SourceConnection primary = link;
        if (primary != null && wait != null) {
            primary.cancelAndClose();
        }
        links.close();
    }
}
