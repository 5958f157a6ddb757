package io.tidewater.scan.run;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Work;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.chunk.Chunk;
import io.tidewater.scan.chunk.ChunkLayout;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.index.IndexDemand;
import io.tidewater.scan.index.IndexGain;
import io.tidewater.scan.index.Indexes;
import io.tidewater.scan.index.Parents;
import io.tidewater.scan.split.Estimates;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides whether a split is read through an index, and notes the indexes that it would gain from. */
final class IndexChoice {
    private static final long MOST_ENTRIES = 500_000;
    private static final long FEW_ENTRIES = 4096;
    /** An entry that names a row group costs about as much as scanning this many rows. */
    private static final int ROWS_PER_POINTER = 32;
    /** And one that holds the row as much as this many, if the caches hold those. Otherwise it is two. */
    private static final int ROWS_PER_ENTRY = 8;

    /** A scan of fewer rows costs less than one request to the store. */
    private static final long WORTH_AN_INDEX = 1_000_000;

    /** A scan that time or a top-N keeps within this many rows reads recent files, which the caches hold. */
    static final long RECENT_WINDOW = 64_000_000;

    private static final int MOST_LISTED = 64;
    private static final int MOST_SCATTERED_KEYS = 4096;
    private static final Set<Kind> TIMES = Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

    private IndexChoice() {}

    static boolean isSearch(Predicate.Within condition) {
        return condition.values().listed() > 0 && condition.values().listed() <= MOST_LISTED;
    }

    /**
     * The split's rows, if an index finds them for less than a scan would. Its slices are whole, and are all that may match.
     *
     * @param parents for a condition, whose keys it lists, if that is known
     */
    static Optional<TableScan> read(
            Split split, TableReference reference, Function<Predicate.Within, @Nullable Parents> parents) {
        TableParts parts = reference.parts();
        TableState table = parts.version().orElse(null);
        long rows = split.rows();
        int keys = Estimates.keysAskedFor(split);
        if (table == null
                || rows == 0
                || (table.indexes().isEmpty() && rows < WORTH_AN_INDEX)
                || !(split.filter() instanceof Predicate.All(List<Predicate> terms))
                || (keys <= KeyPrefetcher.MAX_KEYS && !areOldKeysOfOneTenant(split, reference, parents))) {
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
                && (hasTopNThatEndsEarly(split, reference)
                        || conditions.stream()
                                .anyMatch(term -> term.values().listed() < 0
                                        && TIMES.contains(term.column().type().kind())));
        var layout = new ChunkLayout(split.table().schema(), reference.needed()::contains);
        List<Lookup> lookups = new ArrayList<>();
        for (Predicate.Within condition : conditions) {
            Parents above = parents.apply(condition);
            TableIndex index = Indexes.best(
                    parts,
                    reference.caches().of(table.id()),
                    condition.column().id(),
                    above == null ? List.of() : List.of(above.table()),
                    layout.ids());
            if (index != null
                    && !hasBetterIndex(reference, table, condition)
                    && (index.definition().isChild() ? condition.values().listed() >= 0 : keys == Integer.MAX_VALUE)) {
                var gathering = new Gathering(
                        parts,
                        reference.caches(),
                        reference.reading(),
                        new Gathering.Sought(index, condition, above, split.filter(), layout),
                        Long.MAX_VALUE);
                if (gathering.coveredRows() > 0 && pays(index.definition(), gathering, condition, recent, keys, rows)) {
                    lookups.add(new Lookup(condition, gathering));
                }
            }
        }
        lookups.sort(Comparator.comparingDouble(Lookup::promise).reversed());
        IndexDemand demand = reference.caches().indexDemand();
        for (Lookup lookup : lookups) {
            // The children of many tenants' parents lie all over the runs.
            boolean together = !requireNonNull(lookup.gathering.sought().index())
                            .definition()
                            .isChild()
                    || lookup.gathering.sought().parents() != null
                    || reference.tenantColumnId().isPresent();
            Optional<TableScan> scan = together || areFewOldKeys(lookup.condition, split, reference)
                    ? scanOf(lookup.gathering, split, reference, recent || !together ? ROWS_PER_ENTRY : 2)
                    : Optional.empty();
            if (scan.isPresent()) {
                int columnId = lookup.condition.column().id();
                demand.insist(IndexRequest.use(table.id(), columnId));
                if (!lookup.gathering.isCovering() && rows > WORTH_AN_INDEX && !reference.servesTenant()) {
                    demand.note(
                            IndexRequest.want(table.id(), columnId, layout.ids().asList()),
                            Math.min(rows, scan.get().estimatedRows() * ParquetWriter.ROW_GROUP_ROWS),
                            table.liveRows());
                }
                return scan;
            }
        }
        if (rows > WORTH_AN_INDEX && !recent && keys == Integer.MAX_VALUE && !reference.servesTenant()) {
            for (Predicate.Within condition : conditions) {
                long spared = IndexGain.sparedRows(split, reference.request().filter(), condition);
                if (spared > 0
                        && condition.column().id() != keyId
                        && lookups.stream()
                                .noneMatch(lookup -> lookup.gathering.isCovering()
                                        && lookup.condition.column().equals(condition.column()))) {
                    demand.note(
                            IndexRequest.want(
                                    table.id(),
                                    condition.column().id(),
                                    layout.ids().asList()),
                            spared,
                            table.liveRows());
                }
            }
        }
        return Optional.empty();
    }

    /** The first strings with some prefix may be in any file. */
    private static boolean hasTopNThatEndsEarly(Split split, TableReference reference) {
        TopN topN = reference.request().topN();
        return topN != null
                && !IndexGain.hasNarrowRange(
                        split, reference.request().filter(), split.table().column(topN.columnId()));
    }

    /** The same for a search by keys that another table has for one tenant, if this table has them all under that tenant too. */
    static Optional<TableScan> readKeysOfTenant(
            Split split, TableReference reference, Predicate.Within keys, ChunkScan.Tenant tenant) {
        TableSchema schema = split.table().schema();
        Column own = schema.column(
                        reference.tenantColumnId().orElse(keys.column().id()))
                .orElse(keys.column());
        if (!schema.keyColumnIds().equals(List.of(keys.column().id()))
                || own.id() == keys.column().id()
                || keys.values().listed() <= 0
                || (keys.values().listed() <= KeyPrefetcher.MAX_KEYS && isInRecentFiles(split, reference))
                || !StatementScans.compareAlike(own.type(), tenant.column().type())) {
            return Optional.empty();
        }
        var layout = new ChunkLayout(schema, reference.needed()::contains);
        TableIndex index =
                Indexes.best(reference.parts(), reference.caches().of(schema.id()), own.id(), List.of(), layout.ids());
        if (index == null || index.definition().isChild()) {
            return Optional.empty();
        }
        var condition = new Predicate.Within(own, ValueSet.of(ValueOrder.of(own.type()), List.of(tenant.value())));
        var sought = new Gathering.Sought(index, condition, null, new Predicate.All(List.of(condition, keys)), layout);
        var gathering =
                new Gathering(reference.parts(), reference.caches(), reference.reading(), sought, Long.MAX_VALUE);
        if (!gathering.isCovering() || gathering.coveredRows() == 0) {
            return Optional.empty();
        }
        ScanCounts counts =
                reference.parts().allSkipped().through(gathering.describe().orElseThrow());
        var source = new ChunkScan.Source(List.of(), new ChunkScan.Tenant(own, tenant.value()), () -> counts);
        return Work.ifAffordable(() -> gathering.read(Gathering.Limit.ofRows(Integer.MAX_VALUE), true))
                .filter(chunks -> chunks.stream().mapToLong(Chunk::liveRows).sum()
                        == keys.values().listed())
                .map(chunks -> ChunkScan.of(chunks, split.filter(), split.columns(), source, reference.reading()));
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

    /** A tenant's rows are fewer than those of a value that its query also filters by. */
    private static boolean hasBetterIndex(TableReference reference, TableState table, Predicate.Within condition) {
        int columnId = reference.tenantColumnId().orElse(condition.column().id());
        return columnId != condition.column().id()
                && table.indexes().values().stream()
                        .anyMatch(index -> index.definition().columnId() == columnId
                                && index.definition().isChild());
    }

    private static boolean areOldKeysOfOneTenant(
            Split split, TableReference reference, Function<Predicate.Within, @Nullable Parents> parents) {
        return reference.tenantColumnId().isPresent()
                && split.filter()
                        .conditions()
                        .anyMatch(term -> term instanceof Predicate.Within keys && parents.apply(keys) != null)
                && !isInRecentFiles(split, reference);
    }

    /** Each key takes a page of its own. Finding those pages for too many would read all links, and fill the caches with them. */
    private static boolean areFewOldKeys(Predicate.Within keys, Split split, TableReference reference) {
        return keys.values().listed() <= MOST_SCATTERED_KEYS && !isInRecentFiles(split, reference);
    }

    private static boolean isInRecentFiles(Split split, TableReference reference) {
        TableView view = reference.caches().view(split.table());
        return Estimates.keysAskedFor(split) < Integer.MAX_VALUE
                && split.slices().stream().allMatch(slice -> view.isRecent(slice.part()));
    }

    /** Empty if it proves too large, or the index damaged. */
    private static Optional<TableScan> scanOf(
            Gathering gathering, Split split, TableReference reference, int rowsPerEntry) {
        ScanCounts counts =
                reference.parts().allSkipped().through(gathering.describe().orElseThrow());
        var source = new ChunkScan.Source(
                List.of(),
                tenantOf(
                        gathering.sought().condition().column(),
                        reference.request().filter()),
                () -> counts);
        long spared = Math.min(gathering.coveredRows(), split.rows());
        if (gathering.isCovering()) {
            long most = Math.max(FEW_ENTRIES, spared / rowsPerEntry);
            return Optional.ofNullable(gathering.unlessStopped(gathering::entries))
                    .filter(_ -> gathering.mayHaveAtMost(most))
                    .map(_ -> new RunScan(gathering, split.columns(), source, reference.caches(), reference.reading())
                            .settled())
                    .filter(_ -> !gathering.foundIndexDamaged());
        }
        var limit = Gathering.Limit.ofRows(Math.clamp(spared / ROWS_PER_POINTER, FEW_ENTRIES, MOST_ENTRIES));
        return Work.ifAffordable(() -> gathering.read(limit, true))
                .map(chunks -> ChunkScan.of(chunks, Predicate.All.TRUE, split.columns(), source, reference.reading()));
    }

    /** Null unless the filter allows the column only one value. */
    private static ChunkScan.@Nullable Tenant tenantOf(Column column, Filter filter) {
        return switch (filter) {
            case Filter.In in
            when in.columnId() == column.id() && in.values().size() == 1 ->
                new ChunkScan.Tenant(column, in.values().getFirst());
            case Filter.And(List<Filter> terms) ->
                terms.stream()
                        .map(term -> tenantOf(column, term))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
            default -> null;
        };
    }

    private record Lookup(Predicate.Within condition, Gathering gathering) {
        /** Higher for the lookup that is likely to leave less to read. */
        double promise() {
            return gathering.coveredRows() * (gathering.isCovering() ? 1.25 : 1) * (1 - condition.selectivity());
        }
    }
}
