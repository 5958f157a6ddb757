package io.tidewater.scan.cache;

import io.tidewater.log.Chain;
import io.tidewater.log.Entry;
import io.tidewater.log.LogSlot;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Which history something was made from. Positions and the names of objects are counters, so another mirror, or this one
 * restored, gives them to other things. An entry's id is random, and a log that holds it holds all that led up to it.
 *
 * @param heads one entry of each log
 */
public record LogHeads(List<Head> heads) {
    public record Head(long slot, UUID id) {
        private static final Head OF_EMPTY_LOG = new Head(0, Entry.NO_PREDECESSOR);

        private static Head of(Optional<Entry> entry) {
            return entry.map(found -> new Head(found.slot().value(), found.id()))
                    .orElse(OF_EMPTY_LOG);
        }

        private boolean isIn(Chain log) {
            return equals(OF_EMPTY_LOG) || equals(of(log.peek(new LogSlot(slot))));
        }
    }

    public static LogHeads of(List<Optional<Entry>> heads) {
        return new LogHeads(heads.stream().map(Head::of).toList());
    }

    public static LogHeads read(ByteInput in) {
        return new LogHeads(in.readList(() -> new Head(in.readVarLong(), readId(in))));
    }

    public void write(ByteOutput out) {
        out.writeList(heads, head -> {
            out.writeVarLong(head.slot);
            writeId(out, head.id);
        });
    }

    /** Asks the store. False too if cleanup has taken one of the entries. */
    public boolean ledTo(List<Chain> logs) {
        return heads.size() == logs.size()
                && IntStream.range(0, logs.size()).allMatch(i -> heads.get(i).isIn(logs.get(i)));
    }

    static UUID readId(ByteInput in) {
        return new UUID(in.readLong(), in.readLong());
    }

    static void writeId(ByteOutput out, UUID id) {
        out.writeLong(id.getMostSignificantBits());
        out.writeLong(id.getLeastSignificantBits());
    }
}
