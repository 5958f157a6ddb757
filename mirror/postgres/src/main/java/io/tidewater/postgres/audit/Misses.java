package io.tidewater.postgres.audit;

import io.tidewater.postgres.schema.MirroredTable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;

/** The tables whose samples keep failing. Any thread may ask for the sentences. */
final class Misses {
    /** Fewer in a row may only mean a busy machine. */
    private static final int NOTABLE = 3;

    private record Streak(int length, String sentence) {}

    /** By table id. */
    private final Map<Integer, Streak> streaks = new ConcurrentSkipListMap<>();

    void missed(MirroredTable table, String reason) {
        String sentence = "The audit cannot compare the rows of %s, and goes on with the other tables. %s"
                .formatted(table.source(), reason);
        streaks.merge(table.id(), new Streak(1, sentence), (old, _) -> new Streak(old.length() + 1, sentence));
    }

    void compared(MirroredTable table) {
        streaks.remove(table.id());
    }

    void keepOnly(Set<Integer> tableIds) {
        streaks.keySet().retainAll(tableIds);
    }

    List<String> sentences() {
        return streaks.values().stream()
                .filter(streak -> streak.length() >= NOTABLE)
                .map(Streak::sentence)
                .toList();
    }
}
