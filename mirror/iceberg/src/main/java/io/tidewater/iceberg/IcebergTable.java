package io.tidewater.iceberg;

import com.google.common.primitives.Ints;
import io.tidewater.table.schema.TableSchema;
import java.util.Map;
import org.apache.iceberg.TableMetadata;

/** One relation at one version, as Iceberg metadata and the files that it names. */
record IcebergTable(TableSchema schema, TableMetadata metadata, String metadataLocation, Map<String, Content> files) {
    private static final int BYTES_PER_NAME = 300;

    int retainedBytes() {
        return Ints.saturatedCast(files.values().stream()
                .mapToLong(content -> BYTES_PER_NAME + (content instanceof Content.Derived ? content.length() : 0))
                .sum());
    }
}
