package io.tidewater.postgres.decode;

import com.google.common.collect.Maps;
import io.tidewater.capture.table.PartialUpdate;
import io.tidewater.capture.table.RowParts;
import io.tidewater.postgres.audit.PresentRows;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.slot.Message;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the updates whose omitted values are still those of rows that were read from the source later. That is so if
 * every change in between omits them too. The log has shown all such changes once it has reached the commit that wrote
 * the row, or else the place at which the row was read.
 *
 * <p>An update is known by the array of its message.
 */
final class Continuity implements LookAhead.Visitor {
    /** The row that has an update's values, or nothing if the source has them no more. */
    final IdentityHashMap<byte[], Optional<byte[]>> verdicts = new IdentityHashMap<>();

    private final PresentRows.Found found;
    private final Set<List<Value>> asked;

    /** The updates without a verdict, by key and by what they omit. */
    private final Map<List<Value>, Map<BitSet, List<byte[]>>> waiting = new HashMap<>();

    /** The rows that the transaction in hand has left as they were read. */
    private final Set<List<Value>> lastWritten = new HashSet<>();

    private byte[] message;
    private int transaction;

    /** It begins inside a transaction that the snapshot sees. */
    Continuity(PresentRows.Found found, Set<List<Value>> asked, int transaction, byte[] message) {
        this.found = found;
        this.asked = asked;
        this.transaction = transaction;
        this.message = message;
    }

    @Override
    public void at(Message next) {
        message = next.array();
    }

    @Override
    public boolean begin(int next) {
        transaction = next;
        return true;
    }

    @Override
    public boolean accept(MirroredTable table, Operation operation, RowWriter row) {
        if (found.snapshot().sees(transaction)) {
            decide(RowParts.key(table.schema(), row.buffer(), 0), _ -> true, Optional.empty());
        }
        return true;
    }

    @Override
    public boolean accept(MirroredTable table, PartialUpdate update) {
        if (!found.snapshot().sees(transaction)) {
            return true;
        }
        List<Value> former = RowParts.key(table.schema(), update.formerKey(), 0);
        List<Value> key = RowParts.key(table.schema(), update.row(), 0);
        BitSet written = (BitSet) update.omitted().clone();
        written.flip(0, table.schema().columns().size());
        decide(former, written::intersects, Optional.empty());
        if (!key.equals(former)) {
            decide(former, _ -> true, Optional.empty());
        }
        PresentRows.Row present = found.rows().get(key);
        if (present != null) {
            waiting.computeIfAbsent(key, _ -> new HashMap<>())
                    .computeIfAbsent(update.omitted(), _ -> new ArrayList<>())
                    .add(message);
            if (present.writer() == transaction) {
                lastWritten.add(key);
            }
        } else if (asked.contains(key)) {
            verdicts.put(message, Optional.empty());
        }
        return true;
    }

    @Override
    public boolean commit(long end) {
        boolean hasShownAll = end >= found.snapshot().endOfLog();
        for (List<Value> key : hasShownAll ? asked : lastWritten) {
            decide(key, _ -> true, Optional.ofNullable(found.rows().get(key)).map(PresentRows.Row::bytes));
        }
        lastWritten.clear();
        return !hasShownAll;
    }

    /** The log will show no more. */
    void giveUp() {
        asked.forEach(key -> decide(key, _ -> true, Optional.empty()));
    }

    private void decide(List<Value> key, Predicate<BitSet> byOmitted, Optional<byte[]> verdict) {
        Map<BitSet, List<byte[]>> updates =
                Maps.filterKeys(waiting.getOrDefault(key, new HashMap<>()), byOmitted::test);
        updates.values().forEach(messages -> messages.forEach(it -> verdicts.put(it, verdict)));
        updates.clear();
    }
}
