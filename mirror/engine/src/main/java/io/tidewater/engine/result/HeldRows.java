package io.tidewater.engine.result;

import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.scan.Batch;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A whole result on the heap. Many sessions may read it. */
public record HeldRows(List<DuckType> types, List<Batch> batches, int bytes) implements Outcome {
    public Answer open(Runnable onClose) {
        Iterator<Batch> remaining = batches.iterator();
        return new Answer() {
            @Override
            public List<DuckType> types() {
                return types;
            }

            @Override
            public @Nullable Batch next() {
                return remaining.hasNext() ? remaining.next() : null;
            }

            @Override
            public void close() {
                onClose.run();
            }
        };
    }
}
