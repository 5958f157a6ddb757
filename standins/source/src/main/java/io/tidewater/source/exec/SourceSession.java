package io.tidewater.source.exec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.NameRules;
import io.tidewater.pgsql.settings.SettingValues;
import io.tidewater.pgsql.settings.TransactionMode;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Client;
import io.tidewater.pgwire.server.DriverQueries;
import io.tidewater.pgwire.server.Result;
import io.tidewater.pgwire.server.Session;
import io.tidewater.pgwire.server.Statement;
import io.tidewater.source.replica.View;
import io.tidewater.source.schema.Table;
import io.tidewater.source.sql.Command;
import io.tidewater.source.sql.Parser;
import io.tidewater.source.sql.TableRange;
import io.tidewater.source.storage.ValueReader;
import io.tidewater.source.txn.Transaction;
import io.tidewater.source.txn.TransactionManager;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One connection to the source. Its transaction starts with the first statement that needs a table. */
public final class SourceSession implements Session {
    private static final String NAME_OR_TYPE_ERRORS = "42";
    private static final String COMMIT_POSITION = "tidewater.commit_position";

    private static final Set<String> SCHEMAS = Set.of("public", "pg_catalog", "pg_temp", "information_schema");
    private static final int COPIES_OF_A_READ_ROW = 4;

    /** The node, as its sessions see it. */
    public interface Host {
        /** @throws PgException with the reason, unless this node leads */
        TransactionManager transactionManager();

        /** Whether a client that looks for the leader should try another node. */
        boolean isStandby();

        /** The largest row that the cluster's heaps can carry. */
        long maxRowBytes();

        Instant now();
    }

    private final Client client;
    private final Host host;
    private final Plans plans;
    private final ValueReader values;
    private Instant messageAt = Instant.EPOCH;
    private Instant transactionAt = Instant.EPOCH;
    private @Nullable Transaction transaction;
    /** What {@code tidewater_snapshot()} took, until the transaction ends. */
    private @Nullable View snapshot;

    private long commitPosition;

    /** The last search path that was seen to lead to {@code public}. */
    private String soundPath = "public";

    public SourceSession(Client client, Host host, Plans plans) {
        this.plans = plans;
        this.client = client;
        this.host = host;
        values = new ValueReader(bytes -> client.needMemory((long) COPIES_OF_A_READ_ROW * bytes));
        client.settings().derive(COMMIT_POSITION, () -> Long.toString(commitPosition));
    }

    @Override
    public Statement prepare(String sql, List<PgType> declaredTypes) {
        return DriverQueries.prepare(sql, client, this).orElseGet(() -> switch (plans.parse(sql, declaredTypes)) {
            case Command.OnRows command -> onCatalog(() -> new RowStatement(this, plans, sql, command, declaredTypes));
            case Command.Ddl ddl ->
                new Plain(declaredTypes, List.of(), parameters -> {
                    checkSearchPath(sql, ddl);
                    return onCatalog(() -> new DdlRunner(execution(parameters, true), client).run(ddl));
                });
            case Command.TakeSnapshot _ ->
                new Plain(declaredTypes, List.of(Field.of("tidewater_snapshot", PgType.INT8)), _ -> snapshotPosition());
            case Command.ReadDigests(List<TableRange> ranges) ->
                new Plain(
                        declaredTypes,
                        Digests.FIELDS,
                        _ -> new Digests(snapshot(), ranges, transaction()::checkRunning));
        });
    }

    @Override
    public void checkSyntax(String sql) {
        if (DriverQueries.prepare(sql, client, this).isEmpty()) {
            var _ = Parser.parse(sql);
        }
    }

    @Override
    public void noteMessage() {
        messageAt = host.now();
    }

    @Override
    public void noteTransaction() {
        transactionAt = messageAt;
    }

    private record Plain(List<PgType> parameterTypes, List<Field> fields, Function<Values, Result> body)
            implements Statement {
        @Override
        public Result execute(Values parameters) {
            return body.apply(parameters);
        }
    }

    @Override
    public void begin(TransactionMode.Isolation isolation) {
        if (isolation.keepsSnapshot()) {
            throw PgException.unsupported("isolation level " + isolation.sqlName())
                    .withHint("The source runs at READ COMMITTED.");
        }
    }

    @Override
    public void commit() {
        Transaction ending = detach();
        if (ending != null) {
            commitPosition = ending.commit().orElse(commitPosition);
        }
    }

    @Override
    public void rollback() {
        Transaction ending = detach();
        if (ending != null) {
            ending.rollback();
        }
    }

    @Override
    public boolean isStandby() {
        return host.isStandby();
    }

    /** That a table or column is missing, or exists, is an answer too, which a deposed leader must not give. */
    <T> T onCatalog(Supplier<T> work) {
        try {
            return work.get();
        } catch (PgException e) {
            if (e.state().code().startsWith(NAME_OR_TYPE_ERRORS)) {
                (transaction == null ? host.transactionManager() : transaction.transactionManager()).confirmLead();
            }
            throw e;
        }
    }

    /** All tables are in {@code public}, so a bare name may mean nothing else. Schemas that do not exist are passed over. */
    void checkSearchPath(String sql, Command command) {
        String path = client.settings().get("search_path");
        if (path.equals(soundPath)) {
            return;
        }
        int place = SettingValues.parseNames(path, NameRules.UTF8).stream()
                .filter(SCHEMAS::contains)
                .toList()
                .indexOf("public");
        if (place == 0) {
            soundPath = path;
        } else if ((place < 0 || command instanceof Command.CreateTable) && Parser.usesSearchPath(sql)) {
            throw PgException.unsupported("a table's name without its schema under the search_path " + path)
                    .withHint("The source's tables are all in public.");
        }
    }

    Optional<Table> findTable(String name) {
        return transaction != null
                ? transaction.findTable(name)
                : Optional.ofNullable(host.transactionManager()
                        .replica()
                        .state()
                        .catalog()
                        .tables()
                        .get(name));
    }

    Execution execution(Values parameters, boolean writes) {
        if (writes && client.isReadOnly()) {
            throw new PgException(SqlState.READ_ONLY_SQL_TRANSACTION, "cannot write in a read-only transaction");
        }
        return new Execution(transaction(), transactionAt, parameters, client, host.maxRowBytes());
    }

    private Transaction transaction() {
        if (transaction == null) {
            transaction =
                    new Transaction(host.transactionManager(), values, client::checkCancelled, this::checkLockTimeout);
        }
        return transaction;
    }

    private void checkLockTimeout(long waitedNanos) {
        Duration limit = client.settings().getDuration("lock_timeout");
        if (limit.isPositive() && waitedNanos >= limit.toNanos()) {
            throw new PgException(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
        }
    }

    private View snapshot() {
        if (snapshot == null) {
            TransactionManager transactionManager = transaction().transactionManager();
            transaction().confirmReads();
            snapshot = transactionManager.replica().view();
        }
        return snapshot;
    }

    private Result snapshotPosition() {
        return Result.Rows.ofText(
                List.of(List.of(Long.toString(snapshot().state().head().position()))));
    }

    private @Nullable Transaction detach() {
        Transaction ending = transaction;
        transaction = null;
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
        return ending;
    }
}
