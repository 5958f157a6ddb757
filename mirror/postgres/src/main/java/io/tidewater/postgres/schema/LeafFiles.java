package io.tidewater.postgres.schema;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** By table or partition, the file in which PostgreSQL had the rows that the mirror has. No statement brings one back. */
public final class LeafFiles {
    private final Map<Long, Long> files;

    LeafFiles(Map<Long, Long> stored) {
        files = new HashMap<>(stored);
    }

    Map<Long, Long> stored(Set<Long> leaves) {
        files.keySet().retainAll(leaves);
        return new HashMap<>(files);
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
        files.remove(notice.oid(), notice.file());
    }

    void note(Map<Long, Long> now) {
        files.putAll(now);
    }
}
