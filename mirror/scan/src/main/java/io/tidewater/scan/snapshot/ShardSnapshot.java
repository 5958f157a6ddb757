package io.tidewater.scan.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.tidewater.base.Position;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.split.Split;
import io.tidewater.table.codec.Words;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.Values;
import io.tidewater.table.shard.ShardTable;
import io.tidewater.table.shard.Shards;
import io.tidewater.table.source.SourceAttributes;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One shard's tables as its own reader has defined them, read from the united ones. It serves capture and {@code verify}, and only scans. */
final class ShardSnapshot implements Snapshot {
    private final Snapshot united;
    private final Filter ownRows;
    private final Map<Integer, ShardTable> members;
    private final Schemas own;

    /**
     * @param united with nothing closed
     * @param view decides which of the shard's tables that are closed can be read
     */
    ShardSnapshot(Snapshot united, SourceScope shard, UnaryOperator<Schemas> view) {
        this.united = united;
        ownRows = Filter.equal(TableSchema.SHARD.id(), Shards.valueOf(shard));
        members = Maps.uniqueIndex(
                ShardTable.of(shard, united.database()), member -> member.own().id());
        own = view.apply(new Schemas(
                new TreeMap<>(Maps.transformValues(members, ShardTable::own)),
                Maps.filterValues(members, ShardTable::copying).keySet(),
                SourceAttributes.asPublishedBy(shard.number(), united.database())));
    }

    @Override
    public Position position() {
        return united.position();
    }

    @Override
    public Optional<Instant> commitTime() {
        return united.commitTime();
    }

    @Override
    public List<TableSchema> tables() {
        return own.list();
    }

    @Override
    public Attributes database() {
        return own.database();
    }

    @Override
    public List<SourceMark> sources() {
        return united.sources();
    }

    /** Of all shards' rows, which is what a scan costs. */
    @Override
    public TableSummary summary(int tableId) {
        return united.summary(memberOf(tableId).table());
    }

    @Override
    public Split plan(ScanRequest request) {
        throw new UnsupportedOperationException("A shard's table has no split of its own");
    }

    @Override
    public List<Scan> scan(List<ScanRequest> requests, Cancellation cancellation) {
        return requests.stream().map(request -> scan(request, cancellation)).toList();
    }

    private Scan scan(ScanRequest request, Cancellation cancellation) {

        TableSchema table = own.table(request);
        own.requireOpen(table);
        ShardTable member = memberOf(table.id());
        TableSchema stored = united.tables().stream()
                .filter(it -> it.id() == member.table())
                .findAny()
                .orElseThrow();
        IntFunction<Column> columns = id -> ChangeColumns.ALL.stream()
                .filter(change -> change.id() == id)
                .findAny()
                .orElseGet(() -> stored.column(member.slot(id).id()).orElseThrow());
        var translated = new ScanRequest(
                member.table(),
                request.feed(),
                request.columnIds().stream().map(id -> columns.apply(id).id()).toList(),
                Filter.and(translated(request.filter(), columns), ownRows),
                null,
                List.of());
        List<ColumnType> types = request.columnIds().stream()
                .map(id -> table.column(id).orElseGet(() -> columns.apply(id)).type())
                .toList();
        return new Narrowed(united.scan(List.of(translated), cancellation).getFirst(), types);
    }

    private ShardTable memberOf(int tableId) {
        return requireNonNull(members.get(tableId));
    }

    /** @param columns gives the stored column for one of the shard's ids */
    private static Filter translated(Filter filter, IntFunction<Column> columns) {
        return switch (filter) {
            case Filter.And(List<Filter> terms) ->
                new Filter.And(Lists.transform(terms, term -> translated(term, columns)));
            case Filter.Or(List<Filter> terms) ->
                new Filter.Or(Lists.transform(terms, term -> translated(term, columns)));
            case Filter.OnColumn test -> on(columns.apply(test.columnId()), test);
        };
    }

    private static Filter on(Column column, Filter.OnColumn test) {
        UnaryOperator<List<Value>> wide = values ->
                values.stream().map(it -> Values.widen(it, column.type())).toList();
        return switch (test) {
            case Filter.IsNull _ -> new Filter.IsNull(column.id());
            case Filter.In in -> new Filter.In(column.id(), wide.apply(in.values()));
            case Filter.NotIn notIn -> new Filter.NotIn(column.id(), wide.apply(notIn.values()));
            case Filter.Ranges ranges ->
                new Filter.Ranges(column.id(), wide.apply(ranges.edges()), ranges.startsInside());
            case Filter.Range range ->
                new Filter.Range(column.id(), on(column, range.lower()), on(column, range.upper()));
        };
    }

    private static Filter.@Nullable Bound on(Column column, Filter.@Nullable Bound bound) {
        return bound == null ? null : new Filter.Bound(Values.widen(bound.value(), column.type()), bound.inclusive());
    }

    /** Another shard may have widened a numeric from a long to bytes. This one's values still fit the long. */
    private record Narrowed(Scan wide, List<ColumnType> types) implements Scan {
        @Override
        public Pass open() {
            Pass pass = wide.open();
            return new Pass() {
                @Override
                public int parallelism() {
                    return pass.parallelism();
                }

                @Override
                public Cursor cursor() {
                    Cursor cursor = pass.cursor();
                    return () -> narrowed(cursor.next());
                }
            };
        }

        private @Nullable Batch narrowed(@Nullable Batch batch) {
            return batch == null
                    ? null
                    : new Batch(
                            batch.size(),
                            Streams.zip(batch.columns().stream(), types.stream(), Narrowed::narrowed)
                                    .toList());
        }

        private static ColumnVector narrowed(ColumnVector vector, ColumnType type) {
            if (!type.isLong() || !(vector instanceof BytesVector bytes)) {
                return vector;
            }
            long[] values = new long[bytes.size()];
            Arrays.setAll(
                    values, row -> bytes.isNull(row) ? 0 : Words.bigLong(bytes.data(), bytes.end(row) - Long.BYTES));
            return new LongVector(values, bytes.nulls());
        }

        @Override
        public long estimatedRows() {
            return wide.estimatedRows();
        }

        @Override
        public ScanCounts counts() {
            return wide.counts();
        }
    }
}
