package io.tidewater.postgres.decode;

import com.google.common.collect.Iterators;
import io.tidewater.capture.disk.Spool;
import io.tidewater.capture.table.PartialUpdate;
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
import org.jspecify.annotations.Nullable;

/** Reads the messages that are still to come, so that one look into the mirror serves many updates that omit values. */
public final class LookAhead {
    /** With keys in no order, a look reads most of the table however few they are. */
    private static final int MAX_MESSAGES = 100_000;

    private static final int MAX_KEY_BYTES = 4 << 20;

    private final MessageQueue queue;
    private @Nullable Spool replayed;

    public LookAhead(MessageQueue queue) {
        this.queue = queue;
    }

    /** While a streamed transaction's commit is worked through, its spool comes before the queue. */
    void replaying(@Nullable Spool spool) {
        replayed = spool;
    }

    /** Only a hint: it stops at transactions that are still open. */
    List<byte[]> formerKeys(MirroredTable table, Map<Long, RelationLayout> known, RowEvents.Scratch scratch) {
        long[] keyBytes = {0};
        List<byte[]> keys = new ArrayList<>();
        var collect = new RowEvents.Changes() {
            @Override
            public boolean accept(MirroredTable table, Operation operation, RowWriter row) {
                return true;
            }

            @Override
            public boolean accept(MirroredTable table, PartialUpdate update) {
                keyBytes[0] += update.formerKey().length;
                return keys.add(update.formerKey());
            }
        };
        var message = new Message();
        Map<Long, Optional<RowEvents>> decoders = new HashMap<>();
        Map<Long, RelationLayout> relations = new HashMap<>(known);
        Iterator<Message> ahead = replayed == null
                ? queue.ahead(message)
                : Iterators.transform(replayed.ahead(), bytes -> message.of(bytes, 0));
        for (int seen = 0; seen < MAX_MESSAGES && keyBytes[0] < MAX_KEY_BYTES && ahead.hasNext(); seen++) {
            char type = ahead.next().readByte();
            if (type == 'S') {
                break;
            }
            message.skip(replayed == null ? 0 : Integer.BYTES); // The subtransaction.
            if (type == 'R') {
                RelationLayout relation = RelationLayout.read(message);
                relations.put(relation.oid(), relation);
                decoders.remove(relation.oid());
            }
            if (type == 'U') {
                Optional<RowEvents> events = decoders.computeIfAbsent(
                        message.readOid(),
                        leaf -> Optional.ofNullable(relations.get(leaf))
                                .filter(_ -> table.source().leaves().contains(leaf))
                                .flatMap(relation -> relation.cellsOf(table))
                                .map(cells -> new RowEvents(table, cells, scratch)));
                try {
                    events.ifPresent(it -> it.decode(type, message, collect));
                } catch (UnfitValueException | ValueDecoder.TextNeeded _) {
                    break;
                }
            }
        }
        return keys;
    }
}
