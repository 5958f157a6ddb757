package io.tidewater.scan.run;

import io.tidewater.base.Work;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.chunk.ChunkLayout;
import io.tidewater.scan.index.IndexDemand;
import io.tidewater.scan.index.Indexes;
import io.tidewater.scan.split.Estimates;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Decides whether a split is read through an index, and notes the indexes that it would gain from. */
final class IndexChoice {
    private static final long MOST_ENTRIES = 500_000;
    private static final long FEW_ENTRIES = 4096;
    /** An entry that names a row group costs about as much as scanning this many rows. */
    private static final int ROWS_PER_POINTER = 32;
    /** And one that holds the row as much as this many. */
    private static final int ROWS_PER_ENTRY = 8;
    /** A covering index yields up to one row for so many bytes of the memory cache. */
    private static final int CACHE_BYTES_PER_ENTRY = 512;
    /** A scan of fewer rows costs less than one request to the store. */
    private static final long WORTH_AN_INDEX = 1_000_000;

    /** A scan that time or a top-N keeps within this many rows reads recent files, which the caches hold. */
    private static final long RECENT_WINDOW = 64_000_000;

    private static final int MOST_LISTED = 64;
    private static final Set<Kind> TIMES = Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

    private IndexChoice() {}

    static void takeTurnIfIndexIsAwaited(SplitScan scan, TableParts parts, TableCaches caches) {
        if (parts.version()
                .filter(version -> awaitsIndex(scan.split(), version))
                .isPresent()) {
            scan.startAt(caches.indexDemand().turnOfScan(scan.split().rows()));
        }
    }

    /** Whether the split is large only because an index for its search has yet to cover its files. */
    private static boolean awaitsIndex(Split split, TableState table) {
        return split.rows() > RECENT_WINDOW
                && Estimates.keysAskedFor(split) == Integer.MAX_VALUE
                && split.filter() instanceof Predicate.All(List<Predicate> terms)
                && table.indexes().values().stream()
                                .filter(index -> terms.stream()
                                        .anyMatch(term -> term instanceof Predicate.Within within
                                                && within.column().id()
                                                        == index.definition().columnId()
                                                && isSearch(within)))
                                .mapToLong(index -> table.liveRows() - index.liveRows(table))
                                .min()
                                .orElse(0)
                        > RECENT_WINDOW;
    }

    private static boolean isSearch(Predicate.Within condition) {
        return condition.values().listed() > 0 && condition.values().listed() <= MOST_LISTED;
    }

    /** The split's rows, if an index finds them for less than a scan would. Its slices are whole, and are all that may match. */
    static Optional<ChunkScan> read(Split split, TableReference reference) {
        TableParts parts = reference.parts();
        TableState table = parts.version().orElse(null);
        long rows = split.rows();
        int keys = Estimates.keysAskedFor(split);
        if (table == null
                || rows == 0
                || (table.indexes().isEmpty() && rows < WORTH_AN_INDEX)
                || !(split.filter() instanceof Predicate.All(List<Predicate> terms))
                || keys <= KeyPrefetcher.MAX_KEYS) {
            return Optional.empty();
        }
        // Files are sorted by key, so a search for many keys gains only from the index that has them together.
        int keyId = split.table().schema().keyColumnIds().getFirst();
        List<Predicate.Within> conditions = terms.stream()
                .filter(Predicate.Within.class::isInstance)
                .map(Predicate.Within.class::cast)
                .filter(term -> keys == Integer.MAX_VALUE || term.column().id() == keyId)
                .toList();
        boolean recent = rows <= RECENT_WINDOW
                && (reference.request().topN() != null
                        || conditions.stream()
                                .anyMatch(term -> term.values().listed() < 0
                                        && TIMES.contains(term.column().type().kind())));
        var layout = new ChunkLayout(split.table().schema(), reference.needed()::contains);
        List<Lookup> lookups = new ArrayList<>();
        for (Predicate.Within condition : conditions) {
            TableIndex index = Indexes.best(parts, condition.column().id(), List.of(), layout.ids());
            if (index != null
                    && (index.definition().isChild() ? condition.values().listed() >= 0 : keys == Integer.MAX_VALUE)) {
                var gathering = new Gathering(
                        parts,
                        reference.caches(),
                        reference.reading(),
                        index,
                        condition,
                        split.filter(),
                        layout,
                        Long.MAX_VALUE);
                if (gathering.coveredRows() > 0 && pays(index.definition(), gathering, condition, recent, keys, rows)) {
                    lookups.add(new Lookup(condition, gathering));
                }
            }
        }
        lookups.sort(Comparator.comparingDouble(Lookup::promise).reversed());
        IndexDemand demand = reference.caches().indexDemand();
        for (Lookup lookup : lookups) {
            Optional<List<Chunk>> chunks =
                    Work.ifAffordable(() -> lookup.gathering.read(limit(lookup.gathering, rows, reference.caches())));
            if (chunks.isPresent()) {
                int columnId = lookup.condition.column().id();
                demand.insist(IndexRequest.use(table.id(), columnId));
                if (!lookup.gathering.isCovering() && rows > WORTH_AN_INDEX) {
                    demand.note(
                            IndexRequest.want(table.id(), columnId, layout.ids().asList()));
                }
                ScanCounts counts =
                        parts.allSkipped().through(lookup.gathering.describe().orElseThrow());
                return Optional.of(ChunkScan.of(
                        chunks.get(),
                        Predicate.All.TRUE,
                        split.columns(),
                        new ChunkScan.Source(List.of(), () -> counts),
                        reference.reading().cancellation()));
            }
        }
        if (rows > WORTH_AN_INDEX && !recent && keys == Integer.MAX_VALUE) {
            conditions.stream()
                    .filter(IndexChoice::isSearch)
                    .filter(condition -> lookups.stream()
                            .noneMatch(lookup -> lookup.condition.column().equals(condition.column())))
                    .forEach(condition -> demand.note(IndexRequest.want(
                            table.id(), condition.column().id(), layout.ids().asList())));
        }
        return Optional.empty();
    }

    /** @param recent whether a scan would read only recent files, which the caches hold */
    private static boolean pays(
            IndexDefinition index,
            Gathering gathering,
            Predicate.Within condition,
            boolean recent,
            int keys,
            long rows) {
        if (keys < Integer.MAX_VALUE) {
            return gathering.isCovering() && rows > WORTH_AN_INDEX;
        }
        return !recent || index.commanded() || (gathering.isCovering() && isSearch(condition));
    }

    private static Gathering.Limit limit(Gathering gathering, long rowsOfScan, TableCaches caches) {
        long spared = Math.min(gathering.coveredRows(), rowsOfScan);
        long affordable = Math.max(MOST_ENTRIES, caches.storage().memory().capacityBytes() / CACHE_BYTES_PER_ENTRY);
        return new Gathering.Limit(
                gathering.isCovering()
                        ? Math.clamp(spared / ROWS_PER_ENTRY, FEW_ENTRIES, affordable)
                        : Math.clamp(spared / ROWS_PER_POINTER, FEW_ENTRIES, MOST_ENTRIES),
                Long.MAX_VALUE);
    }

    private record Lookup(Predicate.Within condition, Gathering gathering) {
        /** Higher for the lookup that is likely to leave less to read. */
        double promise() {
            return gathering.coveredRows() * (gathering.isCovering() ? 1.25 : 1) * (1 - condition.selectivity());
        }
    }
}
