package io.tidewater.query.spread;

import io.tidewater.table.codec.Words;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Deals the slots of a {@link KeyGrid} by rendezvous hashing, so that a node which joins or leaves moves few of the others'. No node
 * gets far ahead of its share, so any stretch of slots is dealt evenly too.
 */
final class Dealing {
    private Dealing() {}

    /** Each node's slots, without the nodes that get none. */
    static Map<String, Long> of(long slots, Collection<String> nodes) {
        List<String> names = nodes.stream().sorted().toList();
        long[] dealt = new long[names.size()];
        int most = Math.ceilDiv(Long.bitCount(slots), dealt.length);
        int count = 0;
        for (long left = slots; left != 0; left &= left - 1, count++) {
            int slot = Long.numberOfTrailingZeros(left);
            int best = -1;
            for (int node = 0; node < dealt.length; node++) {
                if (Long.bitCount(dealt[node]) < Math.min(most, count / dealt.length + 2)
                        && (best < 0 || rank(names.get(node), slot) > rank(names.get(best), slot))) {
                    best = node;
                }
            }
            dealt[best] |= 1L << slot;
        }
        Map<String, Long> byName = new HashMap<>();
        for (int node = 0; node < dealt.length; node++) {
            if (dealt[node] != 0) {
                byName.put(names.get(node), dealt[node]);
            }
        }
        return byName;
    }

    /** The same, but the slots of those that are absent are dealt again among the others, which keep their own. */
    static Map<String, Long> of(long slots, Collection<String> nodes, Set<String> present) {
        Map<String, Long> dealt = of(slots, nodes);
        for (String node : nodes) {
            Long orphans = present.contains(node) ? null : dealt.remove(node);
            if (orphans != null) {
                of(orphans, present).forEach((name, more) -> dealt.merge(name, more, (own, added) -> own | added));
            }
        }
        return dealt;
    }

    private static long rank(String node, int slot) {
        return Words.mix(Words.mix(node.hashCode()) + slot);
    }
}
