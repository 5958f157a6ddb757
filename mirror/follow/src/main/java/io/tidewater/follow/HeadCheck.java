package io.tidewater.follow;

import io.tidewater.base.Environment;
import io.tidewater.follow.ProvenAges.Moment;
import io.tidewater.log.Chain;
import io.tidewater.log.Entry;
import io.tidewater.log.LogSlot;
import io.tidewater.scan.Cancellation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows one chain, and proves to readers that it has seen every entry that existed when they arrived. The proof has
 * two steps, each one request to the store:
 *
 * <ol>
 *   <li>{@link #locate}: a request sent after the reader arrived finds a slot absent, and all slots before it have been
 *       read.
 *   <li>{@link #confirm}: a request sent after that finds the floor at or below those slots, so cleanup had not deleted
 *       them.
 * </ol>
 *
 * <p>While anyone waits for a step, a new request for it goes out at every interval, and the first answer to a request
 * that is late enough serves all waiters. That one rule both shares and hedges the requests. When an entry is due, the
 * slot after it is asked for too, so that a head that moves costs no third request.
 *
 * <p>"After" is judged by a counter of events, never by a clock. The waiters send the requests; there is no thread.
 */
final class HeadCheck {
    private static final int MAX_WINDOW = 32;

    /** With more requests unanswered than go out in this time, the store is in trouble and new ones are spaced out. */
    private static final long NORMAL_REPLY_NANOS = Duration.ofMillis(160).toNanos();

    private static final int MAX_NORMAL_IN_FLIGHT = 32;

    private static final long MAX_ENTRY_GAP_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long MAX_WAIT_NANOS = Duration.ofMillis(50).toNanos();

    /**
     * What a reader has learnt and must have confirmed.
     *
     * @param learntAt the event after which the floor must be read
     * @param lowestSlot the floor must not be above this
     *
     *
     */
    record Finding(long learntAt, long lowestSlot) {}

    /** How one caller waits. */
    record Patience(Duration interval, Duration limit, Cancellation cancellation) {}

    /** Whoever follows the chain. Its methods must not block. */
    interface Listener {
        /** Gets each later entry once, in order and before it is confirmed. */
        void accept(Entry entry);

        /** A request sent after that moment found the slot absent. That too is not confirmed yet. */
        default void foundAbsent(long slot, Moment asked) {}

        /** The entries up to this slot are genuine. */
        default void confirmed(long slot) {}

        /** Why it can take no more entries for now. */
        default Optional<String> obstacle() {
            return Optional.empty();
        }
    }

    /** The store gave no answer in time. */
    static final class NoAnswerException extends RuntimeException {
        NoAnswerException(String message, @Nullable Throwable cause) {
            super(message, cause);
        }
    }

    /** Callers whose waits would be the same. */
    private record Party(Step step, long since, Duration interval, Duration limit) {}

    private record Waiter(long since, Duration interval, BooleanSupplier done, CompletableFuture<Void> wake) {
        /** Whether this one waits as long as the other and sends as often, so that the other need not watch the time. */
        boolean covers(Waiter other) {
            return since >= other.since && interval.compareTo(other.interval) <= 0;
        }
    }

    /** The requests of one step. */
    private static final class Step {
        long lastSentAt;
        long lastSentNanos;
        int inFlight;
        final List<Waiter> waiters = new ArrayList<>();

        long nanosUntilDue(long now, Duration interval) {
            int normal = Math.clamp(NORMAL_REPLY_NANOS / Math.max(1, interval.toNanos()), 1, MAX_NORMAL_IN_FLIGHT);
            long excess = Math.max(1, inFlight - normal);
            return lastSentAt == 0 ? 0 : lastSentNanos + interval.toNanos() * excess - now;
        }
    }

    private final Chain chain;

    private final Environment environment;
    private final Listener follower;
    private final Step slots = new Step();
    private final Step floors = new Step();
    private final SharedWaits<Party> parties;

    /** Entries that came before their predecessors did. */
    private final NavigableMap<Long, Entry> early = new TreeMap<>();

    /** For slots beyond the next, when the latest request that found them absent was sent. */
    private final NavigableMap<Long, Long> absentAhead = new TreeMap<>();

    private long events;
    private long lastArrival;
    private @Nullable Entry head;
    private long headLearntAt;
    private long headLearntNanos;
    private long usualGapNanos = MAX_ENTRY_GAP_NANOS;
    private int foundInARow;
    private long highestAsked;

    /** Everyone who arrived before this event has been located, by {@link #located}. */
    private long locatedBefore;

    private Finding located;

    /** The floor has been read after everything learnt before this event. */
    private long floorReadFrom;

    private long floor;
    private long confirmedSlot;
    private volatile long confirmedNanos;
    private @Nullable RuntimeException lastFailure;
    private volatile @Nullable String lostBecause;

    /** @param start an entry that is known to be genuine, or nothing if the chain was empty */
    HeadCheck(Chain chain, Optional<Entry> start, Environment environment, Listener follower) {

        this.chain = chain;

        this.environment = environment;
        this.follower = follower;
        parties = new SharedWaits<>(environment);
        head = start.orElse(null);
        confirmedSlot = headSlot();
        confirmedNanos = environment.nanoTime();
        headLearntNanos = confirmedNanos;
        located = new Finding(0, 0);
    }

    /** Returns once the follower has every entry that existed when this call began, or the trail is lost. */
    Finding locate(Patience patience) {
        return locate(patience, true);
    }

    /** The same with fewer requests, of which more follow one another. */
    Finding locateFrugally(Patience patience) {
        return locate(patience, false);
    }

    private Finding locate(Patience patience, boolean asksAhead) {
        long arrival;
        synchronized (this) {
            // All who arrive between two requests need the same ones, and so can wait as one.
            lastArrival = lastArrival > slots.lastSentAt ? lastArrival : ++events;
            arrival = lastArrival;
        }
        await(slots, arrival, () -> locatedBefore > arrival, () -> slotRequests(asksAhead), patience);
        synchronized (this) {
            return located;
        }
    }

    /** Widens a finding to every entry that the follower has by now, and starts to confirm it. */
    Finding startConfirming(Finding finding, Patience patience) {
        Finding widened;
        List<Runnable> requests = List.of();
        synchronized (this) {
            widened = new Finding(Math.max(finding.learntAt, headLearntAt), finding.lowestSlot);
            if (floors.lastSentAt < widened.learntAt
                    && floors.nanosUntilDue(environment.nanoTime(), patience.interval.dividedBy(2)) <= 0) {
                requests = floorRequest();
            }
        }
        requests.forEach(environment.io()::execute);
        return widened;
    }

    /** Whether the finding holds. If not, cleanup has overtaken the reader. */
    boolean confirm(Finding finding, Patience patience) {
        await(floors, finding.learntAt, () -> floorReadFrom > finding.learntAt, this::floorRequest, patience);
        synchronized (this) {
            return lostBecause == null && floor <= finding.lowestSlot;
        }
    }

    /** Follows entries that a peer has confirmed, up to the first gap. Each vouches for those before it, which it names. */
    synchronized void offer(List<Entry> genuine) {
        for (Entry entry : genuine) {
            long slot = entry.slot().value();
            if (slot == headSlot() + 1
                    && lostBecause == null
                    && follower.obstacle().isEmpty()) {
                early.remove(slot);
                advance(entry);
            }
            if (head != null && head.id().equals(entry.id()) && lostBecause == null) {
                confirmedSlot = Math.max(confirmedSlot, slot);
                follower.confirmed(confirmedSlot);
            }
        }
    }

    /** Whether the follower has entries that may not be genuine. */
    synchronized boolean hasUnconfirmed() {
        return headSlot() > confirmedSlot;
    }

    /** The entries up to this slot are genuine. */
    synchronized LogSlot confirmedSlot() {
        return new LogSlot(confirmedSlot);
    }

    /** Since the store itself last showed where the head is. */
    Duration sinceConfirmed() {
        return Duration.ofNanos(environment.nanoTime() - confirmedNanos);
    }

    /** Why the entries given to the follower since {@link #confirmedSlot} cannot be trusted, so that it must start again. */
    Optional<String> lostBecause() {
        return Optional.ofNullable(lostBecause);
    }

    private void await(
            Step step, long since, BooleanSupplier done, Supplier<List<Runnable>> newRequests, Patience patience) {
        parties.await(
                new Party(step, since, patience.interval, patience.limit),
                patience.cancellation,
                () -> sendUntilDone(step, since, done, newRequests, patience));
    }

    private void sendUntilDone(
            Step step, long since, BooleanSupplier done, Supplier<List<Runnable>> newRequests, Patience patience) {
        long start = environment.nanoTime();
        while (true) {
            patience.cancellation.check();
            List<Runnable> requests = List.of();
            var waiter = new Waiter(since, patience.interval, done, new CompletableFuture<>());
            long wait;
            synchronized (this) {
                if (done.getAsBoolean() || lostBecause != null) {
                    return;
                }
                Optional<String> obstacle = step == slots ? follower.obstacle() : Optional.empty();
                if (obstacle.isPresent()) {
                    throw new NoAnswerException(obstacle.get(), null);
                }
                long now = environment.nanoTime();
                if (now - start > patience.limit.toNanos() && step.lastSentAt > since) {
                    throw noAnswer();
                }
                // A first request need not wait as long as a hedge, and the next slot none at all.
                Duration interval = step.lastSentAt < since ? patience.interval.dividedBy(2) : patience.interval;
                wait = step == slots && highestAsked <= headSlot() ? 0 : step.nanosUntilDue(now, interval);
                if (wait <= 0) {
                    requests = newRequests.get();
                } else {
                    wait = step.waiters.stream().anyMatch(other -> other.covers(waiter)) ? MAX_WAIT_NANOS : wait;
                    step.waiters.add(waiter);
                }
            }
            requests.forEach(environment.io()::execute);
            if (wait > 0) {
                try {
                    environment.await(waiter.wake, Duration.ofNanos(Math.min(wait, MAX_WAIT_NANOS)));
                } finally {
                    synchronized (this) {
                        step.waiters.remove(waiter);
                    }
                }
            }
        }
    }

    private NoAnswerException noAnswer() {
        if (foundInARow > 2 && environment.nanoTime() - headLearntNanos < MAX_ENTRY_GAP_NANOS) {
            return new NoAnswerException("it is still catching up with the log", null);
        }
        String cause = lastFailure == null ? "" : " (" + lastFailure.getMessage() + ")";
        return new NoAnswerException("the store does not answer" + cause, lastFailure);
    }

    private List<Runnable> slotRequests(boolean asksAhead) {
        long sentAt = noteSent(slots);
        Moment asked = Moment.now(environment);
        long quiet = slots.lastSentNanos - headLearntNanos;
        boolean entryIsDue = asksAhead && quiet > usualGapNanos * 2 / 5 && quiet < MAX_ENTRY_GAP_NANOS;
        boolean behind = foundInARow > (asksAhead ? 1 : 3) && highestAsked <= headSlot();
        int window = behind ? Math.min(2 * foundInARow, MAX_WINDOW) : entryIsDue ? 2 : 1;
        List<Runnable> requests = new ArrayList<>();
        for (long slot = headSlot() + 1; slot <= headSlot() + window; slot++) {
            long wanted = slot;
            if (!early.containsKey(slot)) {
                requests.add(request(
                        slots, () -> chain.peek(new LogSlot(wanted)), entry -> notePeek(wanted, entry, sentAt, asked)));
            }
        }
        highestAsked = Math.max(highestAsked, headSlot() + window);
        return requests;
    }

    private List<Runnable> floorRequest() {
        long sentAt = noteSent(floors);
        long firstInDoubt = confirmedSlot + 1;
        long covered = headSlot();
        return List.of(request(floors, () -> chain.floor().value(), found -> {
            floor = Math.max(floor, found);
            if (found > firstInDoubt) {
                lose("cleanup has deleted entries that this node had not read");
            } else if (lostBecause == null) {
                floorReadFrom = Math.max(floorReadFrom, sentAt);
                noteConfirmed(covered);
            }
        }));
    }

    private void noteConfirmed(long slot) {
        confirmedSlot = Math.max(confirmedSlot, slot);
        confirmedNanos = environment.nanoTime();
        follower.confirmed(confirmedSlot);
    }

    private long noteSent(Step step) {
        step.lastSentNanos = environment.nanoTime();
        step.lastSentAt = ++events;
        return events;
    }

    private <T> Runnable request(Step step, Supplier<T> call, Consumer<T> note) {
        step.inFlight++;
        return () -> {
            T answer = null;
            RuntimeException failure = null;
            try {
                answer = call.get();
            } catch (RuntimeException e) {
                failure = e;
            }
            List<Waiter> due;
            synchronized (this) {
                long before = headSlot();
                step.inFlight--;
                lastFailure = failure;
                if (answer != null) {
                    note.accept(answer);
                }
                boolean news = headSlot() != before || lostBecause != null;
                due = step.waiters.stream()
                        .filter(waiter -> news || waiter.done.getAsBoolean())
                        .toList();
            }
            due.forEach(waiter -> waiter.wake.complete(null));
        };
    }

    private void notePeek(long slot, Optional<Entry> entry, long sentAt, Moment asked) {
        if (entry.isEmpty()) {
            follower.foundAbsent(slot, asked);
            absentAhead.merge(slot, sentAt, Math::max);
        } else if (slot > headSlot()) {
            early.put(slot, entry.get());
        }
        for (Entry next; lostBecause == null && (next = early.remove(headSlot() + 1)) != null; ) {
            advance(next);
            foundInARow++;
        }
        while (!absentAhead.isEmpty() && absentAhead.firstKey() <= headSlot() + 1) {
            var absence = absentAhead.pollFirstEntry();
            if (absence.getValue() > locatedBefore) {
                foundInARow = 0;
                locatedBefore = absence.getValue();
                located = new Finding(++events, Math.min(absence.getKey(), confirmedSlot + 1));
            }
        }
    }

    private void advance(Entry next) {
        if (head != null && !next.follows(head)) {
            lose("entry %d does not follow the one before it"
                    .formatted(next.slot().value()));
            return;
        }
        try {
            follower.accept(next);
        } catch (RuntimeException e) {
            lose("entry %d cannot be followed: %s".formatted(next.slot().value(), e.getMessage()));
            return;
        }
        long now = environment.nanoTime();
        usualGapNanos += (Math.min(now - headLearntNanos, MAX_ENTRY_GAP_NANOS) - usualGapNanos) / 8;
        head = next;
        headLearntAt = ++events;
        headLearntNanos = now;
    }

    synchronized void lose(String reason) {
        if (lostBecause == null) {
            lostBecause = reason;
        }
    }

    private long headSlot() {
        return head == null ? 0 : head.slot().value();
    }
}
