package io.tidewater.maintained;

import io.tidewater.base.Work;
import io.tidewater.executor.key.Groups;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.run.TableRows;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Split;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyIntersection;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.key.Keys;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The net changes of one table between two positions. They come from its feed, which holds commits alone, so it makes no
 * difference how apply and compaction have arranged the files of either snapshot.
 */
final class TableChanges {
    private static final List<Integer> MOMENT = List.of(ChangeColumns.POSITION.id(), ChangeColumns.SEQUENCE.id());

    private final TableReader table;
    private final Snapshot to;
    private final Filter between;
    private final Allowance allowance;
    private final boolean none;

    private final KeyEncoding encoding;

    /** The key and the moment of each key's last update or delete, by rising key. */
    private final RowBlock rewrites;

    private final Keys rewrittenKeys;
    private long keysHeld;

    /** @param keys a condition on the first key column, outside which no change matters */
    TableChanges(TableReader table, Filter keys, Tables from, Snapshot to, Allowance allowance) {
        this.table = table;
        this.to = to;
        this.allowance = allowance;
        int id = table.schema.id();
        var positions = new Filter.Range(
                ChangeColumns.POSITION.id(),
                new Filter.Bound(new Value.OfLong(from.position().value()), false),
                new Filter.Bound(new Value.OfLong(to.position().value()), true));
        between = Filter.and(positions, keys);
        none = from.isSame(id, to);
        if (!none && (to.summary(id).feedAfter().isAfter(from.position()) || isTruncated(positions))) {
            throw new RebuildException();
        }
        List<ColumnVector> empty = new ArrayList<>(table.nulls(table.keyWidth(), 0));
        MOMENT.forEach(_ -> empty.add(LongVector.of()));
        RowBlock all = held(new RowBlock(empty), table.schema.keyColumnIds(), MOMENT, being("update", "delete"));
        encoding = KeyEncoding.of(table.schema);
        Keys allKeys = keysOf(all);
        int[] last = lastOfEach(all, allKeys);
        rewrites = all.take(last);
        rewrittenKeys = allKeys.take(last);
    }

    private static int[] lastOfEach(RowBlock changes, Keys keys) {
        int[] rows = KeyOrder.sort(keys);
        int count = 0;
        for (int row : rows) {
            if (count == 0 || keys.compare(rows[count - 1], keys, row) != 0) {
                rows[count++] = row;
            } else if (isBefore(changes, rows[count - 1], changes, row)) {
                rows[count - 1] = row;
            }
        }
        return Arrays.copyOf(rows, count);
    }

    private boolean isTruncated(Filter positions) {
        return plan(MOMENT, positions).slices().stream()
                .anyMatch(slice -> slice.part() instanceof Part.Feed feed && feed.step() instanceof Truncation);
    }

    /** Begins with the columns of the keys whose row at the earlier position, if there was one, is gone. */
    RowBlock rewritten() {
        return rewrites;
    }

    /** @param block of one row group, so that it is sorted by key */
    RowBlock withoutRewritten(RowBlock block) {
        boolean[] gone = rewritten(block, (_, _) -> true);
        return select(block, row -> !gone[row]);
    }

    /** Marks the rows whose key was rewritten, if they pass a test with that rewrite. */
    private boolean[] rewritten(RowBlock sorted, Pairs test) {
        boolean[] marks = new boolean[sorted.size()];
        if (rewrites.size() > 0) {
            KeyIntersection.forEachMatch(
                    keysOf(sorted), rewrittenKeys, (row, rewrite) -> marks[row] = test.holds(row, rewrite));
        }
        return marks;
    }

    private interface Pairs {
        boolean holds(int row, int rewrite);
    }

    private Keys keysOf(RowBlock block) {
        return encoding.keys(block.columns().subList(0, table.keyWidth()));
    }

    /** The rows at the earlier position that are gone. */
    void replaced(TableRows old, Consumer<RowBlock> reader) {
        old.among(table.columnIds.getFirst(), rewrites.column(0), block -> {
            boolean[] gone = rewritten(block, (_, _) -> true);
            reader.accept(select(block, row -> gone[row]));
        });
    }

    /** The first column of every key that has had a change of any kind. */
    ColumnVector changedStarts() {
        RowBlock inserted =
                held(new RowBlock(table.nulls(1, 0)), table.columnIds.subList(0, 1), List.of(), being("insert"));
        return ColumnVector.concat(List.of(rewrites.column(0), inserted.column(0)));
    }

    /** The same for just the keys whose row, as the shape reads it, has come, gone or changed. */
    ColumnVector differingStarts(Supplier<TableRows> old, Filter filter) {
        List<RowBlock> blocks = new ArrayList<>(List.of(new RowBlock(table.nulls(table.columnIds.size(), 0))));
        if (rewrites.size() > 0) {
            replaced(old.get(), block -> blocks.add(held(block)));
        }
        written(filter, block -> blocks.add(held(block)));
        RowBlock both = RowBlock.concat(blocks);
        Groups rows = Groups.of(Layout.asStored(both.columns()), both.size());
        int[] counts = new int[rows.count()];
        Arrays.stream(rows.ofRows(), 0, both.size()).forEach(id -> counts[id]++);
        return select(RowBlock.of(both.column(0)), row -> counts[rows.ofRows()[row]] == 1)
                .column(0);
    }

    /** The rows at the later position that these changes wrote, among those that pass the filter. */
    void written(Filter filter, Consumer<RowBlock> reader) {
        int width = table.columnIds.size();
        readFeed(
                table.columnIds,
                rewrites.size() == 0 ? List.of() : MOMENT,
                Filter.and(filter, being("insert", "update")),
                block -> {
                    boolean[] outdated = rewritten(block, (row, rewrite) -> isBefore(block, row, rewrites, rewrite));
                    reader.accept(select(new RowBlock(block.columns().subList(0, width)), row -> !outdated[row]));
                });
    }

    /** Both blocks end with the moment. */
    private static boolean isBefore(RowBlock block, int row, RowBlock others, int other) {
        int order = 0;
        for (int fromEnd = MOMENT.size(); fromEnd > 0 && order == 0; fromEnd--) {
            order = Long.compare(number(block, fromEnd, row), number(others, fromEnd, other));
        }
        return order < 0;
    }

    private static long number(RowBlock block, int fromEnd, int row) {
        return ((LongVector) block.column(block.columns().size() - fromEnd)).get(row);
    }

    static RowBlock select(RowBlock block, IntPredicate kept) {
        int[] rows = new int[block.size()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            if (kept.test(row)) {
                rows[count++] = row;
            }
        }
        return count == rows.length ? block : block.take(Arrays.copyOf(rows, count));
    }

    private RowBlock held(RowBlock empty, List<Integer> columnIds, List<Integer> more, Filter filter) {
        List<RowBlock> blocks = new ArrayList<>();
        readFeed(columnIds, more, filter, block -> blocks.add(held(block)));
        return blocks.isEmpty() ? empty : RowBlock.concat(blocks);
    }

    private RowBlock held(RowBlock block) {
        keysHeld += block.size();
        if (keysHeld > allowance.maxChangedKeys()) {
            throw new RebuildException();
        }
        // It is joined with the others, and then sorted or numbered.
        Work.charge(3 * block.retainedBytes());
        return block;
    }

    private void readFeed(List<Integer> columnIds, List<Integer> more, Filter filter, Consumer<RowBlock> reader) {
        if (!none) {
            List<Integer> all = Stream.concat(columnIds.stream(), more.stream()).toList();
            allowance.open(plan(all, Filter.and(between, filter))).read(Filter.TRUE, reader);
        }
    }

    private Split plan(List<Integer> columnIds, Filter filter) {
        return to.plan(new ScanRequest(table.schema.id(), true, columnIds, filter, null, List.of()));
    }

    private static Filter being(String... operations) {
        return new Filter.In(
                ChangeColumns.OPERATION.id(),
                Stream.of(operations)
                        .<Value>map(name -> new Value.OfBytes(name.getBytes(StandardCharsets.UTF_8)))
                        .toList());
    }
}
