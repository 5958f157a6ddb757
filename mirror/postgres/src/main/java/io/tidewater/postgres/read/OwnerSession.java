package io.tidewater.postgres.read;

import io.tidewater.base.UserError;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.Twins;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.copy.CopyOut;

/**
 * A connection that queries each table as its owner. Merely planning a query runs the functions in the table's indexes
 * and statistics, and those are the owner's code. {@code SET ROLE} would not do, since such code can undo it; inside a
 * {@code SECURITY DEFINER} function it cannot. Each query's transaction is rolled back, and nothing is
 * ever prepared here, so the code leaves nothing behind for a later statement. Not thread-safe.
 */
public final class OwnerSession implements AutoCloseable {
    private static final String SETTINGS = """
            SET enable_seqscan = off; SET max_parallel_workers_per_gather = 0; SET constraint_exclusion = off;
            SET work_mem = '32MB'""";

    private static final String OWN_FUNCTION = "as_owner";

    /** A table, a column or a schema is unknown. */
    private static final Set<String> MISSING_NAMES = Set.of("42P01", "42703", "3F000");

    /** A query of this table failed, as its owner's functions can make it. Others can still be read. */
    public static sealed class Refused extends UserError {
        Refused(String reason) {
            super(reason);
        }
    }

    public static final class TimedOut extends Refused {
        private TimedOut(String reason) {
            super(reason);
        }
    }

    /** A column of a query's result. */
    record Output(String expression, PgType type) {}

    private record Access(
            String relation,
            String owner,
            boolean isOwn,
            boolean ownerSeesAll,
            Optional<String> missingGrant,
            String lock) {}

    /** One transaction on one table or partition. */
    public final class Visit {
        private final Access access;
        private final String function;
        private final VisibleTransactions snapshot;
        private boolean hasQueried;

        private Visit(Access access, String function, VisibleTransactions snapshot) {
            this.function = function;
            this.access = access;
            this.snapshot = snapshot;
        }

        public VisibleTransactions snapshot() {
            return snapshot;
        }

        /** At this moment, after its queries. */
        public long endOfLog() {
            link.run("ROLLBACK TO visit");
            return snapshotAfter(0).endOfLog();
        }

        /** Takes the queries one after another, each to its end. */
        CopyOut copy(List<Output> outputs, String condition) throws SQLException {
            String list = IntStream.range(0, outputs.size())
                    .mapToObj(i -> checked(outputs.get(i)) + " AS c" + i)
                    .collect(Collectors.joining(", "));
            return asOwner(outputs, rows(list, condition));
        }

        private String checked(Output output) {
            return hasTwins && !DataType.of(output.type()).isLong()
                    ? Twins.refusing(output.expression())
                    : output.expression();
        }

        /**
         * Has one row if any of those that meet the condition passes the test. Only the owner parses the test, since
         * reading a constant can run the checks of a domain.
         */
        CopyOut copyFirst(List<String> columns, String condition, String test) throws SQLException {
            String rows = rows(columns.stream().map(Quoting::identifier).collect(Collectors.joining(", ")), condition);
            return asOwner(
                    List.of(new Output("true", PgType.BOOL)),
                    "SELECT true FROM (%s) tested WHERE %s LIMIT 1".formatted(rows, test));
        }

        /** Has one row: the count that a user gets, whose query names no pages and may be answered from elsewhere. */
        CopyOut copyUsersCount() throws SQLException {
            return asOwner(
                    List.of(new Output("count(*)", PgType.INT8)),
                    forOwner("SELECT count(*) FROM " + access.relation()));
        }

        private String rows(String list, String condition) {
            return forOwner("SELECT %s FROM ONLY %s WHERE %s".formatted(list, access.relation(), condition));
        }

        /** A query for the owner to run next. */
        private String forOwner(String query) {
            // Going back to the savepoint undoes what the last query's functions have set.
            if (hasQueried) {
                link.run("ROLLBACK TO visit");
            }
            hasQueried = true;
            if (!access.isOwn() && !access.ownerSeesAll()) {
                // A view lends our right to read the table, and none of our rights to the functions.
                link.run("CREATE TEMP VIEW lent AS %s; GRANT SELECT ON pg_temp.lent TO %s"
                        .formatted(query, access.owner()));
                return "TABLE pg_temp.lent";
            }
            return query;
        }

        private CopyOut asOwner(List<Output> outputs, String query) throws SQLException {
            String columns = IntStream.range(0, outputs.size())
                    .mapToObj(i -> "c%d pg_catalog.%s"
                            .formatted(
                                    i, Quoting.identifier(outputs.get(i).type().typeName())))
                    .collect(Collectors.joining(", "));
            return link.copies()
                    .copyOut("COPY (%s) TO STDOUT (FORMAT binary)"
                            .formatted(
                                    access.isOwn()
                                            ? query
                                            : "SELECT * FROM %s(%s) rows(%s)"
                                                    .formatted(function, Quoting.literal(query), columns)));
        }
    }

    private final SourceConnection link;
    private final Optional<Standby> standby;
    private final boolean hasTwins;
    private String functionOwner = "";
    private volatile boolean isCancelled;

    /** Takes the link for itself. */
    public OwnerSession(SourceConnection link) {
        this(link, Optional.empty());
    }

    /** Its visits throw {@link Standby.Unusable} where the primary must be read instead. */
    public static OwnerSession on(Standby standby, String settings) {
        return standby.guarded(() -> {
            SourceConnection link = standby.connect();
            link.run(settings);
            return new OwnerSession(link, Optional.of(standby));
        });
    }

    private OwnerSession(SourceConnection link, Optional<Standby> standby) {
        this.link = link;
        this.standby = standby;
        link.run(SETTINGS);
        hasTwins = Twins.canOccur(link);
    }

    /**
     * @param shared the name of an exported snapshot to read at, instead of a new one
     * @param patience for locks
     * @throws TableChanged if its rows are no longer in the file that the leaf names
     */
    public <T> T visit(Leaf leaf, Optional<String> shared, Duration patience, Function<Visit, T> work) {
        Supplier<T> visit = () -> {
            try {
                return visitHere(leaf, shared, patience, work);
            } catch (DatabaseException e) {
                throw isCancelled ? new CancellationException() : e; // That is no fault of a standby's.
            }
        };
        return standby.isPresent() ? standby.get().guarded(visit) : visit.get();
    }

    private <T> T visitHere(Leaf leaf, Optional<String> shared, Duration patience, Function<Visit, T> work) {
        Access access = accessTo(leaf);
        if (standby.isPresent() && !access.isOwn() && !access.ownerSeesAll()) {
            throw Standby.Unusable.forTable("Its owner cannot read all its rows.");
        }
        Optional<Standby.OwnersFunction> lent = prepareFunction(access);
        long replayed = standby.map(Standby::replayed).orElse(0L);
        try {
            // The lock comes before the snapshot, which would see a table that was rewritten after it as empty.
            // A materialized view's cannot, but the leaf names a file that is older than both.
            link.run("BEGIN ISOLATION LEVEL REPEATABLE READ; %s SET LOCAL lock_timeout = %d; %s; SAVEPOINT visit"
                    .formatted(
                            shared.map(name -> "SET TRANSACTION SNAPSHOT %s;".formatted(Quoting.literal(name)))
                                    .orElse(""),
                            patience.toMillis(),
                            access.lock()));
            if (lent.isPresent()
                    && !link.oneVerbatim(
                            "SELECT to_regprocedure('%s(text)') = %d::oid AND NOT EXISTS (SELECT FROM pg_proc WHERE oid = %2$d::oid AND (proowner <> %3$s::regrole OR NOT prosecdef))"
                                    .formatted(lent.get().name(), lent.get().oid(), Quoting.literal(access.owner())),
                            row -> row.getBoolean(1))) {
                throw standby.orElseThrow().lose("The function that the primary lent it is gone or altered.");
            }
            if (!link.oneVerbatim(
                    "SELECT to_regclass(%s) = %d::oid AND pg_relation_filenode(%2$d::oid) = %d::oid AND (SELECT relowner = %s::regrole FROM pg_class WHERE oid = %2$d::oid)"
                            .formatted(
                                    Quoting.literal(access.relation()),
                                    leaf.oid(),
                                    leaf.file(),
                                    Quoting.literal(access.owner())),
                    row -> row.getBoolean(1))) {
                throw new TableChanged();
            }
            String function = lent.map(Standby.OwnersFunction::name).orElse("pg_temp." + OWN_FUNCTION);
            T result = work.apply(new Visit(access, function, snapshotAfter(replayed)));
            standby.ifPresent(Standby::vouchForRead);
            return result;
        } catch (DatabaseException e) {
            if (e.getCause() instanceof SQLException cause
                    && MISSING_NAMES.contains(String.valueOf(cause.getSQLState()))) {
                throw new TableChanged();
            }
            if (standby.isPresent()) {
                throw e;
            }
            if (isTimeout(e)) {
                throw new TimedOut(String.valueOf(e.getMessage()));
            }
            throw e.isLockFailure() || e.isUnconvertibleText() ? e : new Refused(String.valueOf(e.getMessage()));
        } finally {
            link.run("ROLLBACK"); // If the connection is lost, this says so instead.
        }
    }

    private VisibleTransactions snapshotAfter(long replayed) {
        return standby.map(it -> VisibleTransactions.onStandby(link, it, replayed))
                .orElseGet(() -> VisibleTransactions.of(link));
    }

    /** Empty unless it is the standby's. */
    private Optional<Standby.OwnersFunction> prepareFunction(Access access) {
        if (access.isOwn() || access.owner().equals(functionOwner)) {
            return Optional.empty();
        }
        access.missingGrant().ifPresent(statement -> {
            throw new Refused("It is read as its owner, which needs %s.".formatted(statement));
        });
        if (standby.isEmpty()) {
            link.run(definition(OWN_FUNCTION, access.owner()));
            functionOwner = access.owner();
        }
        return standby.map(it -> it.functionOf(access.owner()));
    }

    /** Of the temporary function that runs a query as a role. */
    static String definition(String name, String owner) {
        return """
                DROP FUNCTION IF EXISTS pg_temp.%1$s;
                CREATE FUNCTION pg_temp.%1$s(query text) RETURNS SETOF record LANGUAGE plpgsql SECURITY DEFINER
                  AS 'BEGIN RETURN QUERY EXECUTE query; END';
                REVOKE ALL ON FUNCTION pg_temp.%1$s FROM PUBLIC; ALTER FUNCTION pg_temp.%1$s OWNER TO %2$s""".formatted(name, owner);
    }

    public static boolean isTimeout(DatabaseException e) {
        return e.getCause() instanceof SQLException cause
                && SqlState.QUERY_CANCELED.code().equals(cause.getSQLState());
    }

    private Access accessTo(Leaf leaf) {
        return link.oneVerbatim("""
            SELECT c.oid::regclass, relowner::regrole, pg_get_userbyid(relowner) = current_user,
              NOT (relrowsecurity AND relforcerowsecurity) AND has_schema_privilege(relowner, relnamespace, 'USAGE')
                AND has_table_privilege(relowner, c.oid, 'SELECT'),
              CASE WHEN NOT rolsuper AND NOT (has_database_privilege(relowner, current_database(), 'TEMP')
                AND has_database_privilege(current_database(), 'TEMP'))
                THEN format('GRANT TEMPORARY ON DATABASE %%I TO %%s', current_database(), relowner::regrole) END,
                  %s(c.oid)
            FROM (VALUES (%d::oid)) wanted(id) LEFT JOIN pg_class c ON c.oid = id, pg_roles WHERE rolname = current_user""".formatted(link.named("@mirror@.holding_statement"), leaf.oid()), row -> {
            if (row.getString(1) == null) {
                throw new TableChanged();
            }
            return new Access(
                    row.getString(1),
                    row.getString(2),
                    row.getBoolean(3),
                    row.getBoolean(4),
                    Optional.ofNullable(row.getString(5)),
                    row.getString(6));
        });
    }

    /** Any thread may call it. */
    public void cancelAndClose() {
        isCancelled = true;
        link.cancelAndClose();
    }

    @Override
    public void close() {
        link.close();
    }
}
