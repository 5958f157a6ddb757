package io.tidewater.dialect;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.tidewater.dialect.duckdb.CallTree;
import io.tidewater.dialect.duckdb.Carriers;
import io.tidewater.dialect.duckdb.DuckDbSetup;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.NumericSums;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBWritableVector;

/**
 * A copy of a PostgreSQL database in DuckDB, which answers through translations. Its scans drop every row that a
 * translation allows them to, so that an unsound hint shows as a wrong answer.
 */
class DuckDbMirror implements AutoCloseable {
    private static final Pattern TREE = Pattern.compile(CallTree.PREFIX + "\\w+\\('([^']*)', ");

    final Connection duck = DriverManager.getConnection("jdbc:duckdb:");
    private final Map<String, Relation.Table> tables = new HashMap<>();
    private final Map<String, String> treeMacros = new HashMap<>();

    DuckDbMirror(Connection postgres) throws SQLException {
        for (JavaFunction function : DuckDbSetup.functions()) {
            register(function);
        }
        for (String statement : DuckDbSetup.setUp()) {
            Corpus.execute(duck, statement);
        }
        for (List<String> table : rows(postgres, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'")) {
            copy(postgres, table.getFirst());
        }
    }

    Answer answer(Probe probe, ZoneId zone) {
        return answer(probe, zone, 15);
    }

    Answer answer(Probe probe, ZoneId zone, int sourceVersion) {
        return answer(probe, zone, sourceVersion, Translated::asWritten);
    }

    Answer answer(Probe probe, ZoneId zone, int sourceVersion, Function<Translator.Request, Translated> translator) {
        int[] marks = {0};
        String sql = probe.parameters().isEmpty()
                ? probe.sql()
                : Pattern.compile("\\?").matcher(probe.sql()).replaceAll(_ -> "\\$" + ++marks[0]);
        var catalog = new Catalog() {
            @Override
            public Optional<Relation> relation(String schema, String name) {
                return table(name);
            }

            @Override
            public int sourceVersion() {
                return sourceVersion;
            }

            @Override
            public boolean appliesFilters(Relation.Table table) {
                return true;
            }
        };
        return answer(sql, zone, catalog, new FixedExecution(probe.parameters()), ScanSql.Form.OPEN, translator);
    }

    Optional<Relation> table(String name) {
        return Optional.ofNullable(tables.get(name));
    }

    Answer answer(String sql, ZoneId zone, Catalog catalog, Execution execution, ScanSql.Form scans) {
        return answer(sql, zone, catalog, execution, scans, Translated::asWritten);
    }

    private Answer answer(
            String sql,
            ZoneId zone,
            Catalog catalog,
            Execution given,
            ScanSql.Form scans,
            Function<Translator.Request, Translated> translator) {
        try {
            // A server splits each message first, which cuts its long names.
            String split = String.join(
                    "; ", Lexer.split(sql).stream().map(Lexer.Span::sql).toList());
            Translated translated =
                    translator.apply(new Translator.Request(split, List.of(), Conventions.usual(zone), catalog));
            Translation translation = translated.translation();
            Execution execution = translated.withLiterals(given);
            for (int attempts = 1; ; attempts++) {
                try {
                    return new Answer.Table(
                            translation.columns().stream()
                                    .map(column -> new Answer.Column(column.name(), typeName(column.type())))
                                    .toList(),
                            run(translation, translation.bind(execution), zone, scans));
                } catch (PgException e) {
                    translation = Translator.again(translation, e, attempts, _ -> true)
                            .orElseThrow(() -> e);
                }
            }
        } catch (PgException e) {
            return new Answer.Failure(e.state().code(), e.getMessage() + (e.detail() == null ? "" : ": " + e.detail()));
        } catch (RuntimeException e) {
            return new Answer.Failure(SqlState.INTERNAL_ERROR.code(), e + " at " + e.getStackTrace()[0]);
        }
    }

    List<List<String>> run(Translation translation, Binding binding, ZoneId zone, ScanSql.Form scans) {
        String sql = Pattern.compile("tidewater_scan\\((\\d+)\\)")
                .matcher(TREE.matcher(translation.sql()).replaceAll(tree -> macroFor(tree) + "("))
                .replaceAll(scan -> Matcher.quoteReplacement(
                        ScanSql.of(translation, binding, Integer.parseInt(scan.group(1)), scans)));
        // The driver misreads early and infinite dates, so they come as the engine's text, after the name of their
        // type.
        String columns = IntStream.rangeClosed(1, translation.columns().size())
                .mapToObj(i -> (translation.columns().get(i - 1).type().kind().isDateTime()
                                ? "typeof(?) || ' ' || ?"
                                : "?")
                        .replace("?", "#" + i))
                .collect(Collectors.joining(", "));
        try (PreparedStatement statement = duck.prepareStatement("SELECT " + columns + " FROM (" + sql + ")")) {
            for (int i = 0; i < binding.parameters().size(); i++) {
                statement.setObject(i + 1, binding.parameters().get(i));
            }
            List<List<String>> rows = new ArrayList<>();
            for (ResultSet result = statement.executeQuery(); result.next(); ) {
                List<String> row = new ArrayList<>();
                for (ResultColumn column : translation.columns()) {
                    row.add(text(result, row.size() + 1, column.type(), zone));
                }
                rows.add(row);
            }
            return rows;
        } catch (SQLException e) {
            throw DuckDbSetup.error(e.getMessage().split("\n\tat ", 2)[0]);
        }
    }

    /** The type of a query without tables, or the SQLSTATE that it fails with. */
    static String typeOrState(String sql) {
        try {
            return typeName(Translator.translate(sql, List.of(), ZoneOffset.UTC, (_, _) -> Optional.empty())
                    .columns()
                    .getFirst()
                    .type());
        } catch (PgException e) {
            return e.state().code();
        }
    }

    private static String typeName(SqlType type) {
        return (type.scalar().equals(type) ? "" : "_")
                + type.scalar().identity().typeName();
    }

    /** Insists on the engine types that {@link ResultColumn} promises. */
    private static String text(ResultSet result, int index, SqlType type, ZoneId zone) throws SQLException {
        String engineType = result.getMetaData().getColumnTypeName(index);
        if (engineType.equals("INTEGER") && !type.is(Kind.INT4)) {
            throw new IllegalStateException("A " + type + " came without its type");
        } else if (result.getObject(index) == null) {
            return null;
        } else if (type.kind().isDateTime()) {
            String text = result.getString(index)
                    .replaceFirst("^" + type.engineName() + " ", "")
                    .replaceFirst(" \\(BC\\)(.*)", "$1 BC");
            return ValueText.print(ValueText.parse(text, type, ZoneOffset.UTC), type, zone);
        } else if (engineType.equals("VARCHAR")) {
            return result.getString(index);
        } else if (!engineType.equals(type.engineName())
                && !(type.is(Kind.NUMERIC) && engineType.startsWith("DECIMAL"))) {
            throw new IllegalStateException("A " + type + " came as " + engineType);
        }
        Object value = switch (type.kind()) {
            case FLOAT4 -> (double) result.getFloat(index);
            case BYTEA -> ValueText.bytea(result.getBytes(index));
            default -> result.getObject(index);
        };
        return ValueText.print(value, type, zone);
    }

    /** The driver shows the infinities as distant years. */
    private static long micros(LocalDateTime local) {
        return Math.abs(local.getYear()) > 290_000
                ? Long.signum(local.getYear()) * Long.MAX_VALUE
                : Timestamps.micros(local);
    }

    private void copy(Connection postgres, String name) throws SQLException {
        List<Relation.Attribute> columns = new ArrayList<>();
        List<Integer> key = new ArrayList<>();
        for (List<String> column : rows(postgres, """
                SELECT attname, coalesce((SELECT 'enum(' || string_agg(quote_literal(enumlabel), ',' ORDER BY enumsortorder) || ') '
                        FROM pg_enum WHERE enumtypid IN (t.oid, typelem)), '')
                    || CASE typtype WHEN 'd' THEN format_type(typbasetype, typtypmod) ELSE format_type(atttypid, atttypmod) END,
                    attnum = ANY(conkey)
                FROM pg_attribute JOIN pg_type t ON t.oid = atttypid JOIN pg_constraint ON conrelid = attrelid AND contype = 'p'
                WHERE attrelid = '%s'::regclass AND attnum > 0 ORDER BY attnum""".formatted(name))) {
            columns.add(new Relation.Attribute(columns.size() + 1, column.get(0), columnType(column.get(1))));
            if (column.get(2).equals("t")) {
                key.add(columns.size());
            }
        }
        tables.put(name, new Relation.Table("public", name, columns, key));
        String names =
                columns.stream().map(column -> "f" + column.id() + " VARCHAR").collect(Collectors.joining(", "));
        Corpus.execute(duck, "CREATE OR REPLACE TABLE texts (" + names + ")");
        Corpus.execute(postgres, "SET TimeZone = 'UTC'");
        try (var appender = duck.unwrap(DuckDBConnection.class).createAppender("texts")) {
            for (List<String> row : rows(postgres, "TABLE " + name)) {
                appender.beginRow();
                for (String value : row) {
                    appender.append(value);
                }
                appender.endRow();
            }
        }
        String values = columns.stream().map(DuckDbMirror::fromText).collect(Collectors.joining(", "));
        Corpus.execute(duck, "CREATE TABLE " + name + " AS SELECT " + values + " FROM texts");
    }

    private static SqlType columnType(String name) {
        DataType fixed = name.startsWith("numeric(") ? TypeName.parse(name).resolve() : null;
        return fixed != null ? SqlType.numeric(fixed.precision(), fixed.scale()) : SqlType.parse(name);
    }

    private static String fromText(Relation.Attribute column) {
        String text = "f" + column.id();
        SqlType type = column.type();
        String value = switch (type.kind()) {
            case BYTEA -> "unhex(substr(" + text + ", 3))";
            case DATE -> "replace(" + text + ", ' BC', ' (BC)')::DATE";
            default -> type.travelsAsText() ? text : text + "::" + type.engineName();
        };
        return value + " AS " + text;
    }

    private static List<List<String>> rows(Connection postgres, String sql) {
        return ((Answer.Table) Answer.of(postgres, Probe.of(sql))).rows();
    }

    /** The driver has no functions of any arguments, so each tree gets its own. Those run the boxed bodies. */
    private synchronized String macroFor(MatchResult call) {
        return treeMacros.computeIfAbsent(call.group(), text -> {
            String name = "tree" + treeMacros.size();
            try {
                defineMacro(name, CallTree.parse(call.group(1)), text.startsWith(CallTree.SUM_PARTS));
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
            return name;
        });
    }

    private void defineMacro(String name, CallTree tree, boolean inParts) throws SQLException {
        List<Expr> leaves = tree.leaves();
        SqlType type = tree.root().type();
        register(new JavaFunction(
                name + "_body",
                leaves.stream().map(leaf -> Carriers.of(leaf.type())).toList(),
                Carriers.of(type),
                (index, carried) -> Carriers.read(carried, leaves.get(index).type()),
                values -> {
                    Map<Expr, Object> known = Maps.toMap(leaves, leaf -> values[leaves.indexOf(leaf)]);
                    try {
                        Object result = Evaluator.OF_CONSTANTS
                                .knowing(known)
                                .over(known::get)
                                .value(tree.root());
                        Object carried = result == null ? null : Carriers.write(result, type);
                        return inParts && carried != null
                                ? Longs.join(" ", NumericSums.split((String) carried))
                                : carried;
                    } catch (PgException e) {
                        throw DuckDbSetup.carry(e);
                    }
                }));
        String call = IntStream.range(0, leaves.size())
                .mapToObj(i -> "a" + i + "::" + Carriers.of(leaves.get(i).type()))
                .collect(Collectors.joining(", ", name + "_body(", ")"));
        String result = inParts
                ? IntStream.range(0, NumericSums.PARTS)
                        .mapToObj(i -> "f%d := string_split(%s, ' ')[%d]::BIGINT".formatted(i, call, i + 1))
                        .collect(Collectors.joining(", ", "struct_pack(", ")"))
                : call + "::" + type.engineName();
        Corpus.execute(duck, "CREATE MACRO " + name + parameters(leaves.size()) + " AS " + result);
    }

    private static String parameters(int count) {
        return IntStream.range(0, count).mapToObj(i -> "a" + i).collect(Collectors.joining(", ", "(", ")"));
    }

    private void register(JavaFunction function) throws SQLException {
        // The driver cannot write an infinite timestamp.
        boolean timestamp = function.result() == JavaFunction.Carrier.TIMESTAMP;

        try (var builder = DuckDBFunctions.scalarFunction()) {
            for (JavaFunction.Carrier carrier : function.parameters()) {
                builder.withParameter(DuckDBColumnType.valueOf(carrier.name()));
            }
            builder.withName(function.name() + (timestamp ? "_micros" : ""))
                    .withReturnType(
                            timestamp
                                    ? DuckDBColumnType.BIGINT
                                    : DuckDBColumnType.valueOf(function.result().name()))
                    .withNullInNullOut()
                    .withVectorizedFunction((input, output) -> input.stream().forEach(row -> {
                        Object[] arguments = IntStream.range(
                                        0, function.parameters().size())
                                .mapToObj(i -> read(input.vector(i), row))
                                .toArray();
                        write(
                                output,
                                row,
                                Arrays.asList(arguments).contains(null)
                                        ? null
                                        : function.body()
                                                .apply(IntStream.range(0, arguments.length)
                                                        .mapToObj(i -> function.reader()
                                                                .apply(i, arguments[i]))
                                                        .toArray()));
                    }))
                    .register(duck);
        }

        if (timestamp) {
            String names = parameters(function.parameters().size());
            Corpus.execute(
                    duck,
                    "CREATE MACRO " + function.name() + names + " AS "
                            + Carriers.timestamp(function.name() + "_micros" + names));
        }
    }

    private static Object read(DuckDBReadableVector vector, long row) {
        return vector.isNull(row)
                ? null
                : switch (vector.getType()) {
                    case BOOLEAN -> vector.getBoolean(row);
                    case BIGINT -> vector.getLong(row);
                    case DOUBLE -> vector.getDouble(row);
                    case TIMESTAMP -> micros(vector.getLocalDateTime(row));
                    default -> vector.getString(row);
                };
    }

    private static void write(DuckDBWritableVector vector, long row, Object value) {
        switch (value) {
            case null -> vector.setNull(row);
            case Boolean truth -> vector.setBoolean(row, truth);

            case Long number -> vector.setLong(row, number);
            case Double number -> vector.setDouble(row, number);

            default -> vector.setString(row, (String) value);
        }
    }

    @Override
    public void close() throws SQLException {
        duck.close();
    }
}
