package io.tidewater.postgres.database;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** The schema, publication, triggers and slot that a mirror keeps in its database. {@code install.sql} has the details. */
public final class Installation {
    /** PostgreSQL's disk is not ours to measure, so {@code auto} means this much. */
    private static final long DEFAULT_MAX_BACKLOG = 32L << 30;

    /** A wait for an exclusive lock holds up the table's other users, so it is kept short and repeated. */
    static final String SHORT_LOCK_WAITS = "SET lock_timeout = '1s'";

    private Installation() {}

    public static long maxBacklog(ClusterConfig config) {
        return config.get(Settings.SOURCE_MAX_BACKLOG).orElse(DEFAULT_MAX_BACKLOG);
    }

    public static boolean exists(Link link) {
        return link.test("SELECT to_regclass('@mirror@.settings') IS NOT NULL");
    }

    /** Creates what is missing, except the slot, and records the settings. It touches none of the user's tables. */
    public static void install(Link link, ClusterConfig config) {
        link.run("BEGIN");
        installInTransaction(link, config);
        link.run("COMMIT");
    }

    static void installInTransaction(Link link, ClusterConfig config) {
        try {
            link.run("SET LOCAL tidewater.preparing = on");
            link.run(link.named(Resources.toString(Resources.getResource(Installation.class, "install.sql"), UTF_8)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        configure(link, config);
    }

    /** Records the settings, which take effect on each table when it is next prepared. */
    public static void configure(Link link, ClusterConfig config) {
        link.update(
                """
                WITH wanted(message_prefix, include_tables, exclude_tables, exclude_columns, guard_bytes)
                    AS (VALUES (?, ?, ?, ?, ?::bigint)),
                forgotten AS (DELETE FROM @mirror@.excluded_columns
                    WHERE (SELECT exclude_columns FROM wanted) <> (SELECT exclude_columns FROM @mirror@.settings))
                INSERT INTO @mirror@.settings SELECT true, * FROM wanted ON CONFLICT (only_row) DO UPDATE
                SET (message_prefix, include_tables, exclude_tables, exclude_columns, guard_bytes) = (SELECT * FROM wanted)
                """,
                Database.of(config).messagePrefix(),
                Patterns.tables(config.get(Settings.SOURCE_TABLES)),
                Patterns.tables(config.get(Settings.SOURCE_EXCLUDE_TABLES)),
                Patterns.columns(config.get(Settings.SOURCE_EXCLUDE_COLUMNS)),
                config.get(Settings.SOURCE_GUARD).equals("on") ? maxBacklog(config) : null);
    }

    /** The database's own tables, mirrored or not. */
    public static List<Long> tables(Link link) {
        return link.query("""
                SELECT oid::bigint FROM pg_class WHERE CASE WHEN relkind IN ('r', 'p') AND oid >= 16384
                  THEN @mirror@.obstacle(oid) IS DISTINCT FROM 'internal' END ORDER BY 1
                """, row -> row.getLong(1));
    }

    /**
     * Prepares the tables one by one, and then writes their descriptions to the log in one transaction.
     *
     * @param complete whether they are all tables, which the log is then told too
     */
    public static void announce(Link link, Collection<Long> tables, boolean complete, Consumer<String> onWait) {
        link.run(SHORT_LOCK_WAITS);
        for (long table : tables) {
            untilLocked(
                    () -> link.update("SELECT @mirror@.prepare(?::oid)", table),
                    () -> onWait.accept(link.one("SELECT ?::oid::regclass::text", row -> row.getString(1), table)));
        }
        untilLocked(
                () -> link.update(
                        """
                        SELECT CASE WHEN ? THEN @mirror@.emit('{"kind": "listed"}') END
                        FROM (SELECT count(@mirror@.announce(id::oid)) AS tables FROM unnest(?::bigint[]) id) announced
                        WHERE tables >= 0
                        """,
                        complete,
                        tables.stream().mapToLong(Long::longValue).toArray()),
                () -> onWait.accept("a table"));
    }

    /** Removes everything, and gives tables their former replica identity. Returns false if nothing was there. */
    public static boolean uninstall(Link link, Consumer<String> onWait) {
        boolean found = Slot.drop(link);
        if (!exists(link)) {
            return found;
        }
        link.run(SHORT_LOCK_WAITS);
        // Once no table is wanted, preparing one undoes all that was done to it.
        link.update("UPDATE @mirror@.settings SET include_tables = '^$'");
        announce(link, tables(link), false, onWait);
        untilLocked(() -> link.run(link.named("""
                        DO $$ BEGIN
                          DROP EVENT TRIGGER IF EXISTS @mirror@_ddl_command_start, @mirror@_ddl_command_end,
                            @mirror@_sql_drop, @mirror@_table_rewrite;
                          DROP PUBLICATION IF EXISTS @mirror@;
                          DROP SCHEMA @mirror@ CASCADE;
                        END $$
                        """)), () -> onWait.accept("Tidewater's own tables"));
        return true;
    }

    private static void untilLocked(Runnable attempt, Runnable onWait) {
        while (true) {
            try {
                attempt.run();
                return;
            } catch (DatabaseException e) {
                if (!e.isLockFailure()) {
                    throw e;
                }
                onWait.run();
                Environment.SYSTEM.sleep(Duration.ofSeconds(1));
            }
        }
    }
}
