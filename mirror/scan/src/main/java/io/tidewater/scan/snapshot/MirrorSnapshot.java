package io.tidewater.scan.snapshot;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.run.SplitRunner;
import io.tidewater.scan.run.StatementScans;
import io.tidewater.scan.split.PageChoice;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.PartTree;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.SplitPlanner;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Span;
import io.tidewater.table.state.TableState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** A version's target tables and the spans that follow them. Making one costs nothing: tables' parts are listed on first use. */
public final class MirrorSnapshot implements Snapshot {
    private final TableCaches caches;
    private final MirrorState version;
    private final Iterable<Span> spans;
    private final long batch;
    private final Watermark watermark;
    private final Schemas schemas;
    private final Map<Integer, TableParts> tables = new ConcurrentHashMap<>();

    /**
     * @param spans from the version's applied batch through {@code batch}, without a gap
     * @param watermark may lie inside the last batch
     */
    public MirrorSnapshot(
            TableCaches caches,
            MirrorState version,
            Iterable<Span> spans,
            long batch,
            Watermark watermark,
            Schemas schemas) {
        this.caches = caches;
        this.version = version;
        this.spans = spans;
        this.batch = batch;
        this.watermark = watermark;
        this.schemas = schemas;
    }

    public long batch() {
        return batch;
    }

    public MirrorState state() {
        return version;
    }

    /** It holds every commit that the source acknowledged before this time. */
    public Instant freshAsOf() {
        return Instant.EPOCH.plus(watermark.freshAsOfMicros(), ChronoUnit.MICROS);
    }

    public boolean has(int tableId) {
        return schemas.byId().containsKey(tableId);
    }

    @Override
    public Position position() {
        return watermark.position();
    }

    @Override
    public Optional<Instant> commitTime() {
        return position().value() == 0
                ? Optional.empty()
                : Optional.of(Instant.EPOCH.plus(watermark.commitTimeMicros(), ChronoUnit.MICROS));
    }

    @Override
    public List<TableSchema> tables() {
        return schemas.list();
    }

    public int unreadableTables() {
        return schemas.copying().size();
    }

    @Override
    public Attributes database() {
        return schemas.database();
    }

    @Override
    public TableSummary summary(int tableId) {
        long pendingRows = 0;
        for (Span span : spans) {
            pendingRows += new TableSteps(tableId, steps(span, tableId)).rows();
        }
        TableState table = version.tables().get(tableId);
        if (table == null) {
            return new TableSummary(0, 0, 0, pendingRows, new Position(Math.max(0, definedAt(tableId) - 1)));
        }
        long bytes = table.files().values().stream()
                .map(target -> target.file())
                .mapToLong(DataFile::length)
                .sum();
        return new TableSummary(
                table.files().size(),
                table.liveRows(),
                bytes,
                pendingRows,
                new Position(Math.max(0, table.feed().oldestPosition().value() - 1)));
    }

    @Override
    public Optional<TableState> target(int tableId) {
        return Optional.ofNullable(version.tables().get(tableId));
    }

    /** Where the feed of a table begins that has not been applied yet. */
    private long definedAt(int tableId) {
        return Streams.stream(spans)
                .flatMap(span -> span.schemaChanges().stream())
                .filter(change -> change instanceof SchemaChange.Define define && define.tableId() == tableId)
                .findFirst()
                .orElseThrow()
                .position()
                .value();
    }

    @Override
    public List<Scan> scan(List<ScanRequest> requests, Cancellation cancellation) {
        return StatementScans.open(
                requests.stream().map(this::withinFeed).toList(), this::readable, caches, cancellation);
    }

    @Override
    public void fetchAhead(List<ScanRequest> requests) {
        requests.forEach(
                request -> caches.storage().readAhead(() -> new SplitRunner(caches).prefetchKeys(plan(request))));
    }

    @Override
    public Split plan(ScanRequest request) {
        ScanRequest retained = withinFeed(request);
        return SplitPlanner.plan(
                ReadException.translating(caches.storage()::whyMissing, () -> readable(retained)), retained);
    }

    private TableParts readable(ScanRequest request) {
        TableSchema table = schemas.table(request);
        if (schemas.copying().contains(table.id())) {
            throw new ReadException(
                    ReadException.Reason.INCOMPLETE,
                    "table \"%s\" is still being copied from the source".formatted(table.name()));
        }
        caches.of(table.id()).noteQuery();
        return request.feed() ? listFeed(request) : parts(table.id());
    }

    @Override
    public Object contents(int tableId) {
        // Each loading of the logs has caches of its own. After a restore, names and positions come again.
        return List.of(
                caches,
                schemas.copying().contains(tableId)
                        ? position().value()
                        : parts(tableId).contents());
    }

    @Override
    public Object definition(int tableId) {
        return List.of(
                caches.loading(),
                Optional.ofNullable(schemas.byId().get(tableId)),
                schemas.copying().contains(tableId));
    }

    public TableParts parts(int tableId) {
        return tables.computeIfAbsent(tableId, this::listTable);
    }

    /** Frees what is cached of files that this snapshot does not have. */
    public void sweepCaches() {
        caches.sweep(this::has, id -> parts(id).all());
    }

    private TableParts listTable(int tableId) {
        TableState table = version.tables().get(tableId);
        PartTree targets = table == null ? PartTree.EMPTY : caches.of(tableId).targetParts(table.files());
        List<Part.Pending> pending = new ArrayList<>();
        boolean wholeBatch = true;
        for (Span span : spans) {
            Position end = span.end().position();
            wholeBatch = end.isAtOrBefore(position());
            for (Step step : steps(span, tableId)) {
                if (!wholeBatch && step.firstPosition().isAfter(position())) {
                    continue;
                }
                if (step instanceof Segment segment) {
                    long cut = wholeBatch || step.lastPosition().isAtOrBefore(position())
                            ? Part.Pending.UNCUT
                            : position().value();
                    pending.add(new Part.Pending(
                            segment, pending.size(), span.end().batch().value(), Math.min(end.value(), cut), cut));
                } else {
                    targets = PartTree.EMPTY;
                    pending.clear();
                }
            }
        }
        List<Part.Pending> rewrites = pending.stream()
                .filter(part -> part.segment().kind() == Segment.Kind.REWRITES)
                .toList();
        return new TableParts(
                new TableAt(
                        schemas.table(tableId),
                        false,
                        batch,
                        wholeBatch,
                        version.applied().batch().value(),
                        rewrites),
                targets,
                pending,
                Optional.ofNullable(table));
    }

    /** Only the steps that the request may need. */
    private TableParts listFeed(ScanRequest request) {
        int tableId = request.tableId();
        var feed = new TableAt(schemas.table(tableId), true, batch, true, batch, List.of());
        TableState table = version.tables().get(tableId);
        PartTree applied = table == null
                ? PartTree.EMPTY
                : caches.of(tableId)
                        .feedParts(table.feed(), PageChoice.of(table.feed().pages(), request, feed));
        List<Part> parts = new ArrayList<>();
        for (Span span : spans) {
            steps(span, tableId).forEach(step -> parts.add(Part.Feed.of(step)));
        }
        return new TableParts(feed, applied, parts, Optional.empty());
    }

    /** The oldest files of a feed may hold a few changes whose neighbours have expired. */
    private ScanRequest withinFeed(ScanRequest request) {
        TableState table = version.tables().get(request.tableId());
        if (!request.feed() || table == null) {
            return request;
        }
        Filter retained = Filter.above(
                ChangeColumns.POSITION.id(),
                new Value.OfLong(table.feed().oldestPosition().value()),
                true);
        return new ScanRequest(
                request.tableId(),
                true,
                request.columnIds(),
                Filter.and(request.filter(), retained),
                request.topN(),
                request.semiJoins());
    }

    private static List<Step> steps(Span span, int tableId) {
        int index = Collections.binarySearch(Lists.transform(span.tables(), TableSteps::tableId), tableId);
        return index < 0 ? List.of() : span.tables().get(index).steps();
    }
}
