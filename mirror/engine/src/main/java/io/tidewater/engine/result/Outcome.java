package io.tidewater.engine.result;

import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.scan.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What starting a query yields: all of a small result, or the beginning of a large one. */
public sealed interface Outcome extends AutoCloseable permits HeldRows, Outcome.Streaming {
    List<DuckType> types();

    @Override
    default void close() {}

    non-sealed interface Streaming extends Outcome {
        /** The size of the rows that it computed before the first was asked for. */
        long bytesAhead();

        /** The heap that its scans hold in this process while it pauses. */
        default long scanBytes() {
            return 0;
        }

        @Nullable
        Batch next();
    }
}
