package io.tidewater.query.route;

import com.google.common.math.LongMath;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.executor.operator.Streams;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which of a query's scans Java takes block by block, and whether it can then answer one that it could not hold. */
final class StreamChoice {
    /** Fewer rows are not worth a look at the plan. */
    private static final int FEW_ROWS = 512;

    /** The most rows that are streamed, in units of {@code query.java_rows}. */
    private static final int MOST_STREAMED = 256;

    /** The same for the sides that they are joined to, which cost little more than their index. */
    private static final int MOST_HELD = 4;

    /** A held side with so many times the streamed rows takes longer to index than they take to join. */
    private static final int LARGE_SIDE = 16;

    /** More rows take one thread over a quarter of a second. */
    private static final long HEAVY_ROWS = 16_000_000;

    /** A row that is held costs about as much as so many that are streamed. */
    private static final int STREAMED_PER_HELD = 4;

    /**
     * How a run would go. The rows are those that its scans expect.
     *
     * @param heldRows those that streamed ones are joined to
     * @param readRows those that both kinds are found among
     * @param otherRows those that no streamed step reads. They are endless if a scan sweeps.
     * @param isAllowed whether Java takes it however many its rows are in all
     * @param isHeavy whether it then belongs in the heavy lane, where few read the store at once
     */
    record Choice(
            Streams streams,
            long streamedRows,
            long heldRows,
            long readRows,
            long otherRows,
            boolean isAllowed,
            boolean isHeavy) {
        /** In rows that are held. */
        long cost() {
            return LongMath.saturatedAdd(streamedRows / STREAMED_PER_HELD, LongMath.saturatedAdd(heldRows, otherRows));
        }

        /** Those that one thread must work on while free ones wait. The usual side of a join costs too little to count. */
        long serialRows() {
            return LongMath.saturatedAdd(otherRows, heldRows > LARGE_SIDE * streamedRows ? heldRows : 0);
        }

        /** The most rows of any one step. */
        long limit(long maxRows) {
            return isAllowed ? LongMath.saturatedMultiply(MOST_HELD, maxRows) : maxRows;
        }
    }

    private StreamChoice() {}

    /** Null if it has nothing to stream. */
    static @Nullable Choice of(CompiledQuery compiled, BoundQuery query, long maxRows) {
        List<Scan> scans = query.scans();
        long all = JavaRuns.expectedRows(compiled, query);
        Streams streams = all < FEW_ROWS
                ? null
                : compiled.streams(scans::get, scan -> scan.estimatedRows() >= FEW_ROWS && !scan.awaitsIndex());
        if (streams == null || streams.isEmpty()) {
            return null;
        }
        long streamed = 0;
        long held = 0;
        long others = 0;
        long read = 0;
        boolean sweeps = false;
        for (int index = 0; index < scans.size(); index++) {
            Scan scan = scans.get(index);
            if (!streams.covers(index)) {
                others = LongMath.saturatedAdd(others, JavaRuns.expectedRows(compiled, query, index));
                continue;
            } else if (streams.contains(index)) {
                streamed += scan.estimatedRows();
            } else {
                held += scan.estimatedRows();
            }
            read += rowsToRead(scan);
            sweeps |= all == Long.MAX_VALUE && scan.sweeps();
        }
        boolean allowed = all > maxRows
                && others <= maxRows
                && held / MOST_HELD <= maxRows
                && streamed / MOST_STREAMED <= maxRows
                && scans.stream().noneMatch(Scan::awaitsIndex);
        return new Choice(streams, streamed, held, read, others, allowed, allowed && (sweeps || read > HEAVY_ROWS));
    }

    private static long rowsToRead(Scan scan) {
        ScanCounts counts = scan.counts();
        return scan.isExact() ? scan.estimatedRows() : counts.rows() - counts.rowsSkipped();
    }
}
