package io.tidewater.table.filter;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.schema.Values;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a partition that was attached and is still being copied, or those of a table or partition that are
 * {@linkplain #unverified unverified}. Reads that could meet one are refused.
 *
 * @param ranges each holds all those rows. Without any, they may be anywhere in the table.
 */
public record Gap(List<Filter.Range> ranges) {
    private static final String TOPIC = "gaps";
    private static final String LIST = "list";
    private static final String UNVERIFIED = "unverified";

    public static List<Gap> of(TableSchema table) {
        return Stream.concat(
                        table.attributes().get(TOPIC + "." + LIST).stream(),
                        table.attributes().topic(UNVERIFIED).values().values().stream())
                .flatMap(text -> decode(text).stream())
                .toList();
    }

    /** Whether an attached partition is still being copied. */
    public static boolean isListedIn(TableSchema table) {
        return table.attributes().get(TOPIC + "." + LIST).isPresent();
    }

    /** A table's attributes with these gaps of attached partitions in place of any others. */
    public static Attributes listedIn(Attributes table, List<Gap> gaps) {
        return table.withTopic(TOPIC, gaps.isEmpty() ? Attributes.NONE : Attributes.of(Map.of(LIST, encode(gaps))));
    }

    /** The source's oids of the table or those partitions whose rows are there, but await a comparison with the source. */
    public static Set<Long> unverified(TableSchema table) {
        return table.attributes().topic(UNVERIFIED).values().keySet().stream()
                .map(Long::valueOf)
                .collect(Collectors.toSet());
    }

    /** A table's attributes with these unverified rows, by oid, in place of any others. */
    public static Attributes unverifiedIn(Attributes table, Map<Long, Gap> gaps) {
        return table.withTopic(
                UNVERIFIED,
                Attributes.of(gaps.entrySet().stream()
                        .collect(
                                Collectors.toMap(it -> it.getKey().toString(), it -> encode(List.of(it.getValue()))))));
    }

    /** The table as if all its rows were verified. */
    public static TableSchema trusting(TableSchema table) {
        return new TableSchema(
                table.id(),
                table.version(),
                table.namespace(),
                table.name(),
                table.columns(),
                table.keyColumnIds(),
                unverifiedIn(table.attributes(), Map.of()));
    }

    private static String encode(List<Gap> gaps) {
        var out = new ByteOutput();
        out.writeList(gaps, gap -> out.writeList(gap.ranges, range -> writeRange(out, range)));
        return Base64.getEncoder().encodeToString(out.toByteArray());
    }

    private static List<Gap> decode(String text) {
        byte[] bytes = Base64.getDecoder().decode(text);
        var in = new ByteInput("A table's gaps", bytes, 0, bytes.length);
        return in.readList(() -> new Gap(in.readList(() -> readRange(in))));
    }

    /** Whether it is sure that none of the rows passes the filter. */
    public boolean isMissedBy(Filter filter, TableSchema table) {
        return switch (filter) {
            case Filter.And(List<Filter> terms) -> terms.stream().anyMatch(term -> isMissedBy(term, table));
            case Filter.Or(List<Filter> terms) -> terms.stream().allMatch(term -> isMissedBy(term, table));
            case Filter.OnColumn condition ->
                ranges.stream()
                        .filter(range -> range.columnId() == condition.columnId())
                        .anyMatch(range -> misses(
                                condition,
                                range,
                                ValueOrder.of(table.columns()
                                        .get(table.indexOf(range.columnId()))
                                        .type())));
        };
    }

    private static boolean misses(Filter.OnColumn condition, Filter.Range rows, ValueOrder order) {
        return switch (condition) {
            case Filter.IsNull _ -> true;
            case Filter.NotIn _, Filter.Ranges _ -> false;
            case Filter.Range range ->
                endsBefore(range.upper(), rows.lower(), order) || endsBefore(rows.upper(), range.lower(), order);
            case Filter.In in ->
                in.values().stream()
                        .map(value -> new Filter.Bound(value, true))
                        .allMatch(at -> endsBefore(at, rows.lower(), order) || endsBefore(rows.upper(), at, order));
        };
    }

    private static boolean endsBefore(Filter.@Nullable Bound upper, Filter.@Nullable Bound lower, ValueOrder order) {
        if (upper == null || lower == null) {
            return false;
        }
        int comparison = order.compare(upper.value(), lower.value());
        return comparison < 0 || (comparison == 0 && !(upper.inclusive() && lower.inclusive()));
    }

    private static void writeRange(ByteOutput out, Filter.Range range) {
        out.writeVarLong(range.columnId());
        writeBound(out, range.lower());
        writeBound(out, range.upper());
    }

    private static void writeBound(ByteOutput out, Filter.@Nullable Bound bound) {
        Values.write(out, bound == null ? null : bound.value());
        out.writeBoolean(bound != null && bound.inclusive());
    }

    private static Filter.Range readRange(ByteInput in) {
        return new Filter.Range(Math.toIntExact(in.readVarLong()), readBound(in), readBound(in));
    }

    private static Filter.@Nullable Bound readBound(ByteInput in) {
        Value value = Values.read(in);
        boolean inclusive = in.readBoolean();
        return value == null ? null : new Filter.Bound(value, inclusive);
    }
}
