package io.tidewater.maintained;

import com.google.common.math.LongMath;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.executor.key.KeyTable;
import io.tidewater.scan.run.TableRows;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gathers rows of a shape's first table, and hands them on in large blocks, with their partners at one position. */
final class Join implements Consumer<RowBlock> {
    private static final int BLOCK_ROWS = 1 << 18;
    private static final long BLOCK_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 512, 1 << 20, 32 << 20);

    /** The parts, the whole, and what is selected or computed from that. */
    private static final int COPIES = 3;

    /** Keys are read as a range if it holds at most so many numbers for each. */
    private static final int DENSE = 4;

    private final List<TableReader> partners;
    private final Layout layout;
    private final Function<TableReader, TableRows> rowsOf;
    private final Consumer<RowBlock> reader;
    private final List<RowBlock> waiting = new ArrayList<>();
    private int waitingRows;
    private long waitingBytes;

    Join(
            List<TableReader> partners,
            Layout layout,
            Function<TableReader, TableRows> rowsOf,
            Consumer<RowBlock> reader) {
        this.partners = partners;
        this.layout = layout;
        this.rowsOf = rowsOf;
        this.reader = reader;
    }

    @Override
    public void accept(RowBlock block) {
        if (block.size() > 0) {
            waiting.add(block);
            waitingRows += block.size();
            waitingBytes += block.retainedBytes();
        }
        if (waitingRows >= BLOCK_ROWS || waitingBytes >= BLOCK_BYTES) {
            flush();
        }
    }

    void flush() {
        if (!waiting.isEmpty()) {
            Work.runBriefly(this::handOn);
        }
    }

    private void handOn() {
        Work.charge(COPIES * waitingBytes);
        RowBlock rows = RowBlock.concat(waiting);
        waiting.clear();
        waitingRows = 0;
        waitingBytes = 0;
        for (TableReader partner : partners) {
            rows = join(rows, partner);
        }
        reader.accept(rows);
    }

    private RowBlock join(RowBlock rows, TableReader partner) {
        List<ColumnVector> keys = partner.table.keyFrom().stream()
                .map(slot -> layout.column(rows, slot))
                .toList();
        RowBlock found = lookUp(partner, keys);
        int missing = found.size() - 1;
        int[] numbers = Layout.find(found.columns().subList(0, keys.size()), keys);
        int[] places = new int[rows.size()];
        Arrays.setAll(places, row -> numbers[row] < 0 ? missing : numbers[row]);
        RowBlock joined = beside(rows, take(found, places));
        if (partner.table.outer().isEmpty()) {
            return TableChanges.select(joined, row -> places[row] != missing);
        }
        List<Expr> on = partner.table.outer().get();
        for (Expr condition : on) {
            int[] paired = IntStream.range(0, places.length)
                    .filter(row -> places[row] != missing)
                    .toArray();
            IntPredicate holds = layout.holds(joined.take(paired), condition);
            for (int i = 0; i < paired.length; i++) {
                places[paired[i]] = holds.test(i) ? places[paired[i]] : missing;
            }
        }
        return on.isEmpty() ? joined : beside(rows, take(found, places));
    }

    /** Many rows may have one partner, whose strings are then copied for each. */
    private static RowBlock take(RowBlock found, int[] places) {
        long bytes = (long) Long.BYTES * places.length * found.columns().size();
        for (ColumnVector column : found.columns()) {
            if (column instanceof BytesVector strings
                    && (strings.codes() == null || strings.entryCount() > places.length)) {
                bytes += Arrays.stream(places).mapToLong(strings::length).sum();
            }
        }
        Work.charge(bytes);
        return found.take(places);
    }

    /** At least the rows with these keys, and last a row of nulls. */
    private RowBlock lookUp(TableReader partner, List<ColumnVector> keys) {
        List<RowBlock> blocks = new ArrayList<>();
        Consumer<RowBlock> keep = block -> {
            Work.charge(2 * block.retainedBytes());
            blocks.add(block);
        };
        int first = partner.columnIds.getFirst();
        if (keys.size() > 1) {
            var wanted = new KeyTable();
            var _ = wanted.add(Layout.asStored(keys));
            KeyTable.Finder finder = wanted.finder();
            rowsOf.apply(partner).among(first, keys.getFirst(), block -> {
                int[] numbers = finder.find(Layout.asStored(block.columns().subList(0, keys.size())));
                keep.accept(TableChanges.select(block, row -> numbers[row] >= 0));
            });
        } else {
            denseRange(first, keys.getFirst())
                    .ifPresentOrElse(
                            range -> rowsOf.apply(partner).read(range, keep),
                            () -> rowsOf.apply(partner).among(first, keys.getFirst(), keep));
        }
        blocks.add(new RowBlock(partner.nulls(partner.columnIds.size(), 1)));
        return RowBlock.concat(blocks);
    }

    private static Optional<Filter> denseRange(int columnId, ColumnVector keys) {
        if (!(keys instanceof LongVector longs) || longs.nullCount() > 0) {
            return Optional.empty();
        }
        LongSummaryStatistics ends = Arrays.stream(longs.values()).summaryStatistics();
        return LongMath.saturatedSubtract(ends.getMax(), ends.getMin()) > (long) DENSE * longs.size()
                        || longs.size() == 0
                ? Optional.empty()
                : Optional.of(new Filter.Range(
                        columnId,
                        new Filter.Bound(new Value.OfLong(ends.getMin()), true),
                        new Filter.Bound(new Value.OfLong(ends.getMax()), true)));
    }

    private static RowBlock beside(RowBlock left, RowBlock right) {
        return new RowBlock(
                Stream.concat(left.columns().stream(), right.columns().stream()).toList());
    }
}
