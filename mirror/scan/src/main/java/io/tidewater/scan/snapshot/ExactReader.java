package io.tidewater.scan.snapshot;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.log.Chain;
import io.tidewater.objects.ObjectStore;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.RowDigest;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.MaterializedViews;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.shard.ShardTable;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.source.Stretch;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.LostTables;
import io.tidewater.table.state.Span;
import io.tidewater.table.state.VersionReader;
import io.tidewater.table.vector.RowBlock;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Reads the mirror from the store at the position of any one commit, for {@code verify}. Open it <em>before</em> taking
 * the source's snapshot, so that the version that it starts from cannot be past that position.
 */
public final class ExactReader {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int DELETES_SHARE_OF_MEMORY = 4;
    private static final long BYTES_PER_READER = 32 << 20;

    private final Environment environment;
    private final Chain metalog;
    private final ObjectStore store;
    private final UUID mirror;
    private final Storage storage;
    private final DeleteVectors vectors;
    private final int readers;
    private final Optional<SourceScope> source;
    private History history;

    /** @param cacheBytes it uses a little over twice this much memory, and no disk */
    public ExactReader(Environment environment, ObjectStore store, UUID mirror, long cacheBytes) {
        this(environment, store, mirror, cacheBytes, Optional.empty());
    }

    /** One that is asked for a source's own positions, and shows that source's tables alone, under the names that they have there. */
    public ExactReader(Environment environment, ObjectStore store, UUID mirror, long cacheBytes, SourceScope source) {
        this(environment, store, mirror, cacheBytes, Optional.of(source));
    }

    private ExactReader(
            Environment environment, ObjectStore store, UUID mirror, long cacheBytes, Optional<SourceScope> source) {
        this.source = source;
        this.environment = environment;
        // They wait for the store far more than they compute.
        readers = Math.max(Runtime.getRuntime().availableProcessors(), (int) (cacheBytes / BYTES_PER_READER));
        this.store = store;
        this.mirror = mirror;
        metalog = Metalog.chain(store, environment, mirror);
        storage = new Storage(store, environment, cacheBytes, cacheBytes, null);
        vectors = new DeleteVectors(environment, store, cacheBytes / DELETES_SHARE_OF_MEMORY);
        history = History.load(new VersionReader(environment, store, mirror).poll(), metalog, Long.MAX_VALUE);
    }

    /**
     * The tables as they were after the commit, or nothing if capture has not published it within the timeout. The
     * snapshot's commit time is that of the end of the commit's batch.
     */
    public Optional<Snapshot> at(Position position, Duration timeout) {
        return at(position, timeout, schemas -> schemas);
    }

    /** At a published position. A table under copy can be read too, with the rows that it has so far. */
    public Snapshot withPartialCopiesAt(Position position) {
        return at(position, Duration.ZERO, Schemas::withPartialCopies).orElseThrow();
    }

    /** Like {@link #at}, but rows that await a comparison with the source can be read too. */
    public Optional<Snapshot> withUnverifiedAt(Position position, Duration timeout) {
        return at(position, timeout, Schemas::withUnverified);
    }

    private Position asAsked(Watermark end) {
        return source.map(it -> new Position(end.positionIn(it.number()))).orElse(end.position());
    }

    /** The mirror's position for one that it has reached. */
    private Position locate(Position asked) {
        Watermark before = history.version().compacted().head();
        if (source.isEmpty() || asAsked(before).equals(asked)) {
            return source.isEmpty() ? asked : before.position();
        }
        for (History.Batch next : history.batches().values()) {
            if (asAsked(next.span().end().head()).isAtOrAfter(asked)) {
                return next.stretches().isEmpty()
                        ? asked
                        : Stretch.locate(source.get().number(), asked.value(), before.position(), next.stretches());
            }
            before = next.span().end().head();
        }
        throw new IllegalStateException("No batch reaches position " + asked);
    }

    private Optional<Snapshot> at(Position asked, Duration timeout, UnaryOperator<Schemas> view) {
        Position oldest = asAsked(history.version().compacted().head());
        if (asked.isBefore(oldest)) {
            throw new IllegalArgumentException("Position %d cannot be read: the changes up to %d are compacted"
                    .formatted(asked.value(), oldest.value()));
        }
        long start = environment.nanoTime();
        for (history = history.readOn(metalog, Long.MAX_VALUE);
                asAsked(history.end(history.headBatch())).isBefore(asked);
                history = history.readOn(metalog, Long.MAX_VALUE)) {
            if (environment.nanoTime() - start > timeout.toNanos()) {
                return Optional.empty();
            }
            environment.sleep(POLL);
        }
        Position position = locate(asked);
        long batch = history.version().compacted().batch().value();
        Schemas schemas = history.compactedSchemas();
        for (History.Batch next : history.batches().values()) {
            Span span = next.span();
            if (history.end(batch).position().isAtOrAfter(position)
                    && span.end().position().isAfter(position)) {
                break;
            }
            batch++;
            List<SchemaChange> changes = span.schemaChanges().stream()
                    .filter(change -> change.position().isAtOrBefore(position))
                    .toList();
            schemas = schemas.after(changes);
        }
        Watermark end = history.end(batch);
        List<SourceMark> marks = source.filter(_ -> !end.sources().isEmpty())
                .map(it -> List.of(new SourceMark(it, asked.value(), 0, 0)))
                .orElse(end.sources());
        var watermark = new Watermark(position, end.commitTimeMicros(), 0, marks);
        Optional<SourceScope> shard = source.flatMap(
                        it -> SourceMark.among(history.end(history.headBatch()).sources(), it.number()))
                .map(SourceMark::source)
                .filter(SourceScope::isShard);
        if (shard.isPresent()) {
            Snapshot united =
                    history.snapshot(new TableCaches(storage, vectors), batch, watermark, schemas.withPartialCopies());
            return Optional.of(new ShardSnapshot(united, shard.get(), view));
        }
        schemas = source.isPresent() && !marks.isEmpty() ? schemas.of(source.get()) : schemas;
        return Optional.of(history.snapshot(new TableCaches(storage, vectors), batch, watermark, view.apply(schemas)));
    }

    /** As of the last batch that it has read. */
    public Attributes newestDatabase() {
        return history.newestDatabase();
    }

    /** For a reader of all sources, at the last batch that it has read. */
    Snapshot newestWithPartialCopies() {
        return withPartialCopiesAt(history.end(history.headBatch()).position());
    }

    Schemas newestSchemas() {
        Schemas schemas = history.compactedSchemas();
        for (History.Batch next : history.batches().values()) {
            schemas = schemas.after(next.span().schemaChanges());
        }
        return schemas;
    }

    /** Gives the ids of the tables that have lost a file, as their source knows them. It outlasts this reader. */
    public Supplier<List<Integer>> lostTables() {
        return new LostOfSource(
                environment, store, mirror, source.map(SourceScope::number).orElse(0));
    }

    private record LostOfSource(Environment environment, ObjectStore store, UUID mirror, int source)
            implements Supplier<List<Integer>> {
        @Override
        public List<Integer> get() {
            List<Integer> lost = new LostTables(environment, store).stillLost();
            if (lost.stream().noneMatch(SourceScope::isUnited)) {
                return lost;
            }
            Stream<Integer> members =
                    ShardTable.all(new ExactReader(environment, store, mirror, 0).newestDatabase()).stream()
                            .filter(member -> member.shard() == source && lost.contains(member.table()))
                            .map(member -> member.own().id());
            return Stream.concat(lost.stream(), members).toList();
        }
    }

    /** Of all rows and columns of one of the snapshot's tables. */
    public RowDigest digest(Snapshot snapshot, TableSchema table) {
        return digest(snapshot, table, Filter.TRUE);
    }

    /** The same for the rows that pass a filter. */
    public RowDigest digest(Snapshot snapshot, TableSchema table, Filter rows) {
        if (MaterializedViews.isUnpopulated(table)) {
            return RowDigest.EMPTY;
        }
        List<Integer> columns = table.sourceColumns().stream().map(Column::id).toList();
        Scan scan = snapshot.scan(List.of(ScanRequest.of(table.id(), columns, rows)), Cancellation.NONE)
                .getFirst();
        Scan.Pass pass = scan.open();
        return environment
                .inParallel(
                        Collections.nCopies(Math.min(pass.parallelism(), readers), pass), ExactReader::digestOfShare)
                .stream()
                .reduce(RowDigest.EMPTY, RowDigest::plus);
    }

    private static RowDigest digestOfShare(Scan.Pass pass) {
        Scan.Cursor cursor = pass.cursor();
        RowDigest digest = RowDigest.EMPTY;
        for (Batch batch; (batch = cursor.next()) != null; ) {
            digest = digest.plus(
                    batch.columns().isEmpty()
                            ? new RowDigest(batch.size(), 0)
                            : RowDigest.of(new RowBlock(batch.columns())));
        }
        return digest;
    }
}
