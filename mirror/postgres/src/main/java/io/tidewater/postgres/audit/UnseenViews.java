package io.tidewater.postgres.audit;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.Sightings;
import io.tidewater.table.schema.SourceView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The part of {@link UnseenDdl} for views. */
final class UnseenViews {
    private record View(long oid, long stamp, String namespace, String name, List<String> columns) {
        boolean hasNameOf(SourceView.Heading heading) {
            return namespace.equals(heading.namespace()) && name.equals(heading.name());
        }

        boolean hasNamesOf(SourceView.Heading heading) {
            return hasNameOf(heading)
                    && columns.equals(heading.columns().stream()
                            .map(SourceView.Output::name)
                            .toList());
        }
    }

    private final MirrorCatalog catalog;
    private final Receipts receipts;
    private final Copier.Requests requests;
    private final NewNames newNames;

    /** By a view's oid, the places of the notices after which it must be judged again. */
    private final Multimap<Long, Long> putOff = HashMultimap.create();

    UnseenViews(MirrorCatalog catalog, Receipts receipts, Copier.Requests requests, NewNames newNames) {
        this.newNames = newNames;
        this.catalog = catalog;
        this.receipts = receipts;
        this.requests = requests;
    }

    /** Judges all views. */
    void check(long endOfCommit) {
        Map<Long, View> views = read("true");
        Set<Long> oids = new HashSet<>(
                Sets.union(views.keySet(), catalog.sightings().views().keySet()));
        SourceView.all(catalog.database()).forEach(known -> oids.add(known.oid()));
        judge(oids, views, endOfCommit);
    }

    /** Judges those for which a notice has come. */
    void resume(long endOfCommit) {
        Set<Long> due = Set.copyOf(Multimaps.filterValues(putOff, place -> !receipts.isAwaited(place, endOfCommit))
                .keySet());
        if (!due.isEmpty()) {
            judge(due, read("id = ANY (?::bigint[])", (Object) Longs.toArray(due)), endOfCommit);
        }
    }

    private Map<Long, View> read(String condition, Object... parameters) {
        return Maps.uniqueIndex(
                receipts.link()
                        .query(
                                "SELECT * FROM @mirror@.view_outlines() v WHERE " + condition
                                        + " AND @mirror@.is_convertible(v::text)",
                                row -> new View(
                                        row.getLong(1),
                                        row.getLong(2),
                                        row.getString(3),
                                        row.getString(4),
                                        List.of((String[]) row.getArray(5).getArray())),
                                parameters),
                View::oid);
    }

    /** A view for which DDL is on its way is judged as that found it. */
    private void judge(Set<Long> oids, Map<Long, View> views, long endOfCommit) {
        Multimap<Long, Long> awaited = receipts.awaited(endOfCommit);
        Set<Long> changing = Sets.intersection(oids, awaited.keySet());
        Covers covers = changing.isEmpty() ? Covers.NONE : Covers.awaited(receipts, changing, endOfCommit);
        Map<Long, Long> sightings = new HashMap<>(catalog.sightings().views());
        for (long oid : oids) {
            putOff.replaceValues(oid, awaited.get(oid));
            Optional<View> now = Optional.ofNullable(views.get(oid));
            Optional<FoundView> earlier =
                    covers.firstView(oid).filter(it -> !catalog.authorship().isOvertaken(oid, it.origin()));
            Optional<Long> stamp = earlier.map(FoundView::stamp).or(() -> now.map(View::stamp));
            Long formerWriter = sightings.remove(oid);
            SourceView known = SourceView.find(catalog.database(), oid).orElse(null);
            // A new view's query counts as seen only once it has been held against its notice.
            if (known != null || !awaited.containsKey(oid)) {
                stamp.ifPresent(it -> sightings.put(oid, writerOf(it)));
            }
            if (known == null) {
                continue;
            }
            boolean replaced = stamp.filter(
                            it -> (formerWriter == null ? receipts.tellOf(oid) : formerWriter != writerOf(it))
                                    && !receipts.tellOfQuery(oid, it))
                    .isPresent();
            boolean moved = earlier.map(it ->
                            !it.hasNamesOf(known.heading(), catalog.authorship().schemaOf(oid)))
                    .orElseGet(() ->
                            now.filter(it -> it.hasNamesOf(known.heading())).isEmpty() && !awaited.containsKey(oid));
            if (replaced || moved || covers.isBlindTo(oid, endOfCommit)) {
                catalog.doubt(known);
                requests.announceView(oid);
                now.filter(it -> !it.hasNameOf(known.heading()))
                        .ifPresent(it -> newNames.await(it.namespace(), it.name(), () -> isUndescribed(known)));
            }
        }
        catalog.note(new Sightings(Map.copyOf(sightings)));
    }

    private boolean isUndescribed(SourceView doubted) {
        return SourceView.find(catalog.database(), doubted.oid())
                .filter(it -> it.definition().isEmpty()
                        && it.heading().namespace().equals(doubted.heading().namespace())
                        && it.heading().name().equals(doubted.heading().name()))
                .isPresent();
    }

    private static long writerOf(long stamp) {
        return Integer.toUnsignedLong((int) stamp);
    }
}
