package io.tidewater.executor.aggregate;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Loans;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.List;

/**
 * The state of a count, a sum or an average for each of some groups. It is exact, so rows may be added in any order and be
 * subtracted again, and states may be merged, with no trace in the results. Its memory is charged to the {@link Work}.
 */
public abstract sealed class Totals permits Counts, NumberSums, FloatSums, IntervalSums {
    final SqlType type;
    final int groups;

    Totals(SqlType type, int groups) {
        this.type = type;
        this.groups = groups;
    }

    /** Whoever adds rows must apply the call's FILTER and DISTINCT. */
    public static boolean canKeep(Aggregate call) {
        return switch (call.function()) {
            case COUNT, SUM, NUMERIC_SUM, INTERVAL_SUM -> true;
            case FLOAT_SUM, FLOAT_AVG -> !call.takesFloatsInTurn();
            default -> false;
        };
    }

    /** Of so many groups without rows. */
    public static Totals of(Aggregate call, int groups) {
        return switch (call.function()) {
            case COUNT -> new Counts(groups);
            case SUM, NUMERIC_SUM -> new NumberSums(call.type(), groups);
            case INTERVAL_SUM -> new IntervalSums(groups);
            case FLOAT_SUM -> new FloatSums(call.type(), groups, false);
            case FLOAT_AVG -> new FloatSums(call.type(), groups, true);
            default -> throw new IllegalArgumentException("No total: " + call.function());
        };
    }

    public final void add(List<Vector> arguments, int[] groupOfRow) {
        add(arguments, new BatchGroups(groupOfRow, groups));
    }

    void add(List<Vector> arguments, BatchGroups batch) {
        for (int row = 0; row < batch.size; row++) {
            change(batch.ofRows[row], arguments, row, 1);
        }
    }

    /** Of rows that are added too, before the results are read. */
    public final void subtract(List<Vector> arguments, int[] groupOfRow) {
        for (int row = 0; row < groupOfRow.length; row++) {
            change(groupOfRow[row], arguments, row, -1);
        }
    }

    /** Adds one row if the sign is 1, and subtracts it if that is -1. */
    public abstract void change(int group, List<Vector> arguments, int row, int sign);

    /**
     * Adds the rows of another state of the same call, which stays as it is.
     *
     * @param groupOf for each of the other's groups, the one here. Groups without rows may be missing at the end.
     */
    public abstract void merge(Totals other, int[] groupOf);

    /** Its first so many groups. */
    public abstract void writeTo(ByteOutput out, int count);

    /** Gives a state without rows the groups that were written. It must have room for them. */
    public abstract void readFrom(ByteInput in);

    public abstract void appendResult(int group, Appender results);

    public final Vector results() {
        return results(groups);
    }

    /** Of the first so many groups. */
    Vector results(int count) {
        var results = Appender.of(type, count);
        for (int group = 0; group < count; group++) {
            appendResult(group, results);
        }
        return results.vector();
    }

    final long[] longForEachGroup() {
        Work.charge((long) Long.BYTES * groups);
        return Loans.zeroLongs(groups);
    }

    static void mergeLongs(long[] from, long[] into, int[] groupOf) {
        for (int group = 0; group < Math.min(from.length, groupOf.length); group++) {
            into[groupOf[group]] += from[group];
        }
    }
}
