package io.tidewater.query.spread;

import com.google.common.collect.Maps;
import io.tidewater.base.Work;
import io.tidewater.dialect.divide.Division;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.engine.result.JavaAnswer;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.executor.operator.SharedRun;
import io.tidewater.executor.operator.TooLarge;
import io.tidewater.query.owner.OwnerReply;
import io.tidewater.query.owner.OwnerReply.Declined;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.scan.Dealt;
import io.tidewater.table.filter.Filter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This node's work for a spread run: a share, the merging of a round's states, or the rest of the query. */
record ShareRun(QueryEngine engine, Divisible plan, BoundQuery query) {

    private static final int MOST_RESULT_BYTES = 16 << 20;

    /** Of any one step. The memory for statements is the closer limit. */
    private static final long MOST_ROWS = 64_000_000;

    /** Fewer rows are not worth taking block by block. */
    private static final int FEW_ROWS = 512;

    OwnerReply fold(Share share) {
        Division division = plan.division(share.division());
        query.running().noteShare(share.fraction());
        long before = query.running().workNanos();
        byte[] state;
        try {
            state = onCore((long) (share.rows() * share.fraction()), () -> {
                List<byte[]> states = new ArrayList<>();
                for (int stint = 0; stint < share.stints(); stint++) {
                    int number = stint;
                    states.add(Work.briefly(() -> stint(share, number)));
                    Work.charge(states.getLast().length);
                    if (states.stream().mapToLong(each -> each.length).sum() > share.mostStateBytes()) {
                        states = new ArrayList<>(List.of(bounded(merged(division.step(), states), share)));
                    }
                }
                return bounded(states.size() == 1 ? states.getFirst() : merged(division.step(), states), share);
            });
        } catch (TooLarge _) {
            return Declined.TOO_LARGE;
        }
        return state == null
                ? Declined.UNABLE
                : new OwnerReply.Folded(state, query.running().workNanos() - before);
    }

    private static byte[] bounded(byte[] state, Share share) {
        if (state.length > share.mostStateBytes()) {
            throw new TooLarge();
        }
        return state;
    }

    private byte[] stint(Share share, int stint) {
        Division division = plan.division(share.division());
        Map<Integer, Filter> ranges = Map.copyOf(Maps.transformValues(
                division.ranged(), column -> share.grid().filter(column, share.slots(), stint, share.stints())));
        SharedRun run = open(
                plan.divisions().scansOf(division.step(), share.given().keySet()),
                ranges,
                new Dealt(share.fraction(), share.stints()));
        share.given().forEach((step, state) -> run.give(step, List.of(state)));
        return run.stateOf(division.step(), division.apart());
    }

    private byte[] merged(int step, List<byte[]> states) {
        return Work.briefly(() -> {
            SharedRun run = open(new BitSet(), Map.of(), Dealt.ALL);
            run.give(step, states);
            return run.stateOf(step, Set.of());
        });
    }

    /** One state for all of a step's. Null if there is no memory for it. */
    byte @Nullable [] merge(int step, List<byte[]> states) {
        return onCore(0, () -> merged(step, states));
    }

    /**
     * The query's answer, from all states of some steps. Null if it is too large to hold.
     *
     * @throws TooLarge if a step is
     */
    @Nullable
    HeldRows finish(Map<Integer, List<byte[]>> states, long expectedRows) {
        return onCore(expectedRows, () -> {
            SharedRun run = open(plan.divisions().scansOfRest(states.keySet()), Map.of(), Dealt.ALL);
            states.forEach(run::give);
            return JavaAnswer.of(plan.compiled().outputs(), run.result(), MOST_RESULT_BYTES);
        });
    }

    private SharedRun open(BitSet scans, Map<Integer, Filter> ranges, Dealt dealt) {
        RunningQuery running = query.running();
        CompiledQuery compiled = query.compiled().orElseThrow();
        return compiled.share(
                query.binding().evaluator(),
                compiled.streams(
                        query.openOnly(scans, ranges, running.and(dealt))::get,
                        scan -> scan.estimatedRows() >= FEW_ROWS),
                query.helpers(dealt),
                MOST_ROWS,
                running::giveWay);
    }

    /** Null if memory is short. */
    private <T> @Nullable T onCore(long expectedRows, Supplier<@Nullable T> task) {
        RunningQuery running = query.running();
        return engine.inJava(running, () -> {
            running.allowForStreamed(Integer.MAX_VALUE);
            return running.<@Nullable T>overRows(
                    ~query.plan().form().id(),
                    expectedRows,
                    () -> Work.briefly(() -> Work.ifAffordable(task)).orElse(null));
        });
    }
}
