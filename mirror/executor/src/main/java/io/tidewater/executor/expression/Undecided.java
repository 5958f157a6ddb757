package io.tidewater.executor.expression;

import static java.util.Objects.requireNonNull;

import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Selections;
import org.jspecify.annotations.Nullable;

/** The rows of a batch that no branch or term has decided yet. Each later one sees only those. */
final class Undecided {
    private final Rows all;

    /** Null while they are all. */
    private int @Nullable [] places;

    private @Nullable Rows rows;

    Undecided(Rows all) {
        this.all = all;
        rows = all;
    }

    int size() {
        return places == null ? all.size() : places.length;
    }

    Rows rows() {
        if (rows == null) {
            rows = all.take(requireNonNull(places));
        }
        return rows;
    }

    /** Where these of the undecided rows are in the batch. */
    int[] inBatch(int[] chosen) {
        return places == null ? chosen : Selections.compose(places, chosen);
    }

    /** Takes these rows out, and returns where they are in the batch. */
    int[] decide(int[] chosen) {
        int[] decided = inBatch(chosen);
        if (chosen.length > 0) {
            places = inBatch(Selections.others(chosen, size()));
            rows = null;
        }
        return decided;
    }

    int[] remaining() {
        return places == null ? Selections.all(size()) : places;
    }
}
