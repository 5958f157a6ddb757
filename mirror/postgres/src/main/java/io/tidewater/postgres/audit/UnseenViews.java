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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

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

    /** The places of the notices after which the views must be judged again. */
    private final Set<Long> putOff = new HashSet<>();

    UnseenViews(MirrorCatalog catalog, Receipts receipts, Copier.Requests requests) {
        this.catalog = catalog;
        this.receipts = receipts;
        this.requests = requests;
    }

    void resume(long endOfCommit) {
        if (!putOff.stream().allMatch(place -> receipts.isAwaited(place, endOfCommit))) {
            check(endOfCommit);
        }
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
        Multimap<Long, Long> awaited = receipts.awaited(endOfCommit);
        Covers covers = awaited.isEmpty() ? Covers.NONE : Covers.awaited(receipts, endOfCommit);
        Map<Long, FoundView> found = Maps.filterEntries(
                covers.firstViews(),
                it -> !catalog.authorship()
                        .isOvertaken(it.getKey(), it.getValue().origin()));
        Map<Long, Long> stamps = new HashMap<>(Maps.transformValues(views, View::stamp));
        stamps.putAll(Maps.transformValues(found, FoundView::stamp));
        putOff.clear();
        covers.firstViews().keySet().forEach(oid -> putOff.addAll(awaited.get(oid)));
        for (SourceView known : SourceView.all(catalog.database())) {
            long oid = known.oid();
            View now = views.get(oid);
            FoundView earlier = found.get(oid);
            boolean replaced = Stream.concat(
                            Stream.ofNullable(stamps.get(oid))
                                    .filter(it -> !it.equals(before.views().getOrDefault(oid, it))),
                            covers.overwritten(oid))
                    .anyMatch(writer -> !writers.get().contains(writer));
            boolean moved = earlier == null
                    ? (now == null || !now.hasNamesOf(known.heading())) && !awaited.containsKey(oid)
                    : !earlier.hasNamesOf(known.heading(), catalog.authorship().schemaOf(oid));
            if (replaced || moved) {
                catalog.doubt(known);
                requests.announceView(oid);
            }
        }
        catalog.note(new Sightings(Map.copyOf(stamps)));
    }
}
