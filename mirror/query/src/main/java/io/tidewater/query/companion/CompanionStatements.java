package io.tidewater.query.companion;

import static io.tidewater.pgsql.lexer.Quoting.literal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tidewater.base.Bill;
import io.tidewater.base.Json;
import io.tidewater.companion.CompanionSession;
import io.tidewater.companion.Spool;
import io.tidewater.companion.TemporaryUse;
import io.tidewater.companion.schema.Declined;
import io.tidewater.companion.schema.SqlText;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.ClientEncoding;
import io.tidewater.pgsql.codec.EncodedValues;
import io.tidewater.pgsql.copy.CopyOptions;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Client;
import io.tidewater.pgwire.server.DataRowWriter;
import io.tidewater.pgwire.server.Result;
import io.tidewater.pgwire.server.Statement;
import io.tidewater.query.activity.StatementForm;
import io.tidewater.query.activity.StatementRun;
import io.tidewater.query.route.Explanation;
import io.tidewater.query.session.Command;
import io.tidewater.query.session.Cursors;
import io.tidewater.query.session.PreparedQuery;
import io.tidewater.query.session.QueryRunner;
import io.tidewater.query.session.SessionReads;
import io.tidewater.query.session.SessionStatement;
import io.tidewater.query.session.SessionStatement.Kind;
import io.tidewater.query.session.Shared;
import io.tidewater.query.session.ViewChange;
import io.tidewater.query.view.ViewCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns each kind of {@link Command}, and each write to a temporary table, into a statement that the companion runs. */
public final class CompanionStatements {
    private final Shared shared;
    private final Client client;
    private final SessionReads reads;
    private final QueryRunner runner;
    private final Cursors cursors;
    private final CompanionSession session;
    private final TemporaryNames temporaryNames;
    private final HandOver handOver;

    /** The data of a COPY, which the client may never finish. */
    private @Nullable Spool arriving;

    public CompanionStatements(
            Shared shared,
            Client client,
            SessionReads reads,
            QueryRunner runner,
            Cursors cursors,
            CompanionSession session,
            TemporaryNames temporaryNames) {
        this.shared = shared;
        this.client = client;
        this.reads = reads;
        this.runner = runner;
        this.cursors = cursors;
        this.session = session;
        this.temporaryNames = temporaryNames;
        handOver = new HandOver(
                temporaryNames,
                shared.companion(),
                (sql, input) -> execute(
                                sql,
                                new CompanionSession.Request(SqlText.of(sql), List.of()),
                                new EncodedValues(),
                                input)
                        .close());
    }

    /**
     * @param refusal the mirror's, unless a temporary table has brought it here
     * @throws Declined as its runs may too
     */
    Statement prepare(String sql, List<PgType> declaredTypes, @Nullable PgException refusal) {
        SqlText text = SqlText.of(sql).withoutDatabase(client.database());
        handOver.forStatement(sql);
        TemporaryUse use = session.useIn(text);

        if (use.writes() && use.copiesIn()) {
            return copyIn(text);
        }
        Command command = use.writes() && !text.isKeyword(0, "copy", "declare")
                ? new Command.Select(text.sql())
                : Command.parse(text.sql());
        if (command instanceof Command.Copy copy && copy.table().isPresent()) {
            if (!temporaryNames.occurIn(sql, declaredTypes)) {
                throw new Declined("it would ask the mirror for the same rows");
            }
            return SessionStatement.withoutQuery(
                    Kind.COPY,
                    declaredTypes,
                    List::of,
                    () -> copyOut(sql, copy.table().orElseThrow(), copy.options()));
        } else if (command instanceof Command.Define(ViewCommand change)) {
            throw ViewChange.mixing(change.tag());
        }
        var query = new Described(
                sql,
                SqlText.of(command.queryInside().orElseThrow(() -> new Declined("this is no query"))),
                declaredTypes);
        return switch (command) {
            case Command.Copy copy ->
                query.as(Kind.COPY, List::of, values -> {
                    CompanionRows rows = query.run(values);
                    return new Result.CopyOut(rows.fields(), copy.options(), rows);
                });
            case Command.Declare declare ->
                query.as(Kind.COMMAND, List::of, values -> cursors.declare(declare, () -> query.run(values)));
            case Command.Explain explain ->
                query.as(
                        Kind.COMMAND,
                        () -> Explanation.fields(explain),
                        values -> explain(query, values, explain, refusal));
            default ->
                query.as(
                        use.writes() ? Kind.COMMAND : Kind.QUERY,
                        () -> query.fields,
                        values -> query.run(values).asResult());
        };
    }

    void checkSyntax(String sql) {
        var _ = ask(sql, false, asker -> {
            session.checkSyntax(asker, sql);
            return sql;
        });
    }

    private <T> T ask(String statement, boolean isRead, Function<CompanionAsker, T> question) {
        return runner.atOnePosition(
                statement,
                isRead,
                standpoint -> question.apply(new CompanionAsker(
                        client,
                        runner,
                        standpoint,
                        shared.companionPlaces(),
                        CompanionAsker.kindOf(statement, isRead),
                        temporaryNames.local().mover())));
    }

    private final class Described {
        final String statement;
        final SqlText text;
        final PreparedQuery.Parameters parameters;
        final List<Integer> parameterTypes;
        List<Field> fields;

        Described(String statement, SqlText text, List<PgType> declaredTypes) {
            this.statement = statement;
            this.text = text;
            CompanionSession.Shape shape = ask(
                    statement,
                    false,
                    asker -> session.describe(
                            asker, new CompanionSession.Request(text, PreparedQuery.oids(declaredTypes))));
            parameters = PreparedQuery.describe(declaredTypes, shape.parameters());
            // Parameters keep their types, but the source's own have other ids in each workspace.
            parameterTypes = shape.parameters().stream()
                    .map(type -> type.scalar().identity() instanceof UserType ? 0 : type.oid())
                    .toList();
            fields = shape.fields().orElse(List.of());
        }

        Statement as(Kind kind, Supplier<List<Field>> columns, Function<Values, Result> action) {
            return new SessionStatement(kind, parameters, columns, action, reads::pin);
        }

        CompanionRows run(Values values) {
            handOver.forStatement(statement);
            CompanionRows rows = execute(statement, new CompanionSession.Request(text, parameterTypes), values, null);
            fields = rows.fields();
            return rows;
        }
    }

    private CompanionRows execute(
            String statement, CompanionSession.Request request, Values values, @Nullable Spool input) {
        StatementRun record = shared.activity().begin(client, statement);
        record.runs(StatementForm.of(statement), runner.tenants().withoutPlan(), new Bill(), values);
        try {
            List<@Nullable String> texts = new ArrayList<>();
            for (int i = 0; i < request.parameterTypes().size(); i++) {
                texts.add(values.text(i));
            }
            return ask(
                    statement,
                    true,
                    asker -> new CompanionRows(session.run(asker, request, texts, input), asker, reads, record));
        } catch (RuntimeException e) {
            record.failed(e);
            record.end(0);
            throw e;
        }
    }

    private Result explain(Described query, Values values, Command.Explain options, @Nullable PgException refusal) {
        SqlText text = SqlText.of("EXPLAIN (VERBOSE, ANALYZE %s, FORMAT %s) %s"
                .formatted(options.analyze(), options.json() ? "json" : "text", query.text.sql()));
        List<String> lines = new ArrayList<>();
        try (CompanionRows plan =
                execute(query.statement, new CompanionSession.Request(text, query.parameterTypes), values, null)) {
            var line = new Buffer(0);
            var writer = new DataRowWriter(
                    plan.fields(), new boolean[1], client.settings().zone(), ClientEncoding.UTF8, line);
            int start = Short.BYTES + Integer.BYTES;
            for (writer.beginRow(); plan.next(writer); line.clear(), writer.beginRow()) {
                lines.add(new String(line.array(), start, line.size() - start, UTF_8));
            }
            List<String> heading = List.of(
                    "Read of %s at position %d".formatted(client.database(), plan.position()),
                    "Route: companion",
                    "Not in the mirror, because "
                            + (refusal == null ? "it uses a temporary table" : "that says: " + refusal.getMessage()));
            return Explanation.rows(
                    options.json()
                            ? List.of(lines.getFirst()
                                    .replaceFirst(
                                            "\"Plan\": \\{",
                                            "$0\"Details\": " + Matcher.quoteReplacement(Json.text(heading)) + ","))
                            : Stream.concat(heading.stream(), lines.stream()).toList());
        }
    }

    /** Each run looks the table up anew. */
    private Result copyOut(String statement, Command.CopiedTable table, CopyOptions options) {
        handOver.forStatement(statement);
        if (session.temporaryRelations().stream().noneMatch(it -> it.name().equals(table.name()) && it.kind() == 'r')) {
            throw new PgException(
                            SqlState.WRONG_OBJECT_TYPE,
                            "cannot copy from \"%s\", which is no plain table".formatted(table.name()))
                    .withHint("Try the COPY (SELECT ...) TO variant.");
        }
        List<String> columns = table.columns().isEmpty()
                ? ask(statement, false, asker -> session.copiedColumns(asker, table.name()))
                : table.columns();
        String query = columns.stream()
                .map(Quoting::identifier)
                .collect(joining(", ", "SELECT ", " FROM ONLY pg_temp." + Quoting.identifier(table.name())));
        CompanionRows rows = execute(
                statement, new CompanionSession.Request(SqlText.of(query), List.of()), new EncodedValues(), null);
        return new Result.CopyOut(rows.fields(), options, rows);
    }

    /** A COPY into a temporary table, with its columns listed. */
    private String withColumns(SqlText text) {
        int name = text.at(2).isSymbol(".") ? 3 : 1;
        if (text.at(name + 1).isSymbol("(")
                || !session.isTemporary(text.at(name).text())) {
            return text.sql();
        }
        List<String> columns = ask(
                text.sql(),
                false,
                asker -> session.copiedColumns(asker, text.at(name).text()));
        int end = text.at(name).end();
        return text.sql().substring(0, end)
                + columns.stream().map(Quoting::identifier).collect(joining(", ", " (", ")"))
                + text.sql().substring(end);
    }

    private Statement copyIn(SqlText given) {
        return new SessionStatement(
                Kind.COPY,
                new PreparedQuery.Parameters(List.of(), Map.of()),
                List::of,
                values -> {
                    handOver.forStatement(given.sql());
                    SqlText text = SqlText.of(withColumns(given));
                    checkSyntax(given.sql());
                    int from = text.words()
                            .filter(index -> text.isKeyword(index, "from"))
                            .findFirst()
                            .orElseThrow();
                    int columns = 1
                            + (int) text.tokens().stream()
                                    .limit(from)
                                    .filter(token -> token.isSymbol(","))
                                    .count();
                    boolean binary = text.tokens().stream()
                            .skip(from)
                            .anyMatch(token -> token.text().equals("binary"));
                    var request = new CompanionSession.Request(inClientEncoding(text, from, binary), List.of());
                    forgetCopy();
                    Spool data = shared.companion().newSpool();
                    arriving = data;
                    return new Result.CopyBytes(columns, binary, data::write, () -> {
                        try (data) {
                            return (Result.Done)
                                    execute(given.sql(), request, values, data).asResult();
                        }
                    });
                },
                reads::pin);
    }

    /** The companion's session is in UTF-8, whatever the client's is. */
    private SqlText inClientEncoding(SqlText copy, int from, boolean binary) {
        ClientEncoding encoding = ClientEncoding.named(client.settings().get("client_encoding"));
        if (encoding.isUtf8() || copy.words().anyMatch(index -> index > from && copy.isKeyword(index, "encoding"))) {
            return copy;
        } else if (binary) {
            throw PgException.unsupported(
                    "COPY FROM in the binary format under the client encoding " + encoding.name());
        }
        int last = copy.isKeyword(from + 2, "with") ? from + 2 : from + 1;
        boolean listed = copy.at(last + 1).isSymbol("(");
        int place = copy.at(listed ? last + 1 : last).end();
        return SqlText.of("%s ENCODING %s%s %s"
                .formatted(
                        copy.sql().substring(0, place),
                        literal(encoding.name()),
                        listed ? "," : "",
                        copy.sql().substring(place)));
    }

    public void forgetCopy() {
        if (arriving != null) {
            arriving.close();
            arriving = null;
        }
    }
}
