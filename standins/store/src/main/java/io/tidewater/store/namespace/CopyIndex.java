package io.tidewater.store.namespace;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Objects by blob and by node, so that finding a node's work costs no scan. */
final class CopyIndex {
    private Membership membership;
    private Set<String> present = Set.of();
    private Set<String> draining = Set.of();
    private final Map<BlobId, Placement> placements = new HashMap<>();
    private final Map<String, NavigableSet<BlobId>> holdings = new HashMap<>();
    private final Map<String, NavigableSet<BlobId>> moves = new HashMap<>();
    /** Those that can be read, but have too few copies on nodes that are up and not draining. */
    private final NavigableSet<BlobId> lacking = new TreeSet<>();

    private long bytes;
    private long unreadable;

    CopyIndex(Membership membership) {
        this.membership = membership;
        adopt(membership);
    }

    /** Touches only the objects whose homes change, because all reads wait meanwhile. */
    void adopt(Membership changed) {
        membership = changed;
        present = changed.members().stream()
                .filter(member -> member.state() != Member.State.ABSENT)
                .map(Member::name)
                .collect(Collectors.toSet());
        draining = changed.members().stream()
                .filter(member -> member.state() == Member.State.DRAINING)
                .map(Member::name)
                .collect(Collectors.toSet());
        unreadable = 0;
        lacking.clear();
        placements.replaceAll((blob, before) -> {
            unreadable += isReadable(before.object()) ? 0 : 1;
            noteIfLacking(before.object());
            List<String> homes = changed.homes(blob);
            if (homes.equals(before.homes())) {
                return before;
            }
            var after = new Placement(before.object(), homes);
            before.movers().forEach(node -> of(moves, node).remove(blob));
            after.movers().forEach(node -> of(moves, node).add(blob));
            return after;
        });
    }

    @Nullable
    Placement get(BlobId blob) {
        return placements.get(blob);
    }

    void add(StoredObject object) {
        var placement = new Placement(object, membership.homes(object.blob()));
        placements.put(object.blob(), placement);
        object.holders().forEach(node -> of(holdings, node).add(object.blob()));
        placement.movers().forEach(node -> of(moves, node).add(object.blob()));
        noteIfLacking(object);
        count(object, 1);
    }

    void remove(StoredObject object) {
        Placement placement = Objects.requireNonNull(placements.remove(object.blob()));
        object.holders().forEach(node -> of(holdings, node).remove(object.blob()));
        placement.movers().forEach(node -> of(moves, node).remove(object.blob()));
        lacking.remove(object.blob());
        count(object, -1);
    }

    List<Placement> shortOfCopies(int limit) {
        return page(lacking, BlobId.FIRST, limit).placements();
    }

    Optional<StoredObject> ifShortOfCopies(BlobId blob) {
        return Optional.ofNullable(get(blob))
                .filter(_ -> lacking.contains(blob))
                .map(Placement::object);
    }

    private void noteIfLacking(StoredObject object) {
        long copies = object.holders().stream().filter(present::contains).count();
        long staying = object.holders().stream()
                .filter(node -> !draining.contains(node) && present.contains(node))
                .count();
        if (copies > 0 && staying < Math.min(Membership.COPIES, present.size() - draining.size())) {
            lacking.add(object.blob());
        }
    }

    Query.Page holdings(String node, BlobId after, int limit) {
        return page(of(holdings, node), after, limit);
    }

    Query.Page moves(String node, BlobId after, int limit) {
        return page(of(moves, node), after, limit);
    }

    Query.Summary summary() {
        List<Query.Load> loads = membership.members().stream()
                .map(member ->
                        new Query.Load(member, of(holdings, member.name()).size()))
                .toList();
        long waiting =
                present.stream().mapToLong(node -> of(moves, node).size()).sum();
        return new Query.Summary(placements.size(), bytes, waiting, unreadable, loads);
    }

    private void count(StoredObject object, int sign) {
        bytes += sign * object.size();
        unreadable += isReadable(object) ? 0 : sign;
    }

    private boolean isReadable(StoredObject object) {
        return !Collections.disjoint(present, object.holders());
    }

    private Query.Page page(NavigableSet<BlobId> blobs, BlobId after, int limit) {
        return new Query.Page(
                blobs.tailSet(after, false).stream()
                        .limit(limit)
                        .map(blob -> Objects.requireNonNull(placements.get(blob)))
                        .toList(),
                blobs.size());
    }

    private static NavigableSet<BlobId> of(Map<String, NavigableSet<BlobId>> index, String node) {
        return index.computeIfAbsent(node, _ -> new TreeSet<>());
    }
}
