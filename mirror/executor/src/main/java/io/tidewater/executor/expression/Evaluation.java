package io.tidewater.executor.expression;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.executor.kernel.ListSearch;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the expressions of one {@link ExpressionCompiler} share during one run, on one thread. Operators extend it. */
public class Evaluation {
    /** The {@link Work} is told of intermediate vectors in such steps, so that a few rows cost it no call. */
    private static final long GRAIN_BYTES = 1 << 13;

    private final Evaluator evaluator;
    private @Nullable Vector[] remembered = new Vector[8];
    private final IdentityHashMap<Computation, PerEntry.Results> ofEntries = new IdentityHashMap<>(0);
    private final IdentityHashMap<Computation, ListSearch> searches = new IdentityHashMap<>(0);
    private long temporaryBytes;

    /** @param evaluator computes what is known early */
    public Evaluation(Evaluator evaluator) {
        this.evaluator = evaluator;
    }

    public final Evaluator evaluator() {
        return evaluator;
    }

    /** The vector that is kept in a place, which is computed when it is first asked for. */
    final Vector once(int place, Function<Evaluator, Vector> compute) {
        if (place >= remembered.length) {
            remembered = Arrays.copyOf(remembered, 2 * place);
        }
        Vector known = remembered[place];
        if (known == null) {
            known = Arena.forKeeping(() -> compute.apply(evaluator));
            remembered[place] = known;
        }
        return known;
    }

    /** @param list gives the same whatever the rows */
    final ListSearch searchOf(Computation list, Rows rows) {
        return searches.computeIfAbsent(list, _ -> new ListSearch(list.compute(rows, this)));
    }

    final PerEntry.Results resultsOf(Computation function) {
        return ofEntries.computeIfAbsent(function, _ -> new PerEntry.Results());
    }

    /** What its expressions remember from block to block. */
    public final long rememberedBytes() {
        long bytes = 0;
        for (PerEntry.Results results : ofEntries.values()) {
            bytes += results.retainedBytes();
        }
        return bytes;
    }

    final long temporaryBytes() {
        return temporaryBytes;
    }

    /** Says how much all intermediate vectors now take. What reading a column has charged meanwhile stays charged. */
    final void holdTemporaries(long bytes) {
        long change = (bytes / GRAIN_BYTES - temporaryBytes / GRAIN_BYTES) * GRAIN_BYTES;
        if (change > 0) {
            Work.charge(change);
        } else if (change < 0) {
            Work.release(-change);
        }
        temporaryBytes = bytes;
    }
}
