package io.tidewater.capture;

import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.schema.SourceCursor;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Whole commits up to {@code last}, which can be published once {@code steps} says that their segments are stored. */
record Batch(
        Commit last,
        long freshAsOfMicros,
        SourceCursor cursor,
        List<SchemaChange> schemaChanges,
        CompletableFuture<List<TableSteps>> steps) {}
