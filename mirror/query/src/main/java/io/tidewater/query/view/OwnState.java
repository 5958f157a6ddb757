package io.tidewater.query.view;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The mirror's own objects with their rows. Plans depend on the objects alone.
 *
 * @param files by {@link StoredTable#storage}. A table without rows has no entry.
 * @param sealedBefore no file that was begun before this time, in milliseconds, may be added any more
 */
public record OwnState(OwnObjects objects, Map<Integer, List<StoredFile>> files, long sealedBefore) {
    public static final OwnState NONE = new OwnState(OwnObjects.NONE, Map.of(), 0);

    public List<StoredFile> filesOf(StoredTable table) {
        return files.getOrDefault(table.storage(), List.of());
    }

    public long bytesIn(String schema) {
        return objects.tables().stream()
                .filter(table -> table.name().schema().equals(schema))
                .mapToLong(table -> StoredFile.bytesOf(filesOf(table)))
                .sum();
    }

    public Set<String> keys() {
        return files.values().stream()
                .flatMap(List::stream)
                .map(StoredFile::key)
                .collect(Collectors.toSet());
    }

    public OwnState sealing(long millis) {
        return new OwnState(objects, files, Math.max(sealedBefore, millis));
    }

    /** With the other's very objects if they are equal, since plans are kept by their identity. */
    public OwnState sharingWith(OwnState other) {
        return objects.equals(other.objects) ? new OwnState(other.objects, files, sealedBefore) : this;
    }
}
