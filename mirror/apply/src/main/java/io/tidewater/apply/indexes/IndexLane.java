package io.tidewater.apply.indexes;

import io.tidewater.apply.jobs.JobKind;
import io.tidewater.apply.jobs.JobRunner;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Turn;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TargetFile;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The memory and threads for one large piece of work on an index at a time. The committer uses one lane, and a standby two. */
public final class IndexLane {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration LONGEST_LAG = Duration.ofSeconds(5);

    /** Ends a job that is no longer wanted. */
    private static final class Abandoned extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** A thread that merges holds about so many parts: one that it fills, and those on their way. */
    private static final int PARTS_PER_THREAD = 3;

    private final class Share implements Overlap, AutoCloseable {
        private final List<Runnable> onRead;
        private long bytes;

        Share(List<Runnable> onRead) {
            this.onRead = onRead;
        }

        @Override
        public void awaitRoom(long heldBytes) {
            while (mergingBytes.get() > Math.max(0, bench.limits().heldBytes(false) - heldBytes)) {
                bench.environment().sleep(POLL);
            }
        }

        @Override
        public void hasRead(long heldBytes) {
            bytes = heldBytes
                    + (long) PARTS_PER_THREAD * threads * bench.limits().partBytes();
            if (mergingBytes.addAndGet(bytes) < bench.limits().heldBytes(false)) {
                onRead.forEach(Runnable::run);
            }
        }

        @Override
        public void close() {
            mergingBytes.addAndGet(-bytes);
        }
    }

    /** What the shares hold that are read and not yet stored. */
    private final AtomicLong mergingBytes = new AtomicLong();

    private final Workbench bench;
    private final DeleteVectors vectors;
    private final KeyDisk disk;
    private final Supplier<MirrorState> state;
    private final Turn turn;

    /** They wait for the store a third of their time. */
    private final int threads;

    /** @param state the newest that the node knows */
    public IndexLane(Workbench bench, DeleteVectors vectors, KeyDisk disk, Supplier<MirrorState> state) {
        this.bench = bench;
        this.vectors = vectors;
        this.disk = disk;
        this.state = state;
        turn = new Turn(bench);
        threads = bench.limits().parallelism() * 3 / 2;
    }

    /** Does a job that {@link LargeBuilds} has posted. */
    public byte[] run(JobRunner.Claimed job, boolean onCommitter) {
        return run(job, onCommitter, () -> {});
    }

    /** @param onRead runs once a standby has read its share of a build, and the lane can take another */
    public byte[] run(JobRunner.Claimed job, boolean onCommitter, Runnable onRead) {
        IndexTask task = IndexTask.decode(job.description());
        Pace lag = new Pace(bench.environment(), LONGEST_LAG).restart();
        while (state.get().version().value() < task.version() && !lag.isDue()) {
            bench.environment().sleep(POLL);
        }
        Limits limits = bench.limits();
        boolean isShare = job.kind() == JobKind.BUILD;
        try {
            return turn.takeUntil(handOver -> {
                        try (var share = new Share(List.of(handOver, onRead))) {
                            var means = new RunSorter.Means(
                                    threads,
                                    isShare ? limits.heldBytes(onCommitter) : limits.loadBytes(),
                                    isShare,
                                    disk,
                                    isShare && !onCommitter ? share : Overlap.NONE);
                            MirrorState now = state.get();
                            return (isShare ? task.within(limits.shareBytes(onCommitter), now) : task)
                                    .run(
                                            bench,
                                            vectors,
                                            now,
                                            job.names(),
                                            means,
                                            watch(task, now.version().value(), job.isWanted()));
                        }
                    })
                    .encode();
        } catch (Abandoned _) {
            return new IndexTask.Obsolete().encode();
        } catch (MissingFileException | CorruptDataException e) {
            bench.report(e);
            return IndexTask.Unreadable.by(e).encode();
        }
    }

    private IndexSource.Watch watch(IndexTask task, long begun, BooleanSupplier isWanted) {
        return new IndexSource.Watch() {
            @Override
            public Optional<TargetFile> current(TargetFile file) {
                return Optional.ofNullable(index().table().files().get(file.id()));
            }

            @Override
            public void checkWanted() {
                var _ = index();
            }

            // A node that has just lost the lead may know less than it did.
            private PlacedIndex index() {
                MirrorState now = state.get();
                return PlacedIndex.find(now, task.tableId(), task.indexId())
                        .filter(_ -> isWanted.getAsBoolean() && now.version().value() >= begun)
                        .orElseThrow(Abandoned::new);
            }
        };
    }

    /** Indexes the files of a large compaction. That may outlast the parents' files, so each run takes the newest state. */
    public CompactionRuns cover(int tableId, List<DataFile> files, Lineage lineage, Supplier<String> names) {
        return CompactionRuns.write(
                state.get(),
                tableId,
                files,
                lineage,
                (index, some) -> turn.take(() -> {
                    MirrorState now = state.get();
                    return PlacedIndex.find(now, tableId, index.id())
                            .filter(current -> current.fits(now))
                            .flatMap(_ -> new IndexRunWriter(bench, names, vectors, now, tableId, index)
                                    .sort(
                                            some,
                                            new RunSorter.Means(
                                                    threads, bench.limits().loadBytes(), true, disk),
                                            IndexSource.Watch.NONE)
                                    .run());
                }));
    }
}
