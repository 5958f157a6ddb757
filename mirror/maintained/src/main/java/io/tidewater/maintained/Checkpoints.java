package io.tidewater.maintained;

import io.tidewater.base.Environment;
import io.tidewater.base.MemoryAccount;
import io.tidewater.base.Position;
import io.tidewater.base.Work;
import io.tidewater.follow.Mirror;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.scan.cache.LogHeads;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.state.StoredShapes;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shape's totals in the store, from which any node can go on. Time is cut into periods, and the first node to write in
 * each is the only one. A checkpoint of an unfinished build also tells the others that they need not start their own.
 */
final class Checkpoints {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);
    private static final Pattern NAME = Pattern.compile(".*/(\\d+)-(whole|part)");
    private static final int PAGE = 1000;

    /** A build whose node has written nothing for so many periods is taken over. */
    private static final int PERIODS_OF_SILENCE = 3;

    /** While nothing changes, a checkpoint only has to be renewed before cleanup takes it. */
    private static final int PERIODS_WHILE_IDLE = 6;

    /** A larger checkpoint is written less often, at about this much for each period. */
    private static final long HEAP_PER_PERIOD = 64 << 20;

    private static final long MAX_HEAP = 1 << 30;

    /** @param bytes zero for one that is yet to be written */
    record Name(String key, long millis, boolean whole, long bytes) {}

    private final ObjectStore store;
    private final Mirror mirror;
    private final Environment environment;
    private final Recurring query;
    private final long periodMillis;
    private final String prefix;

    /** Those that this node has written, or has tried to start from. */
    private final Set<String> spent = ConcurrentHashMap.newKeySet();

    private CompletableFuture<?> writing = CompletableFuture.completedFuture(null);
    private @Nullable Position written;
    private long writtenPeriod;

    Checkpoints(ObjectStore store, Mirror mirror, Environment environment, Recurring query, Duration period) {
        this.store = store;
        this.mirror = mirror;
        this.environment = environment;
        this.query = query;
        periodMillis = period.toMillis();
        prefix = StoredShapes.PREFIX + query.digest() + "/";
    }

    /** The one to start from: the newest that is whole, or else the newest. */
    Optional<Name> best() {
        return list().stream()
                .filter(name -> !spent.contains(name.key))
                .max(Comparator.comparing(Name::whole).thenComparingLong(Name::millis));
    }

    /** Whether its node seems to be building on. */
    boolean isGrowing(Name name) {
        return !name.whole
                && Math.abs(environment.now().toEpochMilli() - name.millis) < PERIODS_OF_SILENCE * periodMillis;
    }

    /** It is offered only once. Empty if it has gone, or is of a history that the logs do not hold, as after a restore. */
    Optional<ByteInput> take(Name name) {
        spent.add(name.key);
        Work.charge(name.bytes);
        return Retries.call(environment, () -> store.get(name.key))
                .map(bytes -> ByteInput.ofChecksummed("The checkpoint " + name.key, bytes))
                .filter(in -> mirror.descendsFrom(LogHeads.read(in)));
    }

    /** Announces a build by its empty start. False if another node has just done so. */
    boolean claim(TotalsState nothing, Snapshot at) {
        return write(name(period(), false), nothing, at)
                || best().filter(this::isGrowing).isEmpty();
    }

    /**
     * Stores the state in the background, if that is due.
     *
     * @param at a snapshot that has been confirmed
     */
    void offer(TotalsState state, Snapshot at, long heapBytes) {
        long period = period();
        boolean whole = state.extent().whole();
        long spacing =
                Math.max(1 + heapBytes / HEAP_PER_PERIOD, at.position().equals(written) ? PERIODS_WHILE_IDLE : 1);
        boolean due = whole ? written == null || period / spacing != writtenPeriod / spacing : period != writtenPeriod;
        // Its bytes take less than the state does, even while their array grows.
        if (due && heapBytes <= MAX_HEAP && writing.isDone() && MemoryAccount.STATEMENTS.trySpare(heapBytes)) {
            written = whole ? at.position() : null;
            writtenPeriod = period;
            writing = CompletableFuture.runAsync(() -> replace(name(period, whole), state, at), environment.io())
                    .whenComplete((_, _) -> MemoryAccount.STATEMENTS.giveBack(heapBytes));
        }
    }

    private void replace(Name name, TotalsState state, Snapshot at) {
        try {
            List<Name> known = list();
            if (known.stream().noneMatch(other -> other.key.equals(name.key)) && write(name, state, at)) {
                // The one before stays, for a node that is about to read it.
                known.stream()
                        .filter(old -> old.millis <= name.millis && (name.whole || !old.whole))
                        .sorted(Comparator.comparing(Name::whole)
                                .thenComparingLong(Name::millis)
                                .reversed())
                        .skip(1)
                        .forEach(old -> store.delete(old.key));
            }
        } catch (RuntimeException e) {
            LOG.info("Could not store the checkpoint {}: {}", name.key, e.getMessage());
        }
    }

    private boolean write(Name name, TotalsState state, Snapshot at) {
        Optional<LogHeads> heads = mirror.heads();
        // Asked second, so that the logs cannot have been loaded anew between the snapshot and those heads.
        if (heads.isEmpty()
                || mirror.latest(query.database()).filter(query::holdsAt).isEmpty()) {
            return false;
        }
        var out = new ByteOutput();
        heads.get().write(out);
        StoredTables.write(out, at, query.read());
        TotalsCodec.write(out, state);
        byte[] bytes = out.toChecksummedBytes();
        boolean created =
                Retries.call(environment, () -> store.create(name.key, bytes).definite())
                        instanceof CreateResult.Created;
        if (created && !name.whole) {
            spent.add(name.key);
        }
        return created;
    }

    private long period() {
        return environment.now().toEpochMilli() / periodMillis;
    }

    private Name name(long period, boolean whole) {
        long millis = period * periodMillis;
        return new Name("%s%015d-%s".formatted(prefix, millis, whole ? "whole" : "part"), millis, whole, 0);
    }

    private List<Name> list() {
        return Retries.call(environment, () -> store.list(prefix, "", PAGE)).stream()
                .flatMap(object -> Stream.of(NAME.matcher(object.key()))
                        .filter(Matcher::matches)
                        .map(name -> new Name(
                                name.group(),
                                Long.parseLong(name.group(1)),
                                name.group(2).equals("whole"),
                                object.size())))
                .toList();
    }
}
