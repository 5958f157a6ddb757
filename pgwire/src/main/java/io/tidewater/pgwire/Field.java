package io.tidewater.pgwire;

/** One column of a result or of a COPY. */
public record Field(String name, DataType type) {
    public static Field of(String name, PgType type) {
        return new Field(name, DataType.of(type));
    }
}
