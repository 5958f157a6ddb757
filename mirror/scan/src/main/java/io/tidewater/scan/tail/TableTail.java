package io.tidewater.scan.tail;

import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import io.tidewater.scan.view.TablesAtBatch;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.Span;
import io.tidewater.table.state.TableIndex;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one table's {@link Tail}. Each batch is added once, by whoever needs it first, which is normally the node's follower.
 *
 * <p>It starts again from a snapshot's version if it has missed batches, or holds the wrong columns. It skips a truncation, and
 * what does not fit, so that it serves again once apply has passed those.
 */
final class TableTail {
    /** Statements begin on a version for a while after the next has come. */
    private static final long GRACE_NANOS = Duration.ofSeconds(5).toNanos();

    /** A file that has no run after so long may never get one. */
    private static final long LONGEST_WAIT_FOR_RUNS_NANOS =
            Duration.ofMinutes(1).toNanos();

    private static final int SEGMENTS_AHEAD = 64;

    /** @param needed the batch after which the windows of that time began */
    private record Mark(long nanos, long applied, long needed) {}

    private final int tableId;
    private final Tails all;
    private final TableCaches caches;
    private final Turn turn = new Turn();

    private final AtomicLong neededAfter = new AtomicLong(Long.MAX_VALUE);
    private final Deque<Mark> marks = new ArrayDeque<>();
    private volatile @Nullable Tail tail;
    private @Nullable TailWriter writer;

    /** It has dropped the changes up to this batch on purpose, and does not read them again. */
    private volatile long floor;

    private long bytes;
    private boolean released;

    TableTail(int tableId, Tails all, TableCaches caches) {
        this.tableId = tableId;
        this.all = all;
        this.caches = caches;
    }

    /** One that serves the index and reaches the tables' batch, if there can be one. It may wait for the store. */
    @Nullable
    Tail reaching(TablesAtBatch tables, IndexDefinition index) {
        TableSchema schema = tables.parts(tableId).table().schema();
        long applied = tables.applied().batch().value();
        if (applied < floor) {
            return null;
        }
        BooleanSupplier serves = () -> {
            Tail now = tail;
            return now != null
                    && now.through() >= tables.batch()
                    && now.after() <= applied
                    && now.layout().serves(schema, index);
        };
        if (!serves.getAsBoolean()) {

            turn.takeForQuery(caches.storage().environment(), serves, () -> extend(tables, index));
        }
        Tail known = tail;
        return known != null && known.layout().serves(schema, index) ? known : null;
    }

    void noteUse(TailWindow window) {
        neededAfter.accumulateAndGet(window.neededAfter(), Math::min);
    }

    void follow(TablesAtBatch head) {
        Tail known = tail;
        if (known != null && known.through() < head.batch()) {
            turn.take(caches.storage().environment(), () -> extend(head, null));
        }
    }

    private void extend(TablesAtBatch tables, @Nullable IndexDefinition index) {
        TableParts parts = tables.parts(tableId);
        TableSchema schema = parts.table().schema();
        long applied = tables.applied().batch().value();
        TailWriter open = writer;
        boolean fits = open != null && open.layout().fits(schema);
        if (open != null && !fits && tables.batch() <= open.through()) {
            // The snapshot is from before the columns changed.
            return;
        }
        if (open == null
                || !fits
                || (index != null && !open.layout().serves(schema, index))
                || open.after() > Math.max(applied, floor)
                || !continues(open, tables)) {
            open = new TailWriter(
                    TailLayout.of(schema, indexesOf(parts)),
                    applied,
                    id -> caches.runPages().stringsOf(tableId, id));
            writer = open;
        }
        try {
            appendSpans(open, tables, caches.view(parts.table()));
        } finally {
            publish(open);
        }
    }

    private List<IndexDefinition> indexesOf(TableParts parts) {
        return parts.version().stream()
                .flatMap(table -> table.indexes().values().stream())
                .map(TableIndex::definition)
                .filter(index -> TailLayout.suits(parts.table().schema(), index))
                .toList();
    }

    /** False if its next batch has been compacted together with earlier ones, or applied. */
    private static boolean continues(TailWriter open, TablesAtBatch tables) {
        for (Span span : tables.spans()) {
            if (span.end().batch().value() > open.through()) {
                return open.expects(
                        span.firstBatch().value() - 1, span.end().batch().value());
            }
        }
        return open.through() >= tables.batch();
    }

    private void appendSpans(TailWriter open, TablesAtBatch tables, TableView view) {
        List<Piece.Batches> batches = new ArrayList<>();
        List<List<Part.Pending>> segments = new ArrayList<>();
        long position = tables.applied().position().value();
        for (Span span : tables.spans()) {
            long through = span.end().batch().value();
            List<Step> steps = through > open.through() ? span.steps(tableId) : List.of();
            if (through <= floor || !steps.stream().allMatch(Segment.class::isInstance)) {
                floor = Math.max(floor, through);
                if (through > open.through()) {
                    open.dropThrough(through);
                    batches.clear();
                    segments.clear();
                }
            } else if (through > open.through()) {
                long first = steps.stream()
                        .mapToLong(step -> step.firstPosition().value())
                        .min()
                        .orElse(0);
                batches.add(new Piece.Batches(span.firstBatch().value() - 1, through, position, first));
                segments.add(
                        steps.stream().map(step -> partOf((Segment) step, span)).toList());
            }
            position = span.end().position().value();
        }
        for (int i = 0, ahead = 0; i < batches.size(); i++) {
            for (; ahead < Math.min(batches.size(), i + SEGMENTS_AHEAD); ahead++) {
                segments.get(ahead).forEach(view::readIndexAhead);
            }
            long before = open.after();
            open.append(batches.get(i), segments.get(i), view, all.roomFor(bytes));
            floor = open.after() > before ? Math.max(floor, open.after()) : floor;
            account(open.retainedBytes());
            Tail shown = tail;
            if (shown == null || open.through() >= shown.through()) {
                publish(open);
                turn.reportProgress();
            }
        }
    }

    private static Part.Pending partOf(Segment segment, Span span) {
        return new Part.Pending(
                segment, 0, span.end().batch().value(), span.end().position().value(), Part.Pending.UNCUT);
    }

    /** Drops the changes that no window has needed for a while. For one thread at a time. */
    void trim(long applied, long nanos) {
        marks.add(new Mark(nanos, applied, Math.min(applied, neededAfter.getAndSet(Long.MAX_VALUE))));
        long overdue = 0;
        while (nanos - marks.getFirst().nanos >= LONGEST_WAIT_FOR_RUNS_NANOS) {
            overdue = marks.removeFirst().applied;
        }
        long needed = 0;
        for (Mark mark : marks) {
            needed = nanos - mark.nanos >= GRACE_NANOS ? mark.needed : Math.min(needed, mark.needed);
        }
        long batch = Math.max(overdue, needed);
        if (batch > floor) {
            turn.take(caches.storage().environment(), () -> {
                TailWriter open = writer;
                if (open != null && batch <= open.through()) {
                    floor = Math.max(floor, batch);
                    open.dropThrough(batch);
                    publish(open);
                }
            });
        }
    }

    private synchronized void publish(TailWriter open) {
        tail = released ? null : open.tail();
        account(open.retainedBytes());
    }

    /** From now on it keeps nothing. */
    synchronized void release() {
        account(0);
        released = true;
        tail = null;
    }

    private synchronized void account(long now) {
        if (!released) {
            all.account(now - bytes);
            bytes = now;
        }
    }
}
