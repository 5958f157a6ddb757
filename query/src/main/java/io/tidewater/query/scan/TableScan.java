package io.tidewater.query.scan;

import io.tidewater.query.column.ValueOrder;
import io.tidewater.query.column.ValueSet;
import io.tidewater.query.column.Verdict;
import io.tidewater.query.view.Part;
import io.tidewater.query.view.Statistics;
import io.tidewater.query.view.TableView;
import io.tidewater.query.view.Usage.Need;
import io.tidewater.table.filter.Filter.Bound;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The scan of one table. While {@link Planner} has it, its filter can be tightened and its rows can be found ahead of
 * time; after that it does not change.
 */
final class TableScan implements Scan {
    /** A thread is worth starting for this many rows. */
    private static final long ROWS_PER_THREAD = 1 << 18;

    private static final int MAX_THREADS = 64;
    private static final int MAX_PLANNING_THREADS = 4;

    /** A guess at the rows that share one value of the first of several key columns. */
    private static final int ROWS_PER_KEY_PREFIX = 16;

    private static final Comparator<Statistics> NEWEST_FIRST =
            Comparator.comparingLong(Statistics::recency).reversed();

    private final TableView view;
    private final ScanRequest request;
    private final List<Column> output;
    private final Reading reading;
    private Predicate filter;
    private List<Part> parts;
    private @Nullable List<Hit> found;
    private volatile @Nullable Search lastSearch;

    TableScan(TableView view, ScanRequest request, Reading reading) {
        this.view = view;
        this.request = request;
        this.reading = reading;
        output = request.columnIds().stream().map(this::column).toList();
        filter = Predicate.All.of(Stream.of(Predicate.of(request.filter(), this::column)));
        parts = view.parts(rows -> filter.verdict(rows) != Verdict.NONE);
    }

    ScanRequest request() {
        return request;
    }

    Column column(int id) {
        if (request.feed()) {
            for (Column column : ChangeColumns.ALL) {
                if (column.id() == id) {
                    return column;
                }
            }
        }
        return view.schema().columns().get(view.schema().indexOf(id));
    }

    boolean isFound() {
        return found != null;
    }

    void restrict(Column column, ValueSet values) {
        var term = new Predicate.Within(column, values);
        filter = Predicate.All.of(Stream.of(filter, term));
        parts = parts.stream()
                .filter(part -> term.verdict(part) != Verdict.NONE)
                .toList();
    }

    void readAhead() {
        if (found == null && keysAskedFor() == Integer.MAX_VALUE) {
            new GroupWalk(view, parts, () -> filter, null, columnsRead(), reading.storage()).fetchFirstParts();
        }
    }

    /** Finds the rows now, unless there are more than the limit. */
    void findAtMost(int limit) {
        Search search = search(() -> filter, null);
        var count = new AtomicLong();
        int threads = (int) Math.clamp(rowsToRead() / (32 * ROWS_PER_THREAD), 1, MAX_PLANNING_THREADS);
        List<List<Hit>> shares = reading.storage()
                .environment()
                .inParallel(
                        Collections.nCopies(threads, search),
                        shared -> reading.run(() -> {
                            List<Hit> hits = new ArrayList<>();
                            for (Hit hit; count.get() <= limit && (hit = shared.next()) != null; ) {
                                hits.add(hit);
                                count.addAndGet(hit.rows().length);
                            }
                            return hits;
                        }));
        if (count.get() <= limit) {
            found = shares.stream().flatMap(List::stream).toList();
        }
    }

    void findLeaders(TopN topN) {
        var leaders = new Leaders(topN, column(topN.columnId()), filter);
        Search search = search(leaders::filter, leaders.mostPromisingFirst());
        for (Hit hit; (hit = search.next()) != null; ) {
            if (!leaders.offer(hit)) {
                filter = leaders.filter();
                return;
            }
        }
        found = leaders.hits();
    }

    /** A set that holds every value of the column that this scan yields: exact once its rows are found. */
    Optional<ValueSet> values(Column column) {
        ValueOrder order = ValueOrder.of(column.type());
        if (found != null) {
            return Optional.of(ValueSet.ofVectors(
                    order,
                    found.stream()
                            .map(hit -> hit.group().column(column).take(hit.rows()))
                            .toList()));
        }
        Optional<ColumnStats> stats =
                parts.stream().map(part -> part.stats(column)).reduce((a, b) -> a.merge(b, column.type()));
        Value min = stats.map(ColumnStats::min).orElse(null);
        Value max = stats.map(ColumnStats::max).orElse(null);
        return min == null || max == null || order == ValueOrder.FLOATS
                ? Optional.empty()
                : Optional.of(ValueSet.range(order, new Bound(min, true), new Bound(max, true)));
    }

    @Override
    public long estimatedRows() {
        if (found != null) {
            return found.stream().mapToLong(hit -> hit.rows().length).sum();
        }

        double estimate = 0;
        for (Part part : parts) {
            estimate += part.rows() * filter.selectivity(part);
        }
        int rowsPerValue = view.schema().keyColumnIds().size() == 1 ? 1 : ROWS_PER_KEY_PREFIX;
        return (long) Math.min(Math.ceil(estimate), (double) keysAskedFor() * rowsPerValue);
    }

    /** How many values of the first key column the filter allows. */
    private int keysAskedFor() {
        int keys = Integer.MAX_VALUE;
        if (filter instanceof Predicate.All(List<Predicate> terms)) {
            for (Predicate term : terms) {
                if (term instanceof Predicate.Within(Column column, ValueSet values)
                        && column.id() == view.schema().keyColumnIds().getFirst()
                        && values.listed() >= 0) {
                    keys = Math.min(keys, values.listed());
                }
            }
        }
        return keys;
    }

    private long rowsToRead() {
        long byKeys = (long) keysAskedFor() * parts.size() * Long.SIZE;
        return Math.min(parts.stream().mapToLong(Part::rows).sum(), parts.isEmpty() ? 0 : byKeys);
    }

    @Override
    public ScanCounts counts() {
        Search search = lastSearch;
        long files = view.fileCount();
        int pendingFiles = view.pending().size();
        long rows = view.rowCount();
        if (search != null) {
            return search.counts(files, pendingFiles, rows);
        }
        long unskipped = parts.stream().mapToLong(Part::rows).sum();
        return new ScanCounts(files, pendingFiles, files - parts.size(), rows, rows - unskipped, 0, 0);
    }

    @Override
    public Pass open() {
        List<Hit> hits = found;
        if (hits == null) {
            return new HitPass(search(() -> filter, null)::next, output, reading, threadsFor(rowsToRead()));
        }
        var taken = new AtomicInteger();
        return new HitPass(
                () -> {
                    reading.cancellation().check();
                    int index = taken.getAndIncrement();
                    return index < hits.size() ? hits.get(index) : null;
                },
                output,
                reading,
                threadsFor(estimatedRows()));
    }

    private static int threadsFor(long rows) {
        return Math.clamp(rows / ROWS_PER_THREAD, 1, MAX_THREADS);
    }

    private Search search(Supplier<Predicate> current, @Nullable Comparator<Statistics> order) {

        List<Need> outputNeeds = Stream.concat(
                        output.stream().map(column -> new Need(Need.Kind.VALUES, column.id())), Stream.of(Need.MASKS))
                .toList();
        // A table has one row for each key, and the keys that queries look up tend to be those of recent rows.
        boolean byKey =
                !request.feed() && view.schema().keyColumnIds().size() == 1 && keysAskedFor() < Integer.MAX_VALUE;
        List<Part> ordered = order != null || byKey
                ? parts.stream().sorted(order != null ? order : NEWEST_FIRST).toList()
                : parts;
        var walk = new GroupWalk(view, ordered, current, order, columnsRead(), reading.storage());
        var search = new Search(
                view, walk, current, byKey ? keysAskedFor() : Long.MAX_VALUE, outputNeeds, reading.cancellation());
        lastSearch = search;
        return search;
    }

    private List<Column> columnsRead() {
        return Stream.concat(filter.needs().map(need -> column(need.columnId())), output.stream())
                .distinct()
                .toList();
    }

    private record HitPass(Supplier<@Nullable Hit> hits, List<Column> output, Reading reading, int parallelism)
            implements Pass {
        @Override
        public Cursor cursor() {
            return new BatchCursor(hits, output, reading);
        }
    }
}
