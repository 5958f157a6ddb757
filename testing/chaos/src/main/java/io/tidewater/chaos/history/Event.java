package io.tidewater.chaos.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.OptionalLong;

/** One line of a history. Times are microseconds on the recording process's monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
    /**
     * @param numberedCommits whether positions are the built-in source's 1, 2, 3 …
     * @param faultsRecorded false if faults come from outside, so that a quiet time cannot be told from the history
     */
    record Setup(long seed, boolean numberedCommits, boolean faultsRecorded, OptionalLong maxBacklogBytes)
            implements Event {}

    /** @param position what the source said that it was, if it said */
    record Transaction(
            long id, long start, long end, List<Change> changes, Outcome outcome, OptionalLong position, String error)
            implements Event {
        public enum Outcome {
            ACKNOWLEDGED,
            /** Rolled back or refused. */
            FAILED,
            UNKNOWN
        }

        public boolean acknowledged() {
            return outcome == Outcome.ACKNOWLEDGED;
        }
    }

    /**
     * @param maxStaleness in microseconds, or 0 for none
     * @param positions every position that the node reported for this read, by function or as a parameter status
     */
    record Read(
            long start,
            long end,
            Session session,
            long minPosition,
            long maxStaleness,
            List<Long> positions,
            List<Answer> answers)
            implements Event {
        public long position() {
            return positions.getFirst();
        }

        public String describe() {
            return "the read of %s on %s at %s, position %d"
                    .formatted(session.database(), session.node(), Times.text(start), position());
        }
    }

    /** @param cutOffAllowed whether {@code tidewater.read_when_cut_off} is on */
    record Session(long id, String node, String database, boolean cutOffAllowed) {
        public static final String LIVE = "live";
        public static final String APPLIED = "applied";

        /** The Iceberg catalog. */
        public static final String ICEBERG = "iceberg";
    }

    record Answer(Probe probe, Digest digest) {}

    /** What a panel showed. Its position is also recorded as a {@link Read} without answers. */
    record Shown(Read read, Panel panel, Digest digest) implements Event {}

    /** @param sqlState or from the Iceberg catalog an HTTP status, as in {@code HTTP 503} */
    record FailedRead(long start, long end, String node, String database, String sqlState, String message)
            implements Event {}

    /**
     * A call on a group of a few keys. Within a group an object is known by its size, and size 0 means absent.
     *
     * @param sizes what a create sent, what a get saw (-1 for bytes that no one sent), or what a list saw for each key
     */
    record StoreCall(long start, long end, int group, Verb verb, int key, List<Integer> sizes, Reply reply)
            implements Event {
        public static final int KEYS = 3;

        public enum Verb {
            CREATE,
            GET,
            LIST,
            DELETE
        }

        public enum Reply {
            DONE,
            EXISTS,
            UNKNOWN
        }
    }

    record Status(long start, long end, boolean healthy, List<String> problems, OptionalLong backlogBytes)
            implements Event {}

    /** The fault was in force for all of the time from start to end. */
    record Injected(long start, long end, Fault fault, List<String> nodes, String detail) implements Event {}

    /** A time in which the only faults were ones that the cluster promises to keep working through. */
    record Tolerated(long start, long end) implements Event {}

    /**
     * The wait for health and progress after all faults were healed.
     *
     * @param failures why the wait was given up, and which nodes had stopped for no reason
     */
    record Recovery(long start, long end, List<String> failures) implements Event {}

    /** The feed of {@link Table#LEDGER}, read at the end at {@code position}. */
    record Ledger(long position, List<Entry> entries) implements Event {
        public record Entry(long transaction, long position) {}
    }

    /** The source's own tables, after the last commit. */
    record SourceState(List<Answer> answers) implements Event {}
}
