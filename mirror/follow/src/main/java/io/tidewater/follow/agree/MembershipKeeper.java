package io.tidewater.follow.agree;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.base.Environment;
import io.tidewater.follow.agree.Agreement.Stall;
import io.tidewater.objects.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the membership: founds one, joins it, removes silent members, and leaves. Clocks decide only when a change is
 * tried. Each is written to the store before anyone acts on it, so the old membership goes on while the store is away.
 *
 * <p>A member that is left alone makes itself replaceable. Its reads then wait for the store, but no other node depends on
 * its return. Until that is written, the members that were left out can replace it.
 */
public final class MembershipKeeper {
    public static final Duration PULSE = Duration.ofMillis(20);

    private static final Logger LOG = LoggerFactory.getLogger(MembershipKeeper.class);

    /**
     * Silence is counted in pulses, so that a node does not blame others for its own pause. Removal takes a PUT, so
     * it would not shorten the wait for a shorter silence, such as a garbage collection.
     */
    private static final int PULSES_TO_REMOVE = 5;

    /** A node that misses several members, or is none, gives them time to act first. */
    private static final int PULSES_TO_REMOVE_AS_OUTSIDER = 25;

    /** No read waits for a spare member, so it goes only once calls to it have failed, and not merely been slow, for so long. */
    private static final int PULSES_TO_REMOVE_A_SPARE = 10;

    /**
     * When a member's calls arrive and its answers do not, this node is probably the slow one. If it removed the others, all
     * reads would depend on it alone.
     */
    private static final int PULSES_TO_REMOVE_A_CALLER = 500;

    /**
     * A process's first call includes a handshake in cold code, and a founder records nothing until it has read the logs'
     * heads. With less patience, nodes that start together would replace each other in turn.
     */
    private static final int PULSES_FOR_A_FIRST_CALL = 150;

    /** A node that can do nothing about a silence of this length stops making its clients wait. */
    private static final int PULSES_TO_GIVE_UP = 60;

    /** An idle client asks the members for new entries only at every so many pulses. */
    private static final int CLIENT_PULSES = 5;

    private static final Duration LOOK_PERIOD = Duration.ofSeconds(2);
    private static final Duration LOOK_PERIOD_WHEN_STALLED = Duration.ofMillis(250);
    private static final Duration TROUBLE = Duration.ofSeconds(1);
    private static final Duration MAX_PAUSE_BEFORE_JOINING = Duration.ofMinutes(1);

    /** The pause has grown to this after six seats were lost in a row. */
    private static final Duration PAUSE_OF_AN_OUTCAST = Duration.ofSeconds(12);

    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofSeconds(10);

    /** For a member that was only slow. Every node has a connection to it, and would need a new one to its replacement. */
    private static final Duration SEAT_KEPT = Duration.ofSeconds(10);

    /** A node that has kept its seat for so long can be called, so if it loses the seat it joins again at once. */
    private static final Duration STEADY = Duration.ofSeconds(1);

    /** Nodes that cannot call a lone member take longer to learn of it. */
    private static final Duration STEADY_ALONE = Duration.ofSeconds(10);

    private final Agreement agreement;
    private final Member self;
    private final MembershipLog log;
    private final Runnable readHeads;
    private final Environment environment;
    private final boolean wantsSeat;
    private final BooleanSupplier hasPeers;
    private final BooleanSupplier mayBeReplaced;
    private volatile long refusedUntilNanos;
    private volatile boolean hasSettled;
    private volatile boolean foundSeatsFull;
    private volatile CompletableFuture<Void> wake = new CompletableFuture<>();
    private volatile boolean hasLooked;
    private volatile boolean isCutOff;
    private volatile boolean isSlow;
    private long lookedNanos;
    private long joinedNanos;
    private long seatedNanos;
    private long seatsFullNanos;
    private long pulses;
    private volatile Duration pauseBeforeJoining = Duration.ZERO;

    /**
     * @param readHeads raises the marks to the heads of the logs in the store
     * @param hasPeers whether the cluster has other query nodes
     * @param isWorthReplacing whether another node would have anything to serve in this one's place
     */
    public MembershipKeeper(
            Agreement agreement,
            MembershipLog log,
            Runnable readHeads,
            boolean wantsSeat,
            BooleanSupplier hasPeers,
            BooleanSupplier isWorthReplacing,
            Environment environment) {
        this.agreement = agreement;
        self = agreement.self();
        this.log = log;
        this.readHeads = readHeads;
        this.wantsSeat = wantsSeat;
        this.hasPeers = hasPeers;
        mayBeReplaced = () -> hasPeers.getAsBoolean() && isWorthReplacing.getAsBoolean();
        this.environment = environment;
        refusedUntilNanos = environment.nanoTime();
        seatsFullNanos = environment.nanoTime() - SEAT_KEPT.toNanos();
        joinedNanos = environment.nanoTime();
    }

    /** To be called every {@link #PULSE}. It does not wait for the store. */
    public void pulse() {
        pulses++;
        Membership now = agreement.membership();
        boolean roundIsDue =
                pulses % CLIENT_PULSES == 0 || (now.has(self) && !now.watched()) || !agreement.hasAgreedUnder(now);
        Optional<Stall> stall = agreement.pulse(roundIsDue).filter(found -> found.pulses() >= PULSES_TO_REMOVE);
        isCutOff = stall.filter(found -> found.pulses() >= PULSES_TO_GIVE_UP && !canGoOnWithoutSilent(found))
                        .isPresent()
                && agreement.hasAgreedUnder(now);
        if (stall.isPresent()) {
            wake.complete(null);
        }
    }

    /**
     * Makes at most one change, or waits a little if none is due. For one thread at a time.
     *
     * @return whether it looked at the store and found no members
     */
    @CanIgnoreReturnValue
    public boolean keep() {
        wake = new CompletableFuture<>();
        Membership now = agreement.basis();
        if (now.settled().contains(self) && !agreement.isInformed()) {
            // Until the founding, others may have been reading by the store's head.
            readHeads.run();
            agreement.noteInformed(now);
            return false;
        }
        if (now.settled().contains(self)) {
            hasSettled = true;
            seatedNanos = environment.nanoTime();
            if (seatedNanos - joinedNanos > (now.settled().size() > 1 ? STEADY : STEADY_ALONE).toNanos()) {
                pauseBeforeJoining = Duration.ZERO;
            }
        }
        Optional<Stall> stall = agreement.stall().filter(found -> found.pulses() >= PULSES_TO_REMOVE);
        Optional<Membership> change = hasLooked
                ? (stall.isPresent() ? mend(stall.get()) : tidy(now))
                        .or(() -> enter(now))
                        .or(() -> open(now))
                        .or(() -> close(now))
                : Optional.empty();
        Duration period = stall.isPresent() ? LOOK_PERIOD_WHEN_STALLED : LOOK_PERIOD;
        if (change.isPresent()) {
            try {
                propose(change.get());
            } catch (StoreException e) {
                if (!e.permanent() || now.has(self)) {
                    throw e;
                }
                LOG.info("This node cannot order reads, since it may not write under pins/. {}", e.getMessage());
                refusedUntilNanos = environment.nanoTime() + PAUSE_AFTER_REFUSAL.toNanos();
            }
        } else if (!hasLooked || environment.nanoTime() - lookedNanos > period.toNanos()) {
            lookedNanos = environment.nanoTime();
            Membership found = log.newest(now);
            agreement.adopt(found);
            hasLooked = true;
            return found.isVacant();
        } else {
            environment.await(wake, PULSE.multipliedBy(5));
        }
        return false;
    }

    /** Gives up this process's seat, so that nobody will wait for it. For after the last {@link #keep}. */
    public void leave() {
        try {
            if (hasLooked) {
                giveUpSeat();
            }
        } catch (StoreException e) {
            LOG.info("This node may stay a member until it is removed or starts again. {}", e.getMessage());
        } finally {
            agreement.retire();
        }
    }

    private void giveUpSeat() {
        // A change that was cut short may have landed.
        agreement.adopt(log.newest(agreement.membership()));
        List<Member> me = List.of(self);
        for (Membership now = agreement.basis(); now.has(self); now = agreement.basis()) {
            if (now.mayLose(me)) {
                propose(now.without(me, mayBeReplaced.getAsBoolean()));
            } else {
                agreement.retire();
                propose(now.settled().equals(me) ? now.vacated() : now.refoundedWithout(me, me));
            }
        }
        if (!agreement.membership().isVacant()) {
            // The others hear of it sooner from a round than from the store.
            environment.await(agreement.ask(), LOOK_PERIOD_WHEN_STALLED);
        }
    }

    /** Whether members bring this node the logs' entries, so that it need seldom look itself. */
    public boolean isClient() {
        Membership now = agreement.membership();
        return !now.isVacant() && !now.has(self) && !isStalled();
    }

    /** Whether it can order reads, and has taken a seat if one was free when it started. */
    public boolean isReady() {
        return hasLooked && !isStalled() && !isStarting();
    }

    /** Whether it has lost every seat that it took lately, and so waits long before it takes the next. */
    public boolean isOutcast() {
        return pauseBeforeJoining.compareTo(PAUSE_OF_AN_OUTCAST) >= 0;
    }

    /** Whether it has lost the members that it used to reach, and cannot go on without them. */
    public boolean isCutOff() {
        return isCutOff && isStalled();
    }

    /** A slow node takes no free seat, since rounds might have to wait for it. */
    public void noteSlow(boolean slow) {
        isSlow = slow;
    }

    public boolean isStalled() {
        return !agreement.membership().isVacant() && agreement.nanosSinceAgreed() > TROUBLE.toNanos();
    }

    /** How long the running round has waited. A wait for the only other member counts as none, since either may be the slow one. */
    public Duration roundWait() {
        return agreement
                .stall()
                .filter(stall -> stall.silent().isEmpty()
                        || stall.membership().members().stream()
                                        .filter(member -> !member.equals(self))
                                        .count()
                                > 1)
                .map(stall -> PULSE.multipliedBy(stall.pulses()))
                .orElse(Duration.ZERO);
    }

    /** Why the running round does not end. */
    public String obstacle() {
        Stall stall = agreement.stall().orElse(null);
        if (stall == null || stall.silent().isEmpty() || stall.silent().contains(self)) {
            return "the store does not answer";
        }
        if (canGoOnWithoutSilent(stall)) {
            return "%s does not answer, and has not been left out, which takes the store".formatted(stall.silent());
        }
        boolean reachesNone = stall.silent().containsAll(stall.membership().settled());
        return "it reaches %s of the query nodes that order reads. Start or reconnect %s. If they have all stopped for good, run `tidewater forget-query-nodes`"
                .formatted(reachesNone ? "none" : "too few", stall.silent());
    }

    private boolean canGoOnWithoutSilent(Stall stall) {
        Membership stalled = stall.membership();
        return stalled.isVacant()
                || stalled.isReplaceableBy(self)
                || stalled.isOver(stall.ended())
                || stalled.mayLose(stall.silent(), stall.ended());
    }

    private boolean isStarting() {
        return !hasSettled && !foundSeatsFull && maySit();
    }

    private boolean mayPropose() {
        return environment.nanoTime() - refusedUntilNanos >= 0;
    }

    private boolean maySit() {
        return wantsSeat && mayPropose();
    }

    private Optional<Membership> mend(Stall stall) {
        Membership stalled = stall.membership();
        List<Member> silent = stall.silent().stream()
                .filter(member -> stall.pulses() >= PULSES_TO_REMOVE_A_CALLER
                        || !stall.calling().contains(member))
                .toList();
        if (!mayPropose() || silent.isEmpty() || silent.contains(self)) {
            return Optional.empty();
        }
        boolean patient = !stalled.settled().contains(self) || stall.silent().size() > 1;
        if (patient && stall.pulses() < PULSES_TO_REMOVE_AS_OUTSIDER) {
            return Optional.empty();
        }
        if (isStarting() && stall.mayBeSlow() && stall.pulses() < PULSES_FOR_A_FIRST_CALL) {
            return Optional.empty();
        }
        if (stalled.mayLose(silent)) {
            return Optional.of(stalled.without(silent, mayBeReplaced.getAsBoolean()));
        }
        if (stalled.mayLose(silent, stall.ended())) {
            return Optional.of(stalled.refoundedWithout(silent, stall.ended()));
        }
        boolean isOver = stalled.isOver(stall.ended());
        if (isOver && wantsSeat) {
            return Optional.of(stalled.foundedBy(self, mayBeReplaced.getAsBoolean()));
        }
        // Nodes that cannot reach each other all answer while there are no members.
        return isOver || stalled.isReplaceableBy(self) ? Optional.of(stalled.vacated()) : Optional.empty();
    }

    /** While rounds go on, a member frees the seats of failed ones, and stores that the membership is established. */
    private Optional<Membership> tidy(Membership now) {
        List<Member> failed = agreement.failing(PULSES_TO_REMOVE_A_SPARE, PULSES_TO_REMOVE_A_CALLER);
        boolean isDue = (now.spare() > 0 && !failed.isEmpty()) || !now.equals(agreement.membership());
        return isDue && now.settled().contains(self) && now.outgoing().isEmpty() && failed.size() <= now.spare()
                ? Optional.of(now.without(failed, false))
                : Optional.empty();
    }

    /** A member that has become the cluster's only query node stops looking at the store for each read. */
    private Optional<Membership> close(Membership now) {
        return now.replaceable()
                        && now.members().equals(List.of(self))
                        && now.outgoing().isEmpty()
                        && agreement.hasAgreedUnder(now)
                        && !hasPeers.getAsBoolean()
                ? Optional.of(now.closing())
                : Optional.empty();
    }

    private Optional<Membership> open(Membership now) {
        boolean isDue = now.watched() || (now.joining().isEmpty() && mayBeReplaced.getAsBoolean());
        return isDue && !now.replaceable() && now.settled().equals(List.of(self))
                ? Optional.of(now.opening())
                : Optional.empty();
    }

    private Optional<Membership> enter(Membership now) {
        if (!maySit() || now.settled().contains(self)) {
            return Optional.empty();
        }
        long time = environment.nanoTime();
        boolean mayJoin = !isSlow && time - joinedNanos >= pauseBeforeJoining.toNanos();
        if (now.isVacant()) {
            return mayJoin ? Optional.of(now.foundedBy(self, mayBeReplaced.getAsBoolean())) : Optional.empty();
        }
        if (!agreement.hasAgreedUnder(now) || !now.outgoing().isEmpty()) {
            return Optional.empty();
        }
        if (now.has(self)) {
            return Optional.of(settle(now));
        }
        if (now.members().size() >= Membership.SEATS) {
            pauseBeforeJoining = Duration.ZERO;
            seatsFullNanos = time;
            foundSeatsFull = true;
            return Optional.empty();
        }
        // While two members remain, one that was slow stays out for a while, since as a client it makes nobody wait.
        boolean holdsBack = now.settled().size() > 1
                && (hasSettled
                        ? time - seatedNanos < SEAT_KEPT.toNanos() / 2
                        : time - seatsFullNanos < SEAT_KEPT.toNanos());
        if (holdsBack || !mayJoin) {
            return Optional.empty();
        }
        if (now.members().size() < Membership.QUORUM) {
            return Optional.of(now.joinedBy(self));
        }
        return now.joining().isEmpty() ? Optional.of(settle(now)) : Optional.empty();
    }

    private Membership settle(Membership now) {
        agreement.noteInformed(now);
        return now.settling(self);
    }

    private void propose(Membership proposal) {
        boolean hadSeat = agreement.membership().has(self);
        Membership found = log.propose(proposal);
        agreement.adopt(found);
        if (!found.equals(proposal)) {
            return;
        }
        LOG.info("Reads are now ordered by {} (membership {}).", found.members(), found.number());
        if (found.has(self) && !hadSeat) {
            // A node that the members cannot call is removed each time, which makes their reads wait.
            pauseBeforeJoining = Comparators.min(
                    pauseBeforeJoining.multipliedBy(2).plus(PULSE.multipliedBy(10)), MAX_PAUSE_BEFORE_JOINING);
            joinedNanos = environment.nanoTime();
        }
    }
}
