package io.tidewater.executor.expression;

import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.Codes;
import io.tidewater.executor.vector.EntryMap;
import io.tidewater.executor.vector.RowBatch;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A function of one column of strings. A run computes it once for each entry of a dictionary, when the first row that holds the entry
 * comes to it. If it gives strings, they have a dictionary too.
 *
 * @param body reads the strings as its column 0
 * @param passes whether the body selects a row. Unlike its value, that needs no term of an AND after an unknown one.
 */
record PerEntry(int column, Computation body, Computation passes) implements Computation {
    /** Fewer rows are not worth the arrays. */
    private static final int FEW_ROWS = 32;

    /** Once so many rows have shown that entries hardly repeat, remembering them is given up. */
    private static final int TRIAL_ROWS = 1 << 14;

    private static final long MOST_BYTES = 8 << 20;

    PerEntry(int column, Computation body) {
        this(column, body, (rows, run) -> Selections.truths(body.select(rows, run), rows.size(), null));
    }

    /** What one run has computed for the entries of the last dictionary. */
    static final class Results {
        private final EntryMap entries = new EntryMap();
        private @Nullable Appender values;
        private long rows;
        private long computed;

        long retainedBytes() {
            return entries.retainedBytes() + (values == null ? 0 : values.retainedBytes());
        }

        private boolean pay() {
            return rows < TRIAL_ROWS || computed < rows - rows / 4;
        }

        private Vector of(ByteValues strings, Computation body, Evaluation run) {
            Codes codes = Objects.requireNonNull(strings.dictionaryCodes());
            if (!entries.isOf(codes) || retainedBytes() - entries.retainedBytes() > MOST_BYTES) {
                entries.forget();
                values = null;
            }
            int[] places = Arena.atLeastInts(strings.size());
            entries.map(
                    codes,
                    places,
                    fresh -> add(body.compute(RowBatch.of(fresh.length, strings.take(fresh)), run), fresh.length));
            rows += strings.size();
            return Objects.requireNonNull(values).vector().take(places, strings.size());
        }

        /** @param results one for each of so many entries, or one for all */
        private int[] add(Vector results, int count) {
            if (values == null) {
                values = Appender.of(results.representation(), count);
            }
            int[] places = Selections.range(values.size(), values.size() + count);
            if (results.size() < count) {
                Arrays.fill(places, values.size());
            }
            values.addAll(results);
            computed += count;
            return places;
        }
    }

    @Override
    public Vector compute(Rows rows, Evaluation run) {
        Vector strings = rows.column(column);
        Results results = remembered(body, strings, run);
        return results == null
                ? body.compute(RowBatch.of(rows.size(), strings), run)
                : results.of((ByteValues) strings, body, run);
    }

    @Override
    public int[] select(Rows rows, Evaluation run) {
        Vector strings = rows.column(column);
        Results results = remembered(passes, strings, run);
        return results == null
                ? body.select(RowBatch.of(rows.size(), strings), run)
                : Selections.whereTrue(results.of((ByteValues) strings, passes, run));
    }

    private static @Nullable Results remembered(Computation function, Vector strings, Evaluation run) {
        Codes codes = strings.size() < FEW_ROWS ? null : ((ByteValues) strings).dictionaryCodes();
        if (codes == null || !codes.mayRepeat()) {
            return null;
        }
        Results results = run.resultsOf(function);
        return results.pay() ? results : null;
    }
}
