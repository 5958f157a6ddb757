package io.tidewater.postgres;

import io.tidewater.postgres.rows.IndexingBudget;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** What a {@link LogFollower} found out too late to act on, for the one that reads the same log after it. */
final class RereadHints {
    /** Tables without a key from which rows are deleted. */
    final Set<Long> indexedTables = new HashSet<>();

    /** See {@link io.tidewater.postgres.rows.RowIndex}. */
    final Map<Long, Long> indexedAfter = new HashMap<>();

    final IndexingBudget indexing;

    /** Tables with a key whose updates may leave out large values. */
    final Set<Long> trackedTables = new HashSet<>();

    /** Some table has a type that the mirror cannot read in binary. */
    boolean needsText;

    /** By history, why its slot's log cannot be read. */
    final Map<Long, String> lostLogs = new HashMap<>();

    /** The end of a commit whose transaction must not be streamed while it is open. */
    long unstreamedThrough;

    /** The history whose last published commit is not in the database's log. */
    OptionalLong lostHistory = OptionalLong.empty();

    /** Whether another server may be the primary, so that even a slow host must be heard. */
    volatile boolean doubtsPrimary;

    /** Whether every table has been described under this process's choice of tables and columns. */
    volatile boolean followsChoice;

    RereadHints(IndexingBudget indexing) {
        this.indexing = indexing;
    }
}
