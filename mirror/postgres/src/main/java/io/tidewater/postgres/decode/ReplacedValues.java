package io.tidewater.postgres.decode;

import io.tidewater.base.Environment;
import io.tidewater.capture.table.PartialUpdate;
import io.tidewater.capture.table.RowParts;
import io.tidewater.postgres.audit.PresentRows;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.read.OpenWriters;
import io.tidewater.postgres.read.TrailingSnapshots;
import io.tidewater.postgres.rows.OmittedValues;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the large values that an update omits, and that a later one has replaced, at a {@linkplain TrailingSnapshots
 * snapshot from before both}. That costs the same whatever the table's size. A row that {@link OmittedValues} has not noted
 * is as that snapshot has it, if the snapshot sees every commit whose rows were not noted.
 *
 * <p>A held table's rows are noted only as its changes leave the queue, so they get a second note as they enter it. Otherwise
 * steady edits would keep it held. It runs on capture's thread.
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

        /** For a held table, the number of its second notes, and the catalog's revision for which they hold. Else zero. */
        final int series;

        final long revision;

        Proofs(MirroredTable table, int series, long revision) {
            this.table = table;
            this.series = series;
            this.revision = revision;
        }
    }

    private final Environment environment;
    private final TrailingSnapshots snapshots;
    private final PresentRows source;
    private final OmittedValues notes;
    private final Receipts receipts;
    private final MirrorCatalog catalog;
    private int lastSeries;
    private final LongAdder reads = new LongAdder();

    /** By oid. */
    private final Map<Long, Proofs> proofs = new HashMap<>();

    public ReplacedValues(
            Environment environment,
            TrailingSnapshots snapshots,
            PresentRows source,
            OmittedValues notes,
            Receipts receipts,
            MirrorCatalog catalog) {
        this.catalog = catalog;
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
     * Notes the update's former row, for an open table that is tracked. Empty if it cannot.
     *
     * @param upcoming the former keys of updates that will soon need the same
     */
    Optional<PartialUpdate> note(
            MirroredTable table, long leaf, PartialUpdate update, Supplier<List<byte[]>> upcoming) {
        read(table, leaf, () -> notes.unknownKeys(table.schema(), update, upcoming.get()))
                .forEach(row -> notes.noteFormer(table.schema(), row));
        return Optional.of(update).filter(_ -> notes.knows(table, update));
    }

    /** The whole new row of a held table, if it can be had without the mirror. */
    Optional<byte[]> completeHeld(MirroredTable table, long leaf, PartialUpdate update) {
        TableSchema schema = table.schema();
        Proofs own = proofsOf(table);
        Optional<byte[]> former = notes.queued(own.series, schema, update.formerKey())
                .or(() -> read(table, leaf, () -> List.of(RowParts.key(schema, update.formerKey(), 0))).stream()
                        .findFirst())
                .filter(row -> row.length > 0);
        return former.map(row -> update.completedFrom(schema, RowParts.values(schema, row, 0)));
    }

    /**
     * Must be told of every row that enters a held table's queue.
     *
     * @param isWhole false if it lacks values
     */
    void queued(MirroredTable table, Supplier<byte[]> row, boolean isWhole) {
        Proofs own = proofs.get(table.source().oid());
        if (own != null && own.series > 0 && own.revision == catalog.revision()) {
            notes.noteQueued(own.series, table.schema(), row.get(), isWhole);
        }
    }

    private List<byte[]> read(MirroredTable table, long leaf, Supplier<List<List<Value>>> wanted) {
        if (table.isPartial() || !PresentRows.canRead(table)) {
            return List.of();
        }
        Optional<Proof> proof = proofFor(table);
        return snapshots
                .use(snapshot -> proof.filter(it -> snapshot.takenNanos() - it.nanos() >= 0)
                        .flatMap(_ -> source.read(
                                table,
                                leaf,
                                wanted.get().stream().limit(MAX_KEYS).toList(),
                                Optional.of(snapshot.name()))))
                .stream()
                .flatMap(found -> {
                    reads.increment();
                    return found.rows().values().stream();
                })
                .map(PresentRows.Row::bytes)
                .toList();
    }

    /** DDL may have brought rows that no earlier proof covers, and a hold begins and ends with a new revision. */
    @SuppressWarnings("ReferenceEquality") // A table is one object until it changes.
    private Proofs proofsOf(MirroredTable table) {
        boolean isHeld = catalog.isHeld(table);
        long revision = isHeld ? catalog.revision() : 0;
        return proofs.compute(
                table.source().oid(),
                (_, known) -> known != null && known.table == table && known.revision == revision
                        ? known
                        : new Proofs(table, isHeld ? ++lastSeries : 0, revision));
    }

    /** The oldest that reaches as far as the notes go back. */
    private Optional<Proof> proofFor(MirroredTable table) {
        Proofs own = proofsOf(table);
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

    /** Any thread may ask. */
    public long reads() {
        return reads.sum();
    }

    @Override
    public void close() {
        snapshots.close();
    }
}
