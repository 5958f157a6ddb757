package io.tidewater.apply.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Carries out the jobs that the committer posts. On the committer's own node it leaves them to standbys first. */
public final class JobRunner {
    /**
     * @param names for the objects that it writes
     * @param isWanted false once the committer has given up a {@link JobKind#BUILD}, which may then return anything
     */
    public record Claimed(JobKind kind, byte[] description, Supplier<String> names, BooleanSupplier isWanted) {}

    public interface Work {
        /** Returns the result. */
        byte[] run(Claimed job);
    }

    static final Duration BEAT = Duration.ofSeconds(4);

    /** Idle nodes choose at random among so many of the oldest jobs, so that few claim the same. */
    private static final int CHOICES = 4;

    private record Running(JobKind kind, Pace nextBeat, AtomicInteger beats, AtomicBoolean wanted) {}

    private final Workbench bench;
    private final JobBoard board;
    private final String node;
    private final LongAdder jobsDone = new LongAdder();
    private final Map<JobKind, List<ObjectNames.Owner>> seen = new ConcurrentHashMap<>();
    private final Map<ObjectNames.Owner, Running> running = new ConcurrentHashMap<>();

    public JobRunner(Workbench bench, String nodeName) {
        this.bench = bench;
        node = Hashing.murmur3_32_fixed().hashString(nodeName, UTF_8).toString();
        this.board = new JobBoard(bench);
    }

    public long jobsDone() {
        return jobsDone.sum();
    }

    /** Does at most one job, of the first of these kinds that has any, and returns false if there was none to try. */
    public boolean step(List<JobKind> kinds, Epoch epoch, boolean onCommitter, Work work) {
        JobBoard.Listing listing = board.list(epoch.value());
        if (!onCommitter) {
            listing.callsUnansweredBy(node).forEach(call -> board.answerRoll(call, node));
        }
        for (JobKind kind : kinds) {
            List<ObjectNames.Owner> open = listing.unclaimed(kind);
            List<ObjectNames.Owner> before = Objects.requireNonNullElse(seen.put(kind, open), List.of());
            List<ObjectNames.Owner> choices = open.stream()
                    .filter(job -> !onCommitter || before.contains(job))
                    .limit(onCommitter ? 1 : CHOICES)
                    .toList();
            if (!choices.isEmpty()) {
                attempt(choices.get(bench.environment().random().nextInt(choices.size())), kind, work);
                return true;
            }
        }
        return false;
    }

    private void attempt(ObjectNames.Owner job, JobKind kind, Work work) {
        String attempt = Long.toHexString(bench.environment().newId().getLeastSignificantBits());
        board.claim(job, kind, attempt).ifPresent(description -> {
            var wanted = new AtomicBoolean(true);
            var count = new AtomicInteger();
            // Two nodes can come to run one job, so the names tell their files apart.
            Supplier<String> names = () -> job.dataKey(attempt + "-" + count.incrementAndGet());
            running.put(
                    job, new Running(kind, new Pace(bench.environment(), BEAT).restart(), new AtomicInteger(), wanted));
            try {
                JobBoard.Report report = run(work, new Claimed(kind, description, names, wanted::get));
                if (wanted.get()) {
                    board.report(job, report);
                }
            } finally {
                running.remove(job);
            }
        });
    }

    /** Shows the committer that this node still works on its jobs. Returns how long to wait before the next call. */
    public Duration beat(Epoch epoch) {
        running.forEach((job, it) -> {
            if (!it.nextBeat.tick()) {
                return;
            }
            if (it.kind == JobKind.BUILD && (job.epoch() != epoch.value() || !board.isPosted(job, it.kind))) {
                it.wanted.set(false);
            } else {
                board.beat(job, it.beats.incrementAndGet());
            }
        });
        return BEAT.dividedBy(4);
    }

    private JobBoard.Report run(Work work, Claimed job) {
        try {
            byte[] result = work.run(job);
            jobsDone.increment();
            return new JobBoard.Report(result, "");
        } catch (StoreException | MissingFileException | CorruptDataException e) {
            bench.report(e);
            return JobBoard.Report.failed(e.toString());
        }
    }
}
