package io.tidewater.postgres.install;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.MinorRelease;
import io.tidewater.postgres.connection.Server;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.table.schema.Attributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Checks that a database can be mirrored, and says what mirroring will do to it. It changes nothing. */
public final class Readiness {
    private static final String OR_LEAVE_OUT =
            "Or leave those tables out, as a managed service's own must be: --set source.tables='public.*' mirrors only that schema.";

    private static final String ON_SUPABASE =
            "Supabase grants nobody the roles that own its schemas, such as auth and storage. Name your own schemas in source.tables.";

    private Readiness() {}

    /**
     * Returns the plan, line by line.
     *
     * @throws UserError with each thing that is missing, and its fix
     */
    public static List<String> check(ClusterConfig config) {
        return check(config, _ -> {});
    }

    /** @param visitor gets a connection on which everything is installed, for the moment */
    public static List<String> check(ClusterConfig config, Consumer<SourceConnection> visitor) {
        return check(config, link -> InstalledSettings.requireMatches(link, config, Attributes.NONE), visitor);
    }

    /**
     * The same for a mirror that exists. An exclusion may have outlived the name that it gives, and dropping it would let
     * out what it withholds. So capture judges them, by the mirror's record.
     */
    public static List<String> checkAgain(ClusterConfig config) {
        return check(config, _ -> {}, _ -> {});
    }

    private static List<String> check(
            ClusterConfig config, Consumer<SourceConnection> checkExclusions, Consumer<SourceConnection> visitor) {
        SourceDatabase database = SourceDatabase.of(config);
        try (SourceConnection link = database.connect()) {
            TestedVersions.require(link, database);
            List<String> problems = problems(link, config);
            if (problems.isEmpty()) {
                problems.addAll(replicationProblem(database).stream().toList());
            }
            refuse(database, problems);
            var _ = Server.Run.of(link); // A managed service may lack a function that this needs.
            var _ = VisibleTransactions.export(link);
            checkExclusions.accept(link);
            // The installed functions know best what they would do. Closing the connection takes them away again.
            link.run("BEGIN");
            refuse(database, NeededCalls.problems(link));
            Ownership.claim(link);
            Installation.installInTransaction(link, config);
            Collection<String> outOfReach = Installation.outOfReach(link).values();
            if (!outOfReach.isEmpty() && link.test("SELECT to_regrole('supabase_admin') IS NOT NULL")) {
                outOfReach = Stream.concat(Stream.of(ON_SUPABASE), outOfReach.stream())
                        .toList();
            }
            if (!outOfReach.isEmpty()) {
                refuse(
                        database,
                        Stream.concat(outOfReach.stream(), Stream.of(OR_LEAVE_OUT))
                                .toList());
            }
            refuse(database, Clashes.fatal(link));
            List<String> plan = plan(link, config);
            link.keepAlive();
            visitor.accept(link);
            return plan;
        }
    }

    private static void refuse(SourceDatabase database, Collection<String> problems) {
        if (!problems.isEmpty()) {
            throw new UserError(
                    "%s cannot be mirrored yet:%n  - %s".formatted(database, String.join("\n  - ", problems)));
        }
    }

    private static List<String> problems(SourceConnection link, ClusterConfig config) {
        List<String> problems = new ArrayList<>();
        BiConsumer<String, String> require = (condition, fix) -> {
            if (!link.test("SELECT " + condition)) {
                problems.add(fix);
            }
        };
        long connections = config.get(Settings.SOURCE_COPY_WORKERS) + 15;
        String user = link.one("SELECT quote_ident(current_user)", row -> row.getString(1));
        require.accept(
                "current_setting('synchronous_standby_names') !~ '\\*'",
                "Commits would wait for the mirror as for a standby. Name the standbys in synchronous_standby_names, without *.");
        require.accept("NOT pg_is_in_recovery()", "It is a standby. Give the primary's address.");
        require.accept(
                "current_setting('wal_level') = 'logical'",
                "Run ALTER SYSTEM SET wal_level = logical (on RDS, set rds.logical_replication; on Cloud SQL, cloudsql.logical_decoding; on Azure or Neon, change it in the console), and restart PostgreSQL.");
        require.accept(
                "current_setting('max_replication_slots')::int >= 2 + (SELECT count(*) FROM pg_replication_slots WHERE slot_name <> '@mirror@')",
                "Two replication slots must be free, one of them for `verify`. Raise max_replication_slots, and restart PostgreSQL.");
        require.accept(
                "current_setting('max_wal_senders')::int >= 2 + (SELECT count(*) FROM pg_stat_replication)",
                "Two WAL senders must be free. Raise max_wal_senders, and restart PostgreSQL.");
        require.accept(
                "current_setting('max_connections')::int >= %d + (SELECT count(*) FROM pg_stat_activity WHERE datid IS NOT NULL)"
                        .formatted(connections),
                "%d connections must be free. Raise max_connections, or lower source.copy_workers."
                        .formatted(connections));
        require.accept(
                "rolsuper OR rolreplication OR EXISTS (SELECT FROM pg_roles g WHERE g.rolname = 'rds_replication' AND pg_has_role(g.oid, 'USAGE')) FROM pg_roles WHERE rolname = current_user",
                "The role may not read the log. Run ALTER ROLE %1$s REPLICATION, or on RDS, GRANT rds_replication TO %1$s."
                        .formatted(user));
        require.accept(
                "has_database_privilege(current_database(), 'CREATE')",
                "The role may not create a schema and a publication. Run GRANT CREATE ON DATABASE %s TO %s."
                        .formatted(link.one("SELECT quote_ident(current_database())", row -> row.getString(1)), user));
        if (lacksEventTriggers(link)) {
            problems.add(
                    "The role may not create the event triggers that follow DDL. Run ALTER ROLE %1$s SUPERUSER, which you can take back after the first `up`. On RDS or Cloud SQL, GRANT rds_superuser or cloudsqlsuperuser TO %1$s; on Azure or Neon, azure_pg_admin or neon_superuser."
                            .formatted(user));
        }
        return problems;
    }

    /** Each managed service grants this in its own way, so only an attempt tells. */
    private static boolean lacksEventTriggers(SourceConnection link) {
        if (link.test("SELECT count(*) = 4 FROM pg_event_trigger WHERE starts_with(evtname, '@mirror@')")) {
            return false;
        }
        try {
            // The privilege is checked before the function is looked for.
            link.run(
                    link.named("CREATE EVENT TRIGGER @mirror@_probe ON sql_drop EXECUTE FUNCTION pg_catalog.absent()"));
            return false;
        } catch (DatabaseException e) {
            return e.isRefusedPrivilege();
        }
    }

    private static Optional<String> replicationProblem(SourceDatabase database) {
        try (SourceConnection _ = database.connectForReplication(Map.of())) {
            return Optional.empty();
        } catch (DatabaseException e) {
            return Optional.of("A replication connection fails. " + e.getMessage());
        }
    }

    private static List<String> plan(SourceConnection link, ClusterConfig config) {
        long[] tables =
                Installation.tables(link).stream().mapToLong(Long::longValue).toArray();
        String all = "FROM (SELECT id::oid, @mirror@.obstacle(id::oid) FROM unnest(?::bigint[]) id) t(id, obstacle) ";
        Function<String, List<String>> names = sql -> link.query(sql + " ORDER BY 1", row -> row.getString(1), tables);
        List<String> lines = new ArrayList<>();
        lines.add(
                link.named("Creates the schema, publication and replication slot @mirror@, and four event triggers."));
        add(lines, "Mirrors", names.apply("SELECT id::regclass::text " + all + "WHERE obstacle IS NULL"));
        add(
                lines,
                "Sets REPLICA IDENTITY FULL, under a brief exclusive lock, so that updates log the old row of",
                names.apply(
                        "SELECT oid::regclass::text " + all + ", @mirror@.leaves(id) leaf JOIN pg_class ON oid = leaf "
                                + "WHERE obstacle IS NULL AND relkind = 'r' AND relreplident <> 'f' AND @mirror@.needs_old_rows(id, leaf)"));
        add(
                lines,
                "Leaves out the tables",
                names.apply("SELECT format('%s (%s)', id::regclass, obstacle) " + all + "WHERE obstacle IS NOT NULL"));
        add(
                lines,
                "Leaves out the columns",
                names.apply(
                        "SELECT format('%s.%I%s', id::regclass, attname, CASE WHEN attgenerated <> '' THEN ' (generated)' END) "
                                + all
                                + "JOIN pg_attribute ON attrelid = id WHERE obstacle IS NULL AND attnum > 0 AND NOT attisdropped "
                                + "AND attnum NOT IN (SELECT attnum FROM @mirror@.mirrored_columns(id))"));
        lines.add(LogBound.planned(link, config));
        lines.addAll(Clashes.lesser(link));
        lines.addAll(NeededCalls.drawbacks(link));
        lines.addAll(link.query("""
                SELECT format('Catches up more slowly than it could, because only %s replication slots are free. Raise max_replication_slots by %s.', free, 8 - free)
                FROM (SELECT current_setting('max_replication_slots')::int - count(*) FROM pg_replication_slots
                  WHERE NOT starts_with(slot_name, '@mirror@')) slots(free) WHERE free < 8""", row -> row.getString(1)));
        lines.addAll(Hosts.notes(link));
        lines.addAll(drawbacks(MinorRelease.of(link)));
        return lines;
    }

    private static List<String> drawbacks(MinorRelease release) {
        List<String> lines = new ArrayList<>();
        if (!release.streamsAndSkipsSoundly()) {
            lines.add(
                    "Reads large transactions only after their commits, because PostgreSQL %s can skip rows when it streams. Its later minor releases do not need that."
                            .formatted(release));
        }
        release.neededForRepeatedDdl()
                .ifPresent(needed -> lines.add(
                        "May copy every table again if a transaction repeats DDL that it rolled back to a savepoint, because PostgreSQL can fail to decode that before %s."
                                .formatted(needed)));
        return lines;
    }

    private static void add(List<String> lines, String action, List<String> names) {
        if (!names.isEmpty()) {
            lines.add("%s %s.".formatted(action, Names.some(names)));
        }
    }
}
