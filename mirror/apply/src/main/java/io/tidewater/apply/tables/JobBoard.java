package io.tidewater.apply.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.apply.commit.ObjectNames;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.parquet.DataFile;
import java.util.List;
import java.util.Optional;

/**
 * How large compactions reach other nodes and their results come back: as objects, since nodes share nothing else. The
 * committer posts a job, a node claims it and posts the files that it wrote. Nothing here bears on correctness, because
 * those files count only once the committer has published them.
 */
final class JobBoard {
    /** Names the stored format, since a committer cannot read the files that a standby of a later one would write. */
    private static final String JOB = "job4";

    private static final String CLAIM = "claim";
    private static final String DONE = "done";

    /** @param failure empty if it succeeded */
    record Report(List<DataFile> files, String failure) {}

    private final Workbench bench;

    JobBoard(Workbench bench) {
        this.bench = bench;
    }

    void post(ObjectNames.Owner job, Rewrite rewrite) {
        bench.create(key(job, JOB), rewrite.encode());
    }

    List<ObjectNames.Owner> unclaimed(long epoch) {
        List<String> keys = bench.list(ObjectNames.JOBS, key(new ObjectNames.Owner(epoch, 0), JOB), 1000);
        return keys.stream()
                .flatMap(key ->
                        ObjectNames.owner(key)
                                .filter(job -> key.equals(key(job, JOB)) && !keys.contains(key(job, CLAIM)))
                                .stream())
                .toList();
    }

    /** Empty if another node was first, or the job has been withdrawn. */
    Optional<Rewrite> claim(ObjectNames.Owner job, String claimant) {
        bench.offer(key(job, CLAIM), claimant.getBytes(UTF_8));
        return claimant(job)
                .filter(claimant::equals)
                .flatMap(_ -> bench.get(key(job, JOB)))
                .map(Rewrite::decode);
    }

    Optional<String> claimant(ObjectNames.Owner job) {
        return bench.get(key(job, CLAIM)).map(bytes -> new String(bytes, UTF_8));
    }

    /** If two nodes ran the job, the first report stays. */
    void report(ObjectNames.Owner job, Report report) {
        ByteOutput out = new ByteOutput();
        out.writeList(report.files(), file -> {
            out.writeString(file.object());
            file.writeWithoutObject(out);
        });
        out.writeString(report.failure());
        bench.offer(key(job, DONE), out.toChecksummedBytes());
    }

    Optional<Report> reportOf(ObjectNames.Owner job) {
        return bench.get(key(job, DONE)).map(bytes -> {
            ByteInput in = ByteInput.ofChecksummed("The result of a compaction", bytes);
            return new Report(in.readList(() -> DataFile.readFrom(in, in.readString())), in.readString());
        });
    }

    void withdraw(ObjectNames.Owner job) {
        bench.delete(List.of(key(job, JOB), key(job, CLAIM), key(job, DONE)));
    }

    private static String key(ObjectNames.Owner job, String part) {
        return job.key(ObjectNames.JOBS, part);
    }
}
