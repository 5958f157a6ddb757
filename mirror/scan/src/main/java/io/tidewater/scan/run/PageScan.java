package io.tidewater.scan.run;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.tidewater.base.Work;
import io.tidewater.scan.Batch;
import io.tidewater.scan.FirstRows;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.page.JoinKeys;
import io.tidewater.scan.page.PagePass;
import io.tidewater.scan.page.PageSearch;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A scan through covering indexes, such as a tenant's. It reads their pages and tails as they are asked for, and holds none of
 * them. Then it scans what those lack.
 */
public final class PageScan implements TableScan {
    /** Up to so many rows are held when they are needed twice. More are read twice. */
    private static final long MOST_HELD_ROWS = 1 << 18;

    private static final int MOST_KEYS = 1 << 26;

    /** Reading so many keys is worth a thread as one row of other work is. */
    private static final int KEYS_PER_ROW = 32;

    private final List<PageSearch> searches;
    private final List<Split> others;
    private final List<Column> output;
    private final long mostRows;
    private final TableCaches caches;
    private final Reading reading;
    private final List<SplitScan> rests = new ArrayList<>(0);
    private final long estimatedRows;
    private volatile @Nullable PagesPass lastPass;

    /**
     * No row may be in two of the searches and splits.
     *
     * @param searches at least one
     * @param others of the whole table, whatever their columns
     * @param mostRows a guess that its joins have given, which statistics cannot
     */
    public PageScan(
            List<PageSearch> searches,
            List<Split> others,
            List<Column> output,
            long mostRows,
            TableCaches caches,
            Reading reading) {
        this.searches = searches;
        this.others = others;
        this.output = output;
        this.mostRows = mostRows;
        this.caches = caches;
        this.reading = reading;
        double rows = 0;
        for (PageSearch search : searches) {
            Split rest = search.rest(output);
            if (!rest.slices().isEmpty()) {
                rests.add(scanOf(rest, caches, reading));
                if (AwaitedIndexes.readsHistory(rest, parts(), caches)) {
                    rests.getLast().startAt(reading.storage().environment().nanoTime());
                }
            }
            // The other files are taken to have the same share of such rows.
            rows += search.estimatedRows()
                    * (1 + (double) rest.rows() / search.view().coveredRows());
        }
        for (Split other : others) {
            rests.add(scanOf(new Split(other.table(), other.filter(), output, other.slices()), caches, reading));
            rows += rests.getLast().estimatedRows();
        }
        estimatedRows = Math.min(mostRows, (long) Math.ceil(rows));
    }

    public static SplitScan scanOf(Split split, TableCaches caches, Reading reading) {
        return new SplitScan(split, caches.view(split.table()), reading, ScanCounts.NONE);
    }

    private TableParts parts() {
        return searches.getFirst().view().parts();
    }

    private PageScan yielding(List<Column> columns) {
        return columns.equals(output) ? this : new PageScan(searches, others, columns, mostRows, caches, reading);
    }

    PageScan narrowed(Predicate term, long rows) {
        return new PageScan(
                List.copyOf(Lists.transform(searches, search -> search.narrowed(term))),
                List.copyOf(Lists.transform(others, other -> other.narrowed(term))),
                output,
                Math.min(mostRows, rows),
                caches,
                reading);
    }

    /** Its splits stay as they are. */
    PageScan narrowed(Column column, JoinKeys keys) {
        return new PageScan(
                List.copyOf(Lists.transform(searches, search -> search.narrowed(column, keys))),
                others,
                output,
                parts().table().schema().keyColumnIds().equals(List.of(column.id()))
                        ? Math.min(mostRows, keys.size())
                        : mostRows,
                caches,
                reading);
    }

    boolean isNarrowedOn(Column column) {
        return searches.getFirst().hasKeysFor(column);
    }

    /** Its rows in memory, with these columns too, unless they are many. */
    public TableScan held(List<Column> joinColumns) {
        if (estimatedRows > MOST_HELD_ROWS) {
            return this;
        }
        List<Column> columns = output.containsAll(joinColumns)
                ? output
                : ImmutableList.<Column>builder()
                        .addAll(output)
                        .addAll(joinColumns)
                        .build();
        awaitTurn();
        HeldScan held = HeldScan.of(yielding(columns), columns, output.size(), 2 * MOST_HELD_ROWS);
        return held != null ? held : this;
    }

    /** Reads them in a pass of their own. Null if there is no memory for them. */
    public @Nullable JoinKeys keys(Column column) {
        return estimatedRows > MOST_KEYS
                ? null
                : Work.ifAffordable(() -> JoinKeys.of(
                                column.type().isLong(), (int) estimatedRows, add -> forEachVector(column, add)))
                        .orElse(null);
    }

    /** Those of the keys that none of its rows has in the column. It reads them in a pass of their own. */
    public JoinKeys lacking(Column column, JoinKeys keys) {
        var found = new BitSet();
        forEachVector(column, (vector, count) -> keys.mark(vector, count, found));
        return keys.without(found);
    }

    private void forEachVector(Column column, ObjIntConsumer<ColumnVector> action) {
        awaitTurn();
        Pass pass = yielding(List.of(column)).open();
        // Strings are charged as they come, which only this thread can do.
        var _ = reading.inThreads(column.type().isLong() ? rowsRead() / KEYS_PER_ROW : 0, () -> {
            Cursor cursor = pass.transientCursor(BATCH_ROWS);
            for (Batch batch; (batch = cursor.next()) != null; ) {
                synchronized (pass) {
                    action.accept(batch.columns().getFirst(), batch.size());
                }
            }
            return true;
        });
    }

    /** Without the rows that are worse than the first N. */
    public PageScan best(TopN topN) {
        if (topN.limit() <= 0 || topN.limit() > BestRows.MAX_LIMIT) {
            return this;
        }
        Column column = parts().table().column(topN.columnId());
        var bound = new TopBound(topN, column);
        awaitTurn();
        return Work.ifAffordable(() -> Work.briefly(() -> {
                    for (PageSearch search : searches) {
                        search.offerBest(topN, column, values -> offer(bound, values, column), reading);
                    }
                    for (SplitScan rest : yielding(List.of(column)).rests) {
                        Cursor cursor = rest.narrowed(bound.filter())
                                .findBest(topN)
                                .open()
                                .cursor();
                        for (Batch batch; (batch = cursor.next()) != null; ) {
                            var _ = offer(bound, batch.columns().getFirst(), column);
                        }
                    }
                    return bound.isSet() ? narrowed(bound.filter(), 2 * topN.limit()) : this;
                }))
                .orElse(this);
    }

    /** Without its later rows, if the request allows that and they are many. Only its pages and tails decide where to cut. */
    public PageScan first(@Nullable FirstRows first) {
        Predicate bound = first != null && first.suits(estimatedRows)
                ? boundOf(searches, first, parts().table().column(first.order().columnId()), reading)
                : null;
        return first == null || bound == null
                ? this
                : narrowed(bound, 2 * first.order().limit());
    }

    /** Null if they have too few rows. Otherwise the caller must apply it. */
    static @Nullable Predicate boundOf(List<PageSearch> searches, FirstRows first, Column column, Reading reading) {
        var bound = new TopBound(first.order(), column);
        return Work.<Predicate>ifAffordable(() -> Work.briefly(() -> {
                    for (PageSearch search : searches) {
                        search.offerBest(first.order(), column, values -> offer(bound, values, column), reading);
                    }
                    if (!bound.isSet()) {
                        return null;
                    }
                    first.noteCut();
                    return bound.filter();
                }))
                .orElse(null);
    }

    private static Predicate offer(TopBound bound, ColumnVector values, Column column) {
        bound.offer(
                DecodedColumn.unpacked(values, ValueOrder.of(column.type())),
                IntStream.range(0, values.size()).toArray());
        return bound.filter();
    }

    /** Waits if it must scan much that an index is about to cover. */
    void awaitTurn() {
        for (SplitScan rest : rests) {
            if (rest.awaitsIndex()) {
                AwaitedIndexes.awaitTurn(rest.split(), parts(), caches, reading);
            }
        }
    }

    @Override
    public Optional<ValueSet> values(Column column) {
        return Optional.empty();
    }

    @Override
    public long estimatedRows() {
        return estimatedRows;
    }

    @Override
    public boolean awaitsIndex() {
        return rests.stream().anyMatch(SplitScan::awaitsIndex);
    }

    @Override
    public boolean sweeps() {
        for (PageSearch search : searches) {
            if (search.passesCaches(output)) {
                return true;
            }
        }
        return !rests.isEmpty() && rests.stream().anyMatch(SplitScan::sweeps);
    }

    private long rowsRead() {
        long rows = 0;
        for (PageSearch search : searches) {
            rows += search.entries();
        }
        for (SplitScan rest : rests) {
            rows += rest.rowsRead();
        }
        return rows;
    }

    @Override
    public ScanCounts counts() {
        ScanCounts unread =
                parts().allSkipped().through(searches.getFirst().view().describe(true));
        PagesPass pass = lastPass;
        return unread.plus(
                0,
                Math.min(rowsRead(), unread.rowsSkipped()),
                pass == null
                        ? 0
                        : pass.pages.stream().mapToLong(PagePass::rowsMasked).sum(),
                pass == null ? 0 : pass.yielded.get());
    }

    @Override
    public Pass open() {
        var pass = new PagesPass();
        lastPass = pass;
        return pass;
    }

    private final class PagesPass implements Pass {
        private final List<PagePass> pages = new ArrayList<>(searches.size());
        private final List<Pass> files = new ArrayList<>(rests.size());
        private final AtomicLong yielded = new AtomicLong();

        PagesPass() {
            searches.forEach(search -> pages.add(search.open(output, reading)));
            rests.forEach(rest -> files.add(rest.open()));
        }

        @Override
        public int parallelism() {
            return HitPass.threadsFor(rowsRead());
        }

        @Override
        public long heldBytes() {
            return pages.stream().mapToLong(PagePass::heldBytes).sum()
                    + files.stream().mapToLong(Pass::heldBytes).sum();
        }

        @Override
        public Cursor cursor() {
            return cursor(BATCH_ROWS);
        }

        @Override
        public Cursor cursor(int maxRows) {
            return new Stages(maxRows, false);
        }

        @Override
        public Cursor transientCursor(int maxRows) {
            return new Stages(maxRows, true);
        }

        /** Takes a share of each search and then of each split. */
        private final class Stages implements Cursor {
            private final int maxRows;
            private final boolean isTransient;
            private @Nullable Cursor current;
            private int stage;

            Stages(int maxRows, boolean isTransient) {
                this.maxRows = maxRows;
                this.isTransient = isTransient;
            }

            @Override
            public @Nullable Batch next() {
                for (; stage < pages.size() + files.size(); stage++, current = null) {
                    Cursor cursor = current != null ? current : cursorOfStage();
                    current = cursor;
                    Batch batch = reading.run(cursor::next);
                    if (batch != null) {
                        yielded.addAndGet(batch.size());
                        return batch;
                    }
                }
                return null;
            }

            private Cursor cursorOfStage() {
                if (stage < pages.size()) {
                    return pages.get(stage).cursor(maxRows, isTransient);
                }
                Pass pass = files.get(stage - pages.size());
                return isTransient ? pass.transientCursor(maxRows) : pass.cursor(maxRows);
            }
        }
    }
}
