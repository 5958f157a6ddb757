package io.tidewater.postgres.install;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Json;
import io.tidewater.base.RetryPolicy;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.PeerLock;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.slot.SlotLease;
import io.tidewater.postgres.slot.SlotState;
import io.tidewater.table.schema.Attributes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The schema, publication, triggers and slot that a mirror keeps in its database. The scripts have the details. */
public final class Installation {
    /** A wait for a strong lock holds up the table's other users, so it is kept short and repeated. */
    private static final Duration SHORT_LOCK_WAIT = Duration.ofMillis(400);

    static final String SHORT_LOCK_WAITS = "SET lock_timeout = " + SHORT_LOCK_WAIT.toMillis();

    static final Duration REST_AFTER_LOCK_WAIT = Duration.ofSeconds(1);

    /** Longer than a frozen node keeps its {@link SlotLease}. */
    private static final RetryPolicy UNTIL_CAPTURE_HAS_GONE =
            RetryPolicy.every(Duration.ofMillis(100)).atMost(70);

    private static final String OWN_TABLES = "Tidewater's own tables";

    /** The schema's comment from the start of an uninstall until the next install. */
    private static final String LEAVING = "Tidewater, being uninstalled";

    /** In the order in which they are run. Running them again changes nothing. */
    private static final List<String> SCRIPTS = List.of(
            "schema",
            "receipts",
            "log",
            "guard",
            "notes",
            "exclusions",
            "memory",
            "scope",
            "materialized",
            "publication",
            "identity",
            "prepare",
            "generated",
            "partitions",
            "describe",
            "announce",
            "outline",
            "truncations",
            "views",
            "access",
            "functions",
            "before-ddl",
            "privileges",
            "ddl");

    private Installation() {}

    public static long maxBacklog(ClusterConfig config) {
        return InstalledSettings.of(config).maxBacklog();
    }

    public static boolean exists(SourceConnection link) {
        return link.test("SELECT to_regnamespace('@mirror@') IS NOT NULL");
    }

    /** Whether the event triggers and the publication have stayed as they were installed. */
    public static boolean isIntact(SourceConnection link) {
        return has(link, "is_intact") && link.test("SELECT @mirror@.is_intact()");
    }

    /** Names the database. Its oids hold for as long as this stays the same. */
    public static String databaseIdentity(SourceConnection link) {
        return link.one(
                "SELECT system_identifier || '/' || oid FROM pg_control_system(), pg_database WHERE datname = current_database()",
                row -> row.getString(1));
    }

    public static boolean has(SourceConnection link, String function) {
        return link.test("SELECT to_regproc('@mirror@.' || ?) IS NOT NULL", function);
    }

    /**
     * Creates or repairs everything except the slot, and records the settings. A slot whose log may lack changes is
     * dropped, so that capture copies every table again.
     */
    public static void install(SourceConnection link, ClusterConfig config) {
        install(link, config, () -> {}, () -> {});
    }

    /** @param check and {@code last} run in its transaction */
    static void install(SourceConnection link, ClusterConfig config, Runnable check, Runnable last) {
        inTransaction(link, () -> {
            Ownership.claim(link);
            check.run();
            boolean logIsWhole = has(link, "settings") ? isIntact(link) : FormerInstallation.hasLoggedAll(link);
            installInTransaction(link, config);
            if (!logIsWhole) {
                // They may be those of a dump. pg-safeupdate demands the WHERE.
                link.update("DELETE FROM @mirror@.receipts WHERE true");
                SlotState.drop(link);
            }
            last.run();
        });
    }

    /**
     * Records the settings, and installs again what a restore, an unfinished uninstall or another version of Tidewater or of
     * PostgreSQL has left. Event triggers that someone has disabled or dropped stay so.
     *
     * @param earlier the choice of tables and columns that the mirror has recorded
     * @param check may refuse, and runs once nobody else can record settings
     */
    public static void update(SourceConnection link, ClusterConfig config, Attributes earlier, Runnable check) {
        if (!hasEventTriggers(link) && !isLeaving(link)) {
            return;
        }
        if (Exclusions.areSet(config) && isLeaving(link)) {
            throw PartingRecord.awaitsInstall();
        }
        InstalledSettings.requireMatches(link, config, earlier);
        if (hasLabel(link, label(link)) && isIntact(link)) {
            inTransaction(link, () -> {
                check.run();
                configure(link, config);
            });
        } else {
            install(link, config, check, () -> {});
        }
    }

    static boolean hasEventTriggers(SourceConnection link) {
        return link.test(
                "SELECT count(*) = 4 FROM pg_event_trigger WHERE starts_with(evtname, '@mirror@') AND evtenabled = 'A'");
    }

    static void installInTransaction(SourceConnection link, ClusterConfig config) {
        installFunctions(link, () -> configure(link, config));
        link.run(link.named(script("event-triggers")));
        setLabel(link, label(link));
    }

    static boolean isLeaving(SourceConnection link) {
        return hasLabel(link, LEAVING);
    }

    private static boolean hasLabel(SourceConnection link, String label) {
        return link.test("SELECT obj_description('@mirror@'::regnamespace, 'pg_namespace') = ?", label);
    }

    private static void setLabel(SourceConnection link, String label) {
        link.run(link.named("COMMENT ON SCHEMA @mirror@ IS '%s'".formatted(label)));
    }

    private static void installFunctions(SourceConnection link, Runnable configure) {
        boolean former = FormerInstallation.exists(link) && !has(link, "settings");
        if (former) {
            link.run("SET LOCAL tidewater.preparing = on");
        }
        Dependents.noteInstalled(link, () -> {
            link.run(link.named(script()));
            configure.run();
        });
        if (former) {
            link.run(link.named(script("upgrade")));
        }
    }

    private static void configure(SourceConnection link, ClusterConfig config) {
        ChoiceHistory.inDatabase(link).refuseOldFile(config);
        InstalledSettings.of(config).record(link);
        link.update("SELECT @mirror@.keep_prefix(?)", SourceDatabase.of(config).messagePrefix());
        link.update("SELECT @mirror@.fit_privileges()");
    }

    private static void inTransaction(SourceConnection link, Runnable work) {
        inTransaction(link, () -> {}, work);
    }

    /** One at a time, since a command and capture may both be at work. */
    private static void inTransaction(SourceConnection link, Runnable onWait, Runnable work) {
        untilLocked(
                link,
                () -> {
                    link.run("BEGIN");
                    try {
                        lockOutOthers(link);
                        link.run(SHORT_LOCK_WAITS);
                        work.run();
                    } catch (UserError e) {
                        link.run("ROLLBACK");
                        throw e;
                    }
                    link.run("SET lock_timeout = 0; COMMIT");
                },
                onWait);
    }

    /**
     * Releases up to 0.5.0 lock {@code commit_hook} in place of {@code install_lock}. An {@code ANALYZE} that holds that
     * table keeps them out, and is not waited for. Unlike them, it also holds other tables of the schema.
     */
    private static void lockOutOthers(SourceConnection link) {
        if (link.test("""
                SELECT to_regclass('@mirror@.commit_hook') IS NOT NULL AND NOT EXISTS (
                  SELECT FROM pg_locks JOIN pg_database d ON d.oid = database
                  WHERE datname = current_database() AND granted AND mode = 'ShareUpdateExclusiveLock'
                    AND relation IN (to_regclass('@mirror@.commit_hook'), to_regclass('@mirror@.at_commit'))
                  GROUP BY virtualtransaction HAVING count(*) = 2)""")) {
            link.run(link.named(SHORT_LOCK_WAITS + "; LOCK TABLE @mirror@.commit_hook IN SHARE UPDATE EXCLUSIVE MODE"));
        }
        if (link.test("SELECT to_regclass('@mirror@.install_lock') IS NOT NULL")) {
            link.run(link.named(
                    "SET lock_timeout = 0; LOCK TABLE @mirror@.install_lock IN SHARE UPDATE EXCLUSIVE MODE"));
        }
    }

    /** What an install runs, for review. It has no secret, and needs no connection. */
    public static String printed(ClusterConfig config) {
        return (resource("preface.sql")
                        + script()
                        + "SELECT @mirror@.reset_headroom(), @mirror@.configure('%s');\n"
                                .formatted(
                                        Json.text(InstalledSettings.of(config)).replace("'", "''"))
                        + "SELECT @mirror@.keep_prefix('a secret of the cluster'), @mirror@.fit_privileges();\n"
                        + script("event-triggers"))
                .replace("@mirror@", SourceDatabase.of(config).name());
    }

    static String script() {
        return SCRIPTS.stream().map(Installation::script).collect(Collectors.joining());
    }

    private static String script(String name) {
        return resource(name + ".sql");
    }

    static String resource(String name) {
        try {
            return Resources.toString(Resources.getResource(Installation.class, name), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String label(SourceConnection link) {
        return "Tidewater, script %s for PostgreSQL %d"
                .formatted(
                        Hashing.crc32c().hashString(script(), UTF_8),
                        link.number("SELECT current_setting('server_version_num')::int / 10000"));
    }

    /** By table, a sentence on each that would be mirrored but for missing privileges, or the harm that it would do. */
    public static Map<Long, String> outOfReach(SourceConnection link) {
        return link.query("""
                        SELECT root::bigint, format('%s is %s.', root::regclass, obstacle) FROM (
                          SELECT DISTINCT coalesce(pg_partition_root(oid), oid) FROM pg_class
                          WHERE CASE WHEN relkind IN ('r', 'p') AND oid >= 16384 THEN EXISTS (SELECT FROM @mirror@.missing_grants(oid))
                            OR (NOT relispartition AND (@mirror@.identity_clash(oid) IS NOT NULL OR @mirror@.has_virtual_column(oid))) END
                        ) tables(root), @mirror@.obstacle(root) obstacle WHERE obstacle ~ '^(out of reach|in need)'
                        """, row -> Map.entry(row.getLong(1), row.getString(2))).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first, TreeMap::new));
    }

    /** The materialized views that would be mirrored but for missing privileges. That is no fault, since their tables are. */
    public static Set<Long> viewsOutOfReach(SourceConnection link) {
        return Set.copyOf(link.query("""
                SELECT oid::bigint FROM pg_class
                WHERE CASE WHEN relkind = 'm' AND oid >= 16384 THEN EXISTS (SELECT FROM @mirror@.missing_grants(oid)) END
                """, row -> row.getLong(1)));
    }

    /** The tables that lack their place in the publication or their guard, or still have a guard that they do not need. */
    public static List<Long> unpublished(SourceConnection link) {
        return link.query("""
                SELECT DISTINCT root::bigint FROM pg_class c, coalesce(pg_partition_root(c.oid), c.oid) root,
                  LATERAL (SELECT EXISTS (SELECT FROM @mirror@.guards(c.oid) WHERE tgenabled = 'A')) g(guarded)
                WHERE CASE WHEN relkind NOT IN ('r', 'p') OR relpersistence = 't' OR c.oid < 16384 THEN false
                  WHEN NOT @mirror@.is_published(c.oid) THEN @mirror@.obstacle(root) IS NULL OR (guarded AND @mirror@.owns(c.oid))
                  WHEN (@mirror@.settings() -> 'guard')::boolean AND NOT guarded THEN @mirror@.obstacle(root) IS NULL END
                """, row -> row.getLong(1));
    }

    /** The database's own tables, mirrored or not. */
    public static List<Long> tables(SourceConnection link) {
        return link.query("""
                SELECT oid::bigint FROM pg_class WHERE CASE WHEN relkind IN ('r', 'p', 'm') AND oid >= 16384
                  THEN @mirror@.obstacle(oid) IS DISTINCT FROM 'internal' END ORDER BY 1
                """, row -> row.getLong(1));
    }

    /** Tells the log that every table has been announced. */
    public static void endListing(SourceConnection link, Consumer<String> onWait) {
        link.update("SELECT @mirror@.emit('{\"kind\": \"listed\"}')");
        removeFormer(link, onWait);
    }

    /** Only once every table has been announced. Tables that are locked stay. */
    static void removeFormer(SourceConnection link, Consumer<String> onWait) {
        if (FormerInstallation.exists(link)) {
            untilLocked(link, () -> link.run(link.named(script("upgrade-end"))), () -> onWait.accept(OWN_TABLES));
        }
    }

    /**
     * Transactions that overlap let go of a table only for a wait that outlasts them. So every fourth wait is twice as long,
     * every eighth four times, and so on up to a limit.
     */
    private static Duration lockWait(int attempt) {
        return SHORT_LOCK_WAIT.multipliedBy(Math.clamp(Integer.lowestOneBit(attempt) / 2, 1, 16));
    }

    private static void prepare(SourceConnection link, long table, Consumer<String> onWait) {
        var tries = new AtomicInteger();
        untilLocked(
                link,
                () -> {
                    int attempt = tries.incrementAndGet();
                    link.run("SET lock_timeout = " + lockWait(attempt).toMillis());
                    Announcer.prepare(link, table, attempt > 1);
                },
                () -> onWait.accept(Announcer.name(link, table)));
    }

    /** For each table, in or out of reach, that still has the replica identity that it was given, the statement that undoes that. */
    private static List<String> unrestored(SourceConnection link, boolean inReach) {
        return link.query("""
                SELECT format('ALTER TABLE %s REPLICA IDENTITY %s;', c.oid::regclass,
                  CASE own WHEN 'i' THEN format('USING INDEX %I', own_index) WHEN 'n' THEN 'NOTHING' ELSE 'DEFAULT' END)
                FROM (SELECT * FROM pg_class WHERE CASE WHEN relkind = 'r' AND oid >= 16384 THEN @mirror@.owns(oid) = ? END) c,
                  @mirror@.own_identity(ROW(c.*)::pg_class, @mirror@.note(c.oid))
                WHERE own <> relreplident ORDER BY 1
                """, row -> row.getString(1), inReach);
    }

    /** Only once the publication has gone, which would refuse the updates of a table without an identity. */
    private static void restoreIdentity(SourceConnection link, String statement, Consumer<String> tell) {
        try {
            link.run(SHORT_LOCK_WAITS + "; " + statement);
        } catch (DatabaseException _) {
            tell.accept("A table cannot be altered now, and keeps its replica identity. Later, run: " + statement);
        }
    }

    /**
     * Removes everything, and gives tables their former replica identity. Returns false if nothing was there.
     *
     * @param tell gets a sentence on each wait, and on what is left to the operator
     */
    public static boolean uninstall(SourceConnection link, Consumer<String> tell) {
        Dependents.requireNone(link);
        // A capture node that stands by would take over, and install much of it again.
        if (!UNTIL_CAPTURE_HAS_GONE.poll(link.environment(), () -> PeerLock.tryTake(link), Boolean::booleanValue)) {
            throw new UserError(
                    "A capture node that this command cannot stop still runs. Stop it on its host, and try again.");
        }
        try {
            link.run("SET idle_session_timeout = '15s'"); // Or a frozen command would keep capture out for good.
            link.keepAlive();
            return removeAll(link, tell);
        } finally {
            PeerLock.release(link);
        }
    }

    private static boolean removeAll(SourceConnection link, Consumer<String> tell) {
        Consumer<String> onWait = table -> tell.accept("Waiting for a lock on %s.".formatted(table));
        boolean found = SlotState.drop(link);
        if (!exists(link)) {
            return found;
        }
        // Once no table is wanted, preparing one undoes all that was done to it.
        inTransaction(
                link,
                () -> installFunctions(link, () -> {
                    InstalledSettings.NOTHING.record(link);
                    link.update("SELECT @mirror@.fit_privileges()");
                    setLabel(link, LEAVING);
                }));
        tables(link).forEach(table -> prepare(link, table, onWait));
        // Such as a table that an extension has adopted, or a partition that is half detached.
        List<String> passedOver = unrestored(link, true);
        unrestored(link, false)
                .forEach(statement -> tell.accept(
                        "A table is out of reach, and keeps its replica identity. As its owner, run: " + statement));
        // A trigger that has fired, or that a transaction has yet to hear is gone, must still find its tables.
        inTransaction(link, () -> onWait.accept(OWN_TABLES), () -> link.run(link.named(script("silence"))));
        OpenTransactions.outlast(
                link, process -> tell.accept("Waiting for the transaction of process %d to end.".formatted(process)));
        inTransaction(link, () -> onWait.accept(OWN_TABLES), () -> {
            Dependents.requireNone(link); // The waits may have been long.
            // The event triggers go with their function, whoever owns them.
            link.run(link.named("""
                    DROP FUNCTION IF EXISTS @mirror@.on_ddl() CASCADE;
                    DROP PUBLICATION IF EXISTS @mirror@;
                    DROP SCHEMA @mirror@ CASCADE"""));
        });
        passedOver.forEach(statement -> restoreIdentity(link, statement, tell));
        return true;
    }

    private static void untilLocked(SourceConnection link, Runnable attempt, Runnable onWait) {
        RetryPolicy.every(REST_AFTER_LOCK_WAIT)
                .call(
                        link.environment(),
                        () -> {
                            attempt.run();
                            return true;
                        },
                        DatabaseException.class,
                        e -> {
                            if (e.isLockFailure()) {
                                onWait.run();
                            }
                            return e.isLockFailure();
                        });
    }
}
