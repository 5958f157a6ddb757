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
    /**
     * @param fraction of the keys' ranges
     * @param steps none if the share was this node's
     */
    public record Share(String node, double fraction, Duration work, int stateBytes, List<String> steps) {}

    public enum Way {
        JAVA,
        SPREAD,
        DUCKDB
    }

    /** @param query the one whose scans were read, which may have been made from the statement's */
    public record Attempt(Way way, BoundQuery query) {}

    private final List<Share> shares = new ArrayList<>();
    private StepCounts steps = new StepCounts();
    private @Nullable QueryPlan plan;
    private Optional<CompiledQuery> compiled = Optional.empty();
    private @Nullable Attempt last;
    private boolean isSettled;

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

    public synchronized void note(Way way, BoundQuery query) {
        last = new Attempt(way, query);
    }

    /** Empty if a maintained state has answered alone. */
    public synchronized Optional<Attempt> last() {
        return Optional.ofNullable(last);
    }

    /** The values that decide what its scans read are known. From now on nobody needs the rows. */
    public synchronized void settle() {
        isSettled = true;
        forget();
    }

    public synchronized boolean isSettled() {
        return isSettled;
    }

    /** The run starts again in another way. */
    public synchronized void forget() {
        shares.clear();
        last = null;
        plan = null;
        steps = new StepCounts();
    }
}
