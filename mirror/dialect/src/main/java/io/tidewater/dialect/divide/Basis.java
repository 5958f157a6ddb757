package io.tidewater.dialect.divide;

import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import java.util.List;

/** What gives each row to exactly one part. */
public sealed interface Basis {
    /** The step of the whole plan that sees only its part's rows. */
    Plan step();

    /** Ranges of the first column of a table's key, or of its row ids. Whoever runs a part adds its range to the scan's filter. */
    record KeyRanges(Plan.Scan step) implements Basis {}

    /** A hash of values of the step's input. Each part reads all rows, and keeps those of its {@link HashShare}. */
    record Hashes(Plan step, List<Expr> values) implements Basis {
        /** The one table whose rows are hashed. */
        public Plan table() {
            Plan below = step;
            while (!below.inputs().isEmpty()) {
                below = below.inputs().getLast();
            }
            return below;
        }
    }
}
