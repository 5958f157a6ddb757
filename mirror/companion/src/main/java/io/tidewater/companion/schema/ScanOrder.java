package io.tidewater.companion.schema;

import static io.tidewater.pgsql.lexer.Quoting.identifier;
import static java.util.stream.Collectors.joining;

import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.lexer.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The order in which scans deliver rows that may be added up. PostgreSQL rounds a sum of floats after each row, and the mirror's
 * threads would give each scan another order. A primary key's is the same for all scans, and is often the source's too.
 */
final class ScanOrder {
    private static final Pattern ADDS_UP =
            Pattern.compile("sum|avg|corr|variance|stddev|(stddev|var|covar)_(pop|samp)|regr_\\w+");

    /** @param types of those that may be read, in their order */
    private record Columns(List<String> key, Map<String, SqlType> types, boolean ofView) {}

    private final Map<ObjectName, Columns> relations = new HashMap<>();

    static boolean mattersTo(SqlText text) {
        return text.words()
                .anyMatch(index -> text.isCall(index)
                        && ADDS_UP.matcher(text.at(index).text()).matches());
    }

    /** @param key empty unless the user may read all of it */
    void add(ObjectName relation, List<String> key, Map<String, SqlType> types, boolean isView) {
        relations.put(relation, new Columns(key, types, isView));
    }

    /** @param scan as {@code postgres_fdw} writes it */
    static ObjectName relationOf(SqlText scan) {
        int from = from(scan);
        return ObjectName.type(scan.at(from + 1).text(), scan.at(from + 3).text());
    }

    /** @param isNamed whether another scan of the statement may read a column. Without a key, all scans go by those. */
    String sorted(SqlText scan, Predicate<String> isNamed) {
        Columns columns = relations.getOrDefault(relationOf(scan), new Columns(List.of(), Map.of(), false));
        Stream<String> names = columns.key.isEmpty()
                ? Stream.concat(
                        columns.types.keySet().stream().filter(isNamed),
                        scan.tokens().subList(1, from(scan)).stream().map(Token::text))
                : columns.key.stream();
        String order = names.distinct()
                .flatMap(name -> Stream.ofNullable(columns.types.get(name)).map(type -> sortKey(name, type)))
                .collect(joining(", "));
        return order.isEmpty()
                ? scan.sql()
                : scan.sql() + " ORDER BY " + (columns.ofView ? identifier(Sequence.USUAL) + "(), " : "") + order;
    }

    private static int from(SqlText scan) {
        return scan.words()
                .filter(index -> scan.isKeyword(index, "from"))
                .findFirst()
                .orElseThrow();
    }

    /** Bytes have an order whatever the type, the collation and the encoding. */
    private static String sortKey(String column, SqlType type) {
        String name = identifier(column);
        if (type.kind().isNumber() || type.kind().isDateTime() || type.is(Kind.UUID) || type.is(Kind.BOOL)) {
            return name;
        }
        return "pg_catalog.convert_to(pg_catalog.concat(%s), 'UTF8'), %<s IS NULL".formatted(name);
    }
}
