package io.tidewater.executor.operator;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An uncorrelated input of a join. While another input's scan is streamed, it runs once for all blocks.
 *
 * @param scans the indexes of those that it reads, if they could be streamed
 */
record Side(Operator input, Set<Integer> scans) implements Operator {
    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        return run.takesBlocks() && !run.streamsOneOf(scans) ? run.held(input) : input.run(run, outer, prefix);
    }
}
