package io.tidewater.postgres.schema;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Closes tables whose rows are sound, while their descriptions may be stale. They open again without being read. If
 * capture restarts meanwhile, or their rows come into doubt too, they open once they have been compared.
 */
public final class BriefClosures {
    /**
     * @param part the oid of the table, or of one of its leaves
     * @param holds is given the end of the commit in hand
     */
    public record Cause(long part, LongPredicate holds) {}

    /**
     * @param leaves those that were open before
     * @param wasUnproven whether the table awaited a comparison anyway
     */
    private record Closure(int table, Set<Long> leaves, boolean wasUnproven, long revision) {}

    private final MirrorCatalog catalog;

    // Both by a table's oid.
    private final Map<Long, List<Cause>> causes = new HashMap<>();
    private final Map<Long, Closure> closures = new HashMap<>();

    public BriefClosures(MirrorCatalog catalog) {
        this.catalog = catalog;
    }

    /** Replaces the table's earlier causes. */
    public void set(MirroredTable table, List<Cause> now) {
        causes.compute(table.source().oid(), (_, _) -> now.isEmpty() ? null : now);
    }

    /** The oids of those with a cause, which the next notice may end. */
    public Set<Long> tables() {
        return Set.copyOf(causes.keySet());
    }

    public boolean has(long oid) {
        return causes.containsKey(oid);
    }

    public void beforeCommit(long endOfCommit) {
        if (causes.isEmpty() && closures.isEmpty()) {
            return;
        }
        for (long oid : Set.copyOf(Sets.union(causes.keySet(), closures.keySet()))) {
            MirroredTable table = catalog.find(oid).orElse(null);
            if (table == null || table.source().oid() != oid) {
                causes.remove(oid);
                closures.remove(oid);
                continue;
            }
            closures.computeIfPresent(
                    oid,
                    (_, it) -> it.table() != table.id() || catalog.wasDoubtedAfter(table, it.revision()) ? null : it);
            Set<Long> leaves = unknownLeaves(table.source(), endOfCommit);
            if (leaves.isEmpty()) {
                open(table);
            } else if (!catalog.isCopying(table) && !table.unverified().containsAll(leaves)) {
                close(table, leaves);
            }
        }
    }

    private Set<Long> unknownLeaves(SourceTable table, long endOfCommit) {
        return causes.getOrDefault(table.oid(), List.of()).stream()
                .filter(cause -> cause.holds().test(endOfCommit))
                .flatMap(cause -> cause.part() == table.oid()
                        ? table.leaves().stream()
                        : Stream.of(cause.part()).filter(table.leaves()::contains))
                .collect(toSet());
    }

    private void close(MirroredTable table, Set<Long> leaves) {
        Closure earlier = closures.getOrDefault(table.source().oid(), new Closure(table.id(), Set.of(), true, 0));
        Set<Long> closed = new HashSet<>(Sets.difference(leaves, table.unverified()));
        closed.addAll(earlier.leaves());
        boolean wasUnproven = earlier.wasUnproven() && catalog.isUnproven(table);
        catalog.doubt(table, leaves);
        closures.put(table.source().oid(), new Closure(table.id(), closed, wasUnproven, catalog.revision()));
    }

    private void open(MirroredTable table) {
        Closure closure = closures.remove(table.source().oid());
        if (closure == null) {
            return;
        }
        if (closure.wasUnproven()) {
            catalog.open(table, closure.leaves());
        } else {
            catalog.markProven(table);
        }
    }
}
