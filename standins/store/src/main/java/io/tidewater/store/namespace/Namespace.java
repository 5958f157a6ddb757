package io.tidewater.store.namespace;

import io.tidewater.store.namespace.Member.State;
import io.tidewater.store.namespace.Outcome.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The replicated state and its rules. Deterministic, and not thread-safe.
 *
 * <p>An upload is <i>open</i> until a {@link Command.Put} settles it or its generation closes. Only open uploads can
 * get a name, so bytes that are neither open nor named are dead for good, however late a request arrives.
 *
 * <p>A copy is listed only for the {@link Run} that has its node's name. Each run compares its disk with the listings after
 * it has joined, so no listing that stands for another process's disk outlasts that.
 */
final class Namespace {
    static final int OPEN_GENERATIONS = 5;

    /** All that a snapshot needs. */
    record Image(Membership membership, List<StoredObject> objects, List<BlobId> named, List<BlobId> refused) {
        static final Image EMPTY = new Image(new Membership(0, List.of()), List.of(), List.of(), List.of());
    }

    private final KeyIndex keys = new KeyIndex();
    private final CopyIndex copies;
    /** For each settled upload of an open generation, whether it got its name. */
    private final Map<BlobId, Boolean> settled = new HashMap<>();

    private final Loads loads = new Loads();
    private Membership membership;

    Namespace(Image image) {
        membership = image.membership();
        copies = new CopyIndex(membership);
        image.objects().forEach(this::add);
        image.named().forEach(blob -> settled.put(blob, true));
        image.refused().forEach(blob -> settled.put(blob, false));
    }

    Image image() {
        List<BlobId> named = new ArrayList<>();
        List<BlobId> refused = new ArrayList<>();
        settled.forEach((blob, gotName) -> (gotName ? named : refused).add(blob));
        return new Image(membership, List.copyOf(keys.all()), named, refused);
    }

    Membership membership() {
        return membership;
    }

    Query.Summary summary() {
        return copies.summary();
    }

    List<Placement> holdings(String node, int limit) {
        return copies.holdings(node, BlobId.FIRST, limit).placements();
    }

    Optional<Placement> placement(BlobId blob) {
        return Optional.ofNullable(copies.get(blob));
    }

    long copiesToDrain() {
        return membership.members().stream()
                .filter(member -> member.state() == State.DRAINING)
                .mapToLong(member ->
                        copies.holdings(member.name(), BlobId.FIRST, 0).total())
                .sum();
    }

    List<Placement> shortOfCopies(int limit) {
        return copies.shortOfCopies(limit);
    }

    Optional<StoredObject> ifShortOfCopies(BlobId blob) {
        return copies.ifShortOfCopies(blob);
    }

    Outcome apply(Command command) {
        return switch (command) {
            case Command.Put(StoredObject object, boolean ifAbsent, var runs) ->
                put(object, ifAbsent, Objects.requireNonNullElse(runs, Map.of()));
            case Command.Delete(String key, BlobId blob) -> delete(key, blob);
            case Command.SetHolder change -> Outcome.of(setHolder(change));
            case Command.Join join -> join(join);
            case Command.MarkAbsent(String node) ->
                is(node, State.ACTIVE) ? setState(node, State.ABSENT) : Outcome.of(false);
            case Command.Drain(String node) -> canSpare(node) ? setState(node, State.DRAINING) : Outcome.of(false);
            case Command.CancelDrain(String node) ->
                is(node, State.DRAINING) ? setState(node, State.ACTIVE) : Outcome.of(false);
            case Command.Forget(String node) -> Outcome.of(forget(node));
            case Command.StartGeneration(long generation) -> Outcome.of(startGeneration(generation));
        };
    }

    Object answer(Query query) {
        return switch (query) {
            case Query.Lookup(List<String> wanted) -> new Query.Found(keys.getAll(wanted));
            case Query.ListKeys request -> keys.list(request);
            case Query.Heartbeat _ -> membership;
            case Query.Uploads uploads -> loads.report(uploads);
            case Query.Moves(String node, BlobId after, int limit) -> copies.moves(node, after, limit);
            case Query.Holdings(String node, BlobId after, int limit) -> copies.holdings(node, after, limit);
            case Query.Inspect request -> inspect(request);
            case Query.Describe _ -> summary();
        };
    }

    private Outcome put(StoredObject object, boolean ifAbsent, Map<String, Run> runs) {
        Boolean earlier = settled.get(object.blob());
        if (earlier != null) {
            return Outcome.of(earlier);
        }
        if (isClosed(object.blob())) {
            return new Outcome(Verdict.VOID, null);
        }
        List<String> holders = object.holders().stream()
                .filter(node -> membership.isRunOf(node, runs.get(node)))
                .toList();
        if (holders.size()
                < Math.min(Membership.REQUIRED_COPIES, object.holders().size())) {
            return new Outcome(Verdict.UNDERCOPIED, null);
        }
        StoredObject old = keys.get(object.key());
        boolean allowed = old == null || !ifAbsent;
        settled.put(object.blob(), allowed);
        if (!allowed) {
            return Outcome.of(false);
        }
        if (old != null) {
            copies.remove(old);
        }
        add(holders.equals(object.holders()) ? object : object.heldBy(holders));
        return new Outcome(Verdict.DONE, old);
    }

    private Outcome delete(String key, BlobId blob) {
        StoredObject object = keys.get(key);
        if (object == null || !object.blob().equals(blob)) {
            return Outcome.of(false);
        }
        keys.remove(key);
        copies.remove(object);
        return new Outcome(Verdict.DONE, object);
    }

    private boolean setHolder(Command.SetHolder change) {
        Placement placement = copies.get(change.blob());
        if (placement == null
                || placement.object().revision() != change.revision()
                || !membership.isRunOf(change.node(), change.run())) {
            return false;
        }
        setHolder(placement.object(), change.node(), change.holds());
        return true;
    }

    private void setHolder(StoredObject object, String node, boolean holds) {
        Stream<String> others = object.holders().stream().filter(holder -> !holder.equals(node));
        copies.remove(object);
        add(object.heldBy((holds ? Stream.concat(others, Stream.of(node)) : others).toList()));
    }

    private void add(StoredObject object) {
        keys.put(object);
        copies.add(object);
    }

    private Outcome join(Command.Join join) {
        String node = join.node();
        Run run = join.run();
        long latest = membership.member(node).map(Member::run).map(Run::number).orElse(0L);
        if (!membership.isRunOf(node, run) && (run == null || run.number() <= latest)) {
            return Outcome.of(false);
        }
        State state = is(node, State.DRAINING) ? State.DRAINING : State.ACTIVE;
        return setMember(new Member(node, join.host(), join.port(), state, run));
    }

    private boolean is(String node, State state) {
        return membership.member(node).filter(member -> member.state() == state).isPresent();
    }

    private boolean canSpare(String node) {
        return membership.members().stream()
                        .filter(member ->
                                member.state() == State.ACTIVE && !member.name().equals(node))
                        .count()
                >= Membership.COPIES;
    }

    private Outcome setState(String node, State state) {
        return membership
                .member(node)
                .map(member -> setMember(member.in(state)))
                .orElse(Outcome.of(false));
    }

    private Outcome setMember(Member member) {
        if (!membership.member(member.name()).equals(Optional.of(member))) {
            Map<String, Member> members = new TreeMap<>();
            membership.members().forEach(known -> members.put(known.name(), known));
            members.put(member.name(), member);
            setMembers(List.copyOf(members.values()));
        }
        return Outcome.of(true);
    }

    private boolean forget(String node) {
        if (membership.member(node).isEmpty()) {
            return true;
        }
        List<Placement> held =
                copies.holdings(node, BlobId.FIRST, Integer.MAX_VALUE).placements();
        if (!is(node, State.DRAINING) || !held.stream().allMatch(Placement::isComplete)) {
            return false;
        }
        held.forEach(placement -> setHolder(placement.object(), node, false));
        setMembers(membership.members().stream()
                .filter(member -> !member.name().equals(node))
                .toList());
        return true;
    }

    private void setMembers(List<Member> members) {
        membership = new Membership(membership.generation(), members);
        copies.adopt(membership);
    }

    private boolean startGeneration(long generation) {
        if (generation <= membership.generation()) {
            return false;
        }
        membership = new Membership(generation, membership.members());
        settled.keySet().removeIf(this::isClosed);
        return true;
    }

    private boolean isClosed(BlobId blob) {
        return blob.generation() <= membership.generation() - OPEN_GENERATIONS;
    }

    private Query.Inspection inspect(Query.Inspect request) {
        var inspection = new Query.Inspection(new ArrayList<>(), new ArrayList<>());
        for (BlobId blob : request.blobs()) {
            Placement placement = copies.get(blob);
            if (placement == null) {
                if (isClosed(blob) || settled.containsKey(blob)) {
                    inspection.dead().add(blob);
                }
            } else if (placement.object().holders().stream().noneMatch(node -> node.equals(request.unlessHeldBy()))) {
                inspection.live().add(placement);
            }
        }
        return inspection;
    }
}
