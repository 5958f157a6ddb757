package io.tidewater.postgres.install;

import io.tidewater.base.ClusterConfig;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.slot.SlotState;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * How near PostgreSQL is to refusing writes for the mirror's sake.
 *
 * @param backlog the log that the mirror has not confirmed, in bytes
 * @param used the log that counts against the nearer limit
 * @param room how much more may be written; negative past the bound
 * @param setByServer whether {@code max_slot_wal_keep_size} is the nearer limit
 * @param bytesPerSecond how fast log is being written
 */
public record LogBound(
        boolean guarded, long backlog, long used, long room, boolean setByServer, double bytesPerSecond) {
    private static final Duration SAMPLE = Duration.ofMillis(500);
    private static final double LONGEST_MINUTES = Duration.ofDays(7).toMinutes();

    /** Watches the log for a moment. Empty if there is no slot that holds any. */
    public static Optional<LogBound> measure(SourceConnection link) {
        if (!Installation.has(link, "log_room")) {
            return Optional.empty();
        }
        long start = link.environment().nanoTime();
        long before = SlotState.endOfLog(link);
        link.environment().sleep(SAMPLE);
        double rate =
                (SlotState.endOfLog(link) - before) * 1e9 / (link.environment().nanoTime() - start);
        return link
                .query(
                        """
                        SELECT (@mirror@.settings() -> 'guard')::boolean, backlog, least(by_setting, by_server), by_server < by_setting,
                          CASE WHEN by_server < by_setting THEN (SELECT pg_current_wal_lsn() - restart_lsn
                            FROM pg_replication_slots WHERE slot_name = '@mirror@')
                          ELSE (@mirror@.settings() ->> 'max_backlog')::bigint - by_setting END
                        FROM @mirror@.log_room()
                        """,
                        row -> new LogBound(
                                row.getBoolean(1),
                                row.getLong(2),
                                row.getLong(5),
                                row.getLong(3),
                                row.getBoolean(4),
                                rate))
                .stream()
                .findFirst();
    }

    /** Puts {@code source.guard} and {@code source.max_backlog} in force, which needs neither capture nor the store. */
    public static void record(SourceConnection link, ClusterConfig config) {
        if (Installation.has(link, "log_room")) {
            InstalledSettings wanted = InstalledSettings.of(config);
            link.update(
                    "SELECT @mirror@.keep('settings', @mirror@.settings() || jsonb_build_object('guard', ?::boolean, 'max_backlog', ?::bigint))"
                            + (Installation.has(link, "withdraw_headroom") ? " FROM @mirror@.withdraw_headroom()" : ""),
                    wanted.guard(),
                    wanted.maxBacklog());
        }
    }

    /** A sentence on what will bound the slot's log. */
    static String planned(SourceConnection link, ClusterConfig config) {
        InstalledSettings wanted = InstalledSettings.of(config);
        long kept = link.number("SELECT pg_size_bytes(current_setting('max_slot_wal_keep_size'))");
        if (!wanted.guard()) {
            return kept < 0
                    ? "Holds log until the mirror has it, without a bound, because source.guard is off."
                    : "Copies every table again if the mirror falls behind by max_slot_wal_keep_size (%s), because source.guard is off."
                            .formatted(size((double) kept));
        }
        boolean byServer = kept >= 0 && kept / 2 < wanted.maxBacklog();
        return ("Refuses your application's writes to mirrored tables, with the error 53000, whenever the mirror is behind or stopped for so long that the log it holds grows past %s (%s, from any database of this server). "
                        + "A trigger on each table does that, even while Tidewater is down, so that the disk does not fill. To allow more, raise %s; to never refuse, set source.guard=off.")
                .formatted(
                        byServer ? "half of max_slot_wal_keep_size" : "source.max_backlog",
                        size((double) (byServer ? kept / 2 : wanted.maxBacklog())),
                        byServer ? "max_slot_wal_keep_size in PostgreSQL" : "source.max_backlog");
    }

    /** The log that counts against {@code source.max_backlog}, in bytes. */
    public static long counted(SourceConnection link) {
        return link.number(
                "SELECT coalesce((SELECT (@mirror@.settings() ->> 'max_backlog')::bigint - by_setting FROM @mirror@.log_room()), 0)");
    }

    /** Whether the slot holds over a quarter of {@code source.max_backlog}. */
    public static boolean isFillingUp(SourceConnection link) {
        return link.test(
                "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '@mirror@' AND pg_current_wal_lsn() - restart_lsn > (@mirror@.settings() ->> 'max_backlog')::bigint / 4)");
    }

    public boolean refusesWrites() {
        return guarded && room < 0;
    }

    /** Past 1, writes are refused. */
    public double usedShare() {
        return (double) used / Math.max(1, used + room);
    }

    public List<String> describe() {
        if (!guarded) {
            return List.of("PostgreSQL holds %s of log for the mirror, without a bound, because source.guard is off."
                    .formatted(size((double) used)));
        }
        return List.of(
                room < 0
                        ? "PostgreSQL is refusing writes to mirrored tables until %s."
                                .formatted(
                                        2 * backlog > used + room
                                                ? "the mirror catches up"
                                                : "its oldest open transaction ends")
                        : "If the mirror stalls, PostgreSQL refuses writes to mirrored tables %s."
                                .formatted(whenReached()),
                "To raise the bound, %s. To lift it, `down` and `up --set source.guard=off`."
                        .formatted(
                                setByServer
                                        ? "raise max_slot_wal_keep_size, of which it is half"
                                        : "`down` and `up --set source.max_backlog=SIZE`"));
    }

    /** Words such as "after 2 GB more of log: 3.4 minutes at the present 10 MB/s". */
    public String whenReached() {
        long left = Math.max(0, room);
        double minutes = left == 0 ? 0 : left / bytesPerSecond / 60;
        return String.format(
                Locale.ROOT,
                "after %s more of log: %s minutes at the present %s/s",
                size((double) left),
                minutes > LONGEST_MINUTES
                        ? String.format(Locale.ROOT, "over %,.0f", LONGEST_MINUTES)
                        : String.format(Locale.ROOT, "%,.1f", minutes),
                size(bytesPerSecond));
    }

    static String size(double bytes) {
        int unit = bytes >= 1 << 30 ? 3 : bytes >= 1 << 20 ? 2 : 1;
        return String.format(Locale.ROOT, "%.1f %cB", bytes / (1 << (10 * unit)), " kMG".charAt(unit));
    }
}
