package io.tidewater.iceberg;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.base.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/**
 * Takes out the row ids that Iceberg's writers assign, since the mirror stores none and they would mean other rows at
 * each position. The snapshot then assigns none, and its manifests are like those from before an upgrade to format 3,
 * whose lineage readers show as null.
 */
final class RowLineage {
    private RowLineage() {}

    static TableMetadata removedFrom(TableMetadata table) throws IOException {
        var json = (ObjectNode) Json.MAPPER.readTree(TableMetadataParser.toJson(table));
        json.put("next-row-id", 0);
        json.get("snapshots").forEach(snapshot -> ((ObjectNode) snapshot).put("added-rows", 0));
        return TableMetadataParser.fromJson(json.toString());
    }

    static byte[] removedFromManifestList(byte[] list) throws IOException {
        var out = new ByteArrayOutputStream();
        try (var manifests =
                        new DataFileStream<>(new ByteArrayInputStream(list), new GenericDatumReader<GenericRecord>());
                var writer = new DataFileWriter<>(new GenericDatumWriter<GenericRecord>())) {
            for (String key : manifests.getMetaKeys()) {
                if (!DataFileWriter.isReservedMeta(key)) {
                    writer.setMeta(key, manifests.getMeta(key));
                }
            }
            // PyIceberg cannot read a file that names no codec.
            writer.setCodec(CodecFactory.deflateCodec(CodecFactory.DEFAULT_DEFLATE_LEVEL));
            writer.create(manifests.getSchema(), out);
            for (GenericRecord manifest : manifests) {
                manifest.put("first_row_id", null);
                writer.append(manifest);
            }
        }
        return out.toByteArray();
    }
}
