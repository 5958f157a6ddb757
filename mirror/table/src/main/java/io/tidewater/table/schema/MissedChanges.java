package io.tidewater.table.schema;

import java.util.Arrays;
import java.util.Optional;

/** Marks a definition of a table whose feed has no entries for some of its changes, or late ones. The next, in the same commit, lacks the mark. */
public enum MissedChanges {
    /** They came between the commit that closed the table, or attached a partition with rows, and this one. */
    WHILE_CLOSED,

    /** They came at any earlier time, while the source's log had none of the table's changes. */
    WHILE_UNWATCHED,

    /** The commit that created the table made them, so nobody has seen them. A reader who starts at 0 is due none of them. */
    BEFORE_THE_FEED;

    private static final String ATTRIBUTE = "missed_changes";

    public static Optional<MissedChanges> of(TableSchema table) {
        return table.attributes()
                .get(ATTRIBUTE)
                .flatMap(mark -> Arrays.stream(values())
                        .filter(it -> it.name().equals(mark))
                        .findFirst());
    }

    public Attributes markedIn(Attributes attributes) {
        return attributes.with(ATTRIBUTE, Optional.of(name()));
    }
}
