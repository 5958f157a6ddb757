package io.tidewater.executor.key;

import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;

/** Numbers the distinct values of one column from 0, in the order in which they are added. Null is one of them. */
sealed interface ColumnNumbering permits NumberNumbering, CodeNumbering, BytesNumbering, ValueNumbering {
    /** Gives rows the numbers of their values, or -1. It serves one thread, and no values may be added meanwhile. */
    interface Finder {
        void find(Vector values, int[] numbers);
    }

    /** @param isProbed whether several threads may ask for finders */
    static ColumnNumbering of(Representation representation, Density density, boolean isProbed) {
        return switch (representation) {
            case INTEGER, BOOLEAN, DATE, FLOAT, DECIMAL -> new NumberNumbering(representation, density);
            case TEXT, UUID, BYTEA ->
                isProbed ? new BytesNumbering(representation, density) : new CodeNumbering(representation, density);
            case BOXED -> new ValueNumbering(representation);
        };
    }

    /** Gives rows the numbers of their values. It keeps none of the arrays. */
    void add(Vector values, int[] numbers);

    Finder finder();

    int count();

    /** Or -1. */
    int numberOfNull();

    /** For each number, a value that equals those which have it. */
    Vector values();

    long retainedBytes();
}
