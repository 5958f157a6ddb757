package io.tidewater.apply.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import io.tidewater.apply.commit.ObjectNames;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.CorruptDataException;
import java.util.List;
import java.util.Optional;

/**
 * How jobs reach other nodes and their results come back: as objects, since nodes share nothing else. The committer posts a
 * job. A node claims it, shows with beats that it lives, and reports what it wrote. Nothing here bears on correctness, because
 * those files count only once the committer has published them.
 */
final class JobBoard {
    private static final String CLAIM = "claim";
    private static final String BEAT = "beat";
    private static final String DONE = "done";
    private static final String ROLL = "roll5";
    private static final String HERE = "here-";
    private static final int MOST_KEYS = 1000;

    /** @param failure empty if it succeeded */
    record Report(byte[] result, String failure) {
        static Report failed(String failure) {
            return new Report(new byte[0], failure);
        }
    }

    /** The keys of each job of one epoch at one moment, oldest job first. */
    record Listing(ListMultimap<ObjectNames.Owner, String> keys) {
        List<ObjectNames.Owner> unclaimed(JobKind kind) {
            return keys.keySet().stream()
                    .filter(job -> has(job, kind.suffix()) && !isClaimed(job))
                    .toList();
        }

        List<ObjectNames.Owner> callsUnansweredBy(String node) {
            return keys.keySet().stream()
                    .filter(call -> has(call, ROLL) && !has(call, HERE + node))
                    .toList();
        }

        boolean isClaimed(ObjectNames.Owner job) {
            return has(job, CLAIM);
        }

        boolean isReported(ObjectNames.Owner job) {
            return has(job, DONE);
        }

        private boolean has(ObjectNames.Owner job, String part) {
            return keys.containsEntry(job, key(job, part));
        }
    }

    private final Workbench bench;

    JobBoard(Workbench bench) {
        this.bench = bench;
    }

    void post(ObjectNames.Owner job, JobKind kind, byte[] description) {
        bench.create(key(job, kind.suffix()), description);
    }

    Listing list(long epoch) {
        var keys = ImmutableListMultimap.<ObjectNames.Owner, String>builder();
        for (String key : bench.list(ObjectNames.JOBS, key(new ObjectNames.Owner(epoch, 0), ""), MOST_KEYS)) {
            ObjectNames.owner(key).ifPresent(job -> keys.put(job, key));
        }
        return new Listing(keys.build());
    }

    /** The job's description. Empty if another node was first, or the job has been withdrawn. */
    Optional<byte[]> claim(ObjectNames.Owner job, JobKind kind, String claimant) {
        bench.offer(key(job, CLAIM), claimant.getBytes(UTF_8));
        return bench.get(key(job, CLAIM))
                .filter(first -> new String(first, UTF_8).equals(claimant))
                .flatMap(_ -> bench.get(key(job, kind.suffix())));
    }

    boolean isPosted(ObjectNames.Owner job, JobKind kind) {
        return bench.holds(key(job, kind.suffix()), 1);
    }

    void callRoll(ObjectNames.Owner call) {
        bench.create(key(call, ROLL), new byte[1]);
    }

    void answerRoll(ObjectNames.Owner call, String node) {
        bench.offer(key(call, HERE + node), new byte[1]);
    }

    List<String> answers(ObjectNames.Owner call) {
        return bench.list(key(call, HERE), "", MOST_KEYS);
    }

    /** An answer that comes later is swept up as an orphan. */
    void endRoll(ObjectNames.Owner call) {
        bench.delete(List.of(key(call, ROLL)));
        bench.delete(answers(call));
    }

    /** Each beat takes the place of the one before. They are counted from 1. */
    void beat(ObjectNames.Owner job, int number) {
        bench.offer(key(job, BEAT + number), new byte[1]);
        if (number > 1) {
            bench.delete(List.of(key(job, BEAT + (number - 1))));
        }
    }

    /** If two nodes ran the job, the first report stays. */
    void report(ObjectNames.Owner job, Report report) {
        ByteOutput out = new ByteOutput();
        out.writeSized(report.result());
        out.writeString(report.failure());
        bench.offer(key(job, DONE), out.toChecksummedBytes());
    }

    Optional<Report> reportOf(ObjectNames.Owner job) {
        return bench.get(key(job, DONE)).map(bytes -> {
            try {
                ByteInput in = ByteInput.ofChecksummed("The result of a job", bytes);
                return new Report(in.readSized(), in.readString());
            } catch (CorruptDataException e) {
                return Report.failed(e.toString());
            }
        });
    }

    /** The job goes first, so that nobody claims it again. What its node writes after the listing is swept up as orphans. */
    void withdraw(ObjectNames.Owner job, JobKind kind, Listing listing) {
        String posted = key(job, kind.suffix());
        bench.delete(List.of(posted));
        bench.delete(listing.keys.get(job).stream()
                .filter(key -> !key.equals(posted))
                .toList());
    }

    private static String key(ObjectNames.Owner job, String part) {
        return job.key(ObjectNames.JOBS, part);
    }
}
