package io.tidewater.query.plan;

import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.executor.operator.StepCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one run does beyond its scans, for EXPLAIN ANALYZE. */
public final class RunReport {
    /** @param fraction of the keys' ranges */
    public record Share(String node, double fraction, Duration work, int stateBytes) {}

    private final List<Share> shares = new ArrayList<>();
    private StepCounts steps = new StepCounts();
    private @Nullable QueryPlan plan;
    private Optional<CompiledQuery> compiled = Optional.empty();

    /** A copy that counts. Only the last plan's steps are kept, since any before it has only prepared that one. */
    synchronized Optional<CompiledQuery> compiled(QueryPlan wanted) {
        if (!wanted.equals(plan)) {
            plan = wanted;
            steps = new StepCounts();
            compiled = wanted.compiled().map(_ -> CompiledQuery.of(wanted.translation(), steps));
        }
        return compiled;
    }

    public synchronized List<String> steps() {
        return steps.lines();
    }

    public synchronized void addShare(Share share) {
        shares.add(share);
    }

    public synchronized List<Share> shares() {
        return List.copyOf(shares);
    }

    /** The run starts again in another way. */
    public synchronized void forget() {
        shares.clear();
        plan = null;
        steps = new StepCounts();
    }
}
