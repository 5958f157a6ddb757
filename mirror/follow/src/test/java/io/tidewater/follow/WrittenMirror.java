package io.tidewater.follow;

import io.tidewater.apply.indexes.IndexRunWriter;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Workbench;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.follow.Model.Event;
import io.tidewater.log.Chain;
import io.tidewater.log.ChainWriter;
import io.tidewater.log.Entry;
import io.tidewater.log.Epoch;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Freshness;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.SortedChanges;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Checkpoint;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.Feed;
import io.tidewater.table.state.FeedPage;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.Span;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.state.VersionEntry;
import io.tidewater.table.state.VersionReader;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.VectorBuilder;
import io.tidewater.testkit.MemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Writes a {@link Model}'s history to a store, as naive stand-ins for capture and apply would, one step at a time. */
final class WrittenMirror {
    final UUID id = new UUID(1, 1);
    final MemoryStore store = new MemoryStore();
    final Model model = new Model();
    final Chain metalogChain;
    /** How many more commits the source has acknowledged. */
    long backlog;

    Duration sourceClockError = Duration.ZERO;

    /** How far apart commits are for the age of target files. */
    long commitMicros;

    long clockMillis;

    /** Further changes for the same version, given what the others have made of it. */
    Function<MirrorState, List<Change>> amendments = _ -> List.of();

    private final Environment environment;
    private final ChainWriter metalog;
    private final ChainWriter versions;
    private final List<Span> batches = new ArrayList<>();
    private final List<SchemaChange> unpublished = new ArrayList<>();
    private final Map<DataFile, List<Event>> contents = new HashMap<>();
    private MirrorState state;
    private long position;
    private long totalRows;
    private long sequence;
    private int servedBatches = 1;
    private int objects;

    WrittenMirror(Environment environment) {
        this.environment = environment;
        metalogChain = Metalog.chain(store, environment, id);
        metalog = metalogChain
                .takeOver(Optional.empty(), new Epoch(1), MetalogEntry.EMPTY.encode())
                .orElseThrow();
        batches.add(Span.of(metalog.last(), MetalogEntry.EMPTY));
        VersionEntry first = VersionEntry.after(MirrorState.EMPTY, "test", 0, Checkpoint.NONE, List.of());
        versions = new Chain(store, environment, VersionReader.CHAIN, id)
                .takeOver(Optional.empty(), new Epoch(1), first.encode())
                .orElseThrow();
        state = MirrorState.EMPTY.next(new Epoch(1), first);
    }

    long position() {
        return position;
    }

    long served() {
        return batches.get(servedBatches - 1).end().position().value();
    }

    MirrorState state() {
        return state;
    }

    Entry lastBatch() {
        return metalog.last();
    }

    /** Later changes belong to a new commit. */
    void begin() {
        position++;
        sequence = 0;
    }

    void change(int tableId, String operation, Map<Integer, Value> row) {
        model.add(new Event(position, sequence++, tableId, operation, row));
    }

    void define(TableSchema table) {
        begin();
        model.define(position, table.id(), table);
        unpublished.add(new SchemaChange.Define(new Position(position), table));
    }

    void describe(Attributes database) {
        describe(AttributeChange.replacingAll(database));
    }

    void describe(AttributeChange change) {
        begin();
        unpublished.add(new SchemaChange.OfDatabase(new Position(position), change));
    }

    void skip(long positions) {
        var skip = new SkippedPositions.Skip(position, position + positions);
        position = skip.through();
        describe(skip.added());
    }

    void beginCopy(int tableId) {
        begin();
        unpublished.add(new SchemaChange.Copying(new Position(position), tableId, true));
    }

    void drop(int tableId) {
        begin();
        model.define(position, tableId, null);
        unpublished.add(new SchemaChange.Drop(new Position(position), tableId));
    }

    /** Publishes the commits so far, and serves all but the last few batches. */
    void publish(int trailingBatches) {
        publish(trailingBatches, steps(batches.getLast().end().position().value(), position));
    }

    /** The same with these steps, which the model need not know. */
    void publish(int trailingBatches, List<TableSteps> steps) {
        Position after = batches.getLast().end().position();
        var head = new Watermark(
                new Position(position),
                position,
                environment.now().plus(sourceClockError).toEpochMilli() * 1000);
        servedBatches = Math.max(servedBatches, batches.size() + 1 - trailingBatches);
        Watermark served = servedBatches > batches.size()
                ? head
                : batches.get(servedBatches - 1).end().head();
        totalRows += steps.stream().mapToLong(TableSteps::rows).sum();
        var entry = new MetalogEntry(
                after,
                head,
                served,
                Optional.empty(),
                totalRows,
                unpublished,
                steps,
                List.of(),
                Optional.of(new Freshness(metalog.last().slot(), new Position(position + backlog))));
        batches.add(Span.of(metalog.append(entry.encode()), entry));
        unpublished.clear();
    }

    /** Merges the served batches into one span. */
    void compact() {
        Progress from = state.compacted();
        if (from.batch().value() < servedBatches) {
            List<Span> run = batches.subList((int) from.batch().value(), servedBatches);
            Progress end = run.getLast().end();
            List<SchemaChange> changes =
                    run.stream().flatMap(span -> span.schemaChanges().stream()).toList();
            commit(List.of(new Change.Compacted(new Span(
                    from.batch().next(),
                    end,
                    changes,
                    steps(from.position().value(), end.position().value())))));
        }
    }

    /** Adopts the files of the first pending span. */
    void apply() {
        if (state.pending().isEmpty()) {
            return;
        }
        Span span = state.pending().firstEntry().getValue();
        List<Change> changes =
                new ArrayList<>(List.of(new Change.Applied(span.end().batch().value())));
        long fileId = state.nextFileId();
        for (TableSteps steps : span.tables()) {
            TableSchema table =
                    model.table(steps.tableId(), span.end().position().value());
            if (table == null) {
                continue;
            }
            Set<Event> visible =
                    Set.copyOf(model.rows(table, span.end().position().value()));
            TableState before = state.tables().get(table.id());
            for (TargetFile file :
                    before == null ? List.<TargetFile>of() : before.files().values()) {
                Mask known = file.deletes().stored().map(this::stored).orElse(Mask.NONE);
                Mask added = hidden(file.file(), visible)
                        .minus(known)
                        .minus(file.deletes().recent());
                changes.add(new Change.RowsDeleted(table.id(), file.id(), added));
            }
            for (Segment segment : steps.segments()) {
                Deletes deletes = Deletes.of(hidden(segment.file(), visible));
                changes.add(new Change.FileAdded(
                        table.id(), new TargetFile(fileId++, segment.file(), deletes, lineage(segment.file()))));
            }
        }
        commit(changes);
    }

    /** Moves the deletes of a table's files out of the log. */
    void storeDeletes(TableState table) {
        Set<Event> visible =
                Set.copyOf(model.rows(table.schema(), state.applied().position().value()));
        List<Change> changes = new ArrayList<>();
        for (TargetFile file : table.files().values()) {
            Mask mask = hidden(file.file(), visible);
            byte[] bytes = Deletes.Stored.encode(mask);
            var stored = new Deletes.Stored(new Extent(put(bytes), 0, bytes.length), mask.count());
            changes.add(new Change.DeletesStored(table.id(), file.id(), stored));
        }
        commit(changes);
    }

    /** Replaces a table's target files by one without hidden rows. */
    void rewrite(TableState table) {
        List<Change> changes = new ArrayList<>();
        table.files().keySet().forEach(fileId -> changes.add(new Change.FileRemoved(table.id(), fileId)));
        List<Event> rows = sorted(
                table.schema(),
                model.rows(table.schema(), state.applied().position().value()));
        if (!rows.isEmpty()) {
            DataFile file = write(table.schema(), table.schema().columns(), rows);
            changes.add(new Change.FileAdded(
                    table.id(), new TargetFile(state.nextFileId(), file, Deletes.NONE, lineage(file))));
        }
        commit(changes);
    }

    /** Moves up to so many of the feed's oldest steps into a page. */
    void page(TableState table, int steps) {
        List<Feed.Item> items =
                table.feed().items().values().stream().limit(steps).toList();
        if (!items.isEmpty()) {
            String key = "tables/page-" + state.version().value();
            commit(List.of(new Change.FeedPaged(table.id(), FeedPage.write(items, bytes -> {
                var _ = store.create(key, bytes);
                return new Extent(key, 0, bytes.length);
            }))));
        }
    }

    /** Defines an index with the id that it is given, and covers the table's files with one run. */
    void index(int tableId, LongFunction<IndexDefinition> withId) {
        IndexDefinition index = withId.apply(state.version().next().value());
        commit(List.of(new Change.IndexDefined(tableId, index)));
        cover(tableId, index);
    }

    /** Adds one run for the files that the index lacks. */
    void cover(int tableId, IndexDefinition index) {
        List<TargetFile> files = state.table(tableId).indexes().get(index.id()).uncovered(state.table(tableId));
        if (files.isEmpty()) {
            return;
        }
        var writer = new IndexRunWriter(
                new Workbench(
                        environment, store, new Limits(1, 1 << 26, 1 << 20, 1 << 24, 1 << 20, 4, 1 << 26, 1, 4, 512)),
                () -> "index/" + tableId + "/" + ++objects,
                new DeleteVectors(environment, store, 1 << 20),
                state,
                tableId,
                index);
        commit(List.of(new Change.IndexRunAdded(
                tableId, index.id(), writer.write(files, List.of()).run().orElseThrow())));
    }

    void commit(List<Change> changes) {
        List<Change> all = new ArrayList<>(changes);
        all.addAll(amendments.apply(
                state.next(new Epoch(1), VersionEntry.after(state, "test", clockMillis, Checkpoint.NONE, changes))));
        VersionEntry entry = VersionEntry.after(state, "test", clockMillis, Checkpoint.NONE, all);
        state = state.next(new Epoch(1), entry);
        versions.append(entry.encode());
    }

    private Lineage lineage(DataFile file) {
        long first =
                contents.get(file).stream().mapToLong(Event::position).min().orElseThrow();
        return new Lineage(
                0, Segment.Kind.REWRITES, new Position(first), new Position(served()), 0, served() * commitMicros);
    }

    private Mask stored(Deletes.Stored stored) {
        return stored.decode(stored.extent().read(environment, store));
    }

    private Mask hidden(DataFile file, Set<Event> visible) {
        List<Event> rows = contents.get(file);
        return Mask.of(IntStream.range(0, rows.size())
                .filter(row -> !visible.contains(rows.get(row)))
                .toArray());
    }

    /** Each segment holds the changes between two truncations or schema changes. */
    private List<TableSteps> steps(long after, long through) {
        List<TableSteps> tables = new ArrayList<>();
        for (int tableId : model.tableIds()) {
            List<Step> steps = new ArrayList<>();
            List<Event> run = new ArrayList<>();
            for (Event event : model.changes(tableId, after, through)) {
                boolean truncates = event.operation().equals("truncate");
                if (truncates || (!run.isEmpty() && !schemaOf(event).equals(schemaOf(run.getFirst())))) {
                    steps.addAll(segments(run));
                    run.clear();
                }
                if (truncates) {
                    steps.add(new Truncation(
                            new Commit(new Position(event.position()), event.position()), event.sequence()));
                } else {
                    run.add(event);
                }
            }
            steps.addAll(segments(run));
            if (!steps.isEmpty()) {
                tables.add(new TableSteps(tableId, steps));
            }
        }
        return tables;
    }

    private TableSchema schemaOf(Event event) {
        return model.table(event.tableId(), event.position());
    }

    private List<Segment> segments(List<Event> run) {
        if (run.isEmpty()) {
            return List.of();
        }
        TableSchema table = schemaOf(run.getFirst());
        List<Event> sorted = sorted(table, run);
        // Like a chunk of a large transaction, a run of one commit leaves its position to the entry.
        long first = run.getFirst().position();
        Optional<Commit> commit = first == run.getLast().position()
                ? Optional.of(new Commit(new Position(first), first))
                : Optional.empty();
        List<Column> columns = new ArrayList<>(ChangeColumns.of(table));
        commit.ifPresent(_ -> columns.removeAll(List.of(ChangeColumns.POSITION, ChangeColumns.COMMIT_TIME)));
        List<Segment> segments = new ArrayList<>();
        for (Segment.Kind kind : Segment.Kind.values()) {
            List<Event> rows = Arrays.stream(changes(table, sorted).rowsOf(kind))
                    .mapToObj(sorted::get)
                    .toList();
            if (!rows.isEmpty()) {
                int dead = changes(table, rows).deadRows().count();
                segments.add(new Segment(kind, write(table, columns, rows), dead, commit));
            }
        }
        return segments;
    }

    private static SortedChanges changes(TableSchema table, List<Event> rows) {
        return new SortedChanges(
                KeyEncoding.of(table).keys(block(table.keyColumns(), rows).columns()),
                (BytesVector) block(List.of(ChangeColumns.OPERATION), rows).column(0));
    }

    private static List<Event> sorted(TableSchema table, List<Event> rows) {
        return Arrays.stream(KeyOrder.sort(changes(table, rows).keys()))
                .mapToObj(rows::get)
                .toList();
    }

    private DataFile write(TableSchema table, List<Column> columns, List<Event> rows) {
        ParquetWriter writer = new ParquetWriter(columns, table.keyColumnIds()).append(block(columns, rows));
        EncodedFile encoded = rows.size() % 2 == 0 ? writer.finish() : writer.finishByColumn();
        DataFile file = encoded.storedAs(put(encoded.bytes()));
        contents.put(file, rows);
        return file;
    }

    static RowBlock block(List<Column> columns, List<Event> rows) {
        return new RowBlock(columns.stream()
                .map(column -> {
                    VectorBuilder builder = VectorBuilder.of(column.type(), rows.size());
                    rows.forEach(row -> builder.addValue(row.value(column)));
                    return builder.build();
                })
                .toList());
    }

    private String put(byte[] bytes) {
        String key = "files/" + ++objects;
        store.create(key, bytes);
        return key;
    }
}
