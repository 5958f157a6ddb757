package io.tidewater.postgres.audit;

import com.google.common.collect.Sets;
import io.tidewater.base.Environment;
import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.slot.MessageQueue;
import java.time.Duration;
import java.util.Set;

/** Finds the truncations that the source's catalog shows already, by letting the queue fill up to the end of the log. */
final class ComingTruncations {
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Duration PAUSE = Duration.ofMillis(2);

    private final Environment environment;
    private final MessageQueue queue;
    private final Receipts receipts;
    private final Copier.Requests requests;

    /** The end of the log at the last wait that was in vain. There is no other until the queue has got there. */
    private long missed;

    ComingTruncations(Environment environment, MessageQueue queue, Receipts receipts, Copier.Requests requests) {
        this.environment = environment;
        this.queue = queue;
        this.receipts = receipts;
        this.requests = requests;
    }

    void reached(long endOfCommit) {
        queue.truncations().reached(endOfCommit);
    }

    /** Those of the leaves that a later commit truncates. It may miss some if capture is far behind. */
    Set<Long> among(Set<Long> candidates) {
        if (candidates.isEmpty()) {
            return candidates;
        }
        // A truncation that did not record which file it found says nothing of the time before it.
        Set<Long> leaves = Set.copyOf(Sets.intersection(candidates, new TruncatedFiles(receipts.link()).leaves()));
        if (!hasAll(leaves) && queue.lastCommit() >= missed) {
            long end = receipts.link().number("SELECT pg_current_wal_insert_lsn() - '0/0'");
            requests.tick(); // So that a commit follows.
            long start = environment.nanoTime();
            while (queue.lastCommit() < end && !hasAll(leaves)) {
                if (queue.isStuck() || environment.nanoTime() - start > PATIENCE.toNanos()) {
                    missed = end;
                    break;
                }
                environment.sleep(PAUSE);
            }
        }
        return queue.truncations().among(leaves);
    }

    private boolean hasAll(Set<Long> leaves) {
        return queue.truncations().among(leaves).containsAll(leaves);
    }
}
