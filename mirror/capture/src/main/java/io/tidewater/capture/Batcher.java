package io.tidewater.capture;

import io.tidewater.base.Position;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Gathers the whole commits of all sources into batches. A commit with chunks is a batch of its own. Any thread may call, and none waits. */
final class Batcher {
    /** Tables' definitions wait in memory until their batch is published, so they end a batch far sooner than rows do. */
    private static final long DEFINITION_BYTES = 2 << 20;

    private static final int COLUMN_BYTES = 200;

    private final Numbering numbering;
    private final long batchBytes;
    private final Uploader uploader;
    private final Publisher publisher;
    private final List<SchemaChange> schemaChanges = new ArrayList<>();
    private final Map<Integer, SourceCursor> cursors = new HashMap<>();
    private ChangeBuffer buffer;
    private long definitionBytes;

    Batcher(Watermark published, long batchBytes, Uploader uploader, Publisher publisher) {
        this.numbering = new Numbering(published);
        this.batchBytes = batchBytes;
        this.uploader = uploader;
        this.publisher = publisher;
        this.buffer = uploader.newBuffer();
    }

    /** Takes one source's commits, in their order, with no other's between them. Returns the position of the last. */
    synchronized Position addAll(int source, List<WholeCommit> commits) {
        try {
            commits.forEach(commit -> add(source, commit));
        } catch (RuntimeException e) {
            publisher.fail(e); // Part of a commit may be in the batch, which other sources would go on to publish.
            throw e;
        }
        return numbering.head().position();
    }

    synchronized void add(int source, WholeCommit whole) {
        OpenTransaction changes = whole.changes();
        if (changes.hasChunks()) {
            cut();
        }
        Commit commit = numbering.place(
                source, whole, note -> changes.changeSchema(at -> new SchemaChange.OfDatabase(at, note)));
        cursors.put(source, whole.cursor());
        for (SchemaChange change : changes.schemaChanges(commit.position())) {
            schemaChanges.add(change);
            definitionBytes += change instanceof SchemaChange.Define define ? bytesOf(define.table()) : COLUMN_BYTES;
        }
        if (changes.hasChunks()) {
            submit(changes.committedChunks(commit));
            return;
        }
        changes.copyTo(buffer, commit);
        if (buffer.weight() >= batchBytes || definitionBytes >= DEFINITION_BYTES) {
            cut();
        }
    }

    private static long bytesOf(TableSchema table) {
        return table.columns().stream()
                .mapToLong(column -> column.initialDefault().orElse(null) instanceof Value.OfBytes(byte[] text)
                        ? COLUMN_BYTES + text.length
                        : COLUMN_BYTES)
                .sum();
    }

    /** See {@link Numbering#pass}. */
    synchronized void pass(int source, long micros) {
        numbering.pass(source, micros);
    }

    synchronized boolean hasCommits() {
        return !cursors.isEmpty();
    }

    /** Sends the commits gathered so far, if there are any, on their way. */
    synchronized void cut() {
        if (hasCommits()) {
            submit(uploader.upload(buffer));
            buffer = uploader.newBuffer();
        }
    }

    /** Has the marks of several sources published as they are, unless a batch will do that. */
    synchronized void beat() {
        if (!hasCommits()) {
            publisher.submitHeartbeat(numbering.head());
        }
    }

    private void submit(CompletableFuture<List<TableSteps>> steps) {
        publisher.submit(new Batch(
                numbering.head(), Map.copyOf(cursors), numbering.takeStretches(), List.copyOf(schemaChanges), steps));
        cursors.clear();
        schemaChanges.clear();
        definitionBytes = 0;
    }
}
