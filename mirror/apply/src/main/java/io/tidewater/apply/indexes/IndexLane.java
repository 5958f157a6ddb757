package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Turn;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** The memory and threads for one large piece of work on an index at a time. The committer uses one lane, and a standby two. */
public final class IndexLane {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration LONGEST_LAG = Duration.ofSeconds(5);

    private final Workbench bench;
    private final DeleteVectors vectors;
    private final Supplier<MirrorState> state;
    private final Turn turn;

    /** They wait for the store a third of their time. */
    private final int threads;

    /** @param state the newest that the node knows */
    public IndexLane(Workbench bench, DeleteVectors vectors, Supplier<MirrorState> state) {
        this.bench = bench;
        this.vectors = vectors;
        this.state = state;
        turn = new Turn(bench);
        threads = bench.limits().parallelism() * 3 / 2;
    }

    /** Does a job that {@link LargeBuilds} has posted. */
    public byte[] run(byte[] description, Supplier<String> names) {
        IndexTask task = IndexTask.decode(description);
        Pace lag = new Pace(bench.environment(), LONGEST_LAG).restart();
        while (state.get().version().value() < task.version() && !lag.isDue()) {
            bench.environment().sleep(POLL);
        }
        try {
            return turn.take(() -> task.run(
                            bench, vectors, state.get(), names, bench.limits().loadBytes(), threads))
                    .encode();
        } catch (MissingFileException | CorruptDataException e) {
            bench.report(e);
            return IndexTask.Unreadable.by(e).encode();
        }
    }

    /** Indexes the files of a large compaction. That may outlast the parents' files, so each load takes the newest state. */
    public CompactionRuns cover(int tableId, List<DataFile> files, Lineage lineage, Supplier<String> names) {
        return CompactionRuns.write(
                bench.limits(),
                state.get(),
                tableId,
                files,
                lineage,
                (index, some) -> turn.take(() -> {
                    MirrorState now = state.get();
                    return PlacedIndex.find(now, tableId, index.id())
                            .filter(current -> current.fits(now))
                            .flatMap(_ -> new IndexRunWriter(bench, names, vectors, now, tableId, index)
                                    .sort(some, bench.limits().loadBytes(), threads)
                                    .run());
                }));
    }
}
