package io.tidewater.table.schema;

import io.tidewater.pgsql.lexer.Quoting;
import java.util.Optional;

/** The source's relations that are left out, each with its reason. Excluded ones are not among them, nor is an {@link OwnedSequence}. */
public final class UnmirroredKinds {
    public static final String TOPIC = "unmirrored";

    private UnmirroredKinds() {}

    /** Such as {@code a materialized view}. */
    public static Optional<String> of(Attributes database, String schema, String name) {
        return database.get(TOPIC + "." + Quoting.identifier(schema) + "." + Quoting.identifier(name));
    }
}
