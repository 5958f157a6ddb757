package io.tidewater.scan.cache;

import com.google.common.hash.HashCode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidewater.log.Chain;
import io.tidewater.scan.cache.BoundedCache.Slot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The blocks that an earlier process left on disk. They count against the cache until their file is met or they are evicted. */
final class LeftBlocks {
    private final Map<HashCode, List<Slot<DiskBlock>>> byFile = new ConcurrentHashMap<>();

    private volatile Optional<Provenance> provenance = Optional.empty();

    /** Deletes whatever else is there, such as blocks of unknown provenance. Returns the highest serial number left. */
    long gather(Path directory, BoundedCache disk) throws IOException {
        provenance = Provenance.read(directory);
        long lastSerial = provenance.map(Provenance::lastSerial).orElse(0L);
        Files.createDirectories(directory);
        List<DiskBlock> blocks = new ArrayList<>();
        for (Path path : MoreFiles.listFiles(directory)) {
            Optional<DiskBlock> block = DiskBlock.at(
                            directory, path.getFileName().toString())
                    .filter(found -> found.serial() <= lastSerial);
            if (block.isPresent()) {
                blocks.add(block.get());
            } else if (!path.endsWith(Provenance.FILE) && !path.endsWith(Storage.PAGE_FOLDER)) {
                MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
        blocks.sort(Comparator.comparingLong(DiskBlock::serial));
        for (DiskBlock block : blocks) {
            Slot<DiskBlock> slot = disk.newSlot();
            slot.put(block);
            byFile.computeIfAbsent(block.file(), _ -> new ArrayList<>()).add(slot);
        }
        return lastSerial;
    }

    /** The history that they are from, if it led to these logs. Otherwise, and when asked again, it deletes them. */
    Optional<UUID> keepIfFrom(List<Chain> logs) {
        Optional<UUID> history =
                provenance.filter(known -> known.heads().ledTo(logs)).map(Provenance::history);
        provenance = Optional.empty();
        if (history.isEmpty()) {
            byFile.values().forEach(slots -> slots.forEach(Slot::clear));
            byFile.clear();
        }
        return history;
    }

    /** Hands the file's blocks over to the caller, who must cache or evict each. */
    List<DiskBlock> claim(Supplier<HashCode> file) {
        List<Slot<DiskBlock>> slots = byFile.isEmpty() ? null : byFile.remove(file.get());
        return slots == null
                ? List.of()
                : slots.stream().map(Slot::take).filter(Objects::nonNull).toList();
    }
}
