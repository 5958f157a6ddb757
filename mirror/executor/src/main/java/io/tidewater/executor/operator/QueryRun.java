package io.tidewater.executor.operator;

import io.tidewater.base.MemoryAccount;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.executor.expression.Evaluation;
import io.tidewater.executor.key.JoinIndex;
import io.tidewater.executor.key.Partners;
import io.tidewater.executor.vector.Vector;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** All that changes while a compiled query runs, on one thread. Each thread of a {@link StreamedScan} has another, for its blocks. */
final class QueryRun extends Evaluation {
    /** All steps together may handle so many times the rows that any one may. */
    private static final int STEPS = 16;

    /** And so many more for each row of a block. */
    private static final int STEPS_PER_BLOCK = 64;

    /** What a step costs even for no rows. */
    private static final int ROWS_PER_STEP = 32;

    /** What a run for blocks has beside that. */
    private static final class Blocks {
        final int scan;
        final HeldSides sides;
        final IdentityHashMap<Operator, SharedRows> held = new IdentityHashMap<>();
        final IdentityHashMap<JoinIndex, Function<List<Vector>, Partners>> probers = new IdentityHashMap<>();
        Batch current = new Batch(0, List.of());
        long nanos;
        long keptBytes;
        boolean areOver;

        Blocks(int scan, HeldSides sides) {
            this.scan = scan;
            this.sides = sides;
        }
    }

    private final List<Operand> operands;
    private final IntFunction<Scan> scans;
    private final long maxRows;
    private final @Nullable Object[] kept;
    private final long maxBytes = Work.heldBytes() + MemoryAccount.STATEMENTS.limitBytes() / 4;
    private final IdentityHashMap<Folding, Folding.Folded> streamed = new IdentityHashMap<>(0);
    private Runnable betweenSteps;
    private @Nullable Blocks blocks;
    private @Nullable Helpers helpers;
    private long scanned;
    private long handled;
    private boolean partedTies;

    QueryRun(
            Evaluator evaluator,
            List<Operand> operands,
            IntFunction<Scan> scans,
            long maxRows,
            Runnable betweenSteps,
            int places) {
        super(evaluator);
        this.operands = operands;
        this.scans = scans;
        this.maxRows = Math.min(maxRows, Integer.MAX_VALUE / STEPS);
        this.betweenSteps = betweenSteps;
        kept = new Object[places];
    }

    Operand operand(int column) {
        return operands.get(column);
    }

    void setHelpers(Helpers given) {
        helpers = given;
    }

    /** Null unless the run streams anything. */
    @Nullable
    Helpers helpers() {
        return helpers;
    }

    Scan scan(int index) {
        return scans.apply(index);
    }

    void stream(Folding step, Folding.Folded how) {
        streamed.put(step, how);
    }

    Folding.@Nullable Folded streamed(Folding step) {
        return streamed.get(step);
    }

    /** A run for the calling thread, in which a scan has only the rows that it is {@linkplain #feed fed}. */
    QueryRun forBlocks(int scan, HeldSides sides, Runnable betweenItsSteps) {
        var run = new QueryRun(evaluator(), operands, scans, maxRows, betweenItsSteps, 0);
        run.blocks = new Blocks(scan, sides);
        return run;
    }

    /** Makes it the run in which an outer join gives the rows to which no block has brought a partner. */
    QueryRun afterLastBlock() {
        blocks().areOver = true;
        return this;
    }

    boolean isAfterLastBlock() {
        return blocks().areOver;
    }

    /** The rows for which the streamed step runs. Only the query's own thread may read their columns. */
    RowSet outer() {
        return blocks == null ? RowSet.ONE_ROW : blocks.sides.outer();
    }

    /** The same for one block. */
    RowSet viewOfOuter() {
        return blocks == null ? RowSet.ONE_ROW : blocks.sides.viewOfOuter(this);
    }

    /** Whether it takes one of these scans block by block. */
    boolean streamsOneOf(Set<Integer> some) {
        return blocks != null && some.contains(blocks.scan);
    }

    boolean takesBlocks() {
        return blocks != null;
    }

    private Blocks blocks() {
        return Objects.requireNonNull(blocks);
    }

    int streamedScan() {
        return blocks().scan;
    }

    /** About how many rows all blocks have together. */
    long streamedRows() {
        return blocks().sides.streamedRows();
    }

    /** How long the scan took for the block. */
    long blockNanos() {
        return blocks().nanos;
    }

    void feed(Batch block, long scanNanos) {
        blocks().nanos = scanNanos;
        blocks().current = block;
        handled -= (long) STEPS_PER_BLOCK * (block.size() + ROWS_PER_STEP);
    }

    Batch block() {
        return blocks().current;
    }

    /** The rows of an uncorrelated step that does not read the streamed scan. */
    RowSet held(Operator step) {
        SharedRows rows = blocks().held.get(step);
        if (rows == null) {
            rows = blocks().sides.rowsOf(step, this);
            blocks().held.put(step, rows);
        }
        return rows.view(this);
    }

    /** What is made of all of some rows. If they are {@linkplain #held held}, that is done once for each key. */
    <T> T derived(RowSet rows, Object key, BiFunction<RowSet, QueryRun, T> maker) {
        SharedRows shared = rows.shared();
        return shared == null ? maker.apply(rows, this) : shared.derived(key, this, maker);
    }

    /** How many rows will probe an index of these, if so many do so now. */
    long lookups(RowSet indexed, int probing) {
        return indexed.shared() == null ? probing : streamedRows();
    }

    /** @param indexed the rows of which the index was {@link #derived} */
    Partners probe(JoinIndex index, RowSet indexed, List<Vector> keys) {
        return (indexed.shared() == null ? index.prober() : blocks().probers.computeIfAbsent(index, JoinIndex::prober))
                .apply(keys);
    }

    /** Says that so much of what has been charged outlasts the block. */
    void noteKept(long bytes) {
        blocks().keptBytes += bytes;
    }

    long keptBytes() {
        return blocks().keptBytes + rememberedBytes();
    }

    /** Lets a run for blocks use this one, which meanwhile gives way as that does. */
    <T> T onThreadOf(QueryRun other, Function<QueryRun, T> task) {
        Runnable own = betweenSteps;
        betweenSteps = other.betweenSteps;
        try {
            return task.apply(this);
        } finally {
            betweenSteps = own;
        }
    }

    /** It waits or throws, if the statement should. */
    Runnable betweenSteps() {
        return betweenSteps;
    }

    /** Ends the run if no step may have so many rows. */
    void admit(long rows) {
        limit(rows);
        if (handled > STEPS * maxRows || Work.heldBytes() > maxBytes) {
            throw new TooLarge();
        }
        betweenSteps.run();
    }

    /** As much of that as any thread may do. */
    void limit(long rows) {
        if (rows > maxRows) {
            throw new TooLarge();
        }
    }

    /** To be called before a step works on so many rows, or makes them. */
    void handle(long rows) {
        handled += rows + ROWS_PER_STEP;
        admit(rows);
        Work.charge(Long.BYTES * rows);
    }

    /** As {@link #handle}, for rows that are never all held at once. */
    void examine(long rows) {
        handled += rows + ROWS_PER_STEP;
        admit(0);
    }

    void notePartedTies() {
        partedTies = true;
    }

    boolean hasPartedTies() {
        return partedTies;
    }

    void noteScanned(int rows) {
        scanned += rows;
        admit(scanned);
    }

    @Nullable
    Object kept(int place) {
        return kept[place];
    }

    void keep(int place, @Nullable Object state) {
        kept[place] = state;
    }
}
