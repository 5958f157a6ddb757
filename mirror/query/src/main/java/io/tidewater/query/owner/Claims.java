package io.tidewater.query.owner;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.tidewater.scan.index.BucketRanks;
import io.tidewater.table.codec.Words;
import io.tidewater.table.state.Labels;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Ranks the nodes for each bucket of tenants, by a hash of both. So a node that fails moves no bucket between two others. By the hash
 * alone, one node in eight would have a seventh more than its share. So the weakest claims to a full node's buckets give way to the
 * next node's, and all come first equally often. The same spreads each node's buckets evenly over their second owners.
 */
final class Claims {
    /** So many buckets in a row have the same hashes. One alone is too little of a new run to be worth a request. */
    private static final int NEIGHBOURS = 8;

    private final Set<String> nodes;
    private final String[] firsts = new String[Labels.BUCKETS];
    private final String[] seconds = new String[Labels.BUCKETS];

    Claims(Set<String> known) {
        nodes = ImmutableSet.copyOf(new TreeSet<>(known));
        deal(IntStream.range(0, Labels.BUCKETS).boxed().toList(), nodes, firsts);
        for (String node : nodes.size() > 1 ? nodes : Set.<String>of()) {
            deal(
                    IntStream.range(0, Labels.BUCKETS)
                            .filter(bucket -> firsts[bucket].equals(node))
                            .boxed()
                            .toList(),
                    Sets.difference(nodes, Set.of(node)),
                    seconds);
        }
    }

    private static void deal(List<Integer> buckets, Set<String> among, String[] takers) {
        record Claim(int bucket, String node) {}
        List<Claim> claims = buckets.stream()
                .flatMap(bucket -> among.stream().map(node -> new Claim(bucket, node)))
                .sorted(Comparator.comparingLong((Claim claim) -> hash(claim.bucket, claim.node))
                        .reversed())
                .toList();
        Multiset<String> taken = HashMultiset.create();
        for (int most : List.of(buckets.size() / among.size(), Math.ceilDiv(buckets.size(), among.size()))) {
            for (Claim claim : claims) {
                if (takers[claim.bucket] == null && taken.count(claim.node) < most) {
                    takers[claim.bucket] = claim.node;
                    taken.add(claim.node);
                }
            }
        }
    }

    /** Those that the buckets are shared out among, whether or not they serve. */
    Set<String> nodes() {
        return nodes;
    }

    /** The node with the highest owns the bucket. */
    long of(int bucket, String node) {
        if (node.equals(firsts[bucket])) {
            return Long.MAX_VALUE;
        }
        return node.equals(seconds[bucket]) ? Long.MAX_VALUE - 1 : hash(bucket, node);
    }

    BucketRanks ranksOf(String node, List<String> rivals) {
        return new BucketRanks(bucket -> (int) rivals.stream()
                .filter(rival -> of(bucket, rival) > of(bucket, node))
                .count());
    }

    private static long hash(int bucket, String node) {
        return Words.mix((bucket / NEIGHBOURS) ^ Words.mix(node.hashCode())) >> 1;
    }
}
