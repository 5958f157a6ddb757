package io.tidewater.postgres.schema;

import com.google.common.collect.Maps;
import io.tidewater.postgres.rows.UnfitValueException;
import io.tidewater.postgres.rows.ValueDecoder;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.Gap;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the bounds of partitions into a condition that exactly their rows pass. */
public final class PartitionFilter {
    private static final String DEFAULT = "DEFAULT";
    private static final String LIST = "FOR VALUES IN";
    private static final String RANGE = "FOR VALUES FROM";
    private static final String HASH = "FOR VALUES WITH";
    private static final Pattern WORD = Pattern.compile("'(?:[^']++|'')*+'|[^,() ]+");

    /** The mirror orders these as PostgreSQL does. Text follows a collation, and an enum its labels. */
    private static final Set<ColumnType.Kind> ORDERED = EnumSet.complementOf(
            EnumSet.of(ColumnType.Kind.TEXT, ColumnType.Kind.VARCHAR, ColumnType.Kind.JSON, ColumnType.Kind.OTHER));

    private static final class Unknowable extends RuntimeException {}

    /** The rows that pass the filter and lie in all the hash partitions. */
    public record Share(Filter filter, List<HashBound> hashes) {}

    private final MirroredTable table;
    private final Set<Long> leaves;
    private final Map<Long, List<SourcePartition>> children;

    private PartitionFilter(MirroredTable table) {
        this.table = table;
        this.leaves = Set.copyOf(table.source().leaves());
        this.children = table.source().partitions().stream().collect(Collectors.groupingBy(SourcePartition::parent));
    }

    /** No two shares have a row in common. Empty if the mirror cannot tell these leaves' rows from the others, as with an expression. */
    public static Optional<List<Share>> of(MirroredTable table, Set<Long> chosen) {
        var filter = new PartitionFilter(table);
        long root = table.source().oid();
        try {
            // A description by an earlier version has leaves, but no bounds.
            return filter.leavesUnder(root).count() == filter.leaves.size()
                    ? Optional.of(filter.within(root, chosen))
                    : Optional.empty();
        } catch (Unknowable | UnfitValueException _) {
            return Optional.empty();
        }
    }

    /** What the bounds of a leaf and of its ancestors tell of its rows. */
    static Gap gapOf(MirroredTable table, long leaf) {
        var filter = new PartitionFilter(table);
        Map<Long, SourcePartition> byOid = Maps.uniqueIndex(table.source().partitions(), SourcePartition::oid);
        List<Filter.Range> ranges = new ArrayList<>();
        for (SourcePartition level = byOid.get(leaf); level != null; level = byOid.get(level.parent())) {
            filter.hull(level).ifPresent(ranges::add);
        }
        return new Gap(ranges);
    }

    /** Of the first column that its parent is partitioned by. */
    private Optional<Filter.Range> hull(SourcePartition partition) {
        try {
            if (partition.bound().startsWith(RANGE)) {
                return Optional.of(new Filter.Range(
                        idsOf(partition, ORDERED).getFirst(),
                        boundAt(partition, from(partition), true),
                        boundAt(partition, to(partition), partition.columns().size() > 1)));
            }
            if (partition.bound().startsWith(LIST) && !listsNull(partition)) {
                Column column = storedOf(partition, 0);
                ValueOrder order = ValueOrder.of(column.type());
                return Optional.of(new Filter.Range(
                        column.id(),
                        new Filter.Bound(Collections.min(listed(partition), order), true),
                        new Filter.Bound(Collections.max(listed(partition), order), true)));
            }
            return Optional.empty();
        } catch (Unknowable | UnfitValueException _) {
            return Optional.empty();
        }
    }

    private Filter.@Nullable Bound boundAt(SourcePartition partition, List<String> end, boolean inclusive) {
        return end.getFirst().matches("M(IN|AX)VALUE")
                ? null
                : new Filter.Bound(value(partition, 0, end.getFirst()), inclusive);
    }

    /** For the rows of one table or partition. */
    private List<Share> within(long parent, Set<Long> chosen) {
        if (leavesUnder(parent).allMatch(chosen::contains)) {
            return List.of(new Share(Filter.TRUE, List.of()));
        }
        Map<List<HashBound>, List<Filter>> byHashes = new LinkedHashMap<>();
        for (SourcePartition child : childrenOf(parent)) {
            if (leavesUnder(child.oid()).anyMatch(chosen::contains)) {
                boolean hashed = child.bound().startsWith(HASH);
                for (Share share : within(child.oid(), chosen)) {
                    List<HashBound> hashes = hashed
                            ? Stream.concat(Stream.of(hashOf(child)), share.hashes().stream())
                                    .toList()
                            : share.hashes();
                    byHashes.computeIfAbsent(hashes, _ -> new ArrayList<>())
                            .add(hashed ? share.filter() : Filter.and(inside(child), share.filter()));
                }
            }
        }
        return byHashes.entrySet().stream()
                .map(it -> new Share(new Filter.Or(it.getValue()), it.getKey()))
                .toList();
    }

    private HashBound hashOf(SourcePartition partition) {
        List<String> words = words(partition, HASH); // modulus M remainder R
        return new HashBound(
                idsOf(partition, HashBound.HASHED), Long.parseLong(words.get(1)), Long.parseLong(words.get(3)));
    }

    private Stream<Long> leavesUnder(long oid) {
        return leaves.contains(oid)
                ? Stream.of(oid)
                : childrenOf(oid).stream().flatMap(child -> leavesUnder(child.oid()));
    }

    private List<SourcePartition> childrenOf(long oid) {
        return children.getOrDefault(oid, List.of());
    }

    private Filter inside(SourcePartition partition) {
        if (partition.bound().equals(DEFAULT)) {
            return new Filter.And(childrenOf(partition.parent()).stream()
                    .filter(sibling -> !sibling.equals(partition))
                    .map(this::outside)
                    .toList());
        }
        if (partition.bound().startsWith(LIST)) {
            int column = storedOf(partition, 0).id();
            Filter listed = new Filter.In(column, listed(partition));
            return listsNull(partition) ? Filter.or(listed, new Filter.IsNull(column)) : listed;
        }
        List<Filter> terms = new ArrayList<>();
        idsOf(partition, ORDERED).forEach(column -> terms.add(Filter.notNull(column)));
        terms.add(beside(partition, from(partition), 0, true));
        terms.add(beside(partition, to(partition), 0, false));
        return new Filter.And(terms);
    }

    private Filter outside(SourcePartition partition) {
        if (partition.bound().startsWith(LIST)) {
            int column = storedOf(partition, 0).id();
            List<Value> values = listed(partition);
            Filter unlisted = values.isEmpty() ? Filter.notNull(column) : new Filter.NotIn(column, values);
            return listsNull(partition) ? unlisted : Filter.or(unlisted, new Filter.IsNull(column));
        }
        List<Filter> sides = new ArrayList<>();
        idsOf(partition, ORDERED).forEach(column -> sides.add(new Filter.IsNull(column)));
        sides.add(beside(partition, from(partition), 0, false));
        sides.add(beside(partition, to(partition), 0, true));
        return new Filter.Or(sides);
    }

    private static List<String> from(SourcePartition partition) {
        return words(partition, RANGE).subList(0, partition.columns().size());
    }

    private static List<String> to(SourcePartition partition) {
        List<String> words = words(partition, RANGE);
        return words.subList(words.size() - partition.columns().size(), words.size());
    }

    /** The rows at or above one end of a range, or else those below it, given that they equal its earlier parts. */
    private Filter beside(SourcePartition partition, List<String> end, int part, boolean above) {
        String word = end.get(part);
        if (word.equals("MINVALUE") || word.equals("MAXVALUE")) {
            return word.equals("MINVALUE") == above ? Filter.TRUE : Filter.FALSE;
        }
        int column = storedOf(partition, part).id();
        Value value = value(partition, part, word);
        boolean isLast = part == end.size() - 1;
        Filter decided = above ? Filter.above(column, value, isLast) : Filter.below(column, value, false);
        return isLast
                ? decided
                : Filter.or(decided, Filter.and(Filter.equal(column, value), beside(partition, end, part + 1, above)));
    }

    private List<Integer> idsOf(SourcePartition partition, Set<ColumnType.Kind> understood) {
        List<Column> columns = IntStream.range(0, partition.columns().size())
                .mapToObj(part -> storedOf(partition, part))
                .toList();
        if (!columns.stream()
                .allMatch(column -> understood.contains(column.type().kind()))) {
            throw new Unknowable();
        }
        return columns.stream().map(Column::id).toList();
    }

    private List<Value> listed(SourcePartition partition) {
        // Equal values of other types may print differently, as 1.0 and 1.00 do.
        if (storedOf(partition, 0).type().kind() == ColumnType.Kind.OTHER
                && !columnOf(partition, 0).isEnum()) {
            throw new Unknowable();
        }
        return words(partition, LIST).stream()
                .filter(word -> !word.equals("NULL"))
                .map(word -> value(partition, 0, word))
                .toList();
    }

    private static boolean listsNull(SourcePartition partition) {
        return words(partition, LIST).contains("NULL");
    }

    private static List<String> words(SourcePartition partition, String after) {
        if (partition.bound().isEmpty()) {
            throw new Unknowable();
        }
        return WORD.matcher(partition.bound().substring(after.length()))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private Value value(SourcePartition partition, int part, String literal) {
        return new ValueDecoder(
                        columnOf(partition, part), storedOf(partition, part).type())
                .valueOf(
                        literal.startsWith("'")
                                ? literal.substring(1, literal.length() - 1).replace("''", "'")
                                : literal);
    }

    private SourceColumn columnOf(SourcePartition partition, int part) {
        return table.source().column(partition.columns().get(part)).orElseThrow(Unknowable::new);
    }

    private Column storedOf(SourcePartition partition, int part) {
        return table.columnOf(columnOf(partition, part));
    }
}
