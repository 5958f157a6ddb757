package io.tidewater.capture;

import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.source.Stretch;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Whole commits up to {@code head}, which can be published once {@code steps} says that their segments are stored.
 *
 * @param cursors by number, of the sources that have a commit in it
 */
record Batch(
        Watermark head,
        Map<Integer, SourceCursor> cursors,
        List<Stretch> stretches,
        List<SchemaChange> schemaChanges,
        CompletableFuture<List<TableSteps>> steps) {}
