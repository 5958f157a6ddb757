package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Slot;
import org.jspecify.annotations.Nullable;

/**
 * Stands before an {@link Arrange} with DISTINCT ON. If its input is streamed, it drops each row that another of its group beats.
 *
 * @param slots all that later steps read
 */
@SuppressWarnings("ArrayRecordComponent") // As in a set of rows.
record FirstOfEach(Arrange arrangement, Slot[] slots) implements Operator, Folding {
    private static final int FEW_ROWS = 4096;

    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        Folded streamed = run.streamed(this);
        return streamed == null ? arrangement.input().run(run, outer, prefix) : streamed.rows(run);
    }

    @Override
    public Partial begin(QueryRun run) {
        return new CopiedRows(slots, new Slot[0]) {
            private int groups;

            @Override
            public void add(QueryRun run) {
                append(firsts(arrangement.input().run(run, RowSet.ONE_ROW, null), run));
                if (size() > 2 * groups + FEW_ROWS) {
                    dropBeaten(run);
                }
            }

            @Override
            void dropBeaten(QueryRun run) {
                replaceBy(firsts(rows(run), run));
                groups = size();
            }
        };
    }

    private RowSet firsts(RowSet rows, QueryRun run) {
        run.examine(rows.size());
        return rows.isEmpty() ? rows : arrangement.firstOfEachGroup(rows, run);
    }
}
