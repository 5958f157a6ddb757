package io.tidewater.scan.run;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.tidewater.base.Work;
import io.tidewater.scan.Batch;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.index.Parents;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Statistics;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A scan of rows that this node holds. They are found when it is made, so it knows their number. */
public final class ChunkScan implements TableScan {
    /** @param selection absent if it is all of the chunk's live rows */
    private record Share(Chunk chunk, @Nullable Selection selection, int rows) {
        Selection copyOfSelection() {
            return selection == null ? chunk.live() : selection.copy();
        }

        int[] selected() {
            return (selection == null ? chunk.live() : selection).rows();
        }
    }

    /**
     * Where its chunks are from.
     *
     * @param tenants the values that they were found by, or their parents were, if they are slices
     * @param tenant a value that all of its rows have, if one is known
     * @param counts its table's, as of a scan that has read nothing
     */
    public record Source(List<Value> tenants, @Nullable Tenant tenant, Supplier<ScanCounts> counts) {}

    public record Tenant(Column column, Value value) {}

    private static final int CHUNKS_PER_THREAD = 16;
    private static final int MOST_DECODING_THREADS = 4;

    private final List<Share> shares;
    private final List<Column> output;
    private final Source source;
    private final Reading reading;
    private final long rowsHeld;
    private final long rowsRead;
    private final long rows;
    /** The output columns of each share. */
    private final Supplier<DecodedColumn[][]> outputs = Suppliers.memoize(this::readOutputs);

    private ChunkScan(
            List<Share> shares, List<Column> output, Source source, Reading reading, long rowsHeld, long rowsRead) {
        this.shares = shares;
        this.output = output;
        this.source = source;
        this.reading = reading;
        this.rowsHeld = rowsHeld;
        this.rowsRead = rowsRead;
        long count = 0;
        for (Share share : shares) {
            count += share.rows;
        }
        rows = count;
    }

    public static ChunkScan of(
            List<Chunk> chunks, Predicate filter, List<Column> output, Source source, Reading reading) {
        List<Share> shares = new ArrayList<>(chunks.size());
        long held = 0;
        long read = 0;
        decodeAhead(chunks, filter, reading);
        for (Chunk chunk : chunks) {
            held += chunk.liveRows();
            Verdict verdict = filter.verdict(chunk);
            if (verdict != Verdict.NONE) {
                read += chunk.rows();
                addPassing(new Share(chunk, null, chunk.liveRows()), filter, verdict, shares);
            }
        }
        return new ChunkScan(shares, output, source, reading, held, read);
    }

    private static void decodeAhead(List<Chunk> chunks, Predicate filter, Reading reading) {
        if (chunks.size() >= 2 * CHUNKS_PER_THREAD) {
            decodeAhead(
                    chunks.stream()
                            .filter(chunk -> filter.verdict(chunk) == Verdict.SOME)
                            .toList(),
                    filter.conditions()
                            .map(Predicate.OnColumn::column)
                            .distinct()
                            .toList(),
                    reading);
        }
    }

    /** Shares the work among threads, if there is enough of it. */
    private static void decodeAhead(List<Chunk> chunks, List<Column> columns, Reading reading) {
        if (chunks.size() < 2 * CHUNKS_PER_THREAD) {
            return;
        }
        List<Chunk> stored = chunks.stream()
                .filter(chunk -> !columns.stream().allMatch(chunk::isDecoded))
                .toList();
        if (stored.size() >= 2 * CHUNKS_PER_THREAD) {
            int each = Math.max(CHUNKS_PER_THREAD, Math.ceilDiv(stored.size(), MOST_DECODING_THREADS));
            reading.storage().environment().inParallel(Lists.partition(stored, each), some -> {
                for (Chunk chunk : some) {
                    reading.check();
                    chunk.read(columns);
                }
                return some;
            });
        }
    }

    /** Decodes the output columns now, so that nothing can take them away later. */
    public void holdOutputs() {
        var _ = outputs.get();
    }

    private DecodedColumn[][] readOutputs() {
        decodeAhead(Lists.transform(shares, Share::chunk), output, reading);
        var columns = new DecodedColumn[shares.size()][];
        Arrays.setAll(columns, i -> shares.get(i).chunk.read(output));
        return columns;
    }

    private static void addPassing(Share share, Predicate filter, Verdict verdict, List<Share> shares) {
        Share passing = share;
        if (verdict == Verdict.SOME) {
            Work.step(share.rows);
            Selection selection = share.copyOfSelection();
            filter.retain(share.chunk, selection);
            passing = new Share(share.chunk, selection, selection.count());
        }
        if (verdict != Verdict.NONE && passing.rows > 0) {
            shares.add(passing);
        }
    }

    ChunkScan narrowed(Predicate term) {
        List<Share> passing = new ArrayList<>(shares.size());
        decodeAhead(Lists.transform(shares, Share::chunk), term, reading);
        for (Share share : shares) {
            addPassing(share, term, term.verdict(share.chunk), passing);
        }
        return new ChunkScan(passing, output, source, reading, rowsHeld, rowsRead);
    }

    /** Whether it yields most rows of the other's tenants, so that its values would hardly narrow the other. */
    boolean isMostOfTenantOf(ChunkScan other) {
        return 2 * rows > rowsHeld && !source.tenants.isEmpty() && source.tenants.equals(other.source.tenants);
    }

    /** The first N rows, and all that tie with the last of them. */
    public ChunkScan best(TopN topN, Column column) {
        if (rows <= topN.limit() || topN.limit() <= 0 || topN.limit() > BestRows.MAX_LIMIT) {
            return this;
        }
        var bound = new TopBound(topN, column);
        List<Share> ordered = new ArrayList<>(topN.descending() ? shares.reversed() : shares);
        ordered.sort(Comparator.comparingLong(share -> rankOf(share.chunk, topN, column)));
        List<Share> offered = new ArrayList<>();
        return Work.ifAffordable(() -> Work.briefly(() -> {
                    for (Share share : ordered) {
                        int before = offered.size();
                        addPassing(share, bound.filter(), bound.filter().verdict(share.chunk), offered);
                        if (offered.size() > before) {
                            bound.offer(
                                    share.chunk.column(column),
                                    offered.getLast().selected());
                        }
                    }
                    return new ChunkScan(offered, output, source, reading, rowsHeld, rowsRead).narrowed(bound.filter());
                }))
                .orElse(this);
    }

    /** Lower for rows that are more likely among the first N. Those without bounds come first, since the newest chunks are too small to have any. */
    static long rankOf(Statistics rows, TopN topN, Column column) {
        ColumnStats stats =
                ValueOrder.of(column.type()) == ValueOrder.INTEGERS ? rows.stats(column) : Statistics.UNBOUNDED;
        return stats.min() instanceof Value.OfLong(long min) && stats.max() instanceof Value.OfLong(long max)
                ? (topN.descending() ? ~max : min)
                : Long.MIN_VALUE;
    }

    @Nullable
    Tenant tenant() {
        return source.tenant;
    }

    /** Null unless its rows are one tenant's, and the column is their key. */
    @Nullable
    Parents asParents(TableSchema table, Column column) {
        Tenant tenant = source.tenant;
        return tenant == null
                ? null
                : Parents.of(table, column, tenant.column, tenant.value, position -> {
                    List<ColumnVector> newer = new ArrayList<>();
                    for (Share share : shares) {
                        Selection selection = share.chunk.writtenAfter(position);
                        selection.retain(share.copyOfSelection());
                        if (!selection.isEmpty()) {
                            newer.add(share.chunk.column(column).take(selection.rows()));
                        }
                    }
                    return newer;
                });
    }

    @Override
    public Optional<ValueSet> values(Column column) {
        return TableScan.valuesOf(
                column,
                Lists.transform(shares, share -> share.chunk.column(column).take(share.selected())));
    }

    /** The different values of a column, without null. For a scan of few rows. */
    public List<Value> distinctValues(Column column) {
        return shares.stream()
                .flatMap(share -> Arrays.stream(share.selected()).mapToObj(share.chunk.column(column)::value))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    @Override
    public long estimatedRows() {
        return rows;
    }

    @Override
    public boolean isExact() {
        return true;
    }

    @Override
    public ScanCounts counts() {
        ScanCounts unread = source.counts.get();
        return unread.plus(0, Math.min(rowsRead, unread.rowsSkipped()), 0, rows);
    }

    @Override
    public Pass open() {
        return new SharePass();
    }

    private final class SharePass implements Pass {
        private final AtomicInteger taken = new AtomicInteger();

        @Override
        public int parallelism() {
            return HitPass.threadsFor(rows);
        }

        @Override
        public Cursor cursor() {
            return cursor(BATCH_ROWS);
        }

        @Override
        public Cursor cursor(int maxRows) {
            return new ShareCursor(taken, maxRows);
        }
    }

    private final class ShareCursor implements Cursor {
        private static final int[] NO_ROWS = {};

        private final AtomicInteger taken;
        private final int maxRows;
        private int index;
        private int[] selected = NO_ROWS;
        private int next;

        ShareCursor(AtomicInteger taken, int maxRows) {
            this.taken = taken;
            this.maxRows = maxRows;
        }

        @Override
        public @Nullable Batch next() {
            if (next == selected.length) {
                index = taken.getAndIncrement();
                if (index >= shares.size()) {
                    return null;
                }
                reading.check();
                Share share = shares.get(index);
                if (share.rows <= maxRows && (output.isEmpty() || share.rows == share.chunk.rows())) {
                    return batch(share.rows, null);
                }
                selected = share.selected();
                next = 0;
            }
            int count = Math.min(maxRows, selected.length - next);
            next += count;
            return batch(count, count == selected.length ? selected : Arrays.copyOfRange(selected, next - count, next));
        }

        private Batch batch(int size, int @Nullable [] picked) {
            var vectors = new ColumnVector[output.size()];
            for (int i = 0; i < vectors.length; i++) {
                DecodedColumn column = outputs.get()[index][i];
                vectors[i] = picked == null ? column.vector() : column.take(picked);
            }
            return new Batch(size, Arrays.asList(vectors));
        }
    }
}
