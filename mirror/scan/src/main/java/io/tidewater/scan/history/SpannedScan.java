package io.tidewater.scan.history;

import static io.tidewater.table.history.HistoryColumns.joined;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.column.DecodedColumn;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.history.Endings;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.history.HistoryGap;
import io.tidewater.table.history.TableHistory;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives their spans to the rows of a scan that are in no history file yet, and then tests the conditions on those spans. The scan
 * under it knows the rest of the filter.
 */
final class SpannedScan implements Scan {
    private final Scan stored;
    private final Plan plan;
    private final Predicate late;
    private final Endings endings;
    private final Function<Supplier<Endings.Spans>, Endings.Spans> reading;

    /**
     * @param wanted what its reader has asked for
     * @param late the conditions that only it can test
     * @param inner the request for the stored rows
     */
    record Plan(TableSchema table, ScanRequest wanted, Filter late, ScanRequest inner) {
        private static final Set<Integer> OF_START =
                Set.of(HistoryColumns.FROM_POSITION.id(), HistoryColumns.FROM_TIME.id());

        static Plan of(TableHistory history, ScanRequest wanted, boolean needsKeys) {
            Map<Boolean, List<Filter>> terms = Filter.conjuncts(wanted.filter()).stream()
                    .collect(Collectors.partitioningBy(
                            term -> Filter.testedColumns(term).anyMatch(HistoryColumns::isOne)));
            var late = new Filter.And(requireNonNull(terms.get(true)));
            List<Integer> columns = Streams.concat(
                            wanted.columnIds().stream(),
                            Filter.testedColumns(late),
                            needsKeys ? history.table().keyColumnIds().stream() : Stream.empty(),
                            joined(HistoryColumns.ALL, HistoryColumns.OF_CHANGE).stream()
                                    .map(Column::id))
                    .distinct()
                    .toList();
            var early = new Filter.And(joined(
                    requireNonNull(terms.get(false)),
                    Lists.transform(late.terms(), term -> beforeSpans(term, history.gaps()))));
            return new Plan(
                    history.table(),
                    wanted,
                    late,
                    new ScanRequest(
                            wanted.tableId(),
                            ScanRequest.Kind.HISTORY,
                            columns,
                            early,
                            null,
                            wanted.semiJoins(),
                            ScanRequest.Use.withoutTests(wanted.use().readsAll())));
        }

        /** Passes each stored row that passes the term once it has its span. A start moves only out of a gap. */
        private static Filter beforeSpans(Filter term, List<HistoryGap> gaps) {
            if (!Filter.testedColumns(term).allMatch(OF_START::contains)) {
                return Filter.or(term, new Filter.IsNull(HistoryColumns.TO_POSITION.id()));
            }
            List<Filter> any = new ArrayList<>(List.of(term));
            for (HistoryGap gap : gaps) {
                var end = new Vectors(
                        List.of(HistoryColumns.FROM_POSITION.id(), HistoryColumns.FROM_TIME.id()),
                        List.of(
                                LongVector.of(gap.end().position()),
                                LongVector.of(gap.end().latest())));
                if (end.passing(
                                        Predicate.of(
                                                term,
                                                id -> HistoryColumns.FROM_POSITION.id() == id
                                                        ? HistoryColumns.FROM_POSITION
                                                        : HistoryColumns.FROM_TIME),
                                        Selection.all(1))
                                .length
                        > 0) {
                    any.add(new Filter.Range(
                            HistoryColumns.FROM_POSITION.id(),
                            new Filter.Bound(new Value.OfLong(gap.first().position()), true),
                            new Filter.Bound(new Value.OfLong(gap.end().position()), false)));
                }
            }
            return new Filter.Or(any);
        }
    }

    /** Some columns, by their ids. */
    private record Vectors(List<Integer> ids, List<ColumnVector> vectors) implements Predicate.Rows {
        ColumnVector of(int columnId) {
            return vectors.get(ids.indexOf(columnId));
        }

        int[] passing(Predicate filter, Selection among) {
            return switch (filter.verdict(this)) {
                case NONE -> new int[0];
                case ALL -> among.rows();
                case SOME -> {
                    filter.retain(this, among);
                    yield among.rows();
                }
            };
        }

        @Override
        public DecodedColumn column(Column column) {
            return DecodedColumn.unpacked(of(column.id()), ValueOrder.of(column.type()));
        }

        @Override
        public void retain(Column column, ValueSet values, Selection selection) {
            column(column).retain(values, selection);
        }

        @Override
        public int rows() {
            return vectors.getFirst().size();
        }

        @Override
        public long recency() {
            return 0;
        }

        @Override
        public ColumnStats stats(Column column) {
            return ColumnStats.of(column, of(column.id()));
        }
    }

    /** @param reading runs work that may read the store */
    SpannedScan(Scan stored, Plan plan, Endings endings, Function<Supplier<Endings.Spans>, Endings.Spans> reading) {
        this.stored = stored;
        this.plan = plan;
        this.endings = endings;
        this.reading = reading;
        TableSchema all = HistoryColumns.extended(plan.table, HistoryColumns.ALL);
        late = Predicate.of(plan.late, id -> all.columns().get(all.indexOf(id)));
    }

    @Override
    public Pass open() {
        Pass pass = stored.open();
        return new Pass() {
            @Override
            public int parallelism() {
                return pass.parallelism();
            }

            @Override
            public Cursor cursor() {
                return cursor(BATCH_ROWS);
            }

            @Override
            public Cursor cursor(int maxRows) {
                Cursor rows = pass.cursor(maxRows);
                return () -> {
                    for (Batch batch; (batch = rows.next()) != null; ) {
                        Batch versions = spanned(batch);
                        if (versions.size() > 0) {
                            return versions;
                        }
                    }
                    return null;
                };
            }

            @Override
            public long heldBytes() {
                return pass.heldBytes();
            }
        };
    }

    /** A history file's rows have their spans. Any others go through {@link Endings}. */
    private Batch spanned(Batch batch) {
        var rows = new Vectors(plan.inner.columnIds(), new ArrayList<>(batch.columns()));
        Selection versions = Selection.all(batch.size());
        ColumnVector ends = rows.of(HistoryColumns.TO_POSITION.id());
        if (ends.nullCount() > 0) {
            Endings.Spans spans = reading.apply(() -> endings.of(
                    () -> KeyEncoding.of(plan.table).keys(Lists.transform(plan.table.keyColumnIds(), rows::of)),
                    new RowBlock(Lists.transform(HistoryColumns.OF_CHANGE, column -> rows.of(column.id())))));
            int[] picks = new int[batch.size()];
            Arrays.setAll(picks, row -> ends.isNull(row) ? row : batch.size() + row);
            for (Column column : HistoryColumns.ALL) {
                ColumnVector found = spans.columns().column(HistoryColumns.ALL.indexOf(column));
                rows.vectors.set(
                        rows.ids.indexOf(column.id()),
                        ends.nullCount() == batch.size()
                                ? found
                                : ColumnVector.concat(List.of(found, rows.of(column.id())))
                                        .take(picks));
            }
            versions.remove(ends.nulls());
            versions.add(Selection.of(spans.rows(), batch.size()));
        }
        int[] passed = rows.passing(late, versions);
        return new Batch(
                passed.length,
                plan.wanted.columnIds().stream()
                        .map(id -> passed.length == batch.size()
                                ? rows.of(id)
                                : rows.of(id).take(passed))
                        .toList());
    }

    @Override
    public long estimatedRows() {
        return stored.estimatedRows();
    }

    @Override
    public boolean sweeps() {
        return stored.sweeps();
    }

    @Override
    public long rowsToDecode() {
        return stored.rowsToDecode();
    }

    @Override
    public ScanCounts counts() {
        return stored.counts();
    }
}
