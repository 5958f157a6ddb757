package io.tidewater.table.schema;

import java.util.List;
import java.util.Optional;

/** What capture announces before a new copy of every table, if the published state cannot stand in until that is done. */
public enum Superseded {
    /** The database has another history now, so no place in its log can be compared with a position. */
    HISTORY,
    /** The bucket has gone back too. It lacks positions that were served, and the exclusions and policies of those. */
    BUCKET;

    private static final String NAME = "superseded";

    public static Optional<Superseded> of(Attributes database) {
        return database.get(NAME).map(Superseded::valueOf);
    }

    /** For a source whose copy keeps the other attributes. */
    public static AttributeChange endedBy(Attributes markOfLostLog) {
        return new AttributeChange(Attributes.NONE.withTopic(LostLog.TOPIC, markOfLostLog), Optional.of(List.of(NAME)));
    }

    /** The commit that publishes the copy replaces all attributes, and so ends it. */
    public AttributeChange announcement() {
        return AttributeChange.setting(NAME, name());
    }
}
