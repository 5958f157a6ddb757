package io.tidewater.scan.run;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.tidewater.base.Work;
import io.tidewater.scan.Batch;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.RankBitmap;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.column.VectorBuffer;
import io.tidewater.scan.split.Estimates;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A scan whose rows have been found, so that only their output columns remain to be read.
 *
 * @param estimatedRows their very number
 */
record FoundScan(Split split, List<Hit> hits, long estimatedRows, TableView view, Reading reading, ScanCounts counts)
        implements TableScan {
    /** Up to so many values are sorted in no time. */
    private static final int FEW_VALUES = 2048;

    private static final int MAX_SORTED_VALUES = 400_000;
    /** Sorting a value costs about as much as testing so many rows. */
    private static final int ROWS_PER_SORTED_VALUE = 64;

    /** The same two for keys, which are nearly in order. Unlike their hashes, they rule out files, row groups and blocks. */
    private static final int MAX_ASCENDING_VALUES = 8_000_000;

    private static final int ROWS_PER_ASCENDING_VALUE = 8;
    private static final long BYTES_PER_LISTED_VALUE = 40;
    /** Reaching a row group costs about as much as reading so many rows. */
    private static final int ROWS_PER_HIT = 256;

    private static final int SMALL_BITMAP_BITS = 1 << 20;
    private static final int ROWS_FOR_OWN_BITMAPS = 1 << 14;

    private static final int SAMPLED_HITS = 16;
    private static final double FILLED = 0.85;
    private static final int MANY_KEYS = 1 << 17;

    /** Whether its {@link #values} are worth their cost, for narrowing a scan that reads so many rows. */
    boolean canList(Column column, long otherRows) {
        return estimatedRows <= Math.clamp(otherRows / ROWS_PER_SORTED_VALUE, FEW_VALUES, MAX_SORTED_VALUES)
                || (ascends(column)
                        && estimatedRows <= Math.min(MAX_ASCENDING_VALUES, otherRows / ROWS_PER_ASCENDING_VALUE))
                || bounds(column).filter(this::isDense).isPresent();
    }

    @Override
    public Optional<ValueSet> values(Column column) {
        if (!has(column)) {
            return Estimates.values(split, column);
        }
        readAhead(List.of(column));
        Range<Long> bounds = estimatedRows <= FEW_VALUES ? null : bounds(column).orElse(null);
        if (bounds != null && fills(column, bounds)) {
            return Optional.of(ValueSet.range(
                    ValueOrder.INTEGERS,
                    new Filter.Bound(new Value.OfLong(bounds.lowerEndpoint()), true),
                    new Filter.Bound(new Value.OfLong(bounds.upperEndpoint()), true)));
        } else if (bounds != null && isDense(bounds)) {
            return Work.ifAffordable(() -> bitmap(column, bounds.lowerEndpoint(), bounds.upperEndpoint()));
        } else if (bounds != null && ascends(column) && estimatedRows <= MAX_ASCENDING_VALUES) {
            return Work.ifAffordable(() -> list(column));
        }
        return TableScan.valuesOf(
                column,
                Lists.transform(
                        hits, hit -> column(hit, column).take(hit.selection().rows())));
    }

    /** Whether it is of integers that ascend within each hit. */
    private boolean ascends(Column column) {
        return has(column)
                && !split.table().feed()
                && split.table().schema().keyColumnIds().getFirst() == column.id()
                && ValueOrder.of(column.type()) == ValueOrder.INTEGERS;
    }

    /** Of a column of integers. Files of updates span all keys, so a key's bounds are taken from the rows themselves. */
    private Optional<Range<Long>> bounds(Column column) {
        if (ascends(column) && !hits.isEmpty()) {
            readAhead(List.of(column));
            long least = Long.MAX_VALUE;
            long greatest = Long.MIN_VALUE;
            for (Hit hit : hits) {
                reading.check();
                ColumnStats stats = hit.copy() == null ? hit.in(view).stats(column) : null;
                if (stats == null
                        || !(stats.min() instanceof Value.OfLong(long min) && min >= least)
                        || !(stats.max() instanceof Value.OfLong(long max) && max <= greatest)) {
                    var ends = (LongVector)
                            column(hit, column).take(hit.selection().ends());
                    least = Math.min(least, ends.get(0));
                    greatest = Math.max(greatest, ends.get(1));
                }
            }
            return Optional.of(Range.closed(least, greatest));
        }
        return Estimates.bounds(split, column)
                .filter(_ -> ValueOrder.of(column.type()) == ValueOrder.INTEGERS)
                .map(stats ->
                        stats.min() instanceof Value.OfLong(long min) && stats.max() instanceof Value.OfLong(long max)
                                ? Range.closed(min, max)
                                : null);
    }

    private boolean isDense(Range<Long> bounds) {
        return RankBitmap.suits(bounds.lowerEndpoint(), bounds.upperEndpoint(), estimatedRows);
    }

    /** Whether it has most keys between the bounds. Testing each row for the others would cost more than it saves. */
    private boolean fills(Column column, Range<Long> bounds) {
        return estimatedRows >= MANY_KEYS
                && ascends(column)
                && split.table().schema().keyColumnIds().size() == 1
                && estimatedRows
                        >= FILLED
                                * reading.dealt().share()
                                / reading.dealt().stints()
                                * ((double) bounds.upperEndpoint() - bounds.lowerEndpoint());
    }

    /** Each file's values come in order, so sorting them only merges a few runs. */
    private ValueSet list(Column column) {
        Work.charge(BYTES_PER_LISTED_VALUE * estimatedRows);
        long[] values = new long[Math.toIntExact(estimatedRows)];
        int[] starts = new int[hits.size()];
        for (int i = 1; i < starts.length; i++) {
            starts[i] = starts[i - 1] + hits.get(i - 1).count();
        }
        forEachHit(() -> {
            var buffer = new VectorBuffer();
            return index -> {
                Hit hit = hits.get(index);
                var some = (LongVector) column(hit, column).take(hit.selection().rows(), hit.count(), buffer);
                System.arraycopy(some.values(), 0, values, starts[index], hit.count());
            };
        });
        return ValueSet.ofIntegers(values);
    }

    private ValueSet bitmap(Column column, long min, long max) {
        Work.charge((max - min) / Byte.SIZE);
        var bitmap = new RankBitmap(min, max);
        // Threads that wrote to one small bitmap would keep taking its lines from each other's caches.
        Queue<RankBitmap> shares = new ConcurrentLinkedQueue<>();
        forEachVector(column, () -> {
            RankBitmap own = max - min <= SMALL_BITMAP_BITS && estimatedRows > ROWS_FOR_OWN_BITMAPS
                    ? new RankBitmap(min, max)
                    : bitmap;
            if (!own.equals(bitmap)) {
                shares.add(own);
            }
            return (values, count) -> own.addAll((LongVector) values, count);
        });
        shares.forEach(bitmap::addAll);
        return bitmap;
    }

    /** Empty if there is no memory for them, or equal values may differ in form. */
    Optional<JoinHashes> hashes(Column column) {
        if (!has(column) || ValueOrder.of(column.type()) == ValueOrder.FLOATS) {
            return Optional.empty();
        }
        readAhead(List.of(column));
        return Work.ifAffordable(() -> {
            var hashes = new JoinHashes(estimatedRows);
            forEachVector(column, () -> hashes::add);
            return hashes;
        });
    }

    private void forEachVector(Column column, Supplier<ObjIntConsumer<ColumnVector>> actions) {
        forEachHit(() -> {
            ObjIntConsumer<ColumnVector> action = actions.get();
            var buffer = new VectorBuffer();
            int[] rows = new int[BATCH_ROWS];
            return index -> {
                Hit hit = hits.get(index);
                DecodedColumn values = column(hit, column);
                for (int next = 0, count;
                        (count = hit.selection().rowsFrom(next, rows)) > 0;
                        next = rows[count - 1] + 1) {
                    action.accept(values.take(hit.selection(), rows, count, buffer), count);
                }
            };
        });
    }

    /** @param actions gives each thread what it is to do with a hit's place */
    private void forEachHit(Supplier<IntConsumer> actions) {
        var taken = new AtomicInteger();
        var _ = reading.inThreads(cost(), () -> {
            IntConsumer action = actions.get();
            for (int index; (index = taken.getAndIncrement()) < hits.size(); ) {
                reading.giveWay();
                Reading.letOthersRun();
                action.accept(index);
            }
            return true;
        });
    }

    FoundScan narrowed(Predicate.Within term) {
        return narrowed(term.column(), (values, rows) -> values.retain(term.values(), rows));
    }

    FoundScan narrowed(Column column, JoinHashes hashes) {
        var sieve = new Sieve(hashes.of(column), _ -> column);
        return narrowed(column, (values, rows) -> sieve.narrow(_ -> values, rows));
    }

    private FoundScan narrowed(Column column, BiConsumer<DecodedColumn, Selection> filter) {
        if (!has(column)) {
            return this;
        }
        readAhead(List.of(column));
        Hit[] narrowed = new Hit[hits.size()];
        forEachHit(() -> index -> {
            Hit hit = hits.get(index);
            Selection rows = hit.selection().copy();
            filter.accept(column(hit, column), rows);
            narrowed[index] = hit.with(rows);
        });
        List<Hit> left = Arrays.stream(narrowed).filter(hit -> hit.count() > 0).toList();
        long rows = rowsOf(left);
        return new FoundScan(split, left, rows, view, reading, counts.plus(0, 0, 0, rows - estimatedRows));
    }

    static long rowsOf(List<Hit> hits) {
        return hits.stream().mapToLong(Hit::count).sum();
    }

    private boolean has(Column column) {
        return split.columns().contains(column) || hits.stream().allMatch(hit -> hit.copy() == null);
    }

    private DecodedColumn column(Hit hit, Column column) {
        List<DecodedColumn> copy = hit.copy();
        return copy == null
                ? hit.in(view).column(column)
                : copy.get(split.columns().indexOf(column));
    }

    /** Starts to fetch these columns of all its row groups, which would otherwise each wait for the store in turn. */
    void readAhead(List<Column> columns) {
        if (hits.size() > 1) {
            var byFile = new IdentityHashMap<Part, List<Group>>();
            lacking(columns)
                    .forEach(group -> byFile.computeIfAbsent(group.part(), _ -> new ArrayList<>())
                            .add(group));
            split.slices().stream()
                    .takeWhile(_ -> reading.storage().canReadAhead())
                    .forEach(slice -> view.readAhead(byFile.getOrDefault(slice.part(), List.of()), columns));
        }
    }

    private Stream<Group> lacking(List<Column> columns) {
        return hits.stream()
                .filter(hit -> hit.copy() == null)
                .map(hit -> hit.in(view))
                .filter(group -> !group.isDecoded(columns));
    }

    /** Going by some of its row groups. */
    @Override
    public long rowsToDecode() {
        int stride = hits.size() / SAMPLED_HITS + 1;
        long rows = 0;
        for (int i = 0; i < hits.size(); i += stride) {
            Hit hit = hits.get(i);
            if (hit.copy() == null
                    && !(view.file(hit.part()).isOpen() && hit.in(view).isDecoded(split.columns()))) {
                rows += (long) stride * hit.selection().size();
            }
        }
        return rows;
    }

    private long cost() {
        return hits.size() == 1 ? 0 : estimatedRows + (long) ROWS_PER_HIT * hits.size() + rowsToDecode();
    }

    @Override
    public boolean isExact() {
        return true;
    }

    @Override
    public Cursor readAll() {
        if (reading.freeThreads() <= 1 || hits.size() <= 1) {
            return TableScan.super.readAll();
        }
        LongConsumer charge = Work.charger();
        Batch[] batches = new Batch[hits.size()];
        // The reader charges for each batch again as it takes it.
        Work.runBriefly(() -> forEachHit(() -> index -> {
            Hit hit = hits.get(index);
            int[] rows = hit.selection().rows();
            List<ColumnVector> columns = split.columns().stream()
                    .map(column -> column(hit, column).take(rows))
                    .toList();
            charge.accept(
                    columns.stream().mapToLong(ColumnVector::retainedBytes).sum());
            batches[index] = new Batch(rows.length, columns);
        }));
        Iterator<Batch> rest = Arrays.asList(batches).iterator();
        return () -> rest.hasNext() ? rest.next() : null;
    }

    @Override
    public Pass open() {
        var taken = new AtomicInteger();
        return new HitPass(
                () -> {
                    reading.cancellation().check();
                    int index = taken.getAndIncrement();
                    return index < hits.size() ? hits.get(index) : null;
                },
                view,
                split.columns(),
                reading,
                cost(),
                Suppliers.memoize(() -> hits.stream().mapToLong(Hit::bytes).sum())::get);
    }
}
