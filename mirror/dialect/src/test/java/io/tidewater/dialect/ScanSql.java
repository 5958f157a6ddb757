package io.tidewater.dialect;

import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.schema.Value;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** SQL over a {@link DuckDbMirror}'s tables that does all that a scan's filter, semi-joins and limit allow. */
record ScanSql(Relation.Table table) {
    enum Form {
        /** A subquery that DuckDB may take apart. */
        OPEN,
        /** As with a real scan, no condition of the query moves ahead of its own. */
        CLOSED,
        /** The same without its semi-joins, which a real scan follows only where that pays. */
        CLOSED_AND_WIDE
    }

    static String of(Translation translation, Binding binding, int index, Form form) {
        ScanPlan scan = translation.scans().get(index);
        String outputs = scan.outputs().stream()
                .map(output -> ", f" + output.column().id() + " AS " + output.name())
                .collect(Collectors.joining());
        String partners = scan.semiJoins().stream()
                .filter(_ -> form != Form.CLOSED_AND_WIDE)
                .map(join -> " AND f%d IN (SELECT f%d FROM %s)"
                        .formatted(join.columnId(), join.otherColumnId(), rows(translation, binding, join.otherScan())))
                .collect(Collectors.joining());
        String open = "(SELECT true AS present" + outputs + " FROM " + rows(translation, binding, index) + " WHERE true"
                + partners + ")";
        // DuckDB hands a join's bounds to its own tables, even across a limit. A real scan takes none, and nor does
        // this.
        return form == Form.OPEN ? open : "(WITH scanned AS MATERIALIZED (" + open + " OFFSET 0) FROM scanned)";
    }

    /** The same rows, with each output in the form in which the mirror stores it. */
    static String asStored(Translation translation, Binding binding, int index, Form form) {
        ScanPlan scan = translation.scans().get(index);
        List<Integer> ids =
                scan.outputs().stream().map(output -> output.column().id()).toList();
        return "SELECT present%s FROM %s AS s(present%s)"
                .formatted(
                        ids.stream()
                                .map(id -> ", " + new ScanSql(scan.table()).physical(id))
                                .collect(Collectors.joining()),
                        of(translation, binding, index, form),
                        ids.stream().map(id -> ", f" + id).collect(Collectors.joining()));
    }

    private static String rows(Translation translation, Binding binding, int index) {
        Relation.Table table = translation.scans().get(index).table();
        Binding.ScanBounds bounds = binding.scans().get(index);
        TopN top = bounds.topN();
        String limit = top == null
                ? ""
                : " QUALIFY rank() OVER (ORDER BY f%d %s NULLS %s) <= %d"
                        .formatted(
                                top.columnId(),
                                top.descending() ? "DESC" : "ASC",
                                top.nullsFirst() ? "FIRST" : "LAST",
                                top.limit());
        return "(SELECT * FROM " + table.name() + " WHERE " + new ScanSql(table).condition(bounds.filter()) + limit
                + ")";
    }

    private String condition(Filter filter) {
        return switch (filter) {
            case Filter.And and ->
                and.terms().stream()
                        .map(term -> " AND " + condition(term))
                        .collect(Collectors.joining("", "(true", ")"));
            case Filter.Or or ->
                or.terms().stream()
                        .map(term -> " OR " + condition(term))
                        .collect(Collectors.joining("", "(false", ")"));
            case Filter.Ranges _ -> throw new IllegalArgumentException("No translation gives " + filter);

            case Filter.IsNull(int id) -> "f" + id + " IS NULL";
            case Filter.In(int id, List<Value> values) -> physical(id) + " IN " + list(id, values);
            case Filter.NotIn(int id, List<Value> values) -> physical(id) + " NOT IN " + list(id, values);
            case Filter.Range(int id, Filter.Bound lower, Filter.Bound upper) ->
                "(f" + id + " IS NOT NULL" + bound(id, ">", lower) + bound(id, "<", upper) + ")";
        };
    }

    private String bound(int id, String operator, Filter.Bound bound) {
        return bound == null
                ? ""
                : " AND " + physical(id) + operator + (bound.inclusive() ? "= " : " ") + literal(id, bound.value());
    }

    private String list(int id, List<Value> values) {
        return values.stream().map(value -> literal(id, value)).collect(Collectors.joining(", ", "(", ")"));
    }

    /** The column in the form in which the mirror stores it. */
    private String physical(int id) {
        return (switch (type(id).kind()) {
                    case BOOL, INT2, INT4, INT8 -> "?::BIGINT";
                    case FLOAT4, FLOAT8 -> "?::DOUBLE";
                    case NUMERIC -> type(id).isFree() ? "encode(?)" : "replace(?::VARCHAR, '.', '')::HUGEINT";
                    case DATE -> "(? - DATE '1970-01-01')";
                    case TIMESTAMP, TIMESTAMPTZ ->
                        "CASE ? WHEN 'infinity' THEN %d WHEN '-infinity' THEN -%<d ELSE epoch_us(?) END"
                                .formatted(Long.MAX_VALUE);
                    case UUID -> "unhex(replace(?::VARCHAR, '-', ''))";
                    case BYTEA -> "?";
                    default -> "encode(?)";
                })
                .replace("?", "f" + id);
    }

    private String literal(int id, Value value) {
        return switch (value) {
            case Value.OfLong(long bits) ->
                type(id).kind().isFloat()
                        ? "'" + Double.longBitsToDouble(bits) + "'::DOUBLE"
                        : "'" + bits + "'::BIGINT";
            case Value.OfBytes(byte[] bytes) ->
                type(id).is(Kind.NUMERIC)
                        ? "'" + new BigInteger(bytes) + "'::HUGEINT"
                        : "unhex('" + HexFormat.of().formatHex(bytes) + "')";
        };
    }

    private SqlType type(int id) {
        return table.columns().get(id - 1).type();
    }
}
