package io.tidewater.table.history;

import static io.tidewater.table.history.HistoryColumns.joined;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyIntersection;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.key.Keys;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.RowPicks;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Gives stored rows their spans. A version ends at the next change of its key, or at the next truncation. One that its own
 * commit replaced was never seen by anybody, and has no span. Any thread may use it.
 */
public final class Endings {
    /** One row group of a segment of rewrites. It is read only when asked. */
    public interface Changes {
        KeyRange range();

        Keys keys();

        /** The {@link HistoryColumns#OF_CHANGE} of some rows, which ascend. */
        RowBlock take(int[] rows);
    }

    /** @param columns the {@link HistoryColumns#ALL} of every row, right only for those that {@code rows} lists as versions */
    public record Spans(int[] rows, RowBlock columns) {}

    /** If one commit changes a row in several ways, the last of these names the end. */
    private enum Cause {
        UPDATE,
        DELETE,
        TRUNCATE,
        GAP
    }

    private static final BytesVector CAUSES = BytesVector.of("update", "delete", "truncate", "gap");
    private static final long OPEN = Long.MAX_VALUE;

    private final List<Changes> changes;
    private final List<Truncation> truncations;
    private final List<HistoryGap> gaps;
    private final long through;

    /**
     * @param groups lists the row groups of a segment
     * @param through later changes have not happened
     */
    public Endings(
            List<Step> enders, Function<List<Segment>, List<Changes>> groups, List<HistoryGap> gaps, long through) {
        changes = groups.apply(Lists.newArrayList(Iterables.filter(enders, Segment.class)));
        truncations = Lists.newArrayList(Iterables.filter(enders, Truncation.class));
        this.gaps = gaps;
        this.through = through;
    }

    /**
     * @param keys of the rows, in any order. They are not asked for if no segment can end a row.
     * @param stored their {@link HistoryColumns#OF_CHANGE}
     */
    public Spans of(Supplier<Keys> keys, RowBlock stored) {
        var rows = new Rows(stored);
        if (!changes.isEmpty()) {
            Keys given = keys.get();
            int[] order = KeyOrder.sort(given);
            Keys sorted = given.take(order);
            for (Changes group : changes) {
                if (sorted.anyIn(group.range())) {
                    rows.endBy(group, sorted, order);
                }
            }
        }
        truncations.forEach(rows::endBy);
        return rows.spans();
    }

    /**
     * The versions among rows that have all left their table, sorted by key and with the {@link HistoryColumns#ALL}.
     *
     * @param rows of some columns, and then the {@link HistoryColumns#OF_CHANGE}
     */
    public RowPicks ended(KeyEncoding encoding, RowBlock rows) {
        int width = rows.columns().size() - HistoryColumns.OF_CHANGE.size();
        Keys keys = encoding.keys(rows);
        Spans spans = of(
                () -> keys,
                new RowBlock(rows.columns().subList(width, rows.columns().size())));
        // A row that nothing has ended was replaced at its own position.
        ColumnVector ends = spans.columns.column(HistoryColumns.ALL.indexOf(HistoryColumns.TO_POSITION));
        int[] versions =
                Arrays.stream(spans.rows).filter(row -> !ends.isNull(row)).toArray();
        RowPicks picks = RowPicks.of(new RowBlock(joined(rows.columns().subList(0, width), spans.columns.columns())))
                .take(versions);
        return versions.length == 0 ? picks : picks.take(KeyOrder.sort(keys.take(versions)));
    }

    public boolean needsKeys() {
        return !changes.isEmpty();
    }

    private static long[] numbers(RowBlock block, Column column) {
        return ((LongVector) block.column(HistoryColumns.OF_CHANGE.indexOf(column))).values();
    }

    private static boolean isDelete(RowBlock block, int row) {
        var operations = (BytesVector) block.columns().getLast();
        return !operations.isNull(row) && ChangeColumns.operation(operations, row) == Operation.DELETE;
    }

    private final class Rows {
        private final RowBlock stored;
        private final long[] from;
        private final long[] sequence;
        private final long[] to;
        private final long[] toTime;
        private final int[] cause;

        Rows(RowBlock stored) {
            this.stored = stored;
            from = numbers(stored, HistoryColumns.FROM_POSITION);
            sequence = numbers(stored, HistoryColumns.SEQUENCE);
            to = new long[stored.size()];
            toTime = new long[to.length];
            cause = new int[to.length];
            Arrays.fill(to, OPEN);
        }

        void endBy(Changes group, Keys sorted, int[] order) {
            Keys later = group.keys();
            // Each match is a row, and where its key's changes start and end among those that are taken.
            ImmutableIntArray.Builder matches = ImmutableIntArray.builder();
            ImmutableIntArray.Builder taken = ImmutableIntArray.builder();
            int[] run = {-1, 0, 0};
            KeyIntersection.forEachMatch(sorted, later, (row, probe) -> {
                if (probe != run[0]) {
                    run[0] = probe;
                    run[1] = run[2];
                    for (int next = probe; next < later.size() && later.compare(next, later, probe) == 0; next++) {
                        taken.add(next);
                        run[2]++;
                    }
                }
                matches.add(order[row]).add(run[1]).add(run[2]);
            });
            if (run[0] >= 0) {
                endBy(group.take(taken.build().toArray()), matches.build());
            }
        }

        private void endBy(RowBlock later, ImmutableIntArray matches) {
            long[] positions = numbers(later, HistoryColumns.FROM_POSITION);
            long[] sequences = numbers(later, HistoryColumns.SEQUENCE);
            long[] times = numbers(later, HistoryColumns.FROM_TIME);
            for (int match = 0; match < matches.length(); match += 3) {
                int row = matches.get(match);
                int first = matches.get(match + 1);
                int end = matches.get(match + 2);
                for (int high = end; first < high; ) {
                    int middle = (first + high) >>> 1;
                    if (precedes(row, positions[middle], sequences[middle])) {
                        high = middle;
                    } else {
                        first = middle + 1;
                    }
                }
                for (int next = first;
                        next < end && positions[next] == positions[first] && to[row] > from[row];
                        next++) {
                    end(row, positions[next], times[next], isDelete(later, next) ? Cause.DELETE : Cause.UPDATE);
                }
            }
        }

        void endBy(Truncation truncation) {
            Commit commit = truncation.commit();
            for (int row = 0; row < to.length; row++) {
                if (precedes(row, commit.position().value(), truncation.sequence())) {
                    end(row, commit.position().value(), commit.timeMicros(), Cause.TRUNCATE);
                }
            }
        }

        private boolean precedes(int row, long position, long laterSequence) {
            return from[row] < position || (from[row] == position && sequence[row] < laterSequence);
        }

        private void end(int row, long position, long time, Cause how) {
            if (position <= through && (position < to[row] || (position == to[row] && how.ordinal() > cause[row]))) {
                to[row] = position;
                toTime[row] = time;
                cause[row] = how.ordinal();
            }
        }

        /** What changed within a gap reached the mirror late or not at all, so a span is cut back to where it is sure. */
        Spans spans() {
            long[] since = from.clone();
            long[] sinceTime = numbers(stored, HistoryColumns.FROM_TIME).clone();
            long[] open = Bits.allocate(to.length);
            int[] versions = new int[to.length];
            int count = 0;
            for (int row = 0; row < to.length; row++) {
                HistoryGap begun = lastGapFrom(from[row]);
                if (begun.contains(from[row])) {
                    since[row] = begun.end().position();
                    sinceTime[row] = begun.end().latest();
                }
                HistoryGap ended = to[row] == OPEN ? null : lastGapFrom(to[row]);
                if (ended != null && to[row] <= ended.end().position()) {
                    end(row, ended.first().position(), Math.max(ended.first().earliest(), sinceTime[row]), Cause.GAP);
                }
                if (since[row] < to[row] && since[row] <= through && !isDelete(stored, row)) {
                    versions[count++] = row;
                }
                if (to[row] == OPEN) {
                    Bits.set(open, row);
                    to[row] = 0;
                }
            }
            long[] nulls = Bits.count(open) == 0 ? null : open;
            return new Spans(
                    Arrays.copyOf(versions, count),
                    RowBlock.of(
                            LongVector.of(since),
                            new LongVector(to, nulls),
                            LongVector.of(sinceTime),
                            new LongVector(toTime, nulls),
                            new BytesVector(CAUSES.data(), CAUSES.offsets(), cause, nulls)));
        }

        private HistoryGap lastGapFrom(long position) {
            int low = 0;
            for (int high = gaps.size() - 1; low < high; ) {
                int middle = (low + high + 1) >>> 1;
                if (gaps.get(middle).first().position() <= position) {
                    low = middle;
                } else {
                    high = middle - 1;
                }
            }
            return gaps.get(low);
        }
    }
}
