package io.tidewater.postgres.schema;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * What brings a table's changes to the log, as {@code ties} in {@code describe.sql} gives it. If one of them was undone
 * and made again, changes in between may be missing.
 *
 * @param published by table or partition, its entry in the publication; zero for a table without one. A materialized view
 *     has the stamp of its last refresh or other DDL.
 * @param attached by partition, the transaction that attached it
 * @param toasts by leaf, its table for large values, if it has one; see {@link UnexplainedFiles}
 */
public record LogTies(Map<Long, Long> published, Map<Long, Long> attached, Map<Long, Long> toasts) {
    static final LogTies UNKNOWN = new LogTies(Map.of(), Map.of(), Map.of());

    public LogTies {
        toasts = Objects.requireNonNullElse(toasts, Map.of());
    }

    boolean hasToast(long leaf) {
        return toasts.containsKey(leaf);
    }

    boolean keepsToast(long leaf, LogTies earlier) {
        return hasToast(leaf) && Objects.equals(toasts.get(leaf), earlier.toasts.get(leaf));
    }

    /** Whether all that both have are the same. A first entry loses nothing: what it newly publishes awaits its copy. */
    public boolean continues(LogTies earlier) {
        return earlier.published.entrySet().stream()
                        .allMatch(it -> it.getValue() == 0
                                || isSame(published.getOrDefault(it.getKey(), it.getValue()), it.getValue()))
                && Maps.difference(attached, earlier.attached)
                        .entriesDiffering()
                        .isEmpty();
    }

    /** Up to version 0.5.0 a materialized view's stamp had only its low half. */
    static boolean isSame(long stamp, long earlier) {
        return earlier == stamp || earlier == Integer.toUnsignedLong((int) stamp);
    }

    LogTies without(Set<Long> gone) {
        return new LogTies(
                Map.copyOf(Maps.filterKeys(published, oid -> !gone.contains(oid))),
                Map.copyOf(Maps.filterKeys(attached, oid -> !gone.contains(oid))),
                Map.copyOf(Maps.filterKeys(toasts, oid -> !gone.contains(oid))));
    }
}
