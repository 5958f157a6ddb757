package io.tidewater.query.session;

import io.tidewater.base.Settings;
import io.tidewater.companion.CompanionSession;
import io.tidewater.dialect.Translator;
import io.tidewater.follow.Database;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.LiteralRules;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgsql.settings.TransactionMode;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Client;
import io.tidewater.pgwire.server.Result;
import io.tidewater.pgwire.server.Session;
import io.tidewater.pgwire.server.Statement;
import io.tidewater.pgwire.server.TransactionStatus;
import io.tidewater.query.companion.CompanionRouting;
import io.tidewater.query.companion.CompanionStatements;
import io.tidewater.query.companion.TemporaryNames;
import io.tidewater.query.route.Explanation;
import io.tidewater.query.session.SessionStatement.Kind;
import io.tidewater.query.setting.SettingCalls;
import io.tidewater.query.table.TableCommand;
import io.tidewater.query.table.TableCommandParser;
import io.tidewater.query.view.ViewCommand;
import io.tidewater.table.schema.SourceServer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** One connection: turns each kind of {@link Command} into a statement. */
public final class QuerySession implements Session {

    private final Shared shared;
    private final Client client;
    private final SessionReads reads;
    private final TemporaryTables temporaries;
    private final SessionViews views;
    private final QueryRunner runner;
    private final TableStatements tables;
    private final CompanionSession companion;
    private final CompanionStatements companionStatements;
    private final CompanionRouting routing;
    private final Cursors cursors;
    private final DumpWarnings dumpWarnings = new DumpWarnings();

    public QuerySession(Shared shared, Client client, Database database) {
        this.shared = shared;
        this.client = client;
        reads = new SessionReads(
                shared.mirror(),
                database,
                client,
                shared.context().environment(),
                shared.context().get(Settings.TABLES_RETENTION));
        cursors = new Cursors(client);
        temporaries = new TemporaryTables(shared.tables(), client);
        views = new SessionViews(shared, reads, client, temporaries);
        companion = new CompanionSession(shared.companion());
        runner = new QueryRunner(shared, client, reads, views, companion);
        tables = new TableStatements(shared, client, reads, views, runner);
        var temporaryNames = new TemporaryNames(client, runner, companion, temporaries);
        companionStatements =
                new CompanionStatements(shared, client, reads, runner, cursors, companion, temporaryNames);
        routing = new CompanionRouting(
                shared.companion().isOn(),
                companion,
                companionStatements,
                temporaryNames,
                () -> reads.latest().map(snapshot -> SourceServer.of(snapshot.database())));

        SessionSettings settings = client.settings();
        settings.derive(
                "tidewater.timezone_release", () -> settings.state().zones().release());
        settings.derive("lc_collate", () -> runner.sourceServer().collate());
        settings.derive("lc_ctype", () -> runner.sourceServer().ctype());
        settings.derive(SessionReads.POSITION, reads::lastPosition);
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
                .orElseGet(() -> routing.prepare(sql, declaredTypes, () -> prepareInMirror(sql, declaredTypes)));
    }

    private Statement prepareInMirror(String sql, List<PgType> declaredTypes) {
        try {
            return prepareCommand(sql, declaredTypes);
        } catch (PgException e) {
            if (e.state() != SqlState.READ_ONLY_SQL_TRANSACTION) {
                throw e;
            }
            TableCommand nested = TableCommandParser.nestedIn(sql).orElseThrow(() -> e);
            return tables.prepare(sql, new Command.Write(nested, Set.of()), declaredTypes);
        }
    }

    private Statement prepareCommand(String sql, List<PgType> declaredTypes) {
        return switch (Command.parse(sql)) {
            case Command.Select(String query) -> {
                PreparedQuery prepared = runner.prepare(sql, query, declaredTypes);
                yield statement(
                        prepared.reading().translated().plan().acts() ? Kind.COMMAND : Kind.QUERY,
                        prepared,
                        prepared::fields,
                        values -> select(prepared, values));
            }
            case Command.Copy copy -> {
                PreparedQuery prepared = runner.prepare(sql, copy.query(), declaredTypes);
                yield statement(Kind.COPY, prepared, List::of, values -> {
                    var rows = new OpenQuery(runner, prepared, values);
                    return new Result.CopyOut(rows.fields(), copy.options(), rows);
                });
            }
            case Command.Explain explain -> {
                PreparedQuery prepared = runner.prepare(sql, explain.query(), declaredTypes);
                yield statement(
                        Kind.COMMAND,
                        prepared,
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
                        Kind.COMMAND,
                        prepared,
                        List::of,
                        values -> cursors.declare(declare, () -> new OpenQuery(runner, prepared, values.copy())));
            }
            case Command.Fetch fetch ->
                SessionStatement.withoutQuery(
                        Kind.CONTROL,
                        declaredTypes,
                        () -> fetch.move() ? List.of() : cursors.fields(fetch.cursor()),
                        () -> cursors.fetch(fetch));
            case Command.Lock lock ->
                SessionStatement.withoutQuery(Kind.CONTROL, declaredTypes, List::of, () -> lock(sql, lock));
            case Command.Define(ViewCommand change) ->
                SessionStatement.withoutQuery(Kind.COMMAND, declaredTypes, List::of, () -> tables.define(sql, change));
            case Command.Write write -> tables.prepare(sql, write, declaredTypes);
            case Command.Close close ->
                SessionStatement.withoutQuery(
                        Kind.COMMAND, declaredTypes, List::of, () -> cursors.close(close.cursor()));
        };
    }

    private Statement statement(
            Kind kind, PreparedQuery query, Supplier<List<Field>> fields, Function<Values, Result> action) {
        return new SessionStatement(kind, query.parameters(), fields, action, () -> runner.fixSnapshot(query));
    }

    private Result select(PreparedQuery query, Values values) {
        long startNanos = shared.context().environment().nanoTime();
        dumpWarnings.sendFor(
                query.reading().translated().plan(),
                client,
                () -> query.reading().meaning().rights());
        Result rows = new OpenQuery(runner, query, values);
        if (query.reading().translated().isRepeatable()) {
            shared.workload()
                    .note(client, query.reading().translated().plan().form().id(), query.query(), values, startNanos);
        }
        return rows;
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
    public void begin(TransactionMode.Isolation isolation) {
        tables.noteIsolation(isolation);
        reads.beginTransaction(isolation.keepsSnapshot());
    }

    @Override
    public void checkSyntax(String sql) {
        try {
            Command command = Command.parse(sql);
            if (command instanceof Command.Write(TableCommand.Refused refused, var _)) {
                throw refused.error();
            }
            (command instanceof Command.Write write ? write.change().rows() : command.queryInside())
                    .ifPresent(Translator::checkSyntax);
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
        List<Runnable> undo =
                List.of(cursors.savepoint(), companion.savepoint(), views.savepoint(), temporaries.savepoint());
        return () -> undo.forEach(Runnable::run);
    }

    @Override
    public void discard() {
        cursors.closeAll();
        temporaries.close();
        companion.close();
    }

    @Override
    public boolean hasTemporaryTables() {
        return companion.hasTemporaryTables() || !temporaries.all().isEmpty();
    }

    @Override
    public void dropTemporaryTables() {
        temporaries.dropAll();
        if (companion.hasTemporaryTables()) {
            companion.dropTemporaryTables();
        }
    }

    @Override
    public Optional<Runnable> workBeforeCommit() {
        return cursors.isEmpty() && !companion.hasTemporaryTables()
                ? Optional.empty()
                : Optional.of(() -> {
                    cursors.prepareCommit();
                    companion.checkDeferred(reads::checkWanted);
                });
    }

    /** One step decides: that of the views if they change, since they last. */
    @Override
    public void commit() {
        boolean committed = false;
        try {
            if (views.haveChanged()) {
                companion.commitAfter(views::commit);
            } else {
                companion.endTransaction(true);
            }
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
        temporaries.endTransaction(committed, !cursors.isEmpty());
        reads.endTransaction();
        runner.endTransaction();
        tables.forgetCopy();
        companionStatements.forgetCopy();
        companion.endTransaction(false);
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
    public boolean hasCursor(String name) {
        return cursors.has(name);
    }

    @Override
    public void closeCursor(String name) {
        if (cursors.has(name)) {
            cursors.close(name);
        }
    }

    @Override
    public void close() {
        cursors.closeAll();
        temporaries.close();
        runner.close();
        companion.close();
    }
}
