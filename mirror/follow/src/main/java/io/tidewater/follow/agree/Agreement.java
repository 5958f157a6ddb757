package io.tidewater.follow.agree;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.base.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders reads among query nodes, with no clock and no request to the store. In a <em>round</em> a node sends its marks to
 * every member, and each records them and replies with its own.
 *
 * <ul>
 *   <li>A read ends only once every member has recorded its slot.
 *   <li>It serves no less than a settled member's mark, from a round that began after the read arrived.
 * </ul>
 *
 * <p>A round counts only if all members answer under the same membership, so one member that has moved on ends the old
 * one. Waiting reads share the next round, and a lone member needs none. While there are no members, reads go by the
 * store's head, and a round is a look at the store to see that there are still none. A round under a watched membership
 * ends with such a look too, after its last reply, so whoever replaces it finds all that it recorded in the store.
 */
public final class Agreement {
    /**
     * A finished round.
     *
     * @param floors for each log, a slot that no read which ended before the round began is beyond. They mean nothing if the
     *     membership is vacant.
     */
    public record Agreed(Membership membership, List<Long> floors) {}

    /**
     * A round that has waited for so many {@link #pulse}s.
     *
     * @param calling the silent members that have answered before, and whose own calls still arrive
     * @param mayBeSlow whether some silent member has neither failed a call nor turned out to be replaced by another process
     */
    record Stall(Membership membership, List<Member> silent, List<Member> calling, boolean mayBeSlow, int pulses) {}

    /** Reads wait for a look, so it is sent again as soon as it is slower than most. */
    private static final Duration LOOK_PATIENCE = Duration.ofMillis(75);

    /** A member calls the others at every pulse. */
    private static final int PULSES_BETWEEN_CALLS = 4;

    private static final class Round {
        final Membership membership;
        final CompletableFuture<Agreed> result;
        final Map<Member, Note> replies = new LinkedHashMap<>();
        final List<Member> toCall;
        final Set<Member> missed = new HashSet<>();
        boolean looking;
        boolean looked;
        int pulses;

        Round(Membership membership, CompletableFuture<Agreed> result) {
            this.membership = membership;
            this.result = result;
            toCall = new ArrayList<>(membership.members());
        }
    }

    private final Member self;
    private final List<Tail> tails;
    private final Peers peers;
    private final MembershipLog log;
    private final Environment environment;
    private final AtomicLongArray recordedByAll;

    /** The last reply of each member, which tells what entries it lacks. */
    private final Map<Member, Note> heard = new HashMap<>();

    /** The pulse at which each member last called this node. */
    private final Map<Member, Long> calledAt = new HashMap<>();

    /** What must be done once the lock is released. */
    private List<Runnable> deferred = new ArrayList<>();

    private volatile Membership membership = Membership.NONE;
    private volatile @Nullable Agreed last;
    private volatile long lastNanos;
    /** The last round, if it needed this node alone and another would too. Reads take it without the lock. */
    private volatile @Nullable Agreed alone;

    private @Nullable Round running;
    private @Nullable CompletableFuture<Agreed> next;
    private long informedSince = -1;
    private long pulses;
    private boolean retired;

    public Agreement(Member self, List<Tail> tails, Peers peers, MembershipLog log, Environment environment) {
        this.self = self;
        this.tails = tails;
        this.peers = peers;
        this.log = log;
        this.environment = environment;
        recordedByAll = new AtomicLongArray(tails.size());
        lastNanos = environment.nanoTime();
    }

    public Member self() {
        return self;
    }

    public Membership membership() {
        return membership;
    }

    /** A round that begins after this call does, and so carries the marks as they are now. It never fails, but may never end. */
    public CompletableFuture<Agreed> ask() {
        Agreed own = alone;
        if (own != null && hasMarks(own.floors())) {
            return CompletableFuture.completedFuture(own);
        }
        return locked(() -> {
            CompletableFuture<Agreed> result = nextResult();
            if (running == null) {
                begin();
            }
            return result;
        });
    }

    private boolean hasMarks(List<Long> marks) {
        for (int i = 0; i < tails.size(); i++) {
            if (tails.get(i).mark() != marks.get(i)) {
                return false;
            }
        }
        return true;
    }

    public boolean isRecorded(int log, long slot) {
        return recordedByAll.get(log) >= slot;
    }

    /** Answers another node. It never waits. */
    public Note answer(Note request) {
        return locked(() -> {
            hear(request);
            if (membership.has(request.from())) {
                calledAt.put(request.from(), pulses);
            }
            return note(request, records());
        });
    }

    /** Moves to a membership from the store or from a peer, unless it knows a later one. */
    void adopt(Membership found) {
        locked(() -> moveTo(found));
    }

    /** Repeats the calls that failed, or begins a round if one is due, there are members and none is running. */
    Optional<Stall> pulse(boolean roundIsDue) {
        return locked(() -> {
            pulses++;
            Round round = running;
            if (round == null) {
                if (roundIsDue && !membership.isVacant()) {
                    begin();
                }
                return Optional.empty();
            }
            round.pulses++;
            send(round);
            return stall();
        });
    }

    synchronized Optional<Stall> stall() {
        return Optional.ofNullable(running).map(round -> {
            List<Member> silent = round.membership.members().stream()
                    .filter(member -> !round.replies.containsKey(member))
                    .toList();
            return new Stall(
                    round.membership,
                    silent,
                    silent.stream().filter(this::isCalling).toList(),
                    !round.missed.containsAll(silent),
                    round.pulses);
        });
    }

    private boolean isCalling(Member member) {
        Long called = calledAt.get(member);
        return called != null && pulses - called < PULSES_BETWEEN_CALLS && heard.containsKey(member);
    }

    boolean hasAgreedUnder(Membership wanted) {
        Agreed agreed = last;
        return agreed != null && agreed.membership.number() == wanted.number();
    }

    long nanosSinceAgreed() {
        return environment.nanoTime() - lastNanos;
    }

    /** This node's marks now cover all that was served before this membership. */
    synchronized void noteInformed(Membership under) {
        informedSince = under.founded();
        alone = records() ? alone : null;
    }

    synchronized boolean isInformed() {
        return informedSince == membership.founded();
    }

    /** From now on no round that needs this process ends. */
    synchronized void retire() {
        alone = null;
        retired = true;
    }

    private boolean records() {
        return !retired && (membership.joining().contains(self) || (membership.has(self) && isInformed()));
    }

    private void hear(Note note) {
        for (int i = 0; i < note.logs().size(); i++) {
            tails.get(i).merge(note.logs().get(i));
        }
        moveTo(note.membership());
    }

    private boolean moveTo(Membership found) {
        if (found.number() <= membership.number()) {
            return false;
        }
        alone = null;
        membership = found;
        heard.keySet().retainAll(found.members());
        calledAt.keySet().retainAll(found.members());
        Round abandoned = running;
        if (abandoned != null) {
            var _ = nextResult().thenAccept(abandoned.result::complete);
            begin();
        }
        return true;
    }

    private CompletableFuture<Agreed> nextResult() {
        if (next == null) {
            next = new CompletableFuture<>();
        }
        return next;
    }

    private void begin() {
        var round = new Round(membership, nextResult());
        next = null;
        running = round;
        send(round);
    }

    private void send(Round round) {
        if (records() && round.toCall.remove(self)) {
            round.replies.put(self, note(null, true));
        }
        for (Member member : List.copyOf(round.toCall)) {
            if (!member.equals(self)) {
                round.toCall.remove(member);
                Note request = note(heard.get(member), false);
                deferred.add(() -> {
                    var _ = peers.call(member, request)
                            .whenComplete((reply, _) -> locked(() -> onReply(round, member, reply)));
                });
            }
        }
        finishIfAgreed(round);
    }

    private void look(Round round) {
        Membership found;
        try {
            found = environment.hedged(LOOK_PATIENCE, () -> log.newest(round.membership));
        } catch (RuntimeException _) {
            // The next pulse tries again, and the keeper's own looks report the cause.
            locked(() -> round.looking = false);
            return;
        }
        locked(() -> {
            round.looked = true;
            return moveTo(found) || finishIfAgreed(round);
        });
    }

    private boolean onReply(Round round, Member member, @Nullable Note reply) {
        if (reply == null || !reply.from().equals(member)) {
            round.missed.add(member);
        }
        if (reply != null) {
            hear(reply);
        }
        if (reply == null
                || !reply.recorded()
                || !reply.from().equals(member)
                || reply.membership().number() != round.membership.number()) {
            round.toCall.add(member);
            return false;
        }
        heard.put(member, reply);
        round.replies.put(member, reply);
        return finishIfAgreed(round);
    }

    private boolean finishIfAgreed(Round round) {
        Membership under = round.membership;
        if (!round.equals(running)
                || round.replies.size()
                        < under.settled().size() + under.joining().size()) {
            return false;
        }
        if (under.needsStore() && !round.looked) {
            if (!round.looking) {
                round.looking = true;
                deferred.add(() -> environment.io().execute(() -> look(round)));
            }
            return false;
        }
        List<Long> floors = new ArrayList<>();
        for (int i = 0; i < tails.size(); i++) {
            floors.add(leastMark(round, under.settled(), i));
            recordedByAll.accumulateAndGet(i, leastMark(round, round.replies.keySet(), i), Math::max);
        }
        var agreed = new Agreed(under, floors);
        last = agreed;
        alone = !under.needsStore() && under.members().equals(List.of(self)) && records() ? agreed : null;
        lastNanos = environment.nanoTime();
        running = null;
        if (next != null) {
            begin();
        }
        deferred.add(() -> round.result.complete(agreed));
        return true;
    }

    private static long leastMark(Round round, Iterable<Member> members, int log) {
        long least = Long.MAX_VALUE;
        for (Member member : members) {
            least = Math.min(
                    least,
                    requireNonNull(round.replies.get(member)).logs().get(log).mark());
        }
        return least == Long.MAX_VALUE ? 0 : least;
    }

    /** @param theirs the receiver's last note, if there is one */
    private Note note(@Nullable Note theirs, boolean recorded) {
        List<Note.Progress> logs = IntStream.range(0, tails.size())
                .mapToObj(i -> tails.get(i)
                        .progressFor(
                                theirs == null || theirs.logs().isEmpty()
                                        ? Long.MAX_VALUE
                                        : theirs.logs().get(i).mark()))
                .toList();
        return new Note(self, membership, recorded, logs);
    }

    @CanIgnoreReturnValue
    private <T> T locked(Supplier<T> step) {
        T result;
        List<Runnable> due;
        synchronized (this) {
            result = step.get();
            due = deferred;
            deferred = new ArrayList<>();
        }
        due.forEach(Runnable::run);
        return result;
    }
}
