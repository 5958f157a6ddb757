package io.tidewater.apply.strays;

import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Strays.Doubts;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The ancestors that have lately departed from one index's entries, in the committer's memory. A run's labels are older than
 * its publication, so it <em>owes</em> a look at all that have departed since. If the ledger does not reach so far back, only
 * new labels can make it trusted.
 */
final class Ledger {
    /** A run that owes from here on can never be vouched for. */
    static final long UNKNOWN = -1;

    /** An entry takes as much memory as so many ancestors. */
    private static final int ENTRY_WEIGHT = 8;

    private record Entry(long number, long position, Doubts doubts) {
        int weight() {
            return ENTRY_WEIGHT + doubts.ancestors().size();
        }
    }

    private final int mostWeight;
    private final Deque<Entry> entries = new ArrayDeque<>();
    private long weight;
    private long nextNumber;

    /** It has all departures after this position. */
    private long wholeAfter;

    /** The number of the first entry that a run owes, by its id, where the age of its labels does not say that. */
    private final Map<Long, Long> debts = new HashMap<>();

    Ledger(int mostWeight, long position) {
        this.mostWeight = mostWeight;
        wholeAfter = position;
    }

    /** The number of the next entry. */
    long end() {
        return nextNumber;
    }

    void add(long position, Doubts doubts) {
        entries.add(new Entry(nextNumber++, position, doubts));
        weight += entries.getLast().weight();
        while (weight > mostWeight) {
            Entry oldest = entries.remove();
            weight -= oldest.weight();
            wholeAfter = Math.max(wholeAfter, oldest.position);
        }
    }

    /** Ancestors that it does not know of may have departed, up to this position. */
    void forget(long position) {
        entries.clear();
        weight = 0;
        debts.clear();
        nextNumber++;
        wholeAfter = position;
    }

    /** The number of the first entry that a run owes which is not vouched for. */
    long debtOf(IndexRun run) {
        Long noted = debts.get(run.id());
        return noted != null ? noted : after(run.labelled().position());
    }

    /** The number of its first entry after the position. */
    long after(long position) {
        if (position < wholeAfter) {
            return UNKNOWN;
        }
        long first = nextNumber;
        for (Entry entry : entries.reversed()) {
            if (entry.position <= position) {
                break;
            }
            first = entry.number;
        }
        return first;
    }

    void setDebt(long runId, long number) {
        debts.put(runId, number);
    }

    void dropDebt(long runId) {
        debts.remove(runId);
    }

    /** Each run owes again all that has departed since it got its labels. */
    void dropPayments() {
        debts.values().removeIf(debt -> debt != UNKNOWN);
    }

    /** Empty if it no longer has them all. */
    Optional<List<Doubts>> from(long number) {
        return number < nextNumber - entries.size()
                ? Optional.empty()
                : Optional.of(entries.reversed().stream()
                        .limit(nextNumber - number)
                        .map(Entry::doubts)
                        .toList()
                        .reversed());
    }
}
