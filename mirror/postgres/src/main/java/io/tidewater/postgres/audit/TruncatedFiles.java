package io.tidewater.postgres.audit;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multimap;
import com.google.common.graph.Traverser;
import io.tidewater.postgres.connection.SourceConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Which file each recent truncation of a partition found, and which it made. See {@code truncations.sql}. */
final class TruncatedFiles {
    private record Truncation(long leaf, long found, long made) {}

    private final Map<Long, Multimap<Long, Long>> byLeaf = new HashMap<>();

    TruncatedFiles(SourceConnection link) {
        link.query("""
                SELECT -relation, (found #> '{truncation,found}')::bigint, (found #> '{truncation,made}')::bigint
                FROM @mirror@.findings WHERE found -> 'truncation' IS NOT NULL""", row -> new Truncation(row.getLong(1), row.getLong(2), row.getLong(3)))
                .forEach(it -> byLeaf.computeIfAbsent(it.leaf(), _ -> HashMultimap.create())
                        .put(it.found(), it.made()));
    }

    Set<Long> leaves() {
        return byLeaf.keySet();
    }

    /** A file and those that truncations alone have made of it. */
    Set<Long> descendants(long leaf, long file) {
        Multimap<Long, Long> made = byLeaf.getOrDefault(leaf, HashMultimap.create());
        return ImmutableSet.copyOf(Traverser.<Long>forGraph(made::get).breadthFirst(file));
    }
}
