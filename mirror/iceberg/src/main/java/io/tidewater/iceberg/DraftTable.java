package io.tidewater.iceberg;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;

/** Lets Iceberg's own writers commit a table into memory, under names that are the same on every node. */
final class DraftTable implements TableOperations {
    private static final Pattern RANDOM_ID = Pattern.compile("-?\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}-?");

    private final long snapshotId;
    private final Map<String, InMemoryOutputFile> files = new ConcurrentHashMap<>();
    private TableMetadata metadata;

    DraftTable(TableMetadata empty, long snapshotId) {
        this.metadata = empty;
        this.snapshotId = snapshotId;
    }

    /** Everything that the writers produced, by location. */
    Map<String, byte[]> files() {
        return Maps.transformValues(files, InMemoryOutputFile::toByteArray);
    }

    @Override
    public TableMetadata current() {
        return metadata;
    }

    @Override
    public TableMetadata refresh() {
        return metadata;
    }

    @Override
    public void commit(TableMetadata base, TableMetadata next) {
        metadata = TableMetadata.buildFrom(next).discardChanges().build();
    }

    @Override
    public FileIO io() {
        return new FileIO() {
            @Override
            public InputFile newInputFile(String path) {
                return Objects.requireNonNull(files.get(path), path).toInputFile();
            }

            @Override
            public OutputFile newOutputFile(String path) {
                return files.computeIfAbsent(path, _ -> new InMemoryOutputFile(path));
            }

            @Override
            public void deleteFile(String path) {
                files.remove(path);
            }
        };
    }

    @Override
    public String metadataFileLocation(String name) {
        return metadata.location() + "/metadata/" + RANDOM_ID.matcher(name).replaceAll("");
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(metadata.location(), Map.of());
    }

    @Override
    public long newSnapshotId() {
        return snapshotId;
    }
}
