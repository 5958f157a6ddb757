package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;

/**
 * The numbers that a partition has for its table's columns. They are stored only where they differ.
 *
 * @param shifts by how much they are greater, from each of the table's numbers on. The last also holds for columns that are added later.
 */
public record PartitionNumbers(NavigableMap<Integer, Integer> shifts) {
    public static final String TOPIC = "partition_numbers";

    public static PartitionNumbers of(Attributes database, long partitionOid) {
        return database.get(TOPIC + "." + partitionOid)
                .map(json -> Json.parse(json.getBytes(UTF_8), PartitionNumbers.class))
                .orElse(new PartitionNumbers(Collections.emptyNavigableMap()));
    }

    public int ofColumn(int numberInTable) {
        Map.Entry<Integer, Integer> shift = shifts.floorEntry(numberInTable);
        return numberInTable + (shift == null ? 0 : shift.getValue());
    }
}
