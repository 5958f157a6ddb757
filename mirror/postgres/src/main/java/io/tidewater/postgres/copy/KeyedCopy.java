package io.tidewater.postgres.copy;

import io.tidewater.capture.table.HeldChanges;
import io.tidewater.capture.table.PartialUpdate;
import io.tidewater.capture.table.RowParts;
import io.tidewater.postgres.read.MirrorRows;
import io.tidewater.postgres.read.OwnerSession;
import io.tidewater.postgres.read.PageRange;
import io.tidewater.postgres.read.SourceTableReader;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.postgres.rows.StreamWaits.LaterScan;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.PartitionFilter;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a table that has a key. Its changes go to the mirror as they come, and each piece has a snapshot of its own. A
 * row that no change touches stays on its page, so exactly one piece has it. For every other key the stream has the
 * last word: pieces leave it out, and its first change becomes an insert unless a piece had brought the row before.
 *
 * <p>An update that leaves out large values cannot become an insert. Its row is owed until a piece brings those values.
 * It may have moved to a page that was read before, so further sweeps then read the rows that were written lately.
 *
 * <p>Only an update or a delete needs to know the keys that pieces have brought. So they are not recorded for a table that
 * has only ever grown, until it gets one.
 *
 * <p>Then, or after a crash, the mirror tells which keys it has. Until they are read, the table's changes wait on disk. So they
 * do, and the pieces too, during a long look for the large values of a row that was copied before.
 */
final class KeyedCopy extends TableCopy {
    private static final int MIN_FILTER_BITS = 1 << 16;
    private static final int MAX_FILTER_BITS = 1 << 28;
    private static final int FILTER_BITS_PER_PAGE = 1 << 11;

    private static final int FEW_PIECES = 4;

    /** Each misses only the owed rows that move back while it runs. */
    private static final int MAX_FURTHER_SWEEPS = 20;

    /** Deletes the rows of partitions that have gone, once so many held changes have been passed on. */
    private record Removal(long after, LaterScan scan) {}

    private final GivenKeys given;
    private final RowKey key;

    /** The attached leaves that it copies, or none if it copies the whole table. */
    private final Set<Long> group;

    private final HeldChanges held;
    private final PendingScan lookup;

    private final Deque<Removal> removals = new ArrayDeque<>();
    private long passedHeld;

    /** From a removal until no change waits any more. A resume would not know of it. */
    private boolean isRemoving;

    /** Whether the oldest held change has had its {@link #lookup}. */
    private boolean hasLookedUp;

    /** Where the commit of the last change that was passed on starts. */
    private long passedCommit = -1;

    /** By the hash of a key: whether a change may have touched it. This spares most rows a look at the disk. */
    private final BitSet touched = new BitSet();

    private final int filterMask;

    /** Rows of transactions from this one on may be of keys that were touched before the resume. */
    private OptionalLong earlierHorizon = OptionalLong.empty();

    private @Nullable CompletableFuture<?> loading;
    private boolean recordsKeys;

    /** Whether the mirror has keys that were not recorded. */
    private boolean hasUnrecordedKeys;

    /** If these are needed: the end of a commit that lacks some of them, once a step has told. */
    private OptionalLong loadAfter = OptionalLong.empty();

    private OptionalLong since = OptionalLong.empty();
    private @Nullable VisibleTransactions surveyed;
    private OptionalInt oldestWriter = OptionalInt.empty();
    private long owedRows;

    /** Whether a crash has lost the list of owed rows, so that it takes a whole further sweep to find them. */
    private boolean owesUnknownRows;

    private int furtherSweeps;
    private PageSweep.Place furtherNext = PageSweep.Place.START;
    private volatile boolean closed;

    KeyedCopy(CopyResources resources, MirroredTable table, long pages, boolean onlyGrows) {
        super(resources, table.id());
        this.recordsKeys = !onlyGrows
                || pages <= FEW_PIECES * resources.pagesPerPiece
                || !resources.published.takesCommits()
                || !table.lacking().isEmpty();
        this.given = new GivenKeys(resources.keys);
        this.key = new RowKey(table.schema());
        this.group = groupOf(table);
        this.held = new HeldChanges(resources::newFile);
        this.lookup = new PendingScan(resources);
        this.filterMask =
                Integer.highestOneBit(Math.clamp(pages * FILTER_BITS_PER_PAGE, MIN_FILTER_BITS, MAX_FILTER_BITS)) - 1;
    }

    /** @param mirror as of the progress */
    static KeyedCopy resumed(CopyResources resources, MirroredTable table, CopyProgress progress, Snapshot mirror) {
        var copy = new KeyedCopy(resources, table, Integer.MAX_VALUE, false);
        copy.goOnFrom(progress);
        copy.earlierHorizon = OptionalLong.of(progress.horizon());
        copy.since = progress.since();
        copy.owesUnknownRows = progress.owesRows();
        copy.loading = CompletableFuture.runAsync(() -> copy.load(table, mirror), resources.environment.io());
        return copy;
    }

    @Override
    boolean suits(MirroredTable now) {
        return group.equals(groupOf(now));
    }

    private void load(MirroredTable copied, Snapshot mirror) {
        TableSchema table = copied.schema();
        // The keys of other partitions would do no harm.
        Filter rows = PartitionFilter.of(
                        copied, group.isEmpty() ? Set.copyOf(copied.source().leaves()) : group)
                .<Filter>map(shares -> new Filter.Or(
                        shares.stream().map(PartitionFilter.Share::filter).toList()))
                .orElse(Filter.TRUE);
        List<Column> columns = table.columns().stream()
                .filter(column -> table.keyColumnIds().contains(column.id()))
                .toList();
        ScanRequest keys = ScanRequest.of(id, columns.stream().map(Column::id).toList(), rows);
        Scan.Pass pass = mirror.scan(List.of(keys), () -> {
                    if (closed) {
                        throw new CancellationException();
                    }
                })
                .getFirst()
                .open();
        resources.environment.inParallel(Collections.nCopies(resources.workers, pass), _ -> {
            GivenKeys.Recorder recorder = given.new Recorder(GivenKeys.EARLIER);
            var rowKey = new RowKey(columns, table.keyColumnIds());
            MirrorRows.forEach(pass.cursor(), row -> recorder.add(rowKey.of(row.buffer(), 0)));
            recorder.flush();
            return recorder;
        });
    }

    @Override
    boolean isLoading() {
        return isHolding();
    }

    @Override
    boolean lacks(long startOfCommit) {
        return since.isPresent() && startOfCommit >= since.getAsLong();
    }

    @Override
    void change(MirroredTable table, long commit, int transaction, Operation operation, RowWriter row) {
        if (operation != Operation.INSERT) {
            recordKeysIfUnseen(row.buffer());
        }
        if (isHolding()) {
            held.add(new HeldChanges.Change(commit, transaction, operation, row));
        } else {
            passedCommit = commit;
            pass(table, transaction, operation, row.buffer(), row.length());
        }
    }

    @Override
    boolean change(
            MirroredTable table, long commit, int transaction, PartialUpdate update, Supplier<List<byte[]>> upcoming) {
        resources.mirrorWriter.omittedValues().requireTracked(table);
        recordKeysIfUnseen(update.formerKey());
        if (commit != passedCommit) {
            lookup.renewPatience();
        }
        if (isHolding() || !canPass(table, update, upcoming)) {
            held.add(new HeldChanges.Change(commit, transaction, Operation.UPDATE, true, update.toBytes()));
            return true;
        }
        passedCommit = commit;
        return pass(table, transaction, update, upcoming);
    }

    private void recordKeysIfUnseen(byte[] row) {
        if (!recordsKeys && given.stateOf(key.of(row, 0)) == GivenKeys.State.UNSEEN) {
            recordsKeys = true;
            pause();
        }
    }

    private boolean lacksKeys() {
        return recordsKeys && hasUnrecordedKeys;
    }

    private boolean isHolding() {
        return lacksKeys() || loading != null || held.size() > 0 || isRemoving;
    }

    /** The leaves were dropped or truncated. The stream brings any rows that they get later. Returns false if it cannot go on. */
    boolean takeAway(Set<Long> leaves, LaterScan deletion) {
        if (!started || !group.isEmpty() || owedRows > 0 || owesUnknownRows) {
            return false;
        }
        pause();
        next = leaves.contains(next.leaf()) ? PageSweep.Place.after(next.leaf()) : next;
        furtherNext = PageSweep.Place.START;
        removals.add(new Removal(passedHeld + held.size(), deletion));
        isRemoving = true;
        return true;
    }

    private boolean canPass(MirroredTable table, PartialUpdate update, Supplier<List<byte[]>> upcoming) {
        return !resources.published.takesCommits()
                || given.stateOf(key.of(update.formerKey(), 0)) != GivenKeys.State.PRESENT
                || lookup.findsAtOnce(table, update, upcoming);
    }

    private void pass(MirroredTable table, int transaction, Operation operation, byte[] row, int length) {
        ByteOutput changed = touch(row, transaction);
        // The source inserts only keys that it lacks, and the mirror has no others.
        GivenKeys.State state = operation == Operation.INSERT ? GivenKeys.State.UNSEEN : given.stateOf(changed);
        boolean present = state == GivenKeys.State.PRESENT;
        boolean deletes = operation == Operation.DELETE;
        if (present || !deletes) {
            give(table, present ? operation : Operation.INSERT, row, 0, length);
        }
        if (!present || deletes) {
            given.set(changed, deletes ? GivenKeys.State.DELETED : GivenKeys.State.PRESENT);
        }
        owedRows -= state == GivenKeys.State.OWED ? 1 : 0;
    }

    private boolean pass(MirroredTable table, int transaction, PartialUpdate update, Supplier<List<byte[]>> upcoming) {
        ByteOutput former = touch(update.formerKey(), transaction);
        GivenKeys.State state = given.stateOf(former);
        Optional<GivenKeys.Owed> owed =
                state == GivenKeys.State.OWED ? Optional.of(given.owed(former)) : Optional.empty();
        PartialUpdate all =
                owed.map(it -> update.after(table.schema(), it.updates())).orElse(update);
        Optional<byte[]> whole = state == GivenKeys.State.PRESENT
                ? resources.mirrorWriter.omittedValues().complete(table, update, upcoming)
                : Optional.of(all.row()).filter(_ -> all.omitted().isEmpty());
        if (whole.isEmpty() && state == GivenKeys.State.PRESENT) {
            return false;
        }
        boolean moves = update.changesKey(table.schema());
        if (moves) {
            pass(table, transaction, Operation.DELETE, update.formerKey(), update.formerKey().length);
        }
        if (whole.isPresent()) {
            pass(table, transaction, moves ? Operation.INSERT : Operation.UPDATE, whole.get(), whole.get().length);
        } else {
            OptionalInt movedBy = moves
                    ? OptionalInt.of(transaction)
                    : owed.map(GivenKeys.Owed::movedBy).orElse(OptionalInt.empty());
            given.owe(touch(update.row(), transaction), new GivenKeys.Owed(movedBy, all));
            owedRows += moves || owed.isEmpty() ? 1 : 0;
        }
        return true;
    }

    /** Returns the row's key, which is valid until the next call. */
    private ByteOutput touch(byte[] row, int transaction) {
        ByteOutput changed = key.of(row, 0);
        touched.set(RowKey.hash(changed) & filterMask);
        if (oldestWriter.isEmpty() || transaction - oldestWriter.getAsInt() < 0) {
            oldestWriter = OptionalInt.of(transaction);
        }
        return changed;
    }

    @Override
    Outcome step(MirroredTable table, long streamedThrough, int piecesAhead) {
        if (lacksKeys()) {
            loadOncePublished(table, streamedThrough);
            return Outcome.IDLE;
        }
        if (loading != null) {
            if (!loading.isDone()) {
                return Outcome.IDLE;
            }
            PageSweep.resultOf(loading);
            given.gave(GivenKeys.EARLIER);
            loading = null;
            return Outcome.WORKED;
        }
        if (isHolding()) {
            return lookup.step(table, streamedThrough).orElseGet(() -> passHeld(table, streamedThrough));
        }
        boolean isFurther = furtherSweeps > 0;
        if (sweep == null) {
            sweep = isFurther
                    ? new PageSweep(resources, table.source(), group, furtherNext, PageRange.USUAL_PAGES, false)
                    : new PageSweep(resources, table.source(), group, next, resources.pagesPerPiece, false);
        }
        surveyed = sweep.surveyed(streamedThrough).orElse(surveyed);
        var reading = new Reading(
                table,
                isFurther ? OptionalLong.of(horizon()) : earlierHorizon,
                isFurther,
                recordsKeys,
                owesUnknownRows || resources.mirrorWriter.omittedValues().tracks(table));
        sweep.readAhead(
                piecesAhead, this::nextPieceNumber, (visit, piece, isLast) -> fill(reading, visit, piece, isLast));
        boolean worked = false;
        try (Piece piece = sweep.poll(streamedThrough)) {
            if (piece != null) {
                give(table, piece);
                if (isFurther) {
                    furtherNext = PageSweep.Place.after(piece.range);
                } else {
                    passed(piece);
                }
                worked = true;
            }
        }
        if (sweep.isOver(streamedThrough)) {
            owesUnknownRows &= !isFurther;
            pause();
            furtherNext = PageSweep.Place.START;
            if (++furtherSweeps > MAX_FURTHER_SWEEPS) {
                throw new StartOver("rows that were updated could not be found");
            }
        }
        return furtherSweeps > 0 && owedRows == 0 && !owesUnknownRows
                ? Outcome.DONE
                : worked ? Outcome.WORKED : Outcome.IDLE;
    }

    private void loadOncePublished(MirroredTable table, long streamedThrough) {
        if (loadAfter.isEmpty()) {
            loadAfter = OptionalLong.of(streamedThrough);
            resources.requests.tick();
        } else if (streamedThrough > loadAfter.getAsLong()) {
            Snapshot mirror = resources.published.atLastCommit();
            loading = CompletableFuture.runAsync(() -> load(table, mirror), resources.environment.io());
            hasUnrecordedKeys = false;
        }
    }

    private void give(MirroredTable table, Piece piece) {
        hasUnrecordedKeys |= !recordsKeys;
        piece.forEach((index, bytes, offset, length) -> {
            boolean suspect = index >= piece.firstRecent || touched.get(piece.hashes[index] & filterMask);
            GivenKeys.State state = suspect ? given.stateOf(key.of(bytes, offset)) : GivenKeys.State.UNSEEN;
            if (state == GivenKeys.State.UNSEEN) {
                giveUnderNewKey(table, bytes, offset, length);
            } else if (state == GivenKeys.State.OWED) {
                settle(table, piece.snapshot, bytes, offset);
            }
        });
        given.gave(piece.number);
    }

    /** The values that every update left out are the same in each version of the row. */
    private void settle(MirroredTable table, VisibleTransactions snapshot, byte[] row, int offset) {
        ByteOutput owedKey = key.of(row, offset);
        GivenKeys.Owed owed = given.owed(owedKey);
        // Or else this may be another row that had the key before. A piece sees all that its survey saw.
        if (owed.movedBy().stream()
                .allMatch(mover -> snapshot.sees(mover) || (surveyed != null && surveyed.sees(mover)))) {
            byte[] whole = owed.updates().completedFrom(table.schema(), RowParts.values(table.schema(), row, offset));
            give(table, Operation.INSERT, whole, 0, whole.length);
            given.set(owedKey, GivenKeys.State.PRESENT);
            owedRows--;
        }
    }

    /** Only a lookup makes it stop inside a commit, since a resume cannot take up half of one. */
    private Outcome passHeld(MirroredTable table, long streamedThrough) {
        if (isRemovalDue()) {
            lookup.schedule(streamedThrough, removals.remove().scan());
            return Outcome.WORKED;
        }
        for (long bytes = 0;
                held.size() > 0
                        && !isRemovalDue()
                        && (bytes < BYTES_PER_STEP || held.peek().commit() == passedCommit); ) {
            HeldChanges.Change change = held.peek();
            if (change.isPartial() && !hasLookedUp && !canPass(table, change.update(), held::formerKeys)) {
                hasLookedUp = true;
                lookup.schedule(
                        streamedThrough,
                        (mirror, now) -> resources
                                .mirrorWriter
                                .omittedValues()
                                .lookUpHeld(mirror, now, change.update(), held.formerKeys(), false));
                break;
            }
            hasLookedUp = false;
            passedCommit = held.remove().commit();
            passedHeld++;
            if (!change.isPartial()) {
                pass(table, change.transaction(), change.operation(), change.row(), change.row().length);
            } else if (!pass(table, change.transaction(), change.update(), held::formerKeys)) {
                throw new StartOver("an updated row was not in its copy");
            }
            bytes += change.row().length;
        }
        isRemoving &= held.size() > 0 || !removals.isEmpty();
        return Outcome.WORKED;
    }

    private boolean isRemovalDue() {
        return !removals.isEmpty() && removals.element().after() == passedHeld;
    }

    /**
     * @param recentFrom the first transaction whose rows may have keys that {@link #touched} does not know
     * @param mayGoOn whether a further sweep can follow this one
     */
    private record Reading(
            MirroredTable table, OptionalLong recentFrom, boolean onlyRecent, boolean recordsKeys, boolean mayGoOn) {}

    private void fill(Reading reading, OwnerSession.Visit visit, Piece piece, boolean isLast) {
        MirroredTable table = reading.table();
        OptionalLong recentFrom = reading.recentFrom();
        boolean records = reading.recordsKeys() && (!isLast || reading.mayGoOn());
        var reader = new SourceTableReader(table);
        var rowKey = new RowKey(table.schema());
        GivenKeys.Recorder recorder = given.new Recorder(piece.number);
        IntStream.Builder hashes = IntStream.builder();
        Consumer<RowWriter> collect = row -> {
            ByteOutput bytes = rowKey.of(row.buffer(), 0);
            hashes.add(RowKey.hash(bytes));
            if (records) {
                recorder.add(bytes);
            }
            piece.add(row);
        };
        String pages = piece.range.condition();
        if (recentFrom.isEmpty()) {
            reader.read(visit, pages, collect);
        } else {
            String recent = VisibleTransactions.writtenBy(
                    recentFrom.getAsLong(), visit.snapshot().firstUnstarted() - recentFrom.getAsLong());
            if (!reading.onlyRecent()) {
                reader.read(visit, "%s AND NOT %s".formatted(pages, recent), collect);
            }
            piece.firstRecent = piece.rows();
            reader.read(visit, "%s AND %s".formatted(pages, recent), collect);
        }
        piece.hashes = hashes.build().toArray();
        if (records) {
            recorder.flush();
        }
    }

    @Override
    CopyProgress progress() {
        OptionalLong waiting = held.size() > 0 ? OptionalLong.of(held.peek().commit()) : OptionalLong.empty();
        return progress(
                !isRemoving && !waiting.equals(OptionalLong.of(passedCommit)),
                horizon(),
                waiting,
                owedRows > 0 || owesUnknownRows);
    }

    /** Too early a horizon only costs time. */
    private long horizon() {
        long earlier = earlierHorizon.orElse(Long.MAX_VALUE);
        if (surveyed == null) {
            return earlierHorizon.isEmpty()
                    ? 0
                    : earlier - (oldestWriter.isEmpty() ? 0 : Math.max(0, (int) earlier - oldestWriter.getAsInt()));
        }
        long oldest = oldestWriter.isEmpty() ? Long.MAX_VALUE : surveyed.widen(oldestWriter.getAsInt());
        return Math.min(Math.min(earlier, oldest), surveyed.oldestRunning());
    }

    @Override
    public void close() {
        closed = true;
        try (held;
                lookup;
                given) {
            pause();
        }
    }
}
