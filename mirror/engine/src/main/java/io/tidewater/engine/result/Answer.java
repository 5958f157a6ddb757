package io.tidewater.engine.result;

import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.scan.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query's rows, to be read once and closed. */
public interface Answer extends AutoCloseable {
    List<DuckType> types();

    /** The next rows, or null at the end. */
    @Nullable
    Batch next();

    @Override
    void close();
}
