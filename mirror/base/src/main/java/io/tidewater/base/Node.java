package io.tidewater.base;

/** A running role. It starts without waiting for other nodes, and says in its report when it serves. */
public interface Node extends AutoCloseable {
    /** Answers at once, from memory. */
    NodeReport report();

    /** Whether it does not serve only because it wants no new clients. Those that it has may finish. */
    default boolean isDraining() {
        return false;
    }

    @Override
    void close();
}
