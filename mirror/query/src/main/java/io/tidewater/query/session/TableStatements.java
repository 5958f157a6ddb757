package io.tidewater.query.session;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tidewater.dialect.Relation.Name;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.Translator;
import io.tidewater.engine.QueryEngine;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.EncodedValues;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.settings.TransactionMode;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Client;
import io.tidewater.pgwire.server.Result;
import io.tidewater.pgwire.server.Statement;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.session.SessionStatement.Kind;
import io.tidewater.query.table.Constants;
import io.tidewater.query.table.CopiedRows;
import io.tidewater.query.table.DeletedRows;
import io.tidewater.query.table.StoredTypes;
import io.tidewater.query.table.TableCommand;
import io.tidewater.query.table.TableWriter;
import io.tidewater.query.view.Draft;
import io.tidewater.query.view.Origins;
import io.tidewater.query.view.OwnRelation.Sort;
import io.tidewater.query.view.OwnState;
import io.tidewater.query.view.StoredFile;
import io.tidewater.query.view.StoredTable;
import io.tidewater.query.view.StoredView;
import io.tidewater.query.view.ViewCommand;
import io.tidewater.table.access.Grants;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs one session's changes to the mirror's own objects and to the node's temporary tables. Each stores its files at once, and leaves a change that names them to the commit. */
final class TableStatements {
    /** The work of one statement, on lasting tables or on temporary ones. */
    private final class Step {
        final ViewChange names;
        final QueryRunner.Standpoint standpoint;
        final OwnState state;
        final Grants writer;
        final List<StoredTable> temporary;
        final boolean isTemporary;

        Step(QueryRunner.Standpoint standpoint, List<Name> targets, String tag, boolean createsTemporary) {
            this.standpoint = standpoint;
            names = new ViewChange(shared.users(), client, standpoint);
            state = standpoint.own();
            writer = standpoint.meaning().rights().grants();
            temporary = names.temporaryTables(targets, tag);
            isTemporary = createsTemporary || !temporary.isEmpty();
        }

        Draft draft() {
            return isTemporary ? views.temporaries().draft() : new Draft(state.objects(), state, writer);
        }

        void change(Consumer<Draft> edit) {
            if (isTemporary) {
                views.temporaries().change(edit);
            } else {
                views.change(writer, edit);
            }
        }

        StoredTable target(Name written, Sort sort, String tag) {
            Name name = names.existing(written, "relation", false, tag).orElseThrow();
            if (sort == Sort.TABLE && draft().changeable(name) instanceof StoredView) {
                throw PgException.unsupported(tag + " on a view");
            }
            return (StoredTable) draft().changeable(name, sort);
        }
    }

    private final Shared shared;
    private final Client client;
    private final SessionReads reads;
    private final SessionViews views;
    private final QueryRunner runner;

    /** That of a COPY, which the client may never finish. */
    private @Nullable TableWriter copying;

    private boolean isSerializable;

    TableStatements(Shared shared, Client client, SessionReads reads, SessionViews views, QueryRunner runner) {
        this.shared = shared;
        this.client = client;
        this.reads = reads;
        this.views = views;
        this.runner = runner;
    }

    void noteIsolation(TransactionMode.Isolation isolation) {
        isSerializable = isolation == TransactionMode.Isolation.SERIALIZABLE;
    }

    Statement prepare(String sql, Command.Write write, List<PgType> declaredTypes) {
        TableCommand command = write.change();
        if (command.rows().isEmpty() && !(command instanceof TableCommand.Refused)) {
            return SessionStatement.withoutQuery(
                    Kind.COPY, declaredTypes, List::of, () -> execute(sql, write, null, new EncodedValues()));
        }
        // Errors of its query may tell of the table, so the right to write that comes first.
        var _ = runner.atOnePosition(sql, false, standpoint -> checked(standpoint, write));
        if (command instanceof TableCommand.Insert insert && insert.constants().isPresent()) {
            return new SessionStatement(
                    Kind.COMMAND,
                    new PreparedQuery.Parameters(declaredTypes, Map.of()),
                    List::of,
                    values -> execute(sql, write, null, values),
                    reads::pin);
        }
        PreparedQuery query = runner.prepare(sql, command.rows().orElseThrow(), declaredTypes);
        return new SessionStatement(
                Kind.COMMAND, query.parameters(), List::of, values -> execute(sql, write, query, values), reads::pin);
    }

    private Step checked(QueryRunner.Standpoint standpoint, Command.Write write) {
        var step = new Step(
                standpoint,
                write.change().targets(),
                write.change().tag(),
                write.change().createsTemporary());
        ViewChange names = step.names;
        write.databases().forEach(names::requireDatabase);
        switch (write.change()) {
            case TableCommand.Create create -> {
                var _ = names.newTable(create.name(), create.materialized() ? create.tag() : "CREATE TABLE");
            }
            case TableCommand.Refused refused -> {
                var _ = refused.creates()
                        ? names.newTable(refused.name(), refused.tag())
                        : names.existing(refused.name(), "relation", false, refused.tag());
                throw refused.error();
            }
            case TableCommand.Insert insert -> {
                StoredTable table = step.target(insert.name(), Sort.TABLE, insert.tag());
                insert.columns().forEach(column -> Draft.numberOf(table, column));
            }
            case TableCommand.Refresh _ -> {}
            case TableCommand.Analyze analyze ->
                analyze.targets().forEach(name -> names.existing(name, "relation", false, analyze.tag()));
            case TableCommand other -> other.targets().forEach(name -> step.target(name, Sort.TABLE, other.tag()));
        }
        return step;
    }

    private Result execute(String sql, Command.Write write, @Nullable PreparedQuery query, Values values) {
        reads.pin();
        TableCommand command = write.change();
        boolean writesOnlyRows = command instanceof TableCommand.OfOne || command instanceof TableCommand.Analyze;
        return run(
                sql,
                command.tag(),
                command.createsTemporary(),
                writesOnlyRows,
                standpoint -> checked(standpoint, write),
                step -> {
                    if (isSerializable && !step.isTemporary) {
                        throw PgException.unsupported("writing a table in a SERIALIZABLE transaction")
                                .withHint("Use REPEATABLE READ.");
                    }
                    return switch (write.change()) {
                        case TableCommand.Create create -> create(step, create, Objects.requireNonNull(query), values);
                        case TableCommand.Insert insert ->
                            query != null
                                    ? insert(step, insert, query, values)
                                    : insertConstants(step, insert)
                                            .orElseGet(() -> insert(
                                                    step,
                                                    insert,
                                                    runner.prepare(
                                                            sql, insert.rows().orElseThrow(), List.of()),
                                                    values));
                        case TableCommand.Delete delete -> delete(step, delete, Objects.requireNonNull(query), values);
                        case TableCommand.Refresh refresh -> refresh(step, refresh, sql);
                        case TableCommand.CopyIn copy -> copy(step, copy);
                        case TableCommand.Truncate truncate -> truncate(step, truncate);
                        case TableCommand.Analyze analyze -> Result.Done.of(analyze.tag());
                        case TableCommand.Refused refused -> throw refused.error();
                    };
                });
    }

    Result define(String sql, ViewCommand command) {
        return run(
                sql,
                command.tag(),
                false,
                false,
                standpoint -> new Step(standpoint, command.targets(), command.tag(), false),
                step -> {
                    if (step.isTemporary && !(command instanceof ViewCommand.Drop)) {
                        throw PgException.unsupported(command.tag() + " on a temporary table");
                    }
                    step.change(QueryEngine.work(reads::checkWanted, () -> step.names.of(command)));
                    return Result.Done.of(command.tag());
                });
    }

    /** A change of temporary tables needs no word from the store. As in PostgreSQL, a read-only transaction may write their rows. */
    private Result run(
            String sql,
            String tag,
            boolean createsTemporary,
            boolean writesOnlyRows,
            Function<QueryRunner.Standpoint, Step> start,
            Function<Step, Result> work) {
        if (createsTemporary || !views.temporaries().all().isEmpty()) {
            Step step = runner.atOnePosition(sql, false, start);
            if (step.isTemporary) {
                if (client.isReadOnly() && !writesOnlyRows) {
                    throw new PgException(
                            SqlState.READ_ONLY_SQL_TRANSACTION,
                            "cannot execute %s in a read-only transaction".formatted(tag));
                }
                step.temporary.forEach(table -> views.temporaries()
                        .requireUse(table, step.standpoint.meaning().rights()));
                return work.apply(step);
            }
        }
        return views.changing(tag, () -> work.apply(runner.atOnePosition(sql, false, start)));
    }

    private Result create(Step step, TableCommand.Create create, PreparedQuery query, Values values) {
        Name name = step.names.newTable(create.name(), create.tag());
        if (create.ifNotExists() && step.standpoint.namespace().own().has(name.schema(), name.name())) {
            client.notice(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists, skipping".formatted(name.name()));
            return Result.Done.of(create.tag());
        }
        Optional<StoredView.Query> definition = create.materialized()
                ? Optional.of(runner.atOnePosition(
                        query.statement(),
                        false,
                        standpoint -> QueryEngine.work(
                                reads::checkWanted,
                                () -> new ViewChange(shared.users(), client, standpoint)
                                        .query(new ViewCommand.CreateView(
                                                create.tag(),
                                                name,
                                                false,
                                                create.columns(),
                                                Map.of("security_invoker", "on"),
                                                create.query())))))
                : Optional.empty();
        StoredTable blank = StoredTable.of(name, shared.tables().newStorage(), List.of())
                .materializing(definition, create.withData() || !create.materialized());
        step.draft().createTable(blank, List.of());
        Filled made =
                fill(step, blank, create.columns(), create.notNull(), query, create.withData() ? values : null, 0);
        step.change(draft -> draft.createTable(made.table, made.files));
        return create.withData()
                ? new Result.Done("SELECT", StoredFile.rowsOf(made.files))
                : Result.Done.of(create.tag());
    }

    private record Filled(StoredTable table, List<StoredFile> files) {}

    /**
     * A table with the columns of a query.
     *
     * @param values null if it is to have no rows
     * @param freedBytes those of the rows that it replaces
     */
    private Filled fill(
            Step step,
            StoredTable blank,
            List<String> firstNames,
            Set<String> notNull,
            PreparedQuery query,
            @Nullable Values values,
            long freedBytes) {
        Function<QueryPlan, StoredTable> shaped = plan -> {
            List<ResultColumn> results = plan.translation().columns();
            List<String> names = ViewChange.columns(firstNames, Lists.transform(results, ResultColumn::name));
            return blank.holding(
                    shared.tables().newStorage(),
                    Streams.zip(
                                    names.stream(),
                                    results.stream(),
                                    (name, result) -> StoredTypes.columnOf(name, result, notNull.contains(name)))
                            .toList());
        };
        if (values == null) {
            PreparedQuery now = runner.prepare(
                    query.statement(), query.query(), query.parameters().types());
            return new Filled(shaped.apply(now.reading().translated().plan()).from(Origins.NONE), List.of());
        }
        return read(query, values, rows -> {
            requireNoOtherUsersView(step, rows.origin().plan());
            StoredTable table = shaped.apply(rows.origin().plan()).from(originsOf(rows));
            return new Filled(
                    table,
                    write(
                            step,
                            table,
                            freedBytes,
                            rows,
                            writer -> writer.add(rows.rows().inBatches())));
        });
    }

    private Result refresh(Step step, TableCommand.Refresh refresh, String sql) {
        StoredTable old = step.target(refresh.name(), Sort.MATERIALIZED_VIEW, refresh.tag());
        if (old.byOwner() != step.writer.owner()) {
            throw new PgException(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "only the user of schema \"%s\" may refresh \"%s\""
                                    .formatted(old.name().schema(), old.name().name()))
                    .withDetail("It would otherwise get rows that this user may not read.");
        }
        Name view = old.queryAsView().orElseThrow().name();
        String query = "TABLE %s.%s".formatted(Quoting.identifier(view.schema()), Quoting.identifier(view.name()));
        Filled fresh = fill(
                step,
                old.materializing(old.query(), refresh.withData()),
                List.of(),
                Set.of(),
                runner.prepare(sql, Translator.rowsWrittenBy(query), List.of()),
                refresh.withData() ? new EncodedValues() : null,
                StoredFile.bytesOf(step.state.filesOf(old)));
        step.change(draft -> draft.refresh(old, fresh.table, fresh.files));
        return Result.Done.of(refresh.tag());
    }

    private Result insert(Step step, TableCommand.Insert insert, PreparedQuery query, Values values) {
        StoredTable table = step.target(insert.name(), Sort.TABLE, insert.tag());
        return read(query, values, rows -> {
            requireMakersRights(step, table, rows.origin().plan());
            List<StoredFile> added =
                    write(step, table, 0, rows, writer -> writer.add(rows.rows().inBatches()));
            Origins origins = originsOf(rows);
            step.change(draft -> draft.rewrite(table, List.of(), added, origins));
            return Result.Done.inserted(StoredFile.rowsOf(added));
        });
    }

    /** Empty if that is left to the translator, whose errors are also the better ones. */
    private Optional<Result> insertConstants(Step step, TableCommand.Insert insert) {
        StoredTable table = step.target(insert.name(), Sort.TABLE, insert.tag());
        Constants constants = insert.constants().orElseThrow();
        try (TableWriter writer = writer(step, table, 0, reads::checkWanted)) {
            if (!step.standpoint.meaning().conventions().unfollowed().isEmpty()
                    || !constants.copyTo(new CopiedRows(table, insert.columns(), writer), client.settings())) {
                return Optional.empty();
            }
            List<StoredFile> added = writer.finish();
            step.change(draft -> draft.rewrite(table, List.of(), added, Origins.NONE));
            return Optional.of(Result.Done.inserted(constants.size()));
        } catch (PgException e) {
            if (!e.code().startsWith("22") && e.state() != SqlState.FEATURE_NOT_SUPPORTED) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private Result delete(Step step, TableCommand.Delete delete, PreparedQuery query, Values values) {
        StoredTable table = step.target(delete.name(), Sort.TABLE, delete.tag());
        return read(query, values, rows -> {
            requireMakersRights(step, table, rows.origin().plan());
            var deleted = new DeletedRows(rows.rows().inBatches());
            List<StoredFile> all = step.state.filesOf(table);
            List<StoredFile> removed = new ArrayList<>();
            List<StoredFile> added =
                    write(step, table, Long.MAX_VALUE, rows, writer -> removed.addAll(deleted.rewrite(all, writer)));
            // Which rows are left tells of those that the condition has read.
            Origins origins = originsOf(rows);
            step.change(draft -> draft.rewrite(table, removed, added, origins));
            return Result.Done.deleted(deleted.count());
        });
    }

    private Result truncate(Step step, TableCommand.Truncate truncate) {
        truncate.targets().stream()
                .map(name -> step.target(name, Sort.TABLE, truncate.tag()))
                .distinct()
                .forEach(table ->
                        step.change(step.names.unchanged(table.name()).andThen(draft -> draft.truncate(table))));
        return Result.Done.of(truncate.tag());
    }

    private Result copy(Step step, TableCommand.CopyIn copy) {
        StoredTable table = step.target(copy.name(), Sort.TABLE, copy.tag());
        forgetCopy();
        TableWriter writer = writer(step, table, 0, reads::checkWanted);
        copying = writer;
        var rows = new CopiedRows(table, copy.columns(), writer);
        return new Result.CopyIn(table.name().name(), rows.fields(), copy.options(), rows, () -> {
            rows.flush();
            List<StoredFile> added = writer.finish();
            step.change(draft -> draft.rewrite(table, List.of(), added, Origins.NONE));
        });
    }

    void forgetCopy() {
        if (copying != null) {
            copying.close();
            copying = null;
        }
    }

    /** The past has grants of its own. */
    private Origins originsOf(QueryRows rows) {
        return rows.origin().plan().origins().plus(new Origins(List.of(), reads.readsPast()));
    }

    /** A user reads all of its own table, so what the owner reads elsewhere must not decide its rows. */
    private static void requireMakersRights(Step step, StoredTable table, QueryPlan plan) {
        requireNoOtherUsersView(step, plan);
        if (step.writer.owner()
                && !table.byOwner()
                && !plan.translation().scans().stream()
                        .allMatch(scan ->
                                new Name(scan.table().schema(), scan.table().name()).equals(table.name()))) {
            throw new PgException(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "only the user of schema \"%s\" may write \"%s\" from other tables"
                                    .formatted(
                                            table.name().schema(), table.name().name()))
                    .withHint("Create a table yourself, and grant that.");
        }
    }

    /**
     * Its maker can make it read anything, which would be kept with this writer's rights, perhaps in a table that the maker may read.
     * A temporary table is left to the companion, from where no row reaches a lasting one.
     */
    private static void requireNoOtherUsersView(Step step, QueryPlan plan) {
        plan.namespace()
                .own()
                .otherUsersView(plan.translation().guarded(), step.writer)
                .ifPresent(view -> {
                    throw new PgException(
                                    step.isTemporary ? SqlState.FEATURE_NOT_SUPPORTED : SqlState.INSUFFICIENT_PRIVILEGE,
                                    "cannot write a table from \"%s.%s\", which is another user's view"
                                            .formatted(view.schema(), view.name()))
                            .withDetail("That user could change it to read what only you may.")
                            .withHint("Use the view's query, or a view of your own.");
                });
    }

    private <T> T read(PreparedQuery query, Values values, Function<QueryRows, T> use) {
        try (QueryRows rows = runner.run(query, values)) {
            try {
                rows.applyChanges();
                return use.apply(rows);
            } catch (RuntimeException e) {
                rows.run().failed(e);
                throw e;
            }
        }
    }

    /** It stops if the user loses the right to read what the rows come from. */
    private List<StoredFile> write(
            Step step, StoredTable table, long freedBytes, QueryRows from, Consumer<TableWriter> work) {
        try (TableWriter writer = writer(step, table, freedBytes, () -> {
            reads.checkWanted();
            from.checkStyle().run();
        })) {
            work.accept(writer);
            return writer.finish();
        }
    }

    private TableWriter writer(Step step, StoredTable table, long freedBytes, Runnable check) {
        if (table.isTemporary()) {
            return new TableWriter(
                    shared.tables(), table, freedBytes > 0 ? _ -> {} : views.temporaries()::requireRoom, check);
        }
        String schema = table.name().schema();
        long others = step.state.bytesIn(schema) - freedBytes;
        return new TableWriter(
                shared.tables(), table, bytes -> shared.tables().requireRoom(schema, others + bytes), check);
    }
}
