package io.tidewater.apply.keys;

/** The store has lost or damaged a key run. Its files can still be searched without it. */
public final class UnreadableRunException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int tableId;
    private final long runId;

    UnreadableRunException(int tableId, long runId, RuntimeException cause) {
        super(cause.getMessage(), cause);
        this.tableId = tableId;
        this.runId = runId;
    }

    public int tableId() {
        return tableId;
    }

    public long runId() {
        return runId;
    }
}
