package io.tidewater.chaos.check;

import io.tidewater.chaos.history.Change;
import io.tidewater.chaos.history.Event.Injected;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Transaction;
import io.tidewater.chaos.history.Fault;
import io.tidewater.chaos.history.History;
import io.tidewater.chaos.history.Times;
import java.util.ArrayList;
import java.util.List;

/** Holds the source to its bound, both by its own figure and by counting what it took while the store was out. */
final class BoundCheck {
    /** Commit and rollback records always fit, so the log may pass the bound by a little. */
    private static final long CLOSING_RECORDS_BYTES = 64 << 10;

    private BoundCheck() {}

    static List<String> violations(Evidence evidence) {
        History history = evidence.history();
        if (history.setup().maxBacklogBytes().isEmpty()) {
            return List.of();
        }
        long bound = history.setup().maxBacklogBytes().orElseThrow();
        List<String> violations = new ArrayList<>();
        for (Status status : history.all(Status.class)) {
            long backlog = status.backlogBytes().orElse(0);
            if (backlog > bound + CLOSING_RECORDS_BYTES) {
                violations.add("At %s the source held %d bytes, over its bound of %d."
                        .formatted(Times.text(status.start()), backlog, bound));
            }
        }
        for (Injected outage : history.all(Injected.class)) {
            long taken = outage.fault() == Fault.STORE_OUTAGE ? randomBytesTaken(history, outage) : 0;
            if (taken > bound) {
                violations.add("With the store out from %s, the source acknowledged %d bytes, over its bound of %d."
                        .formatted(Times.text(outage.start()), taken, bound));
            }
        }
        return violations;
    }

    private static long randomBytesTaken(History history, Injected outage) {
        return history.acknowledged().stream()
                .filter(transaction -> transaction.start() >= outage.start() && transaction.end() <= outage.end())
                .map(Transaction::changes)
                .flatMap(List::stream)
                .mapToLong(change -> change instanceof Change.Put put ? put.noteBytes() : 0)
                .sum();
    }
}
