package io.tidewater.engine.duckdb;

/** One stretch for which a thread of ours works as one of a database's own. It must end before the database closes. */
public final class Shift {
    private final long state;
    private boolean over;

    Shift(long database) {
        state = Api.CREATE_TASK_STATE.call(database);
    }

    /** Runs the tasks of any query, and sleeps while there are none, until {@link #end} has been called. */
    public void work() {
        Api.EXECUTE_TASKS_STATE.call(state);
        synchronized (this) {
            over = true;
            Api.DESTROY_TASK_STATE.call(state);
        }
    }

    /** Lets the thread go after its current task. It wakes one sleeping worker, which may be another. */
    public synchronized void end() {
        if (!over) {
            Api.FINISH_EXECUTION.call(state);
        }
    }
}
