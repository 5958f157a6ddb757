package io.tidewater.query.view;

import com.google.common.collect.Lists;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Parts under a tree of merged statistics, so that a selective query does not look at every file of a large table.
 * Neighbours in the list should have similar values. A node's statistics are merged when first asked for.
 */
public final class PartTree implements Statistics {
    public static final PartTree EMPTY = of(List.of());
    private static final int FAN_OUT = 32;

    private final List<? extends Statistics> children;
    private final Map<Column, ColumnStats> merged = new ConcurrentHashMap<>();
    private final long fileCount;
    private final long rowCount;
    private final long recency;

    private PartTree(List<? extends Statistics> children) {
        this.children = children;
        fileCount = children.stream()
                .mapToLong(child -> child instanceof PartTree tree ? tree.fileCount : 1)
                .sum();
        rowCount = children.stream()
                .mapToLong(child -> child instanceof PartTree tree ? tree.rowCount : child.rows())
                .sum();
        recency = children.stream().mapToLong(Statistics::recency).max().orElse(0);
    }

    public static PartTree of(List<Part> parts) {
        List<? extends Statistics> level = parts;
        while (level.size() > FAN_OUT) {
            level = Lists.partition(level, FAN_OUT).stream().map(PartTree::new).toList();
        }
        return new PartTree(level);
    }

    long fileCount() {
        return fileCount;
    }

    long rowCount() {
        return rowCount;
    }

    /** The parts that pass a test which also passes any set of parts that holds one of them. */
    List<Part> matching(Predicate<Statistics> test) {
        List<Part> parts = new ArrayList<>();
        collect(test, parts);
        return parts;
    }

    private void collect(Predicate<Statistics> test, List<Part> parts) {
        for (Statistics child : children) {
            if (test.test(child)) {
                if (child instanceof PartTree tree) {
                    tree.collect(test, parts);
                } else {
                    parts.add((Part) child);
                }
            }
        }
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
        return merged.computeIfAbsent(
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
