package io.tidewater.scan.cache;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which history a disk cache's blocks are from.
 *
 * @param history part of the identity of each of those blocks
 * @param lastSerial it says nothing of later blocks
 * @param heads for each log, an entry no older than those that name the blocks' files
 */
record Provenance(UUID history, long lastSerial, LogHeads heads) {
    static final String FILE = "provenance";

    private static final Logger LOG = LoggerFactory.getLogger(Provenance.class);

    /** Empty if it is missing or damaged. */
    static Optional<Provenance> read(Path directory) {
        try {
            ByteInput in = ByteInput.ofChecksummed(FILE, Files.readAllBytes(directory.resolve(FILE)));
            return Optional.of(new Provenance(LogHeads.readId(in), in.readVarLong(), LogHeads.read(in)));
        } catch (IOException | CorruptDataException _) {
            return Optional.empty();
        }
    }

    /** Needs no sync, since an older one is as true and merely covers fewer blocks. */
    void write(Path directory) {
        var out = new ByteOutput();
        LogHeads.writeId(out, history);
        out.writeVarLong(lastSerial);
        heads.write(out);
        try {
            Path draft = Files.write(directory.resolve(FILE + ".new"), out.toChecksummedBytes());
            Files.move(draft, directory.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.debug("The newest blocks in {} will not outlive a restart", directory, e);
        }
    }
}
