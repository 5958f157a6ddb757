package io.tidewater.executor.aggregate;

import io.tidewater.dialect.collation.Collation;
import io.tidewater.dialect.function.CollatedFunctions;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Picks the first input from the row in which the last one is least, or greatest. */
public final class Extreme implements Picking {
    private final boolean greatest;

    /** Of two equal values that look different, PostgreSQL keeps the later one, unless they are of type char(n). */
    private final boolean keepsFirst;

    /** What orders the last input, if that is a text in place of its key. */
    private final @Nullable Collation collation;

    private final boolean isOfStrings;

    /** That of its only input, if that is mostly longs. */
    private final @Nullable Representation longs;

    Extreme(Aggregate call, boolean greatest) {
        collation = collationOf(call).orElse(null);
        this.greatest = greatest;
        isOfStrings = call.type().is(Kind.TEXT) && call.arguments().size() == 1;
        var result = Representation.of(call.type());
        longs = call.arguments().size() == 1 && (result.isLong() || result == Representation.DECIMAL) ? result : null;
        keepsFirst = call.type().is(Kind.BPCHAR);
    }

    /** The call's arguments. A comparison can stop at the first letter that differs, so no key is made of a collated text. */
    static List<Expr> inputsOf(Aggregate call) {
        List<Expr> arguments = call.arguments();
        return collationOf(call).isEmpty()
                ? arguments
                : List.of(arguments.getFirst(), arguments.getLast().children().getFirst());
    }

    private static Optional<Collation> collationOf(Aggregate call) {
        boolean hasKey = call.function() == AggregateFunction.ARG_MIN || call.function() == AggregateFunction.ARG_MAX;
        return hasKey
                        && CollatedFunctions.isKey(call.arguments().getLast())
                        && call.arguments().getLast().children().getLast().constant() instanceof String fingerprint
                ? Optional.of(Collation.find(fingerprint).orElseThrow())
                : Optional.empty();
    }

    boolean picksGreatest() {
        return greatest;
    }

    /** Whether its state is a long for each group. */
    boolean isOfLongs() {
        return longs != null;
    }

    @Override
    public Accumulator begin() {
        return longs != null ? new LongExtremes(this, longs) : new BestRows(this);
    }

    /** The one of two rows to pick. Either may be -1, for none. */
    public int better(Vector keys, int earlier, int later) {
        if (earlier < 0 || later < 0) {
            return Math.max(earlier, later);
        }
        int order = compare(keys, later, keys, earlier);
        return (order == 0 ? keepsFirst : (order < 0) == greatest) ? earlier : later;
    }

    @Override
    public boolean replaces(Vector keys, int row, Vector earlierKeys, int earlier) {
        int order = compare(keys, row, earlierKeys, earlier);
        // Equal strings look alike.
        return order == 0 ? !keepsFirst && !isOfStrings : (order > 0) == greatest;
    }

    private int compare(Vector keys, int row, Vector others, int other) {
        return collation != null && keys instanceof ByteValues texts
                ? texts.compare(row, (ByteValues) others, other, collation)
                : keys.compare(row, others, other);
    }
}
