package io.tidewater.table.schema;

import java.util.Optional;

/**
 * A column, known by an id that survives renames and is never used again in its table.
 *
 * @param initialDefault what rows written before the column was added show; empty means null
 */
public record Column(
        int id, String name, ColumnType type, boolean nullable, Optional<Value> initialDefault, Attributes attributes) {
    public Column(int id, String name, ColumnType type, boolean nullable, Optional<Value> initialDefault) {
        this(id, name, type, nullable, initialDefault, Attributes.NONE);
    }

    /** A column whose type changed beyond what its stored values can follow goes on under an id this much higher. */
    public static final int ID_STEP = 1 << 16;

    /** Where the column with an id stands among those of the source, stored or not. */
    public static int place(int id) {
        return id % ID_STEP;
    }

    /** The attribute with the {@link #number} of a column of several shards, whose ids are the mirror's own. */
    public static final String NUMBER = "number";

    /** The attribute of a column that is stored for some shards, and cannot be read. */
    public static final String UNSHARED = "unshared";

    /** What the source's catalog knows it by. Of several shards, the first decides. */
    public int number() {
        return attributes.get(NUMBER).map(Integer::valueOf).orElse(place(id));
    }

    public boolean isUnshared() {
        return attributes.get(UNSHARED).isPresent();
    }

    public Column(int id, String name, ColumnType type, boolean nullable) {
        this(id, name, type, nullable, Optional.empty());
    }
}
