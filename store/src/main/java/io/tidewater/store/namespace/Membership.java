package io.tidewater.store.namespace;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The nodes, and the generation that new uploads belong to. */
public record Membership(long generation, List<Member> members) {
    public static final int COPIES = 3;

    public Optional<Member> member(String name) {
        return members.stream().filter(member -> member.name().equals(name)).findAny();
    }

    /**
     * The active nodes in the order in which they should hold a blob. This is rendezvous hashing: a node that comes or
     * goes moves only its own share.
     */
    public List<String> ranking(BlobId blob) {
        record Ranked(String name, long score) {}
        return members.stream()
                .filter(member -> member.state() == Member.State.ACTIVE)
                .map(member -> new Ranked(member.name(), score(member.name(), blob)))
                .sorted(Comparator.comparingLong(Ranked::score))
                .map(Ranked::name)
                .toList();
    }

    /** Where a blob's copies belong. */
    public List<String> homes(BlobId blob) {
        List<String> ranking = ranking(blob);
        return List.copyOf(ranking.subList(0, Math.min(COPIES, ranking.size())));
    }

    /** SplitMix64's finaliser, which is the same on every JVM. */
    private static long score(String node, BlobId blob) {
        long mixed = blob.random().getLeastSignificantBits() + node.hashCode() * 0x9e3779b97f4a7c15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }
}
