package io.tidewater.postgres.decode;

import io.tidewater.base.Environment;
import io.tidewater.capture.table.PartialUpdate;
import io.tidewater.capture.table.RowParts;
import io.tidewater.postgres.audit.PresentRows;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.slot.Message;
import io.tidewater.postgres.slot.MessageQueue;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Takes the large values that an update omits from the source, which finds a row by its key far faster than the mirror
 * can, wherever {@link Continuity} proves that they have not changed since. It runs on capture's thread.
 */
public final class SourceValues implements AutoCloseable {
    private static final int MAX_KEYS = 500;
    private static final long BYTES_PER_READ = 4 << 20;
    private static final long MAX_KEPT_BYTES = Runtime.getRuntime().maxMemory() / 16;

    /** While a read serves all updates that have come, a table or partition is read no more often. */
    private static final Duration PACE = Duration.ofMillis(100);

    private static final Duration POLL = Duration.ofMillis(20);

    /** An update as the stream has brought it. */
    record Logged(int transaction, long leaf, byte[] message, PartialUpdate update) {}

    /** @param through no verdict is about a later commit */
    private record Reading(
            TableSchema schema, IdentityHashMap<byte[], Optional<byte[]>> verdicts, long bytes, long through) {}

    /** How a leaf is read next. */
    private record Turn(long dueNanos, int keys) {}

    /** @param through the last commit that was in the queue, and so had to wait */
    private record Wait(long nanos, long through) {}

    private final Environment environment;
    private final PresentRows source;
    private final MessageQueue queue;
    private final LookAhead lookAhead;
    private final Runnable tick;
    private final Duration patience;

    // By leaf.
    private final Map<Long, Reading> readings = new HashMap<>();
    private final Map<Long, Turn> turns = new HashMap<>();

    private final Deque<Wait> waits = new ArrayDeque<>();
    private long waitedNanos;

    /** @param patience how long all readings together may delay one commit */
    public SourceValues(
            Environment environment,
            PresentRows source,
            MessageQueue queue,
            LookAhead lookAhead,
            Runnable tick,
            Duration patience) {
        this.environment = environment;
        this.source = source;
        this.queue = queue;
        this.lookAhead = lookAhead;
        this.tick = tick;
        this.patience = patience;
    }

    void begin(long startOfCommit) {
        while (!waits.isEmpty() && waits.element().through() <= startOfCommit) {
            waitedNanos -= waits.remove().nanos();
            readings.values().removeIf(reading -> reading.through() <= startOfCommit);
        }
    }

    /** Whether it has the values of this coming update, or has yet to try and is likely to. */
    boolean serves(long leaf, Message message) {
        Reading reading = readings.get(leaf);
        return reading != null
                && (reading.verdicts().containsKey(message.array())
                        ? reading.verdicts().get(message.array()).isPresent()
                        : reading.bytes() > 0 && mayRead());
    }

    private boolean mayRead() {
        return !lookAhead.isReplaying() && waitedNanos < patience.toNanos();
    }

    /** The whole new row, or nothing if only the mirror can tell. */
    Optional<byte[]> complete(MirroredTable table, Logged logged, Map<Long, RelationLayout> relations) {
        Reading reading = readings.get(logged.leaf());
        if (reading == null
                || !reading.verdicts().containsKey(logged.message())
                || !reading.schema().equals(table.schema())) {
            if (!mayRead()) {
                return Optional.empty();
            }
            if (readings.values().stream().mapToLong(Reading::bytes).sum() > MAX_KEPT_BYTES) {
                readings.clear();
            }
            long start = environment.nanoTime();
            reading = read(table, logged, relations, start + patience.toNanos() - waitedNanos);
            readings.put(logged.leaf(), reading);
            waits.add(new Wait(environment.nanoTime() - start, reading.through()));
            waitedNanos += waits.getLast().nanos();
        }
        return reading.verdicts()
                .getOrDefault(logged.message(), Optional.empty())
                .map(row -> logged.update().completedFrom(table.schema(), RowParts.values(table.schema(), row, 0)));
    }

    private Reading read(MirroredTable table, Logged logged, Map<Long, RelationLayout> relations, long deadlineNanos) {
        Turn turn = turns.getOrDefault(logged.leaf(), new Turn(environment.nanoTime(), 1));
        environment.sleep(Duration.ofNanos(Math.max(0, turn.dueNanos() - environment.nanoTime())));
        var wanted = new Wanted(logged.message(), turn.keys());
        boolean isAll = walk(table, logged, relations, wanted);
        Optional<PresentRows.Found> found;
        do { // A commit is in the log before it is visible.
            found = source.read(table, logged.leaf(), wanted.keys, Optional.empty());
        } while (found.isPresent() && !found.get().snapshot().sees(logged.transaction()) && pauses(deadlineNanos));
        long dueNanos = environment.nanoTime() + (isAll ? PACE.toNanos() : 0);
        if (found.isEmpty() || !found.get().snapshot().sees(logged.transaction())) {
            turns.put(logged.leaf(), new Turn(dueNanos, MAX_KEYS));
            return new Reading(table.schema(), wanted.refusals, 0, queue.lastCommit());
        }
        long bytes = found.get().rows().values().stream()
                .mapToLong(row -> row.bytes().length)
                .sum();
        turns.put(
                logged.leaf(),
                new Turn(dueNanos, Math.clamp(wanted.keys.size() * BYTES_PER_READ / (bytes + 1), 1, MAX_KEYS)));
        while (true) {
            var continuity = new Continuity(found.get(), wanted.keys, logged.transaction(), logged.message());
            boolean mayShowMore = walk(table, logged, relations, continuity) && !queue.isStuck();
            if (!continuity.verdicts.containsKey(logged.message())) {
                tick.run();
                if (mayShowMore && pauses(deadlineNanos)) {
                    continue;
                }
                continuity.giveUp();
            }
            return new Reading(table.schema(), continuity.verdicts, bytes, queue.lastCommit());
        }
    }

    /** See {@link LookAhead#walk}. It begins with the update in hand. */
    private boolean walk(
            MirroredTable table, Logged logged, Map<Long, RelationLayout> relations, LookAhead.Visitor visitor) {
        return visitor.accept(table, logged.update())
                && lookAhead.walk(table, Set.of(logged.leaf()), relations, visitor);
    }

    private boolean pauses(long deadlineNanos) {
        environment.sleep(POLL);
        return deadlineNanos - environment.nanoTime() > 0;
    }

    /** Gathers the keys of the next updates that omit values. */
    private static final class Wanted implements LookAhead.Visitor {
        final Set<List<Value>> keys = new HashSet<>();

        /** Their verdicts if the source cannot be read. */
        final IdentityHashMap<byte[], Optional<byte[]>> refusals = new IdentityHashMap<>();

        private final int maxKeys;
        private byte[] message;

        Wanted(byte[] message, int maxKeys) {
            this.message = message;
            this.maxKeys = maxKeys;
        }

        @Override
        public void at(Message next) {
            message = next.array();
        }

        @Override
        public boolean accept(MirroredTable table, PartialUpdate update) {
            keys.add(RowParts.key(table.schema(), update.row(), 0));
            refusals.put(message, Optional.empty());
            return keys.size() < maxKeys;
        }
    }

    @Override
    public void close() {
        source.close();
    }
}
