package io.tidewater.table.schema;

import io.tidewater.base.Position;
import io.tidewater.table.source.SourceAttributes;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What capture announces before a new copy of every table, if the published state cannot stand in until that is done. */
public enum Superseded {
    /** The database has another history now, so no place in its log can be compared with a position. */
    HISTORY,
    /** The bucket has gone back too. It lacks positions that were served, and the exclusions and policies of those. */
    BUCKET;

    private static final String NAME = "superseded";
    private static final String SERVED_FROM = "served_from";

    /** Of the first source, except that any source may find that the bucket has gone back. */
    public static Optional<Superseded> of(Attributes database) {
        return SourceAttributes.further(database).stream()
                .flatMap(source -> of(database, source.number()).stream())
                .filter(BUCKET::equals)
                .findAny()
                .or(() -> of(database, 0));
    }

    public static Optional<Superseded> of(Attributes database, int source) {
        return database.get(SourceAttributes.fact(source, NAME)).map(Superseded::valueOf);
    }

    /** For a source whose copy keeps the other attributes. */
    public static AttributeChange endedBy(Position copy, Attributes markOfLostLog) {
        return new AttributeChange(
                Attributes.of(Map.of(SERVED_FROM, Long.toString(copy.value()))).withTopic(LostLog.TOPIC, markOfLostLog),
                Optional.of(List.of(NAME)));
    }

    /** Earlier positions would show the rows of a bucket that had gone back. */
    public static Position servedFrom(Attributes database) {
        return new Position(database.get(SERVED_FROM).map(Long::valueOf).orElse(0L));
    }

    /** The commit that publishes the copy replaces all attributes, and so ends it. */
    public AttributeChange announcement() {
        return AttributeChange.setting(NAME, name());
    }
}
