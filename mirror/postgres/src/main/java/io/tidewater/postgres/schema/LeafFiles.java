package io.tidewater.postgres.schema;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** By table or partition, the file in which PostgreSQL had the rows that the mirror has. No statement brings one back. */
public final class LeafFiles {
    private TreePMap<Long, Long> files;

    /** Those that may be no leaves of the mirror's. */
    private Set<Long> unreviewed;

    LeafFiles(Map<Long, Long> stored) {
        files = TreePMap.from(stored);
        unreviewed = new HashSet<>(stored.keySet());
    }

    void review(Collection<Long> leaves) {
        unreviewed.addAll(leaves);
    }

    Map<Long, Long> stored(Set<Long> leaves) {
        files = files.minusAll(Sets.difference(unreviewed, leaves));
        unreviewed = new HashSet<>();
        return files;
    }

    public long of(long leaf) {
        return Objects.requireNonNull(files.get(leaf));
    }

    boolean has(long leaf, @Nullable Long file) {
        return Objects.equals(files.get(leaf), file);
    }

    public boolean knowsAll(Collection<Long> leaves) {
        return files.keySet().containsAll(leaves);
    }

    /** Whether any of these leaves has another file now, and no notice has told why. */
    public boolean wereReplaced(Collection<Long> leaves, Map<Long, Long> now) {
        return !replaced(leaves, now).isEmpty();
    }

    /** Those that have. */
    public Set<Long> replaced(Collection<Long> leaves, Map<Long, Long> now) {
        return leaves.stream()
                .filter(leaf -> files.containsKey(leaf)
                        && now.containsKey(leaf)
                        && !files.get(leaf).equals(now.get(leaf)))
                .collect(Collectors.toSet());
    }

    public void explain(Notice.Rewriting notice) {
        if (has(notice.oid(), notice.file())) {
            files = files.minus(notice.oid());
        }
    }

    void note(Map<Long, Long> now) {
        files = files.plusAll(now);
        review(now.keySet());
    }
}
