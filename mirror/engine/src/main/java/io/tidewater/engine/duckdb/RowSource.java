package io.tidewater.engine.duckdb;

/** The rows behind one {@code tidewater_scan(n)} of a query. */
public interface RowSource {
    /** DuckDB orders joins by this. */
    long estimatedRows();

    /** Starts a pass over the rows, for the given columns. One query can make several. */
    Pass open(int[] columns);

    /** One pass, shared by the threads that read it. */
    interface Pass {
        /** How many threads it can keep busy. */
        int parallelism();

        /** The heap that it keeps alive while nothing reads it. */
        default long heldBytes() {
            return 0;
        }

        Reader newReader();

        /** No more readers will be asked for. It must not throw. */
        default void close() {}
    }

    /** Reads a share of a pass, on one thread at a time. */
    interface Reader {
        /** Writes the next rows and returns how many; zero at the end. */
        int fill(DuckChunk chunk);

        /** DuckDB has done with its rows, of which it may have read only some. It must not throw. */
        default void close() {}
    }
}
