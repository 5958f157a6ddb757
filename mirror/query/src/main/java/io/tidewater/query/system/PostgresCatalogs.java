package io.tidewater.query.system;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Parser;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.lexer.Quoting;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The catalogs that PostgreSQL has, with their columns. A line for {@code NAME@VERSION} holds from that version on. */
final class PostgresCatalogs {
    static final int OLDEST = 15;
    static final int NEWEST = 18;

    /** The types that only PostgreSQL's own code can look into. Their values are null here, or else plain text. */
    private static final Map<String, String> STAND_INS = Map.of(
            "pg_node_tree",
            "text",
            "pg_ndistinct",
            "text",
            "pg_dependencies",
            "text",
            "pg_mcv_list",
            "text",
            "anyarray",
            "_text",
            "_aclitem",
            "_text",
            "_pg_statistic",
            "_text");

    private static final Map<String, List<String>> COLUMNS = SystemSchema.read("postgres_catalogs.txt")
            .lines()
            .map(Splitter.on(' ')::splitToList)
            .collect(Collectors.toUnmodifiableMap(List::getFirst, words -> words.subList(1, words.size())));

    private PostgresCatalogs() {}

    static boolean contains(QualifiedName name) {
        return COLUMNS.containsKey(name.schema() + "." + name.name());
    }

    /** In their order. Empty for a relation of the mirror's own. */
    static Map<String, SqlType> columns(QualifiedName name, int version) {
        Map<String, SqlType> columns = new LinkedHashMap<>();
        for (String column : listed(name.schema() + "." + name.name(), version)) {
            List<String> parts = Splitter.on(':').splitToList(column);
            columns.put(parts.getFirst(), SqlType.parse(STAND_INS.getOrDefault(parts.getLast(), parts.getLast())));
        }
        return columns;
    }

    private static List<String> listed(String name, int version) {
        return version <= OLDEST
                ? COLUMNS.getOrDefault(name, List.of())
                : Objects.requireNonNullElseGet(COLUMNS.get(name + "@" + version), () -> listed(name, version - 1));
    }

    static boolean anyVersionHas(QualifiedName name, String column) {
        return IntStream.rangeClosed(OLDEST, NEWEST)
                .anyMatch(version -> listed(name.schema() + "." + name.name(), version).stream()
                        .anyMatch(it -> it.startsWith(column + ":")));
    }

    /** A view's query with all of PostgreSQL's columns, in their order and types. Those that it lacks are null. */
    static String completed(QualifiedName view, int version, String query) {
        Map<String, SqlType> columns = columns(view, version);
        if (columns.isEmpty()) {
            return query;
        }
        List<String> given = columnNames(Parser.query(query));
        Preconditions.checkArgument(
                given.stream().allMatch(column -> anyVersionHas(view, column)),
                "%s has other columns than PostgreSQL's",
                view);
        return columns.entrySet().stream()
                .map(column -> "%s::pg_catalog.%s%s AS %s"
                        .formatted(
                                given.contains(column.getKey()) ? Quoting.identifier(column.getKey()) : "NULL",
                                Quoting.identifier(
                                        column.getValue().scalar().identity().typeName()),
                                column.getValue().is(Kind.ARRAY) ? "[]" : "",
                                Quoting.identifier(column.getKey())))
                .collect(Collectors.joining(", ", "SELECT ", " FROM (" + query + ") given"));
    }

    private static List<String> columnNames(Query query) {
        return query.body() instanceof Query.Combination union
                ? columnNames(union.arms().getFirst())
                : ((Query.Select) query.body())
                        .targets().stream()
                                .map(target -> Objects.requireNonNullElseGet(
                                        target.alias(),
                                        () -> ((Node.Name) target.value())
                                                .parts()
                                                .getLast()))
                                .toList();
    }
}
