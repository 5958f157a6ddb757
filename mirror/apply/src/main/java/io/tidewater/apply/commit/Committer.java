package io.tidewater.apply.commit;

import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Turn;
import io.tidewater.apply.work.Workbench;
import io.tidewater.base.Environment;
import io.tidewater.log.ChainWriter;
import io.tidewater.log.Epoch;
import io.tidewater.log.FencedException;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Checkpoint;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.VersionEntry;
import io.tidewater.table.state.VersionReader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The writer of the version log for one epoch. Every duty publishes through it, one entry at a time, and decides what
 * to publish only once it has the turn and so knows the state that the entry will follow.
 */
public final class Committer {
    private static final Duration HEARTBEAT = Duration.ofSeconds(1);

    private final Environment environment;
    private final String name;
    private final ChainWriter writer;
    private final Turn turn;
    private final Pace heartbeat;
    private volatile long startNanos;
    private final long startMillis;
    private final AtomicLong stagings = new AtomicLong();
    private final Set<Long> openStagings = ConcurrentHashMap.newKeySet();
    private final AtomicLong loggedBytes = new AtomicLong();
    private final AtomicLong indexedBytes = new AtomicLong();
    private final AtomicLong indexedRows = new AtomicLong();
    private volatile MirrorState state;
    private volatile boolean leads = true;
    private volatile BiFunction<MirrorState, List<Change>, List<Change>> amendment = (_, changes) -> changes;

    private Committer(Workbench bench, String name, ChainWriter writer, MirrorState state) {
        this.environment = bench.environment();
        this.name = name;
        this.writer = writer;
        this.state = state;
        turn = new Turn(bench);
        heartbeat = new Pace(environment, HEARTBEAT).restart();
        startNanos = environment.nanoTime();
        startMillis = state.clockMillis();
    }

    /** Fences whoever wrote the reader's last entry. Empty if the log has moved on. */
    public static Optional<Committer> takeOver(Workbench bench, String name, VersionReader reader) {
        MirrorState state = reader.state();
        Epoch epoch = state.epoch().next();
        VersionEntry fence = VersionEntry.after(state, name, state.clockMillis(), state.checkpoint(), List.of());
        return reader.chain()
                .takeOver(reader.lastEntry(), epoch, fence.encode())
                .map(writer -> new Committer(bench, name, writer, state.next(epoch, fence)));
    }

    public MirrorState state() {
        return state;
    }

    /** From now on this has the last word on each entry's changes, under the terms of {@link #commit}. */
    public void amendWith(BiFunction<MirrorState, List<Change>, List<Change>> newAmendment) {
        amendment = newAmendment;
    }

    /** False once it is known that another node has taken over. */
    public boolean leads() {
        return leads;
    }

    /** Writes no further entry, so that another node takes over. */
    public void resign() {
        leads = false;
    }

    /** Why the entry in hand is waiting, if it is. */
    public Optional<String> trouble() {
        return writer.trouble();
    }

    /** The size of all entries of this epoch. */
    public long loggedBytes() {
        return loggedBytes.get();
    }

    /** The size of all runs of indexes that this epoch has published. */
    public long indexedBytes() {
        return indexedBytes.get();
    }

    /** Their entries. */
    public long indexedRows() {
        return indexedRows.get();
    }

    /** The log's clock, now. It goes on from the last committer's, so no jump of a wall clock can expire anything. */
    public long clockMillis() {
        return startMillis + TimeUnit.NANOSECONDS.toMillis(environment.nanoTime() - startNanos);
    }

    /** Its number is the log's clock where that is free, which tells {@link Purge} how old its objects are. */
    public Staging staging() {
        long number = stagings.updateAndGet(last -> Math.max(last + 1, clockMillis()));
        openStagings.add(number);
        return new Staging(this, new ObjectNames.Owner(writer.epoch().value(), number));
    }

    /** Whether no entry after the current one can add an object of this owner. */
    public boolean hasEnded(ObjectNames.Owner owner) {
        return owner.epoch() < writer.epoch().value()
                || (owner.epoch() == writer.epoch().value() && !openStagings.contains(owner.staging()));
    }

    /**
     * Publishes the changes, if there are any, and says whether there were. The function must be quick, and may not call
     * the store.
     *
     * @throws FencedException if another node has taken over; the entry may or may not be in the log
     */
    public boolean commit(Function<MirrorState, List<Change>> changes) {
        return turn.take(() -> {
            List<Change> decided = changes.apply(state);
            return !decided.isEmpty() && append(state.checkpoint(), amendment.apply(state, decided));
        });
    }

    public void publish(Checkpoint checkpoint) {
        turn.take(() -> append(checkpoint, List.of()));
    }

    /** Shows standbys that this node lives, unless another entry has done so lately. Returns the time until it is due. */
    public Duration heartbeat() {
        turn.take(() -> heartbeat.isDue() && append(state.checkpoint(), List.of()));
        return heartbeat.remaining();
    }

    void checkLeads() {
        if (!leads) {
            throw new FencedException("Epoch %d of the version log has ended."
                    .formatted(writer.epoch().value()));
        }
    }

    void close(ObjectNames.Owner staging) {
        openStagings.remove(staging.staging());
    }

    private boolean append(Checkpoint checkpoint, List<Change> changes) {
        checkLeads();
        long stampedNanos = environment.nanoTime();
        VersionEntry entry = VersionEntry.after(state, name, clockMillis(), checkpoint, changes);
        // Folding first keeps an entry that no reader could follow out of the log.
        MirrorState next = state.next(writer.epoch(), entry);
        byte[] payload = entry.encode();
        heartbeat.restart();
        long start = startNanos;
        try {
            writer.append(payload);
        } catch (RuntimeException e) {
            leads = false;
            throw e;
        }
        // Readers learn only now what the entry condemns, so a stall must not use up their retention.
        startNanos = start + Math.max(0, environment.nanoTime() - stampedNanos - HEARTBEAT.toNanos());
        state = next;
        loggedBytes.addAndGet(payload.length);
        for (Change change : changes) {
            if (change instanceof Change.IndexRunAdded added) {
                indexedBytes.addAndGet(added.run().bytes());
                indexedRows.addAndGet(added.run().entries());
            }
        }
        return true;
    }
}
