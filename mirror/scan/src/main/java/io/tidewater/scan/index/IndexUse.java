package io.tidewater.scan.index;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.page.BoundsOfPages;
import io.tidewater.table.page.Directory;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableIndex;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts how many passes over one index by tenant have read each column, and how far back. It knows no tenant. */
final class IndexUse {
    static final int AGES = 8;

    /** Stands for whichever columns a pass has read. */
    static final int ANY_COLUMN = -1;

    /** So many passes are taken to have read everything, so that the first few real ones decide little. */
    private static final int PRESUMED_PASSES = 4;

    /**
     * Gives pages their ages, by the range that an index has in its order column. The last age has the older half of that, the one
     * before it the next quarter, and so on. A page is as young as its newest entry, and is of the last age if it has no bounds.
     */
    record Scale(int columnId, long least, long greatest) {
        static final Scale NONE = new Scale(ANY_COLUMN, 0, 0);

        static Scale of(TableSchema table, TableIndex index) {
            Column order = index.definition().orderColumnId().stream()
                    .boxed()
                    .flatMap(id -> table.column(id).stream())
                    .findAny()
                    .orElse(null);
            if (order == null) {
                return NONE;
            }
            long least = Long.MAX_VALUE;
            long greatest = Long.MIN_VALUE;
            for (IndexRun run : index.runs().values()) {
                for (DataFile part : run.parts()) {
                    ColumnStats stats = part.stats(order);
                    if (stats.min() instanceof Value.OfLong(long min)
                            && stats.max() instanceof Value.OfLong(long max)) {
                        least = Math.min(least, min);
                        greatest = Math.max(greatest, max);
                    }
                }
            }
            return new Scale(order.id(), least, greatest);
        }

        int ageOf(Directory directory, int page) {
            BoundsOfPages.Integers bounds = directory.integerBounds(columnId);
            if (bounds == null || least >= greatest) {
                return AGES - 1;
            }
            double back = Math.max(0, (double) greatest - (double) bounds.greatest(page))
                    / ((double) greatest - (double) least);
            return Math.clamp(AGES + Math.getExponent(back), 0, AGES - 1);
        }
    }

    /** By column and age, the passes that have read a page as old or older. */
    private final Map<Integer, long[]> reached = new TreeMap<>();

    private volatile Scale scale = Scale.NONE;

    Scale scale() {
        return scale;
    }

    void rescale(Scale now) {
        scale = now;
    }

    /** @param before the oldest age that the same pass had reached, or -1 */
    synchronized void note(List<Column> columns, int before, int age) {
        for (int i = -1; i < columns.size(); i++) {
            long[] passes =
                    reached.computeIfAbsent(i < 0 ? ANY_COLUMN : columns.get(i).id(), _ -> new long[AGES]);
            for (int older = before + 1; older <= age; older++) {
                passes[older]++;
            }
        }
    }

    synchronized long passes() {
        return PRESUMED_PASSES + reached.getOrDefault(ANY_COLUMN, new long[1])[0];
    }

    synchronized void halve() {
        reached.values().forEach(passes -> Arrays.setAll(passes, age -> passes[age] / 2));
    }

    /**
     * For each age, the passes that keeping it spares a wait, divided by its share of the range. A pass is spared only if all that it
     * reads is kept. So an age counts together with the next ones where that makes more of it, and is never worth less than those.
     */
    synchronized double[] worth(int columnId) {
        long[] passes = reached.getOrDefault(columnId, new long[AGES]);
        double[] worth = new double[AGES];
        for (int first = 0, end = AGES; first < AGES; first = end) {
            double best = -1;
            for (int to = first + 1; to <= AGES; to++) {
                long spared = passes[first] + (to < AGES ? -passes[to] : PRESUMED_PASSES);
                double slope = (double) spared / (shareBelow(to) - shareBelow(first));
                if (slope >= best) {
                    best = slope;
                    end = to;
                }
            }
            Arrays.fill(worth, first, end, best);
        }
        return worth;
    }

    private static double shareBelow(int age) {
        return age == 0 ? 0 : Math.scalb(1.0, age - AGES);
    }

    synchronized void writeTo(ByteOutput out) {
        out.writeList(reached.entrySet(), column -> {
            out.writeZigZag(column.getKey());
            Arrays.stream(column.getValue()).forEach(out::writeVarLong);
        });
    }

    /** Adds what it reads to what it has. */
    synchronized void readFrom(ByteInput in) {
        for (int columns = in.readVarInt(); columns > 0; columns--) {
            long[] passes = reached.computeIfAbsent((int) in.readZigZag(), _ -> new long[AGES]);
            Arrays.setAll(passes, age -> passes[age] + in.readVarLong());
        }
    }
}
