package io.tidewater.apply.commit;

import io.tidewater.apply.work.Workbench;
import io.tidewater.table.state.Checkpoint;
import io.tidewater.table.state.CheckpointCodec;
import io.tidewater.table.state.MirrorState;
import java.time.Duration;

/** Stores the whole state whenever replaying the entries since the last time would cost a reader about as much. */
public final class Checkpointer {
    /** Fetching an entry takes about as long as loading this much of a checkpoint. */
    private static final long BYTES_PER_ENTRY = 64 << 10;

    private static final long LEAST_LOGGED_BYTES = 8 << 20;

    private final Workbench bench;
    private final Committer committer;
    private long lastSize;
    private long loggedBefore;

    public Checkpointer(Workbench bench, Committer committer) {
        this.bench = bench;
        this.committer = committer;
    }

    public Duration step() {
        MirrorState state = committer.state();
        long entries = state.version() - state.checkpoint().version();
        long logged = committer.loggedBytes() - loggedBefore;
        if ((entries >= bench.limits().checkpointEntries() || logged >= LEAST_LOGGED_BYTES)
                && entries * BYTES_PER_ENTRY + logged >= lastSize) {
            try (Draft draft = committer.draft()) {
                Checkpoint checkpoint = new Checkpoint(
                        state.version(), draft.owner().key(ObjectNames.CHECKPOINTS, Long.toString(state.version())));
                byte[] bytes = CheckpointCodec.encode(state);
                bench.create(checkpoint.object(), bytes);
                committer.publish(checkpoint);
                lastSize = bytes.length;
                loggedBefore += logged;
            }
        }
        return Duration.ofSeconds(1);
    }
}
