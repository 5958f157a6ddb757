package io.tidewater.store.namespace;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The nodes, and the generation that new uploads belong to. */
public record Membership(long generation, List<Member> members) {
    public static final int COPIES = 3;
    /** An upload is acknowledged with so many, unless the store has fewer nodes. */
    public static final int REQUIRED_COPIES = 2;

    public Optional<Member> member(String name) {
        return members.stream().filter(member -> member.name().equals(name)).findAny();
    }

    /** Whether the name is still this run's. */
    public boolean isRunOf(String name, @Nullable Run run) {
        return Objects.equals(run, member(name).map(Member::run).orElse(null));
    }

    /**
     * The active nodes in the order in which they should hold a blob. This is rendezvous hashing: a node that comes or
     * goes moves only its own share.
     */
    public List<String> ranking(BlobId blob) {
        return best(members.size(), blob);
    }

    /** Where a blob's copies belong: the start of its ranking, found without sorting the rest. */
    public List<String> homes(BlobId blob) {
        return best(COPIES, blob);
    }

    private List<String> best(int count, BlobId blob) {
        String[] names = new String[count];
        long[] scores = new long[count];
        int found = 0;
        for (Member member : members) {
            long score = score(member.name(), blob);
            if (member.state() == Member.State.ACTIVE && (found < count || score < scores[count - 1])) {
                found = Math.min(found + 1, count);
                int at = found - 1;
                for (; at > 0 && scores[at - 1] > score; at--) {
                    scores[at] = scores[at - 1];
                    names[at] = names[at - 1];
                }
                scores[at] = score;
                names[at] = member.name();
            }
        }
        return List.of(Arrays.copyOf(names, found));
    }

    /** SplitMix64's finaliser, which is the same on every JVM. */
    private static long score(String node, BlobId blob) {
        long mixed = blob.random().getLeastSignificantBits() + node.hashCode() * 0x9e3779b97f4a7c15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }
}
