package io.tidewater.postgres.decode;

import com.google.common.collect.Iterators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.capture.disk.Spool;
import io.tidewater.capture.table.PartialUpdate;
import io.tidewater.postgres.rows.RowLimit;
import io.tidewater.postgres.rows.UnfitValueException;
import io.tidewater.postgres.rows.ValueDecoder;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.slot.Message;
import io.tidewater.postgres.slot.MessageQueue;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the messages that are still to come, so that the rows that they need can be looked up together. */
public final class LookAhead {
    /** With keys in no order, a look reads most of the table however few they are. */
    private static final int MAX_CHANGES = 100_000;

    private static final int MAX_KEY_BYTES = 4 << 20;
    private static final int MAX_DELETED_ROWS = 10_000;

    /** Takes the coming changes, and returns false to see no more. */
    interface Visitor extends RowEvents.Changes {
        /** The next changes are those of this message. */
        default void at(Message message) {}

        default boolean begin(int transaction) {
            return true;
        }

        default boolean commit(long end) {
            return true;
        }

        @Override
        default boolean accept(MirroredTable table, Operation operation, RowWriter row) {
            return true;
        }
    }

    private final MessageQueue queue;
    private final RowEvents.Scratch scratch;
    private @Nullable Spool replayed;

    public LookAhead(MessageQueue queue, RowLimit limit) {
        this.scratch = new RowEvents.Scratch(limit);
        this.queue = queue;
    }

    /** While a streamed transaction's commit is worked through, its spool comes before the queue. */
    void replaying(@Nullable Spool spool) {
        replayed = spool;
    }

    boolean isReplaying() {
        return replayed != null;
    }

    /** The former keys of the next updates that omit values. Only a hint. */
    List<byte[]> formerKeys(MirroredTable table, Map<Long, RelationLayout> known, Predicate<Message> isServed) {
        List<byte[]> keys = new ArrayList<>();
        walk(table, Set.copyOf(table.source().leaves()), known, new Visitor() {
            private long keyBytes;
            private boolean served;

            @Override
            public void at(Message message) {
                served = isServed.test(message);
            }

            @Override
            public boolean accept(MirroredTable table, PartialUpdate update) {
                if (!served) {
                    keys.add(update.formerKey());
                    keyBytes += update.formerKey().length;
                }
                return keyBytes < MAX_KEY_BYTES;
            }
        });
        return keys;
    }

    /** The next rows that are deleted from a table without a key. Only a hint. */
    List<byte[]> deletedRows(MirroredTable table, Map<Long, RelationLayout> known) {
        List<byte[]> rows = new ArrayList<>();
        walk(table, Set.copyOf(table.source().leaves()), known, new Visitor() {
            private long bytes;

            @Override
            public boolean accept(MirroredTable table, Operation operation, RowWriter row) {
                if (operation == Operation.DELETE) {
                    rows.add(row.toArray());
                    bytes += row.length();
                }
                return bytes < MAX_KEY_BYTES && rows.size() < MAX_DELETED_ROWS;
            }
        });
        return rows;
    }

    /**
     * Shows every change of these leaves in order, up to the first that it cannot: one of a transaction that is still
     * open, or one that does not fit the table. Returns true if it stopped only because no more have come.
     */
    @CanIgnoreReturnValue
    boolean walk(MirroredTable table, Set<Long> leaves, Map<Long, RelationLayout> known, Visitor visitor) {
        var message = new Message();
        Map<Long, Optional<RowEvents>> decoders = new HashMap<>();
        Iterator<Message> ahead = replayed == null
                ? queue.ahead(message)
                : Iterators.transform(replayed.ahead(), bytes -> message.of(bytes, 0));
        boolean inBlock = false;
        boolean goesOn = true;
        int changes = 0;
        for (int seen = 0; goesOn && ahead.hasNext(); seen++) {
            char type = ahead.next().readByte();
            message.skip(replayed != null || inBlock ? Integer.BYTES : 0); // The subtransaction.
            switch (type) {
                case 'S' -> inBlock = true;
                case 'E', MessageQueue.STREAMS_LOST -> inBlock = false;
                case 'c' -> goesOn = false; // What was streamed of it may lack rows.
                case 'B' -> {
                    message.skip(2 * Long.BYTES); // The commit's start and time.
                    goesOn = visitor.begin(message.readInt());
                }
                case 'C' -> {
                    message.skip(1 + Long.BYTES); // Flags, and the commit's start.
                    goesOn = visitor.commit(message.readLong());
                }
                case 'R' -> {
                    RelationLayout relation = RelationLayout.read(message);
                    if (leaves.contains(relation.oid())) {
                        decoders.put(relation.oid(), decoder(table, relation));
                        goesOn = !inBlock;
                    }
                }
                case 'I', 'U', 'D' -> {
                    Long leaf = message.readOid();
                    if (leaves.contains(leaf)) {
                        changes++;
                        visitor.at(message);
                        goesOn = !inBlock
                                && decoders.computeIfAbsent(leaf, _ -> decoder(table, known.get(leaf)))
                                        .filter(events -> shows(events, type, message, visitor))
                                        .isPresent();
                    }
                }
                default -> {}
            }
            goesOn &= (replayed == null ? changes : seen) < MAX_CHANGES; // Unlike the queue, a spool has no bound.
        }
        return goesOn;
    }

    private Optional<RowEvents> decoder(MirroredTable table, @Nullable RelationLayout relation) {
        return Optional.ofNullable(relation)
                .flatMap(it -> it.cellsOf(table))
                .map(cells -> new RowEvents(table, cells, scratch));
    }

    private static boolean shows(RowEvents events, char type, Message message, Visitor visitor) {
        try {
            return events.decode(type, message, visitor);
        } catch (UnfitValueException | ValueDecoder.TextNeeded _) {
            return false;
        }
    }
}
