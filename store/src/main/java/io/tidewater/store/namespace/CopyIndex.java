package io.tidewater.store.namespace;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Objects by blob and by node, so that finding a node's work costs no scan. It is valid for one membership. */
final class CopyIndex {
    private final Membership membership;
    private final Map<BlobId, Placement> placements = new HashMap<>();
    private final Map<String, NavigableSet<BlobId>> holdings = new HashMap<>();
    private final Map<String, NavigableSet<BlobId>> moves = new HashMap<>();
    private long bytes;
    private long unreadable;

    CopyIndex(Membership membership) {
        this.membership = membership;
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
        count(object, 1);
    }

    void remove(StoredObject object) {
        Placement placement = Objects.requireNonNull(placements.remove(object.blob()));
        object.holders().forEach(node -> of(holdings, node).remove(object.blob()));
        placement.movers().forEach(node -> of(moves, node).remove(object.blob()));
        count(object, -1);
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
        long waiting = membership.members().stream()
                .filter(member -> member.state() != Member.State.ABSENT)
                .mapToLong(member -> of(moves, member.name()).size())
                .sum();
        return new Query.Summary(placements.size(), bytes, waiting, unreadable, loads);
    }

    private void count(StoredObject object, int sign) {
        bytes += sign * object.size();
        boolean readable = object.holders().stream()
                .flatMap(node -> membership.member(node).stream())
                .anyMatch(member -> member.state() != Member.State.ABSENT);
        unreadable += readable ? 0 : sign;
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
