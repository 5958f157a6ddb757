package io.tidewater.postgres.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.read.Leaf;
import io.tidewater.postgres.read.OwnerSession;
import io.tidewater.postgres.read.PageRange;
import io.tidewater.postgres.read.SourceTableReader;
import io.tidewater.postgres.read.Standby;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.postgres.schema.SourceTable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a table's pages. It surveys the table, has pieces read ahead, and gives them out in order, each once
 * the stream has brought every commit that its snapshot sees.
 *
 * <p>All pieces come from one server. A standby can show a commit before the primary does, so a change of server takes a
 * new survey, which waits for the table's writers.
 */
final class PageSweep implements AutoCloseable {
    private static final Duration LOCK_PATIENCE = Duration.ofMillis(200);

    /** Giving up would lose the snapshot, and with it all that was read. */
    private static final Duration SHARED_LOCK_PATIENCE = Duration.ofSeconds(30);

    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);

    /** Fills a piece, on a reader's thread. */
    interface Filler {
        void fill(OwnerSession.Visit visit, Piece piece, boolean isLast);
    }

    /** The first page that has not been given out. */
    record Place(long leaf, long file, long page) {
        static final Place START = new Place(0, 0, 0);

        static Place after(PageRange range) {
            return new Place(range.leaf().oid(), range.leaf().file(), range.end());
        }

        /** Past all its pages, whichever file it has. */
        static Place after(long leaf) {
            return new Place(leaf, 0, Long.MAX_VALUE);
        }

        boolean hasMovedIn(Leaf other) {
            return other.oid() == leaf && other.file() != file && !equals(after(leaf));
        }

        long firstPageOf(Leaf other) {
            return other.oid() > leaf ? 0 : other.oid() < leaf ? other.pages() : Math.min(page, other.pages());
        }
    }

    private final CopyResources resources;
    private final Optional<Duration> queuePatience;
    private final Surveyor surveyor;
    private final CompletableFuture<Surveyor.Survey> survey;
    private final Deque<CompletableFuture<Piece>> ahead = new ArrayDeque<>();
    private final long pagesPerPiece;
    private final SourceTable table;
    private final Set<Long> only;
    private final Place start;
    private final boolean oneSnapshot;
    private final boolean mayUseStandby;
    private @Nullable Iterator<PageRange> ranges;
    private long pages;
    private long pagesLeft;
    private long renewedNanos;
    private volatile boolean closed;

    /** @param oneSnapshot whether all pieces are read at the survey's snapshot, which then lasts as long */
    PageSweep(CopyResources resources, SourceTable table, Place start, long pagesPerPiece, boolean oneSnapshot) {
        this(resources, table, Set.of(), start, pagesPerPiece, oneSnapshot);
    }

    /** @param only the leaves to read, or none for all */
    PageSweep(
            CopyResources resources,
            SourceTable table,
            Set<Long> only,
            Place start,
            long pagesPerPiece,
            boolean oneSnapshot) {
        this.only = only;
        this.oneSnapshot = oneSnapshot;
        this.mayUseStandby = !resources.onPrimary.contains(table.oid());
        this.resources = resources;
        this.renewedNanos = resources.environment.nanoTime();
        this.table = table;
        this.start = start;
        this.pagesPerPiece = pagesPerPiece;
        this.queuePatience = resources.turns.patienceFor(table.oid());
        this.surveyor = queuePatience.isPresent() ? resources.turns.surveyor : resources.surveyor;
        this.survey = surveyor.survey(
                table, new Surveyor.Terms(oneSnapshot, mayUseStandby, queuePatience.orElse(LOCK_PATIENCE)));
        var _ = survey.thenRun(resources.requests::tick);
    }

    /** Empty while it waits for the table's writers. Like the other methods, it throws what the background threw. */
    Optional<VisibleTransactions> surveyed() {
        return surveyed(Long.MAX_VALUE);
    }

    /** Also empty while the stream may yet bring the truncation that explains a new file. */
    Optional<VisibleTransactions> surveyed(long streamedThrough) {
        if (!survey.isDone()) {
            return Optional.empty();
        }
        Surveyor.Survey found = resultOf(survey);
        if (!closed && resources.environment.nanoTime() - renewedNanos > RENEWAL_INTERVAL.toNanos()) {
            renewedNanos = resources.environment.nanoTime();
            found.shared().ifPresent(surveyor::renew); // So a capture that stands still lets go of it.
        }
        if (ranges == null) {
            List<Leaf> leaves = found.leaves().stream()
                    .filter(leaf -> only.isEmpty() || only.contains(leaf.oid()))
                    .toList();
            if (leaves.stream().anyMatch(start::hasMovedIn)) {
                if (streamedThrough < found.snapshot().endOfLog()) {
                    return Optional.empty();
                }
                throw new TableCopy.StartOver("its rows have moved since its copy began");
            }
            pages = leaves.stream().mapToLong(Leaf::pages).sum();
            pagesLeft = leaves.stream()
                    .mapToLong(leaf -> leaf.pages() - start.firstPageOf(leaf))
                    .sum();
            ranges = Iterators.concat(Iterators.transform(
                    leaves.iterator(), leaf -> leaf.ranges(start.firstPageOf(leaf), pagesPerPiece)));
        }
        return Optional.of(found.snapshot());
    }

    /** Starts reading pieces until so many are ahead. */
    void readAhead(int pieces, IntSupplier numbers, Filler filler) {
        while (ranges != null && ranges.hasNext() && ahead.size() < pieces) {
            PageRange range = ranges.next();
            boolean isLast = !ranges.hasNext();
            int number = numbers.getAsInt();
            Optional<String> shared = survey.join().shared().map(Surveyor.Shared::name);
            // Labels and names are printed as they are now, whatever the snapshot, so their notices must come first.
            boolean isSpelled = !table.spellings().isEmpty();
            var begun = new AtomicReference<Piece>();
            CompletableFuture<Piece> read = visit(range.leaf(), shared, visit -> {
                SourceTableReader.requireFit(visit, table, range.leaf(), range.condition(), resources.rowLimit);
                var piece = new Piece(
                        number,
                        range,
                        shared.isPresent() ? survey.join().snapshot() : visit.snapshot(),
                        resources.newFile());
                begun.set(piece);
                filler.fill(visit, piece, isLast);
                if (isSpelled) {
                    piece.due = visit.endOfLog();
                }
                return piece;
            });
            var _ = read.exceptionally(_ -> {
                Optional.ofNullable(begun.get()).ifPresent(Piece::close);
                return null;
            });
            if (shared.isEmpty() || isSpelled) {
                var _ = read.thenRun(resources.requests::tick);
            }
            ahead.add(read);
        }
    }

    private CompletableFuture<Piece> visit(
            Leaf leaf, Optional<String> shared, Function<OwnerSession.Visit, Piece> work) {
        Duration first = shared.isPresent() ? SHARED_LOCK_PATIENCE : LOCK_PATIENCE;
        Optional<Standby> standby = survey.join().standby();
        return resources
                .readers
                .submit(standby, () -> closed, session -> {
                    standby.ifPresent(
                            it -> it.awaitReplay(survey.join().snapshot().endOfLog()));
                    return session.visit(leaf, shared, first, work);
                })
                .exceptionallyCompose(failure -> queuePatience
                        .filter(_ -> failure.getCause() instanceof DatabaseException e && e.isLockFailure())
                        .map(patience -> resources.turns.readers.submit(
                                standby, () -> closed, session -> session.visit(leaf, shared, patience, work)))
                        .orElseGet(() -> CompletableFuture.failedFuture(failure)));
    }

    /** The next piece, if its time has come. */
    @Nullable
    Piece poll(long streamedThrough) {
        if (ahead.isEmpty() || !ahead.element().isDone()) {
            return null;
        }
        Piece piece = resultOf(ahead.element());
        if (paced(streamedThrough) < piece.due
                || (piece.rows() > 0 && !resources.rowsPerSecond.tryAcquire(piece.rows()))) {
            return null;
        }
        pagesLeft -= piece.range.pages();
        return ahead.remove().join();
    }

    boolean isOver(long streamedThrough) {
        return ranges != null
                && !ranges.hasNext()
                && ahead.isEmpty()
                && paced(streamedThrough) >= survey.join().snapshot().endOfLog();
    }

    private long paced(long streamedThrough) {
        return pages <= pagesPerPiece ? Math.min(streamedThrough, resources.pacedThrough) : streamedThrough;
    }

    /** Whether it has much left to read from the primary, though a standby would serve. */
    boolean shouldMoveToStandby() {
        return mayUseStandby
                && !oneSnapshot
                && ranges != null
                && ranges.hasNext()
                && survey.join().standby().isEmpty()
                && resources.standbys.atHand().isPresent();
    }

    boolean hasOneSnapshot() {
        return oneSnapshot;
    }

    int piecesAhead() {
        return ahead.size();
    }

    /** Empty until it has been {@link #surveyed}. */
    OptionalLong pagesLeft() {
        return ranges == null ? OptionalLong.empty() : OptionalLong.of(pagesLeft);
    }

    long percent() {
        return 100 * (pages - pagesLeft) / Math.max(1, pages);
    }

    /** Waits for a task, and throws what it threw. */
    @CanIgnoreReturnValue
    static <T> T resultOf(CompletableFuture<T> task) {
        try {
            return task.join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw e;
        }
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        survey.cancel(false);
        if (survey.state() == Future.State.SUCCESS) {
            surveyor.release(survey.join());
        }
        for (CompletableFuture<Piece> read : ahead) {
            var _ = read.thenAccept(Piece::close);
        }
        if (!ahead.stream().allMatch(Future::isDone)) {
            resources.readers.endAbandoned();
            resources.turns.readers.endAbandoned();
        }
    }
}
