package io.tidewater.pgsql.type;

import com.google.common.collect.Lists;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One column of a result or of a COPY.
 *
 * @param printed the type that clients are told in place of text, for values that are held as their text
 * @param origin the column of a table or view that it shows as it is, if any
 */
public record Field(
        String name,
        DataType type,
        @Nullable Printed printed,
        @Nullable Origin origin) {
    /**
     * A type without a {@link PgType}, or an array of one.
     *
     * @param layout that of {@code type}, if the source has made it of others
     */
    public record Printed(
            TypeIdentity type, boolean array, @Nullable Layout layout) {
        public Printed(TypeIdentity type, boolean array) {
            this(type, array, null);
        }

        public int oid() {
            return array ? type.arrayOid() : type.oid();
        }
    }

    /** The {@code attrelid}, {@code attnum} and {@code atttypmod} of a column. */
    public record Origin(long relation, int number, int modifier) {}

    public Field(String name, DataType type) {
        this(name, type, null, null);
    }

    public int oid() {
        return printed == null ? type.base().oid() : printed.oid();
    }

    /** Its {@code typlen}. */
    public int size() {
        return printed == null ? type.base().size() : printed.array ? -1 : printed.type.size();
    }

    public int modifier() {
        return origin == null ? type.typmod() : origin.modifier;
    }

    /** Whether a client that was told of one list can read rows of the other. A table gets another id with each copy. */
    public static boolean readAlike(List<Field> first, List<Field> second) {
        return first.equals(second)
                || Lists.transform(first, Field::asTyped).equals(Lists.transform(second, Field::asTyped));
    }

    private Field asTyped() {
        return new Field(name, type, with(null).printed, null);
    }

    public Field with(@Nullable Layout layout) {
        return printed == null ? this : new Field(name, type, new Printed(printed.type, printed.array, layout), origin);
    }

    public static Field of(String name, PgType type) {
        return new Field(name, DataType.of(type));
    }
}
