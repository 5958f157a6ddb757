package io.tidewater.engine.admission;

import io.tidewater.engine.Tenant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides which threads compute, by the least remaining work. It has no threads, lock or clock of its own. See journal/one-scheduler.md.
 *
 * <ul>
 *   <li>A user's next seat is the cheapest of the tenant who has the least work in all.
 *   <li>Of the users' next seats, the cheapest goes first, and then that of the user who holds the fewest places.
 *   <li>A seat takes the place of a large one that it outranks, and starts at once. The other stops at the end of its block.
 *   <li>So that nobody starves, an eighth of the places are lent, a tick at a time, to users who have none and to old queries.
 * </ul>
 *
 * There is a place for each core. Small seats may take more, since waking a thread can take longer than their work.
 */
final class Schedule {
    static final long OLD_NANOS = Duration.ofMillis(250).toNanos();

    private static final int CORES_PER_LOAN = 8;

    private static final Comparator<Seat> OLDEST =
            Comparator.<Seat>comparingLong(seat -> seat.arrivalNanos).thenComparingLong(seat -> seat.number);

    private static final Comparator<Seat> CHEAPEST =
            Comparator.comparingInt(Seat::rank).thenComparing(OLDEST);

    /** One tenant's seats. */
    private static final class Part {
        final Share share;
        final NavigableSet<Seat> waiting = new TreeSet<>(CHEAPEST);
        int seats;
        long remainingNanos;

        Part(Share share) {
            this.share = share;
        }

        int rank() {
            return Seat.rankOf(remainingNanos);
        }
    }

    /** One user's. */
    private static final class Share {
        final NavigableSet<Part> waiting = new TreeSet<>(
                Comparator.comparingInt(Part::rank).thenComparing(part -> part.waiting.first(), CHEAPEST));
        int seats;
        int held;

        Seat next() {
            return waiting.first().waiting.first();
        }
    }

    private final int cores;
    private final int smallPlaces;
    private final Consumer<Seat> placed;
    private final Map<String, Share> shares = new HashMap<>();
    private final Map<Tenant, Part> parts = new HashMap<>();
    private final List<Seat> running = new ArrayList<>();

    /** Those with waiting seats, the longest unserved first. */
    private final SequencedSet<Share> turns = new LinkedHashSet<>();

    private long numbers;
    private int waiting;
    private int credit = CORES_PER_LOAN;

    /** @param placed is told of each seat that gets a place */
    Schedule(int cores, int smallPlaces, Consumer<Seat> placed) {
        this.smallPlaces = smallPlaces;
        this.cores = cores;
        this.placed = placed;
    }

    void add(Seat seat, long remainingNanos, long now) {
        Part part = parts.computeIfAbsent(
                seat.tenant, tenant -> new Part(shares.computeIfAbsent(tenant.user(), _ -> new Share())));
        part.seats++;
        part.share.seats++;
        seat.number = numbers++;
        seat.heardNanos = now;
        boolean isFree = turns.isEmpty() && running.size() < cores;
        change(seat, remainingNanos, !isFree);
        if (isFree) {
            place(seat, now);
        }
        dispatch(now);
    }

    void update(Seat seat, long remainingNanos, long now) {
        seat.heardNanos = now;
        change(seat, remainingNanos, !seat.hasPlace);
        dispatch(now);
    }

    void remove(Seat seat, long now) {
        if (seat.hasPlace) {
            vacate(seat);
        }
        change(seat, 0, false);
        Part part = partOf(seat);
        if (--part.seats == 0) {
            parts.remove(seat.tenant);
        }
        if (--part.share.seats == 0) {
            shares.remove(seat.tenant.user());
        }
        dispatch(now);
    }

    /**
     * Lends places anew. A seat that has not been heard of, since it cannot stop, counts as larger for that. One that is blocked loses its
     * place, and queues again only with its next update.
     *
     * @param unheard for how long a seat has computed since it was heard of
     */
    void tick(long now, ToLongFunction<Seat> unheard, Predicate<Seat> isBlocked) {
        running.stream().filter(isBlocked).toList().forEach(this::vacate);
        for (Seat seat : running) {
            seat.isGuest = false;
            change(seat, Math.max(seat.remainingNanos, unheard.applyAsLong(seat) / 2), false);
        }
        // Seats that came in as small may have proved large.
        for (long large = running.stream().filter(seat -> seat.rank() > 0).count(); large > cores; large--) {
            makeRoom(null);
        }
        if (!turns.isEmpty()) {
            makeRoom(null);
            dispatch(now);
        }
        for (credit = Math.min(credit, CORES_PER_LOAN) + cores; credit >= CORES_PER_LOAN; credit -= CORES_PER_LOAN) {
            Seat guest = neediest(now);
            if (guest == null) {
                break;
            }
            guest.isGuest = true;
            place(guest, now);
            makeRoom(null);
        }
    }

    int waiting() {
        return waiting;
    }

    private void dispatch(long now) {
        // Ranks of users' and of tenants' seats can form a circle, so this must not go on until nobody outranks
        // another.
        for (int swaps = 0; !turns.isEmpty(); ) {
            Seat next = next();
            // To stop a large query for a moment would leave its core idle for as long as its thread takes to wake.
            if (running.size() >= (next.rank() == 0 ? cores + cores / 4 : cores)) {
                boolean displaced = swaps++ <= cores && makeRoom(next);
                if (!displaced && (next.rank() > 0 || running.size() >= smallPlaces)) {
                    return;
                }
            }
            place(next, now);
        }
    }

    private Seat next() {
        Share best = turns.getFirst();
        for (Share share : turns) {
            int order = Integer.compare(share.next().rank(), best.next().rank());
            best = order < 0 || (order == 0 && share.held < best.held) ? share : best;
        }
        return best.next();
    }

    /** Takes the place of the costliest large seat: one that a rival outranks, or without a rival, any while there are too many. */
    private boolean makeRoom(@Nullable Seat rival) {
        Seat worst = null;
        for (Seat seat : running) {
            if (seat.rank() > 0
                    && !seat.isGuest
                    && (rival == null ? running.size() > cores : outranks(rival, seat))
                    && (worst == null || CHEAPEST.compare(seat, worst) > 0)) {
                worst = seat;
            }
        }
        if (worst != null) {
            vacate(worst);
            change(worst, worst.remainingNanos, true);
        }
        return worst != null;
    }

    private boolean outranks(Seat rival, Seat holder) {
        Part own = partOf(rival);
        Part other = partOf(holder);
        if (own.share.equals(other.share)) {
            return own.rank() != other.rank() ? own.rank() < other.rank() : rival.rank() < holder.rank();
        }
        return rival.rank() != holder.rank() ? rival.rank() < holder.rank() : own.share.held + 1 < other.share.held;
    }

    /** The oldest seat of the user who holds the fewest places, if that is none or the seat is old. */
    private @Nullable Seat neediest(long now) {
        Seat neediest = null;
        int fewest = Integer.MAX_VALUE;
        for (Share share : turns) {
            if (share.held < fewest) {
                Seat oldest = share.waiting.stream()
                        .flatMap(part -> part.waiting.stream())
                        .min(OLDEST)
                        .orElseThrow();
                if (share.held == 0 || now - oldest.arrivalNanos >= OLD_NANOS) {
                    neediest = oldest;
                    fewest = share.held;
                }
            }
        }
        return neediest;
    }

    private void place(Seat seat, long now) {
        change(seat, seat.remainingNanos, false);
        Share share = partOf(seat).share;
        share.held++;
        if (turns.remove(share)) {
            turns.add(share);
        }
        running.add(seat);
        seat.heardNanos = now;
        seat.hasPlace = true;
        placed.accept(seat);
    }

    private void vacate(Seat seat) {
        running.remove(seat);
        partOf(seat).share.held--;
        seat.hasPlace = false;
        seat.isGuest = false;
    }

    /** All that the sets are sorted by changes here. */
    private void change(Seat seat, long remainingNanos, boolean waits) {
        Part part = partOf(seat);
        Share share = part.share;
        if (!part.waiting.isEmpty()) {
            share.waiting.remove(part);
            waiting -= part.waiting.remove(seat) ? 1 : 0;
        }
        part.remainingNanos += remainingNanos - seat.remainingNanos;
        seat.remainingNanos = remainingNanos;
        if (waits) {
            part.waiting.add(seat);
            waiting++;
        }
        if (!part.waiting.isEmpty()) {
            share.waiting.add(part);
        }
        if (share.waiting.isEmpty()) {
            turns.remove(share);
        } else {
            turns.add(share);
        }
    }

    private Part partOf(Seat seat) {
        return Objects.requireNonNull(parts.get(seat.tenant));
    }
}
