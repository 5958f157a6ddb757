package io.tidewater.scan.cache;

import io.tidewater.log.Chain;
import io.tidewater.log.Entry;
import io.tidewater.log.LogSlot;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which history a disk cache's blocks are from. Objects are named by counters, so another mirror, or this one restored,
 * gives the same names to other bytes. An entry's id is random, and a log that holds it holds all that led up to it.
 *
 * @param history part of the identity of each of those blocks
 * @param lastSerial it says nothing of later blocks
 * @param heads for each log, an entry no older than those that name the blocks' files
 */
record Provenance(UUID history, long lastSerial, List<Head> heads) {
    static final String FILE = "provenance";

    private static final Logger LOG = LoggerFactory.getLogger(Provenance.class);

    record Head(long slot, UUID id) {
        private static final Head OF_EMPTY_LOG = new Head(0, Entry.NO_PREDECESSOR);

        static Head of(Optional<Entry> entry) {
            return entry.map(found -> new Head(found.slot().value(), found.id()))
                    .orElse(OF_EMPTY_LOG);
        }

        boolean isIn(Chain log) {
            return equals(OF_EMPTY_LOG) || equals(of(log.peek(new LogSlot(slot))));
        }
    }

    /** Empty if it is missing or damaged. */
    static Optional<Provenance> read(Path directory) {
        try {
            ByteInput in = ByteInput.ofChecksummed(FILE, Files.readAllBytes(directory.resolve(FILE)));
            return Optional.of(new Provenance(
                    readId(in), in.readVarLong(), in.readList(() -> new Head(in.readVarLong(), readId(in)))));
        } catch (IOException | CorruptDataException _) {
            return Optional.empty();
        }
    }

    /** Needs no sync, since an older one is as true and merely covers fewer blocks. */
    void write(Path directory) {
        var out = new ByteOutput();
        writeId(out, history);
        out.writeVarLong(lastSerial);
        out.writeList(heads, head -> {
            out.writeVarLong(head.slot);
            writeId(out, head.id);
        });
        try {
            Path draft = Files.write(directory.resolve(FILE + ".new"), out.toChecksummedBytes());
            Files.move(draft, directory.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.debug("The newest blocks in {} will not outlive a restart", directory, e);
        }
    }

    /** Asks the store. False too if cleanup has taken one of the entries. */
    boolean ledTo(List<Chain> logs) {
        return heads.size() == logs.size()
                && IntStream.range(0, logs.size()).allMatch(i -> heads.get(i).isIn(logs.get(i)));
    }

    private static UUID readId(ByteInput in) {
        return new UUID(in.readLong(), in.readLong());
    }

    private static void writeId(ByteOutput out, UUID id) {
        out.writeLong(id.getMostSignificantBits());
        out.writeLong(id.getLeastSignificantBits());
    }
}
