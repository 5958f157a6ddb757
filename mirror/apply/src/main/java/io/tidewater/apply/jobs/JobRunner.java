package io.tidewater.apply.jobs;

import io.tidewater.apply.commit.ObjectNames;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Workbench;
import io.tidewater.log.Epoch;
import io.tidewater.objects.StoreException;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.MissingFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Carries out the jobs that the committer posts. On the committer's own node it leaves them to standbys first. */
public final class JobRunner {
    public interface Work {
        /** Returns the result. The objects that it writes take these names. */
        byte[] run(byte[] description, Supplier<String> names);
    }

    static final Duration BEAT = Duration.ofSeconds(4);

    /** Idle nodes choose at random among so many of the oldest jobs, so that few claim the same. */
    private static final int CHOICES = 4;

    private record Running(Pace nextBeat, AtomicInteger beats) {}

    private final Workbench bench;
    private final JobBoard board;
    private final LongAdder jobsDone = new LongAdder();
    private final Map<JobKind, List<ObjectNames.Owner>> seen = new ConcurrentHashMap<>();
    private final Map<ObjectNames.Owner, Running> running = new ConcurrentHashMap<>();

    public JobRunner(Workbench bench) {
        this.bench = bench;
        this.board = new JobBoard(bench);
    }

    public long jobsDone() {
        return jobsDone.sum();
    }

    /** Does at most one job, and returns false if there was none to try. */
    public boolean step(JobKind kind, Epoch epoch, boolean onCommitter, Work work) {
        List<ObjectNames.Owner> open = board.list(epoch.value()).unclaimed(kind);
        List<ObjectNames.Owner> before = Objects.requireNonNullElse(seen.put(kind, open), List.of());
        List<ObjectNames.Owner> choices = open.stream()
                .filter(job -> !onCommitter || before.contains(job))
                .limit(onCommitter ? 1 : CHOICES)
                .toList();
        if (choices.isEmpty()) {
            return false;
        }
        ObjectNames.Owner job = choices.get(bench.environment().random().nextInt(choices.size()));
        String attempt = Long.toHexString(bench.environment().newId().getLeastSignificantBits());
        board.claim(job, kind, attempt).ifPresent(description -> {
            running.put(job, new Running(new Pace(bench.environment(), BEAT).restart(), new AtomicInteger()));
            try {
                board.report(job, run(job, attempt, description, work));
            } finally {
                running.remove(job);
            }
        });
        return true;
    }

    /** Shows the committer that this node still works on its jobs. Returns how long to wait before the next call. */
    public Duration beat() {
        running.forEach((job, it) -> {
            if (it.nextBeat.tick()) {
                board.beat(job, it.beats.incrementAndGet());
            }
        });
        return BEAT.dividedBy(4);
    }

    private JobBoard.Report run(ObjectNames.Owner job, String attempt, byte[] description, Work work) {
        AtomicInteger count = new AtomicInteger();
        try {
            // Two nodes can come to run one job, so the names tell their files apart.
            byte[] result = work.run(description, () -> job.dataKey(attempt + "-" + count.incrementAndGet()));
            jobsDone.increment();
            return new JobBoard.Report(result, "");
        } catch (StoreException | MissingFileException | CorruptDataException e) {
            bench.report(e);
            return JobBoard.Report.failed(e.toString());
        }
    }
}
