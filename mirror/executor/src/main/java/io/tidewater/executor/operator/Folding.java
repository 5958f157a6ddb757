package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Slot;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.Set;

/** A step that keeps little of its input, and so can take one scan below it block by block: a grouping, or a top-N. */
interface Folding {
    /** What it has made of some blocks. It leaves its {@link #retainedBytes} to its owner to charge. */
    interface Partial {
        /** Adds the rows that the step's input has for the run's block, and keeps none of their arrays. */
        void add(QueryRun run);

        /** Gives one that stands for both, which are of no use afterwards. */
        Partial merged(Partial other, QueryRun run);

        /**
         * For {@link #mergeFrom} on another node. It is of no use afterwards.
         *
         * @param apart slots whose values no other rows of the step's input have
         */
        void writeTo(ByteOutput out, Set<Slot> apart, QueryRun run);

        void mergeFrom(ByteInput in, QueryRun run);

        RowSet rows(QueryRun run);

        /** The rows that it holds. */
        int size();

        long retainedBytes();
    }

    /** One run's way to all its rows, other than a single run of its input. */
    interface Folded {
        /** It stays charged. */
        Partial all(QueryRun run);

        RowSet rows(QueryRun run);
    }

    Partial begin(QueryRun run);
}
