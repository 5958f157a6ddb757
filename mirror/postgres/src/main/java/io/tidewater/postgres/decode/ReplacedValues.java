package io.tidewater.postgres.decode;

import io.tidewater.base.Environment;
import io.tidewater.capture.table.PartialUpdate;
import io.tidewater.postgres.audit.PresentRows;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.read.OpenWriters;
import io.tidewater.postgres.read.TrailingSnapshots;
import io.tidewater.postgres.rows.OmittedValues;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.table.schema.Value;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the large values that an update omits, and that a later one has replaced, at a {@linkplain TrailingSnapshots
 * snapshot from before both}. That costs the same whatever the table's size. A row that {@link OmittedValues} has not noted
 * is as that snapshot has it, if the snapshot sees every commit whose rows were not noted. It runs on capture's thread.
 */
public final class ReplacedValues implements AutoCloseable {
    private static final int MAX_KEYS = 500;
    private static final Duration POLL = Duration.ofMillis(5);
    private static final int FIRST_POLLS = 10;

    /** Snapshots from this time on see all commits to a table up to a position. A commit is in the log before it is visible. */
    private record Proof(long position, long nanos) {}

    private record Waiting(long position, OpenWriters writers) {}

    private static final class Proofs {
        final MirroredTable table;
        final Deque<Proof> made = new ArrayDeque<>();

        @Nullable
        Waiting waiting;

        /** The notes' start when the last was begun. */
        long begunFor = -1;

        Proofs(MirroredTable table) {
            this.table = table;
        }
    }

    private final Environment environment;
    private final TrailingSnapshots snapshots;
    private final PresentRows source;
    private final OmittedValues notes;
    private final Receipts receipts;

    /** By oid. */
    private final Map<Long, Proofs> proofs = new HashMap<>();

    public ReplacedValues(
            Environment environment,
            TrailingSnapshots snapshots,
            PresentRows source,
            OmittedValues notes,
            Receipts receipts) {
        this.environment = environment;
        this.snapshots = snapshots;
        this.source = source;
        this.notes = notes;
        this.receipts = receipts;
    }

    void begin(long startOfCommit) {
        snapshots.streamedUpTo(startOfCommit);
    }

    /**
     * Notes the update's former row if it can, for an open table that is tracked.
     *
     * @param upcoming the former keys of updates that will soon need the same
     */
    void note(MirroredTable table, long leaf, PartialUpdate update, Supplier<List<byte[]>> upcoming) {
        if (table.isPartial() || !PresentRows.canRead(table)) {
            return;
        }
        Optional<Proof> proof = proofFor(table);
        snapshots
                .use(snapshot -> proof.filter(it -> snapshot.takenNanos() - it.nanos() >= 0)
                        .flatMap(_ -> {
                            List<List<Value>> keys = notes.unknownKeys(table.schema(), update, upcoming.get());
                            return source.read(
                                    table,
                                    leaf,
                                    keys.subList(0, Math.min(keys.size(), MAX_KEYS)),
                                    Optional.of(snapshot.name()));
                        }))
                .ifPresent(
                        found -> found.rows().values().forEach(row -> notes.noteFormer(table.schema(), row.bytes())));
    }

    /** The oldest that reaches as far as the notes go back. DDL may have brought rows that no earlier one covers. */
    @SuppressWarnings("ReferenceEquality") // A table is one object until it changes.
    private Optional<Proof> proofFor(MirroredTable table) {
        Proofs own = proofs.compute(
                table.source().oid(), (_, known) -> known != null && known.table == table ? known : new Proofs(table));
        own.made.removeIf(proof -> proof.position() < notes.completeAfter());
        int polls = 0;
        if (own.waiting == null && own.begunFor != notes.completeAfter()) {
            own.begunFor = notes.completeAfter();
            own.waiting = new Waiting(
                    notes.lastCommit(),
                    new OpenWriters(receipts.link(), table.source().leaves()));
            polls = own.made.isEmpty() ? FIRST_POLLS : 0;
        }
        for (Waiting waiting = own.waiting; waiting != null; environment.sleep(POLL)) {
            if (waiting.writers().haveEnded(receipts.link())) {
                own.made.add(new Proof(waiting.position(), environment.nanoTime()));
                own.waiting = null;
            }
            if (own.waiting == null || polls-- == 0) {
                break;
            }
        }
        return own.made.stream()
                .filter(proof -> proof.position() >= notes.completeAfter())
                .findFirst();
    }

    @Override
    public void close() {
        snapshots.close();
    }
}
