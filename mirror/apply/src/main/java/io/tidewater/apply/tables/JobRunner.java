package io.tidewater.apply.tables;

import io.tidewater.apply.commit.ObjectNames;
import io.tidewater.apply.keys.KeyCache;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.Workbench;
import io.tidewater.log.Epoch;
import io.tidewater.objects.StoreException;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.TargetFile;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** Carries out the compactions that the committer posts. On the committer's own node it leaves them to standbys first. */
public final class JobRunner {
    private static final Duration POLL = Duration.ofSeconds(2);

    private final Workbench bench;
    private final KeyCache keys;
    private final DeleteVectors vectors;
    private final JobBoard board;
    private final LongAdder jobsDone = new LongAdder();
    private List<ObjectNames.Owner> seen = List.of();

    public JobRunner(Workbench bench, KeyCache keys, DeleteVectors vectors) {
        this.bench = bench;
        this.keys = keys;
        this.vectors = vectors;
        this.board = new JobBoard(bench);
    }

    public long jobsDone() {
        return jobsDone.sum();
    }

    /** Does at most one job, and returns how long to wait before the next step. */
    public Duration step(Epoch epoch, boolean onCommitter) {
        List<ObjectNames.Owner> open = board.unclaimed(epoch.value());
        Optional<ObjectNames.Owner> chosen =
                open.stream().filter(job -> !onCommitter || seen.contains(job)).findFirst();
        seen = open;
        if (chosen.isEmpty()) {
            return onCommitter ? POLL.multipliedBy(2) : POLL;
        }
        String attempt = Long.toHexString(bench.environment().newId().getLeastSignificantBits());
        board.claim(chosen.get(), attempt)
                .ifPresent(rewrite -> board.report(chosen.get(), run(chosen.get(), attempt, rewrite, onCommitter)));
        return Duration.ZERO;
    }

    private JobBoard.Report run(ObjectNames.Owner job, String attempt, Rewrite rewrite, boolean onCommitter) {
        AtomicInteger count = new AtomicInteger();
        // Two nodes can come to run one job, so the names tell their files apart.
        Outputs outputs = new Outputs(bench, () -> job.dataKey(attempt + "-" + count.incrementAndGet()));
        try {
            Inputs inputs = new Inputs(bench, rewrite.inputs().stream().map(TargetFile::file));
            Rewrite.Result result = rewrite.run(bench, inputs, vectors, outputs, (file, reader) -> {
                if (onCommitter) {
                    keys.learn(rewrite.table(), file, reader);
                }
            });
            outputs.finish();
            jobsDone.increment();
            return new JobBoard.Report(result.files(), "");
        } catch (StoreException | MissingFileException | CorruptDataException e) {
            return new JobBoard.Report(List.of(), e.toString());
        }
    }
}
