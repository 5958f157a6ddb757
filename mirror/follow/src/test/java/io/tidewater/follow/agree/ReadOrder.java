package io.tidewater.follow.agree;

import io.tidewater.follow.agree.AgreementSimulation.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One log's head, and reads of it that show the least slot that agreement allows. It notes the first that goes back. */
final class ReadOrder {
    private final long seed;
    private final List<String> violations = new ArrayList<>();
    private long head;
    private long shown;
    private long reads;

    ReadOrder(long seed) {
        this.seed = seed;
    }

    void readHead(Tail tail) {
        tail.merge(new Note.Progress(head, List.of()));
    }

    /** @param findsEntry whether the node first finds a new slot in the store */
    void read(Agreement agreement, Tail tail, boolean findsEntry, BooleanSupplier isAlive, Runnable onAnswer) {
        boolean atHead = findsEntry || agreement.membership().isVacant();
        if (atHead) {
            head++;
            readHead(tail);
        }
        long least = shown;
        long held = atHead ? head : 0;
        var _ = agreement.ask().thenAccept(agreed -> {
            boolean isVacant = agreed.membership().isVacant();
            if (isVacant && !atHead) {
                return;
            }
            long slot = Math.max(held, agreed.floors().getFirst());
            Runnable answer = () -> {
                if (isAlive.getAsBoolean()) {
                    show(agreement, slot, least);
                    onAnswer.run();
                }
            };
            if (isVacant || agreement.isRecorded(0, slot)) {
                answer.run();
            } else {
                var _ = agreement.ask().thenRun(answer);
            }
        });
    }

    private void show(Agreement node, long slot, long least) {
        if (slot < least) {
            fail("%s showed %d after %d, under %s".formatted(node.self(), slot, least, node.membership()));
        }
        shown = Math.max(shown, slot);
        reads++;
    }

    void fail(String violation) {
        if (holds()) {
            violations.add("Seed %d: %s".formatted(seed, violation));
        }
    }

    boolean holds() {
        return violations.isEmpty();
    }

    Outcome outcome(MembershipLog log) {
        return new Outcome(reads, log.newest(Membership.NONE).number(), List.copyOf(violations));
    }
}
