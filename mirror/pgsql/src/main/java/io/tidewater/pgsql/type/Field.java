package io.tidewater.pgsql.type;

import org.jspecify.annotations.Nullable;

/**
 * One column of a result or of a COPY.
 *
 * @param printed the type that clients are told in place of text, for values that are held as their text
 */
public record Field(String name, DataType type, @Nullable Printed printed) {
    /** A type without a {@link PgType}, or an array of one. */
    public record Printed(TypeIdentity type, boolean array) {}

    public Field(String name, DataType type) {
        this(name, type, null);
    }

    public int oid() {
        if (printed == null) {
            return type.base().oid();
        }
        return printed.array ? printed.type.arrayOid() : printed.type.oid();
    }

    public static Field of(String name, PgType type) {
        return new Field(name, DataType.of(type));
    }
}
