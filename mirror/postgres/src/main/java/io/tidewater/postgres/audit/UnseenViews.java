package io.tidewater.postgres.audit;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.Sightings;
import io.tidewater.table.schema.SourceView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** The part of {@link UnseenDdl} for views. */
final class UnseenViews {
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

    UnseenViews(MirrorCatalog catalog, Receipts receipts, Copier.Requests requests) {
        this.catalog = catalog;
        this.receipts = receipts;
        this.requests = requests;
    }

    void check(long endOfCommit) {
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
        catalog.note(new Sightings(Map.copyOf(Maps.transformValues(views, View::stamp))));
    }
}
