package io.tidewater.scan.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.history.Versions;
import io.tidewater.scan.share.ScanSizes;
import io.tidewater.scan.split.PageChoice;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.PartTree;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.SplitPlanner;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.tenant.TenantScans;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TablesAtBatch;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.MissedChanges;
import io.tidewater.table.schema.Refill;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.state.Descent;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.Feed;
import io.tidewater.table.state.FeedPage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.Span;
import io.tidewater.table.state.TableState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** A version's target tables and the spans that follow them. Making one costs nothing: tables' parts are listed on first use. */
public final class MirrorSnapshot implements Snapshot, TablesAtBatch {
    /** The time of a commit that has left none in the logs. */
    static final long UNKNOWN_TIME = Long.MIN_VALUE;

    private final TableCaches caches;
    private final MirrorState version;
    private final Iterable<Span> spans;
    private final long batch;
    private final Watermark watermark;
    private final Schemas schemas;
    private final Map<Integer, TableParts> tables;

    /** See {@link #beside}. */
    private final Map<Integer, TableParts> others;
    /** The tables that are known to lack no rows and no columns. */
    private final Set<Integer> whole;

    private final Supplier<Map<Integer, TableState>> foreseen = Suppliers.memoize(this::foresee);
    private final Supplier<Versions> versions = Suppliers.memoize(this::listVersions);

    /** A table's feed at this position: some steps, and those of the spans that follow them. */
    private record FeedAt(Feed start, Iterable<Span> rest) {}

    /**
     * @param spans from the version's applied batch through {@code batch}, without a gap
     * @param watermark may lie inside the last batch, which then has only what had {@linkplain Span#begunBy begun} there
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
        tables = new ConcurrentHashMap<>();
        whole = ConcurrentHashMap.newKeySet();
        others = Map.of();
    }

    private MirrorSnapshot(MirrorSnapshot same, Map<Integer, TableParts> others) {
        caches = same.caches;
        version = same.version;
        spans = same.spans;
        batch = same.batch;
        watermark = same.watermark;
        schemas = same.schemas;
        tables = same.tables;
        whole = same.whole;
        this.others = others;
    }

    @Override
    public MirrorSnapshot beside(List<TableParts> more) {
        return new MirrorSnapshot(
                this, Maps.uniqueIndex(more, parts -> parts.table().schema().id()));
    }

    @Override
    public long batch() {
        return batch;
    }

    /** The same, without the lists of parts that its readers have had made. */
    public MirrorSnapshot unlisted() {
        return tables.isEmpty() ? this : new MirrorSnapshot(caches, version, spans, batch, watermark, schemas);
    }

    public MirrorState state() {
        return version;
    }

    @Override
    public List<SourceMark> sources() {
        return watermark.sources();
    }

    /** It holds every commit that a source acknowledged before this time, apart from sources that have published nothing. */
    public Instant freshAsOf() {
        return sources().stream()
                .filter(mark -> mark.freshAsOfMicros() > 0)
                .map(SourceMark::freshAsOf)
                .min(Instant::compareTo)
                .orElse(Instant.EPOCH.plus(watermark.freshAsOfMicros(), ChronoUnit.MICROS));
    }

    @Override
    public boolean has(int tableId) {
        return schemas.byId().containsKey(tableId);
    }

    @Override
    public Position position() {
        return watermark.position();
    }

    @Override
    public Stamp stamp() {
        return new Stamp(batch, position().value(), watermark.commitTimeMicros());
    }

    @Override
    public Optional<Instant> commitTime() {
        return position().value() == 0 || watermark.commitTimeMicros() == UNKNOWN_TIME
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
            pendingRows += new TableSteps(tableId, span.steps(tableId)).rows();
        }
        var feedAfter = new Position(feed(tableId).start().completeFrom().value() - 1);
        TableState table = version.tables().get(tableId);
        if (table == null) {
            return new TableSummary(0, 0, 0, pendingRows, feedAfter);
        }
        long bytes = table.files().values().stream()
                .map(target -> target.file())
                .mapToLong(DataFile::length)
                .sum();
        return new TableSummary(table.files().size(), table.liveRows(), bytes, pendingRows, feedAfter);
    }

    @Override
    public Optional<TableState> target(int tableId) {
        return Optional.ofNullable(version.tables().get(tableId));
    }

    /** Only a table that is new, has taken a name or has missed changes since the version needs the spans to be folded. */
    private FeedAt feed(int tableId) {
        TableState table = version.tables().get(tableId);
        if (table != null
                && Streams.stream(spans)
                        .flatMap(span -> span.schemaChanges().stream())
                        .noneMatch(change -> change instanceof SchemaChange.Define define
                                && define.tableId() == tableId
                                && (!define.table().hasNameOf(table.schema())
                                        || MissedChanges.of(define.table()).isPresent()))) {
            return new FeedAt(table.feed(), spans);
        }
        TableState later = foreseen.get().get(tableId);
        return new FeedAt(later == null ? Feed.startingAt(position()) : later.feed(), List.of());
    }

    private Map<Integer, TableState> foresee() {
        return version.tablesAfter(spans);
    }

    @Override
    public Set<Integer> historyIds() {
        return version.histories().ids();
    }

    @Override
    public long historyStart(TableSchema table) {
        return versions().histories().start(table);
    }

    @Override
    public List<Column> addedDuringHistory(TableSchema table) {
        return versions().histories().addedColumns(table);
    }

    public Versions versions() {
        return versions.get();
    }

    private Versions listVersions() {
        return new Versions(this, caches);
    }

    public TableSchema table(int id) {
        return schemas.table(id);
    }

    @Override
    public List<Scan> scan(List<ScanRequest> requests, Cancellation cancellation) {
        return Iterables.any(requests, request -> request.kind() == ScanRequest.Kind.HISTORY)
                ? versions().scan(requests, cancellation)
                : scan(requests, Map.of(), cancellation);
    }

    /** @param histories by table, the files for the requests that read its history */
    public List<Scan> scan(List<ScanRequest> requests, Map<Integer, TableParts> histories, Cancellation cancellation) {
        List<ScanRequest> retained = new ArrayList<>(requests);
        retained.replaceAll(this::withinFeed);
        return TenantScans.open(
                retained,
                request -> request.kind() == ScanRequest.Kind.HISTORY
                        ? requireNonNull(histories.get(request.tableId()))
                        : readable(request, cancellation),
                this,
                caches,
                cancellation);
    }

    @Override
    public Optional<ScanSizes> sizes(List<ScanRequest> requests, Cancellation cancellation) {
        requests.forEach(request -> readable(request, cancellation));
        return Optional.of(new ScanSizes(requests, this, caches, cancellation));
    }

    @Override
    public Progress applied() {
        return version.applied();
    }

    @Override
    public Iterable<Span> spans() {
        return spans;
    }

    @Override
    public Split plan(ScanRequest request) {
        ScanRequest retained = withinFeed(request);
        return SplitPlanner.plan(
                ReadException.translating(caches.storage()::whyMissing, () -> readable(retained, Cancellation.NONE)),
                retained);
    }

    private TableSchema checked(ScanRequest request) {
        TableSchema table = schemas.table(request);
        if (!request.feed() && !Refill.isAwaitedIn(table)) {
            whole.add(table.id());
        }
        return table;
    }

    private TableParts readable(ScanRequest request, Cancellation cancellation) {
        if (request.tableId() < 0) {
            caches.of(request.tableId()).noteQuery(parts(request.tableId()));
            return parts(request.tableId());
        }
        TableSchema table = whole.contains(request.tableId()) ? schemas.table(request.tableId()) : checked(request);
        schemas.requireOpen(table);
        caches.of(table.id()).noteQuery();
        return request.feed() ? listFeed(request, cancellation) : parts(table.id());
    }

    @Override
    public Object contents(int tableId) {
        // Each loading of the logs has caches of its own. After a restore, names and positions come again.
        return List.of(
                caches,
                schemas.copying().contains(tableId)
                        ? position().value()
                        : parts(tableId).contents(position()));
    }

    @Override
    public Object definition(int tableId, Set<Integer> columnIds) {
        return List.of(
                caches.loading(),
                Optional.ofNullable(schemas.byId().get(tableId)).map(table -> table.reducedTo(columnIds)),
                schemas.copying().contains(tableId));
    }

    @Override
    public TableParts parts(int tableId) {
        TableParts known = (tableId < 0 ? others : tables).get(tableId);
        return known != null ? known : tables.computeIfAbsent(tableId, this::listTable);
    }

    /** Frees what is cached of files that this snapshot does not have. */
    public void sweepCaches() {
        caches.sweep(this::has, id -> parts(id).all());
        caches.sweepDeletes(version);
        caches.runPages().sweep(version.tables());
    }

    private TableParts listTable(int tableId) {
        TableState table = version.tables().get(tableId);
        PartTree targets = table == null ? PartTree.EMPTY : caches.of(tableId).targetParts(table.files());
        List<Part.Pending> pending = new ArrayList<>();
        boolean wholeBatch = true;
        for (Span span : spans) {
            Position end = span.end().position();
            wholeBatch = end.isAtOrBefore(position());
            for (Step step : span.steps(tableId)) {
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
    private TableParts listFeed(ScanRequest request, Cancellation cancellation) {
        int tableId = request.tableId();
        var table = new TableAt(schemas.table(tableId), true, batch, true, batch, List.of());
        FeedAt feed = feed(tableId);
        List<FeedPage> pages = PageChoice.of(feed.start().pages(), request, table);
        PartTree start = caches.of(tableId).feedParts(feed.start(), pages);
        boolean inherits = !feed.start().past().inherited().isEmpty();
        List<Part> parts = inherits ? withDescents(feed.start(), pages, start) : new ArrayList<>();
        for (Span span : feed.rest()) {
            span.steps(tableId).forEach(step -> parts.add(Part.Feed.of(step)));
        }
        var listed = new TableParts(table, inherits ? PartTree.EMPTY : start, parts, Optional.empty());
        FeedChecks.requireExact(listed, feed.start(), request, caches.view(table), cancellation);
        return listed;
    }

    /** @param parts those of the chosen pages, and then the feed's unpaged steps */
    private static List<Part> withDescents(Feed feed, List<FeedPage> chosen, PartTree parts) {
        LongFunction<Descent> descents = feed.past().descents();
        Set<Extent> wanted = chosen.stream().map(FeedPage::extent).collect(Collectors.toSet());
        LongStream.Builder places = LongStream.builder();
        long first = 0;
        for (FeedPage page : feed.pages()) {
            if (wanted.contains(page.extent())) {
                LongStream.range(first, first + page.steps()).forEach(places);
            }
            first += page.steps();
        }
        LongStream.range(first, feed.size()).forEach(places);
        return Streams.zip(
                        parts.matching(_ -> true).stream(),
                        places.build().boxed(),
                        (part, place) -> ((Part.Feed) part).with(descents.apply(place)))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    @Override
    public boolean feedHasBreaks(int tableId) {
        return FeedChecks.hasBreaks(feed(tableId).start(), database());
    }

    /** The oldest files of a feed may hold a few changes whose neighbours have expired. */
    private ScanRequest withinFeed(ScanRequest request) {
        if (request.kind() != ScanRequest.Kind.FEED) {
            return request;
        }
        Feed feed = feed(request.tableId()).start();
        FeedChecks.requireNothingMissed(schemas.table(request.tableId()), feed, database(), request.filter());
        Filter retained = Filter.above(
                ChangeColumns.POSITION.id(),
                new Value.OfLong(feed.oldestPosition().value()),
                true);
        if (Iterables.any(spans, span -> span.end().position().isAfter(position()))) {
            retained = Filter.and(
                    retained,
                    Filter.below(
                            ChangeColumns.POSITION.id(),
                            new Value.OfLong(position().value()),
                            true));
        }
        return new ScanRequest(
                request.tableId(),
                true,
                request.columnIds(),
                Filter.and(request.filter(), retained),
                request.topN(),
                request.semiJoins());
    }
}
