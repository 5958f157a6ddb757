package io.tidewater.scan.slice;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.cache.BoundedCache;
import io.tidewater.scan.cache.LocalBytes;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.index.IndexReader;
import io.tidewater.scan.index.IndexedValues;
import io.tidewater.scan.run.Reading;
import io.tidewater.scan.run.StatementScans;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Loads all that a tenant's next pages are likely to read: the tables that have covering runs by a column of one name, and the children that are placed under those. */
final class TenantLoader implements Tenants {
    /** @param column the parent's column that a child's refers to */
    private record Member(
            SearchedColumn searched,
            TableIndex index,
            @Nullable Column column,
            List<Member> children) {}

    private static final int MOST_LISTED = 1 << 20;
    private static final int SHARE_NOT_SPARED = 8;
    private static final int SHARE_LEFT_TO_QUERIES = 256;

    private final Slices slices;
    private final TablesAtBatch tables;
    private final SearchedColumn named;

    TenantLoader(Slices slices, TablesAtBatch tables, SearchedColumn named) {
        this.slices = slices;
        this.tables = tables;
        this.named = named;
    }

    @Override
    public boolean holds(Value tenant) {
        KeptSlice kept = named.ifKept(tenant);
        return kept != null && kept.rows() >= 0;
    }

    @Override
    public List<Value> held() {
        return named.slices().stream()
                .filter(kept -> kept.rows() >= 0 && kept.hasTenant())
                .map(KeptSlice::tenant)
                .toList();
    }

    @Override
    public void dropAll() {
        named.slices().forEach(KeptSlice::drop);
    }

    @Override
    public List<Value> listed(Cancellation cancellation) {
        TableCaches caches = named.table().caches();
        TableIndex index = named.index(tables.parts(named.table().schema().id()), named.used());
        if (index == null || index.definition().isChild()) {
            return List.of();
        }
        try {
            return new Reading(caches.storage(), cancellation)
                    .run(() -> IndexedValues.of(index, named.column(), caches.indexReader(), MOST_LISTED));
        } catch (ReadException | IndexReader.Damaged _) {
            return List.of();
        }
    }

    @Override
    public boolean load(Value tenant, Cancellation cancellation) {
        Storage storage = named.table().caches().storage();
        slices.makeRoom();
        List<Member> members = hasRoom(storage.memory()) && hasRoom(storage.disk()) ? members(true) : List.of();
        load(tenant, members, cancellation);
        return !members.isEmpty();
    }

    @Override
    public boolean hasRoomToSpare() {
        Storage storage = named.table().caches().storage();
        // What an index that is still being built will need is not known yet.
        return tables.indexedTables().stream()
                        .allMatch(table ->
                                table.indexes().values().stream().allMatch(index -> Tenants.isBuilt(index, table)))
                && Stream.of(storage.memory(), storage.disk())
                        .allMatch(cache -> cache.roomInShelter() > cache.shelterBytes() / SHARE_NOT_SPARED);
    }

    private static boolean hasRoom(BoundedCache cache) {
        return cache.roomInShelter() > cache.shelterBytes() / SHARE_LEFT_TO_QUERIES;
    }

    /** The same in the background, and only for the tables that this node's queries search so. */
    void loadOthersSoon(Value tenant) {
        List<Member> members = members(false);
        if (members.stream().anyMatch(member -> lacks(member, member.searched.ifKept(tenant)))) {
            slices.loadSoon(() -> load(tenant, members, Cancellation.NONE));
        }
    }

    private static boolean lacks(Member member, @Nullable KeptSlice place) {
        return place == null
                || !place.isSettled()
                || member.children.stream()
                        .anyMatch(
                                child -> lacks(child, place.childIfKept(child.searched, requireNonNull(child.column))));
    }

    private void load(Value tenant, List<Member> members, Cancellation cancellation) {
        var reading = new Reading(named.table().caches().storage(), cancellation);
        try {
            var _ = reading.run(() -> {
                members.forEach(member -> fetch(member, member.searched.of(tenant)));
                members.forEach(member -> read(member, member.searched.of(tenant), null, reading));
                return members;
            });
        } catch (ReadException | IndexReader.Damaged | LocalBytes.Lost _) {
            // If that matters, the tenant's next query will meet it.
        }
    }

    private void fetch(Member member, KeptSlice place) {
        if (!place.isSettled()) {
            member.searched.fetchTenant(
                    tables.parts(member.searched.table().schema().id()), member.index, place.tenant());
        }
        member.children.forEach(child -> fetch(child, placeOf(child, place)));
    }

    private void read(Member member, KeptSlice place, @Nullable Slice above, Reading reading) {
        place.noteWanted();
        if (lacks(member, place)) {
            place.allowAnySize();
            Slice slice = place.read(tables, member.searched.usedAmong(member.index), above, () -> 0, reading);
            for (Member child : member.children) {
                if (slice != null
                        && slice.layout().holds(requireNonNull(child.column).id())) {
                    read(child, placeOf(child, place), slice, reading);
                }
            }
        }
    }

    private static KeptSlice placeOf(Member child, KeptSlice parent) {
        return parent.child(child.searched, requireNonNull(child.column));
    }

    /** @param unused whether those count too that no query has searched here, as on a node that has just started */
    private List<Member> members(boolean unused) {
        return members(List.of(), null, unused);
    }

    private List<Member> members(List<Ancestor> way, @Nullable SearchedColumn parent, boolean unused) {
        List<Member> members = new ArrayList<>();
        for (TableState table : tables.indexedTables()) {
            for (TableIndex index : table.indexes().values()) {
                IndexDefinition definition = index.definition();
                Column above = parent == null ? null : columnAbove(definition.ancestors(), way, parent);
                boolean belongs = parent == null
                        ? !definition.isChild()
                                && table.schema()
                                        .column(definition.columnId())
                                        .filter(named::namesTenantsOf)
                                        .isPresent()
                        : above != null;
                SearchedColumn searched = belongs ? searchedBy(table.id(), index, unused) : null;
                if (searched != null
                        && (above == null
                                || StatementScans.compareAlike(
                                        above.type(), searched.column().type()))) {
                    members.add(new Member(searched, index, above, members(definition.ancestors(), searched, unused)));
                }
            }
        }
        return members;
    }

    /** Null unless the ancestors are that parent, and then its own. */
    private static @Nullable Column columnAbove(
            List<Ancestor> ancestors, List<Ancestor> ofParent, SearchedColumn parent) {
        TableSchema schema = parent.table().schema();
        return !ancestors.isEmpty()
                        && ancestors.getFirst().tableId() == schema.id()
                        && ancestors.getFirst().nextColumnId()
                                == parent.column().id()
                        && ancestors.subList(1, ancestors.size()).equals(ofParent)
                ? schema.column(ancestors.getFirst().joinColumnId()).orElse(null)
                : null;
    }

    /** Null unless the index is the one that a load would read. */
    @SuppressWarnings("ReferenceEquality") // Both are the version's.
    private @Nullable SearchedColumn searchedBy(int tableId, TableIndex index, boolean unused) {
        SearchedColumn searched =
                slices.searched(tables, tableId, index.definition().columnId());
        if (searched == null || index.runs().size() > MOST_RUNS || !(unused || searched.isInUse())) {
            return null;
        }
        if (!searched.isInUse()) {
            searched.expectUseOf(index.definition());
        }
        TableParts parts = tables.parts(tableId);
        ImmutableIntArray columns = searched.usedAmong(index);
        return searched.index(parts, columns) == index && searched.isInRuns(parts, searched.layoutFor(parts, columns))
                ? searched
                : null;
    }
}
