package io.tidewater.follow.agree;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.base.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders reads among query nodes, with no clock and no request to the store. In a <em>round</em> a node sends its marks to
 * the members, and each records them and replies with its own. It ends with the third reply, or the last if there are
 * fewer members, so up to two of five can be slow or silent at no cost.
 *
 * <ul>
 *   <li>A read ends only once such a quorum has recorded its slot.
 *   <li>It serves no less than a quorum can have recorded, going by a round that began after the read arrived.
 * </ul>
 *
 * <p>A reply counts only if it is given under the round's membership, so members that have moved on end the old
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
     * @param ended see {@link Membership}
     */
    record Stall(
            Membership membership,
            List<Member> silent,
            List<Member> calling,
            Set<Member> ended,
            boolean mayBeSlow,
            int pulses) {}

    /** Reads wait for a look, so it is sent again as soon as it is slower than most. */
    private static final Duration LOOK_PATIENCE = Duration.ofMillis(75);

    private static final class Round {
        final Membership membership;
        final CompletableFuture<Agreed> result;
        final Map<Member, Note> replies = new LinkedHashMap<>();
        final Set<Member> called = new HashSet<>();
        final Set<Member> missed = new HashSet<>();
        boolean callsAll;
        boolean looking;
        boolean looked;
        int pulses;

        Round(Membership membership, CompletableFuture<Agreed> result) {
            this.membership = membership;
            this.result = result;
        }
    }

    private final Member self;
    private final List<Tail> tails;
    private final Peers peers;
    private final MembershipLog log;
    private final Environment environment;
    private final AtomicLongArray recordedByQuorum;

    private final Map<Member, Contact> contacts = new HashMap<>();

    /** The voters that are known to record no more, under this membership or an earlier one. */
    private final Set<Member> ended = new HashSet<>();

    /** Those whose replies ended the last round. Until the next pulse, rounds call no others unless a call fails. */
    private Set<Member> quickest = Set.of();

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
    private long roundsUnderMembership;
    private boolean retired;

    public Agreement(Member self, List<Tail> tails, Peers peers, MembershipLog log, Environment environment) {
        this.self = self;
        this.tails = tails;
        this.peers = peers;
        this.log = log;
        this.environment = environment;
        recordedByQuorum = new AtomicLongArray(tails.size());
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
        return recordedByQuorum.get(log) >= slot;
    }

    /** Answers another node. It never waits. */
    public Note answer(Note request) {
        return locked(() -> {
            hear(request);
            if (membership.has(request.from())) {
                contact(request.from()).called(pulses);
            }
            return note(request, records());
        });
    }

    /** Moves to a membership from the store or from a peer, unless it knows a later one. */
    void adopt(Membership found) {
        locked(() -> moveTo(found));
    }

    /** Calls all who have not answered the running round, or begins a round if one is due, there are members and none is running. */
    Optional<Stall> pulse(boolean roundIsDue) {
        return locked(() -> {
            pulses++;
            Round round = running;
            if (round == null) {
                quickest = Set.of();
                if (roundIsDue && !membership.isVacant()) {
                    begin();
                }
                return Optional.empty();
            }
            round.pulses++;
            round.callsAll = true;
            round.called.retainAll(round.replies.keySet());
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
                    basis(),
                    silent,
                    silent.stream()
                            .filter(member -> contact(member).isCalling(pulses))
                            .toList(),
                    Set.copyOf(ended),
                    !round.missed.containsAll(silent),
                    round.pulses);
        });
    }

    /** The members whose every call has failed for so many pulses, or for the longer time if their own calls arrive. */
    synchronized List<Member> failing(int patience, int patienceWithCallers) {
        return membership.members().stream()
                .filter(member -> {
                    Contact contact = contact(member);
                    return contact.failingFor(pulses) >= (contact.isCalling(pulses) ? patienceWithCallers : patience);
                })
                .toList();
    }

    /** The membership from which this node makes the next. */
    synchronized Membership basis() {
        return roundsUnderMembership >= 2 ? membership.established() : membership;
    }

    private Contact contact(Member member) {
        return contacts.computeIfAbsent(member, _ -> new Contact());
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
        roundsUnderMembership = 0;
        quickest = Set.of();
        contacts.keySet().retainAll(callees());
        ended.clear();
        found.voters().stream().filter(self::succeeds).forEach(ended::add);
        found.outgoing().stream().filter(self::equals).forEach(ended::add);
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
        round.callsAll = quickest.isEmpty();
        next = null;
        running = round;
        send(round);
    }

    /** The outgoing are called too, to learn whether they have ended. */
    private List<Member> callees() {
        return membership.outgoing().isEmpty() ? membership.members() : membership.voters();
    }

    private void send(Round round) {
        if (records() && round.called.add(self)) {
            round.replies.put(self, note(null, true));
        }
        if (finishIfAgreed(round)) {
            return;
        }
        for (Member member : callees()) {
            if (!member.equals(self)
                    && !round.called.contains(member)
                    && (round.callsAll || quickest.contains(member))) {
                call(round, member, contact(member));
            }
        }
    }

    private void call(Round round, Member member, Contact contact) {
        if (contact.beginCall()) {
            round.called.add(member);
            Note request = note(contact.lastReply(), false);
            deferred.add(() -> {
                var _ = peers.call(member, request)
                        .whenComplete((reply, _) -> locked(() -> onReply(round, member, contact, reply)));
            });
        }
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

    /** Returns whether the reply counts. */
    private boolean onReply(Round round, Member member, Contact contact, @Nullable Note reply) {
        boolean counts = false;
        if (reply != null && reply.from().equals(member)) {
            contact.answered(reply);
            counts = reply.recorded() && reply.membership().number() == round.membership.number();
            if (counts) {
                round.replies.put(member, reply);
            }
        } else {
            contact.failed(pulses);
            round.missed.add(member);
        }
        round.callsAll |= !counts;
        if (reply != null) {
            hear(reply);
            // A successor proves a death only by answering a call to the dead one: an old note could be a
            // predecessor's.
            if (round.membership.number() == membership.number()
                    && (reply.from().succeeds(member)
                            || (reply.from().equals(member)
                                    && membership.outgoing().contains(member)))) {
                ended.add(member);
            }
        }
        if (running != null) {
            send(running);
        }
        return counts;
    }

    private boolean finishIfAgreed(Round round) {
        Membership under = round.membership;
        if (!round.equals(running) || round.replies.size() < under.quorum()) {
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
            floors.add(lowMark(round, under.settled(), i, under.spare()));
            recordedByQuorum.accumulateAndGet(i, lowMark(round, under.members(), i, 0), Math::max);
        }
        var agreed = new Agreed(under, floors);
        last = agreed;
        roundsUnderMembership++;
        quickest = Set.copyOf(round.replies.keySet());
        alone = !under.needsStore() && under.members().equals(List.of(self)) && records() ? agreed : null;
        lastNanos = environment.nanoTime();
        running = null;
        if (next != null) {
            begin();
        }
        deferred.add(() -> round.result.complete(agreed));
        return true;
    }

    /** The least mark of those members that have replied, after so many lower ones. It is 0 if there is none. */
    private static long lowMark(Round round, List<Member> members, int log, int skipped) {
        return members.stream()
                .map(round.replies::get)
                .filter(Objects::nonNull)
                .mapToLong(reply -> reply.logs().get(log).mark())
                .sorted()
                .skip(skipped)
                .findFirst()
                .orElse(0);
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
