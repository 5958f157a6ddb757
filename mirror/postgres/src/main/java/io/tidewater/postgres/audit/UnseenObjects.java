package io.tidewater.postgres.audit;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import io.tidewater.base.Json;
import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.Notice;
import io.tidewater.postgres.schema.Sightings;
import io.tidewater.table.schema.SourceView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The part of {@link UnseenDdl} for what is no table: views, and the objects that a {@code regclass} or the like names. */
final class UnseenObjects {
    /** See {@code names} in {@code outline.sql}. */
    private record Names(long catalog, long whole, long known, long newest, boolean altered) {}

    private record View(long oid, long stamp, String namespace, String name, List<String> columns) {
        boolean hasNamesOf(SourceView.Heading heading) {
            return namespace.equals(heading.namespace())
                    && name.equals(heading.name())
                    && columns.equals(heading.columns().stream()
                            .map(SourceView.Output::name)
                            .toList());
        }
    }

    private final MirrorCatalog catalog;
    private final Receipts receipts;
    private final Copier.Requests requests;
    private final NameCheck check;

    /** By type, the look since which it has been refilled for a value. That covers all the log which the look serves. */
    private final Map<Long, Long> refilledAfter = new HashMap<>();

    UnseenObjects(MirrorCatalog catalog, Receipts receipts, Copier.Requests requests) {
        this.catalog = catalog;
        this.receipts = receipts;
        this.requests = requests;
        this.check = new NameCheck(receipts);
    }

    /** @param lastSnapshot that of the look before, or empty text if there was none */
    void checkNames(long endOfCommit, String lastSnapshot) {
        Sightings before = catalog.sightings();
        List<Names> now = receipts.link()
                .query(
                        "SELECT * FROM @mirror@.names(?)",
                        row -> new Names(
                                row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4), row.getBoolean(5)),
                        before.newestOid());
        Set<Long> changed = new HashSet<>(before.names().keySet());
        for (Names names : now) {
            if (names.altered() || names.known() != before.names().getOrDefault(names.catalog(), 0L)) {
                changed.add(names.catalog());
            } else {
                changed.remove(names.catalog());
            }
        }
        catalog.note(new Sightings(
                now.stream().mapToLong(Names::newest).max().orElse(0),
                now.stream().collect(Collectors.toMap(Names::catalog, Names::whole)),
                before.views()));
        if (!changed.isEmpty()) {
            // A notice in this transaction or a later one has its types refilled anyway.
            refill(Set.copyOf(receipts.link()
                    .query("""
                    SELECT unnest(@mirror@.naming_types(?::bigint[]::oid[]::regclass[])) EXCEPT SELECT unnest(types) FROM @mirror@.receipts
                    WHERE place - '0/0' > ? OR NOT pg_visible_in_snapshot(writer, nullif(?::text, '')::pg_snapshot)""", row -> row.getLong(1), Longs.toArray(changed), endOfCommit, lastSnapshot)));
        }
    }

    /**
     * An object that came and went between two looks shows only in the rows that name it.
     *
     * @param look identifies the last one, which began after these values were committed
     */
    void checkValues(SetMultimap<Long, String> written, int transaction, long look) {
        for (long type : written.keySet()) {
            if (!Objects.equals(refilledAfter.get(type), look)
                    && !check.holds(type, written.get(type), transaction, look)) {
                refilledAfter.put(type, look);
                refill(Set.of(type));
            }
        }
    }

    /** Values of these types may have other names than the mirror has. */
    void refill(Set<Long> types) {
        if (!types.isEmpty()) {
            // Rows that the stream brings before this notice may still have the old names.
            receipts.link()
                    .update("SELECT @mirror@.emit(?::json)", Json.text(new Notice.Renamed(types, Map.of(), List.of())));
            catalog.refillNames(types);
        }
    }

    void checkViews(long endOfCommit) {
        Sightings before = catalog.sightings();
        Map<Long, View> views = new HashMap<>();
        receipts.link()
                .query(
                        "SELECT * FROM @mirror@.view_outlines() v WHERE @mirror@.is_convertible(v::text)",
                        row -> new View(
                                row.getLong(1), row.getLong(2), row.getString(3), row.getString(4), List.of((String[])
                                        row.getArray(5).getArray())))
                .forEach(view -> views.put(view.oid(), view));
        Supplier<Set<Long>> writers = Suppliers.memoize(receipts::writers);
        Supplier<Multimap<Long, Long>> awaited = Suppliers.memoize(() -> receipts.awaited(endOfCommit));
        for (SourceView known : SourceView.all(catalog.database())) {
            View now = views.get(known.oid());
            boolean replaced = now != null
                    && now.stamp() != Objects.requireNonNullElse(before.views().get(known.oid()), now.stamp())
                    && !writers.get().contains(now.stamp());
            boolean moved = (now == null || !now.hasNamesOf(known.heading()))
                    && !awaited.get().containsKey(known.oid());
            if (replaced || moved) {
                catalog.doubt(known);
                requests.announceView(known.oid());
            }
        }
        catalog.note(new Sightings(
                before.newestOid(), before.names(), Map.copyOf(Maps.transformValues(views, View::stamp))));
    }
}
