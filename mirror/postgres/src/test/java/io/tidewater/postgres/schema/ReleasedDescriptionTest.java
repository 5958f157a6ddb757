package io.tidewater.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Json;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceZones;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Version 0.3.0 left such descriptions in the bucket, and its triggers write them to the log until capture has replaced them. */
class ReleasedDescriptionTest {
    private static final String TABLE = """
            {"oid": 16393, "namespace": "public", "name": "t", "key": [1], "columns": [
              {"number": 1, "name": "id", "not_null": true, "attributes": {}, "declared_type": 23, "declared_typmod": -1,
               "type": 23, "typmod": -1, "type_name": "integer"},
              {"number": 2, "name": "m", "not_null": false, "attributes": {}, "declared_type": 16391, "declared_typmod": -1,
               "type": 16391, "typmod": -1, "type_name": "enum('LABEL') public.mood"}],
             "sent_columns": 2, "last_column_number": 2, "leaves": [16398, 16399], "spellings": {"16392": "LABEL"}, "partitions": [
              {"oid": 16398, "parent": 16393, "column": COLUMN, "bound": "FOR VALUES FROM (1) TO (9)"},
              {"oid": 16399, "parent": 16393, "column": COLUMN, "bound": "DEFAULT"}],
             "attributes": {}}""";

    @Test
    void itsPartitionsKeepTheirBounds() {
        assertThat(PartitionFilter.of(mirrored(described("a", 1)), Set.of(16398L)))
                .hasValueSatisfying(shares -> assertThat(shares).hasSize(1));
        assertThat(PartitionFilter.of(mirrored(described("a", 0)), Set.of(16398L)))
                .isEmpty();
    }

    @Test
    void aRenamedLabelTakesANewCopy() {
        MirroredTable table = mirrored(described("a", 1));

        assertThat(alter(table, described("a", 1))).isInstanceOf(SchemaPlan.Keep.class);
        assertThat(alter(table, described("b", 1))).isInstanceOf(SchemaPlan.Replace.class);
    }

    private static SchemaPlan alter(MirroredTable table, SourceTable now) {
        return SchemaPlanner.plan(
                table,
                new Notice.Described(now.oid(), Optional.of(now), Map.of(), Set.of(), Set.of(), Map.of()),
                SchemaPlanner.Circumstances.PLAIN,
                SourceZones.of(Attributes.NONE));
    }

    private static MirroredTable mirrored(SourceTable source) {
        return MirroredTable.create(1, source, false, Set.of());
    }

    private static SourceTable described(String label, int partitionColumn) {
        String json = TABLE.replace("LABEL", label).replace("COLUMN", String.valueOf(partitionColumn));
        return Json.parse(json.getBytes(UTF_8), SourceTable.class);
    }
}
