package io.tidewater.store.namespace;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A leader's plan for the objects that stay short of copies, whatever keeps their homes from fetching them. Each is offered
 * to a node outside its homes, and to the next one in the next round. That copy goes once the homes have theirs.
 * A draining node need not wait for the homes either.
 */
final class Spares {
    private static final int OBJECTS_PER_ROUND = 10_000;

    private final Map<String, NavigableSet<BlobId>> offers = new HashMap<>();
    private Set<BlobId> shortBefore = Set.of();
    private int round;

    void nextRound(Namespace namespace) {
        List<Placement> shortNow = namespace.shortOfCopies(OBJECTS_PER_ROUND);
        offers.clear();
        round++;
        for (Placement placement : shortNow) {
            BlobId blob = placement.object().blob();
            List<String> others = new ArrayList<>(namespace.membership().ranking(blob));
            others.removeAll(placement.homes());
            others.removeAll(placement.object().holders());
            if (shortBefore.contains(blob) && !others.isEmpty()) {
                offersTo(others.get(Math.floorMod(round, others.size()))).add(blob);
            }
        }
        for (Member member : namespace.membership().members()) {
            if (member.state() == Member.State.DRAINING) {
                namespace
                        .holdings(member.name(), OBJECTS_PER_ROUND)
                        .forEach(held ->
                                offersTo(member.name()).add(held.object().blob()));
            }
        }
        shortBefore = shortNow.stream().map(it -> it.object().blob()).collect(Collectors.toSet());
    }

    /** A node's own moves, and what it is offered. It fetches an offered object as if it were its only home. */
    Query.Page addTo(Query.Page own, Query.Moves request, Namespace namespace) {
        Stream<Placement> offered = offersTo(request.node()).tailSet(request.after(), false).stream()
                .flatMap(blob -> offer(blob, request.node(), namespace).stream())
                .limit(request.limit());
        // A node must not work on one blob twice at once, and it may have become a home since the offer.
        var merged =
                new TreeSet<Placement>(Comparator.comparing(it -> it.object().blob()));
        Stream.concat(own.placements().stream(), offered).forEachOrdered(merged::add);
        return new Query.Page(merged.stream().limit(request.limit()).toList(), own.total());
    }

    private static Optional<Placement> offer(BlobId blob, String node, Namespace namespace) {
        Membership membership = namespace.membership();
        if (membership
                .member(node)
                .filter(member -> member.state() == Member.State.DRAINING)
                .isEmpty()) {
            return namespace
                    .ifShortOfCopies(blob)
                    .filter(object -> !object.holders().contains(node))
                    .map(object -> new Placement(object, List.of(node)));
        }
        // It lets go as if the active holders were the homes.
        return namespace
                .placement(blob)
                .map(Placement::object)
                .filter(object -> object.holders().contains(node))
                .map(object -> new Placement(
                        object,
                        membership.ranking(blob).stream()
                                .filter(object.holders()::contains)
                                .limit(Membership.COPIES)
                                .toList()))
                .filter(Placement::isComplete);
    }

    private NavigableSet<BlobId> offersTo(String node) {
        return offers.computeIfAbsent(node, _ -> new TreeSet<>());
    }
}
