package io.tidewater.executor.operator;

/** A step that keeps little of its input, and so can take one scan below it block by block: a grouping, or a top-N. */
interface Folding {
    /** What it has made of some blocks. It leaves its {@link #retainedBytes} to its owner to charge. */
    interface Partial {
        /** Adds the rows that the step's input has for the run's block, and keeps none of their arrays. */
        void add(QueryRun run);

        /** Gives one that stands for both, which are of no use afterwards. */
        Partial merged(Partial other, QueryRun run);

        RowSet rows(QueryRun run);

        /** The rows that it holds. */
        int size();

        long retainedBytes();
    }

    Partial begin(QueryRun run);
}
