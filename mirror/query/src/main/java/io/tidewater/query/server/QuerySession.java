package io.tidewater.query.server;

import io.tidewater.base.Settings;
import io.tidewater.companion.CompanionSession;
import io.tidewater.dialect.Translator;
import io.tidewater.engine.QueryEngine;
import io.tidewater.follow.Database;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.LiteralRules;
import io.tidewater.pgsql.settings.TransactionMode;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Client;
import io.tidewater.pgwire.server.Result;
import io.tidewater.pgwire.server.Session;
import io.tidewater.pgwire.server.Statement;
import io.tidewater.pgwire.server.TransactionStatus;
import io.tidewater.query.view.ViewCommand;
import io.tidewater.table.schema.SourceServer;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One connection: turns each kind of {@link Command} into a statement. */
final class QuerySession implements Session {
    private record LockStatement(List<PgType> parameterTypes, Supplier<Result> action) implements Statement {
        @Override
        public List<Field> fields() {
            return List.of();
        }

        @Override
        public Result execute(Values parameters) {
            return action.get();
        }

        @Override
        public boolean isQuery() {
            return false;
        }
    }

    private final Shared shared;
    private final Client client;
    private final SessionReads reads;
    private final SessionViews views;
    private final QueryRunner runner;
    private final CompanionSession companion;
    private final CompanionStatements companionStatements;
    private final CompanionRouting routing;
    private final Cursors cursors = new Cursors();
    private final DumpWarnings dumpWarnings = new DumpWarnings();
    private boolean isReadOnly;

    QuerySession(Shared shared, Client client, Database database) {
        this.shared = shared;
        this.client = client;
        reads = new SessionReads(
                shared.mirror(),
                database,
                client,
                shared.context().environment(),
                shared.context().get(Settings.TABLES_RETENTION));
        views = new SessionViews(shared.users(), reads);
        companion = new CompanionSession(shared.companion());
        runner = new QueryRunner(shared, client, reads, views, companion);
        companionStatements = new CompanionStatements(shared, client, reads, runner, cursors, companion);
        routing = new CompanionRouting(
                shared.companion().isOn(),
                companion,
                companionStatements,
                () -> reads.latest().map(snapshot -> SourceServer.of(snapshot.database())));
    }

    @Override
    public Statement prepare(String sql, List<PgType> declaredTypes) {
        return SettingCalls.prepare(
                        sql,
                        declaredTypes,
                        client.settings(),
                        runner::settleDefaults,
                        runner::requireBuiltIn,
                        reads::pin)
                .orElseGet(() -> routing.prepare(sql, declaredTypes, () -> prepareCommand(sql, declaredTypes)));
    }

    private Statement prepareCommand(String sql, List<PgType> declaredTypes) {
        return switch (Command.parse(sql)) {
            case Command.Select(String query) -> {
                PreparedQuery prepared = runner.prepare(sql, query, declaredTypes);
                yield statement(
                        prepared.parameters(),
                        prepared::fields,
                        values -> select(prepared, values),
                        () -> runner.fixSnapshot(prepared));
            }
            case Command.Copy copy -> {
                PreparedQuery prepared = runner.prepare(sql, copy.query(), declaredTypes);
                yield statement(prepared.parameters(), List::of, values -> {
                    QueryRows rows = runner.run(prepared, values).started();
                    return new Result.CopyOut(rows.fields(), copy.options(), rows);
                });
            }
            case Command.Explain explain -> {
                PreparedQuery prepared = runner.prepare(sql, explain.query(), declaredTypes);
                yield statement(
                        prepared.parameters(),
                        () -> Explanation.fields(explain),
                        values -> runner.explain(prepared, values, explain));
            }
            case Command.Declare declare -> {
                PreparedQuery prepared = runner.prepare(sql, declare.query(), declaredTypes);
                if (prepared.reading()
                        .translated()
                        .plan()
                        .translation()
                        .signal()
                        .isPresent()) {
                    throw PgException.unsupported("a cursor that cancels or terminates a session for each row")
                            .withHint("Run the query without a cursor.");
                }
                yield statement(
                        prepared.parameters(),
                        List::of,
                        values -> cursors.declare(declare, client, () -> runner.run(prepared, values)));
            }
            case Command.Fetch fetch ->
                statement(
                        new PreparedQuery.Parameters(declaredTypes, Map.of()),
                        () -> fetch.move() ? List.of() : cursors.fields(fetch.cursor()),
                        _ -> cursors.fetch(fetch));
            case Command.Lock lock -> new LockStatement(declaredTypes, () -> lock(sql, lock));
            case Command.Define(ViewCommand change) ->
                statement(new PreparedQuery.Parameters(declaredTypes, Map.of()), List::of, _ -> define(sql, change));
            case Command.Close close ->
                statement(
                        new PreparedQuery.Parameters(declaredTypes, Map.of()),
                        List::of,
                        _ -> cursors.close(close.cursor()));
        };
    }

    private Result select(PreparedQuery query, Values values) {
        long startNanos = shared.context().environment().nanoTime();
        dumpWarnings.sendFor(
                query.reading().translated().plan(),
                client,
                () -> query.reading().meaning().rights());
        Result rows = runner.run(query, values).started();
        if (query.reading().translated().isRepeatable()) {
            shared.workload()
                    .note(client, query.reading().translated().plan().form().id(), query.query(), values, startNanos);
        }
        return rows;
    }

    private Result define(String sql, ViewCommand command) {
        if (isReadOnly || reads.readsPast()) {
            throw new PgException(
                    SqlState.READ_ONLY_SQL_TRANSACTION,
                    "cannot execute %s %s"
                            .formatted(
                                    command.tag(),
                                    isReadOnly ? "in a read-only transaction" : "under " + PastRules.AS_OF));
        }
        views.requireNewest();
        return runner.atOnePosition(sql, false, standpoint -> {
            var change = new ViewChange(shared.users(), client, standpoint);
            views.change(
                    standpoint.meaning().rights().grants(),
                    QueryEngine.work(reads::checkWanted, () -> change.of(command)));
            return Result.Done.of(command.tag());
        });
    }

    private Result lock(String sql, Command.Lock lock) {
        if (!client.inTransactionBlock()) {
            throw new PgException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, "LOCK TABLE can only be used in transaction blocks");
        }
        for (String table : lock.tables()) {
            var _ = runner.prepare(sql, "SELECT 1 FROM " + table, List.of());
        }
        return Result.Done.of("LOCK TABLE");
    }

    @Override
    public void begin(TransactionMode mode) {
        reads.beginTransaction(mode.isolation().keepsSnapshot());
        isReadOnly = mode.readOnly();
        companion.begin(mode.readOnly());
    }

    @Override
    public void checkSyntax(String sql) {
        try {
            Command.parse(sql).queryInside().ifPresent(Translator::checkSyntax);
        } catch (PgException e) {
            routing.checkSyntax(sql, e);
        }
    }

    @Override
    public void settleDefaults() {
        runner.settleDefaults();
    }

    @Override
    public LiteralRules literalRules() {
        return runner.literalRules();
    }

    @Override
    public void noteMessage() {
        runner.noteMessage();
    }

    @Override
    public void noteStatement(String sql) {
        runner.noteStatement(sql);
    }

    @Override
    public void noteIdle(TransactionStatus status) {
        runner.noteIdle(status);
    }

    @Override
    public void noteTransaction() {
        runner.noteTransaction();
    }

    @Override
    public Runnable savepoint() {
        List<Runnable> undo = List.of(cursors.savepoint(), companion.savepoint(), views.savepoint());
        return () -> undo.forEach(Runnable::run);
    }

    @Override
    public void discard() {
        cursors.close(null);
        companion.close();
    }

    @Override
    public boolean hasTemporaryTables() {
        return companion.hasTemporaryTables();
    }

    @Override
    public void dropTemporaryTables() {
        companion.dropTemporaryTables();
    }

    @Override
    public void commit() {
        boolean committed = false;
        try {
            views.commit();
            committed = true;
        } finally {
            endTransaction(committed);
        }
    }

    @Override
    public void rollback() {
        endTransaction(false);
    }

    private void endTransaction(boolean committed) {
        cursors.endTransaction(committed);
        views.endTransaction();
        reads.endTransaction();
        runner.endTransaction();
        companionStatements.forgetCopy();
        companion.endTransaction(committed);
    }

    @Override
    public boolean neverWrites() {
        return true;
    }

    @Override
    public List<Field> cursorFields(String name) {
        return cursors.fields(name);
    }

    @Override
    public @Nullable String show(String name) {
        if (name.equalsIgnoreCase("tidewater.timezone_release")) {
            return client.settings().state().zones().release();
        }
        if (name.equalsIgnoreCase("lc_collate") || name.equalsIgnoreCase("lc_ctype")) {
            SourceServer server = runner.sourceServer();
            return name.equalsIgnoreCase("lc_ctype") ? server.ctype() : server.collate();
        }
        return name.equalsIgnoreCase(SessionReads.POSITION) ? reads.lastPosition() : null;
    }

    @Override
    public void close() {
        cursors.close(null);
        runner.close();
        companion.close();
    }

    private static Statement statement(
            PreparedQuery.Parameters parameters, Supplier<List<Field>> fields, Function<Values, Result> action) {
        return statement(parameters, fields, action, () -> {});
    }

    static Statement statement(
            PreparedQuery.Parameters parameters,
            Supplier<List<Field>> fields,
            Function<Values, Result> action,
            Runnable fixSnapshot) {
        return new Statement() {
            @Override
            public boolean sharesPlan() {
                return true;
            }

            @Override
            public void fixSnapshot() {
                fixSnapshot.run();
            }

            @Override
            public List<PgType> parameterTypes() {
                return parameters.types();
            }

            @Override
            public Map<Integer, Field.Printed> printedParameters() {
                return parameters.printed();
            }

            @Override
            public List<Field> fields() {
                return fields.get();
            }

            @Override
            public Result execute(Values values) {
                return action.apply(values);
            }
        };
    }
}
