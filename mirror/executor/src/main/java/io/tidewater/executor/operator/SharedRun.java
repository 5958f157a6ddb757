package io.tidewater.executor.operator;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.operator.Folding.Partial;
import io.tidewater.executor.vector.Loans;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One node's run of a query that several compute together. Each folds its own rows at one of the {@linkplain
 * CompiledQuery#foldingSteps steps that keep little}, and gives that step's <b>state</b>. Whoever has the states for all rows can go on
 * from there, without the scans below. Steps are given by their numbers. It gives one state or one result.
 */
public final class SharedRun {
    private final CompiledQuery query;
    private final List<Streams.Site> sites;
    private final QueryRun run;

    SharedRun(CompiledQuery query, List<Streams.Site> sites, QueryRun run) {
        this.query = query;
        this.sites = sites;
        this.run = run;
    }

    /** Has a step take its rows from these states alone. */
    public void give(int step, List<byte[]> states) {
        Folding folding = sites.get(step).operator();
        run.stream(folding, new Gathered(folding, states));
    }

    /** @param apart slots whose values no other state's rows have */
    public byte[] stateOf(int step, Set<Slot> apart) {
        try (var loans = new Loans()) {
            return loans.during(() -> fold(step, apart));
        }
    }

    private byte[] fold(int step, Set<Slot> apart) {
        Folding folding = sites.get(step).operator();
        Folding.Folded folded = run.streamed(folding);
        Partial all = folded == null ? folding.begin(run) : folded.all(run);
        if (folded == null) {
            all.add(run);
            Work.charge(all.retainedBytes());
        }
        var out = new ByteOutput();
        all.writeTo(out, apart, run);
        return out.toByteArray();
    }

    public CompiledQuery.Result result() {
        try (var loans = new Loans()) {
            CompiledQuery.Result lent = loans.during(() -> query.run(run, RowSet.ONE_ROW));
            return new CompiledQuery.Result(
                    lent.size(), lent.columns().stream().map(loans::kept).toList(), lent.arbitrary());
        }
    }

    private static final class Gathered implements Folding.Folded {
        private final Folding step;
        private final List<byte[]> states;
        private @Nullable RowSet rows;

        Gathered(Folding step, List<byte[]> states) {
            this.step = step;
            this.states = states;
        }

        @Override
        public Partial all(QueryRun run) {
            Partial all = step.begin(run);
            long start = Work.heldBytes();
            for (byte[] state : states) {
                all.mergeFrom(new ByteInput("A step's state", state), run);
                Work.backTo(start);
                Work.charge(all.retainedBytes());
                run.admit(all.size());
            }
            return all;
        }

        @Override
        public RowSet rows(QueryRun run) {
            if (rows == null) {
                rows = all(run).rows(run);
            }
            return rows;
        }
    }
}
