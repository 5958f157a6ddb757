package io.tidewater.scan.split;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Predicate.Within;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Parts under a tree of merged statistics, so that a selective query does not look at every file of a large table.
 * Neighbours in the list should have similar values. A node's statistics are merged when first asked for, and the next
 * version's node over the same files inherits them.
 */
public final class PartTree implements Statistics {
    public static final PartTree EMPTY = new PartTree(List.of(), Map.of());
    private static final int FAN_OUT = 32;

    /** The statistics of some files, whatever their deletes. It is equal only to itself. */
    private static final class Merged {
        final Map<Column, ColumnStats> byColumn = new ConcurrentHashMap<>();
        final KeySieve sieve = new KeySieve();
    }

    private final List<? extends Statistics> children;
    private final Merged merged;
    private final long fileCount;
    private final long rowCount;
    private final long recency;

    private PartTree(List<? extends Statistics> children, Map<List<Object>, Merged> inherited) {
        this(children, inherited, 0, 0);
    }

    private PartTree(
            List<? extends Statistics> children,
            Map<List<Object>, Merged> inherited,
            long filesLeftOut,
            long rowsLeftOut) {
        this.children = children;
        merged = Objects.requireNonNullElseGet(inherited.get(contents()), Merged::new);
        fileCount = filesLeftOut
                + children.stream()
                        .mapToLong(child -> child instanceof PartTree tree ? tree.fileCount : 1)
                        .sum();
        rowCount = rowsLeftOut
                + children.stream()
                        .mapToLong(child -> child instanceof PartTree tree ? tree.rowCount : child.rows())
                        .sum();
        recency = children.stream().mapToLong(Statistics::recency).max().orElse(0);
    }

    /** Some of a feed's pages. It counts the files and rows of the others too. */
    public static PartTree over(List<PartTree> trees, long filesLeftOut, long rowsLeftOut) {
        return new PartTree(
                trees.stream().filter(tree -> tree.fileCount > 0).toList(), Map.of(), filesLeftOut, rowsLeftOut);
    }

    /** The tree of another version of the same table or feed. */
    public PartTree next(List<Part> parts) {
        Map<List<Object>, Merged> inherited = new HashMap<>();
        bequeath(inherited);
        List<? extends Statistics> level = parts;
        while (level.size() > FAN_OUT) {
            List<PartTree> above = new ArrayList<>();
            for (int start = 0, end = 1; end <= level.size(); end++) {
                // The files choose where a node ends, so that one more or less leaves the other nodes as they were.
                if (end == level.size()
                        || end - start == 4 * FAN_OUT
                        || (end - start > 1 && hash(level.get(end - 1)) % FAN_OUT == 0)) {
                    above.add(new PartTree(List.copyOf(level.subList(start, end)), inherited));
                    start = end;
                }
            }
            level = above;
        }
        return new PartTree(level, inherited);
    }

    private void bequeath(Map<List<Object>, Merged> heirlooms) {
        heirlooms.put(contents(), merged);
        for (Statistics child : children) {
            if (child instanceof PartTree tree) {
                tree.bequeath(heirlooms);
            }
        }
    }

    private List<Object> contents() {
        return Lists.transform(
                children, child -> child instanceof PartTree tree ? tree.merged : ((Part) child).identity());
    }

    /** Each level uses other bits of its last file's hash. */
    private static int hash(Statistics node) {
        if (node instanceof PartTree tree) {
            return hash(tree.children.getLast()) / FAN_OUT;
        }
        DataFile file = ((Part) node).file();
        return Hashing.murmur3_32_fixed()
                .hashLong(file.object().hashCode() + 31 * file.offset())
                .asInt();
    }

    long fileCount() {
        return fileCount;
    }

    long rowCount() {
        return rowCount;
    }

    /** The parts that pass a test which also passes any set of parts that holds one of them. */
    public List<Part> matching(Predicate<Statistics> test) {
        List<Part> parts = new ArrayList<>();
        collect(test, null, parts);
        return parts;
    }

    void collect(Predicate<Statistics> test, @Nullable Within key, List<Part> parts) {
        for (Statistics child : merged.sieve.sift(children, key)) {
            if (test.test(child)) {
                if (child instanceof PartTree tree) {
                    tree.collect(test, key, parts);
                } else {
                    parts.add((Part) child);
                }
            }
        }
    }

    /** Adds nodes and parts that have all rows which may pass. It looks at no more than about so many. */
    void roughly(io.tidewater.scan.split.Predicate filter, int budget, List<Statistics> found) {
        int left = budget;
        for (var open = new ArrayDeque<Statistics>(children); !open.isEmpty(); ) {
            Statistics next = open.remove();
            Verdict verdict = filter.verdict(next);
            if (verdict == Verdict.SOME && next instanceof PartTree tree && left > 0) {
                left -= tree.children.size();
                open.addAll(tree.children);
            } else if (verdict != Verdict.NONE) {
                found.add(next);
            }
        }
    }

    /** Exact, however many they are. */
    static long rowsOf(Statistics rows) {
        return rows instanceof PartTree tree ? tree.rowCount : rows.rows();
    }

    @Override
    public int rows() {
        return Math.clamp(rowCount, 0, Integer.MAX_VALUE);
    }

    @Override
    public long recency() {
        return recency;
    }

    @Override
    public ColumnStats stats(Column column) {
        return merged.byColumn.computeIfAbsent(
                column,
                _ -> children.stream()
                        .map(child -> child.stats(column))
                        .reduce((left, right) -> union(left, right, column))
                        .orElseThrow());
    }

    /** Counts could overflow, so it keeps only whether there are nulls and NaNs. */
    private static ColumnStats union(ColumnStats left, ColumnStats right, Column column) {
        ColumnStats both = left.merge(right, column.type());
        int nulls = left.nullCount() == 0 && right.nullCount() == 0 ? 0 : SOME_NULLS;
        return new ColumnStats(column.id(), nulls, both.nanCount() == 0 ? 0 : 1, both.min(), both.max());
    }
}
