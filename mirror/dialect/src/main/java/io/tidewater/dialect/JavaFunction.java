package io.tidewater.dialect;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A scalar function that translations call where the engine's own would give another answer. It is deterministic and
 * thread-safe, and its result is null, without a call, if any argument is.
 *
 * @param reader turns an argument, by its index, into what the body takes. Equal arguments may share one reading, within one chunk
 *     of rows only.
 * @param body may return null. If it throws, the query must fail with the exception's message.
 */
public record JavaFunction(
        String name,
        List<Carrier> parameters,
        Carrier result,
        BiFunction<Integer, Object, Object> reader,
        Function<Object[], @Nullable Object> body) {

    /** A DuckDB type, and the class of its values in Java. */
    public enum Carrier {
        /** Boolean. */
        BOOLEAN,
        /** Long. */
        BIGINT,
        /** Double. */
        DOUBLE,
        /** String. */
        VARCHAR,
        /** Long: microseconds since 1970. */
        TIMESTAMP
    }
}
