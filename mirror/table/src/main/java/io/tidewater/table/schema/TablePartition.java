package io.tidewater.table.schema;

import io.tidewater.base.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * A partition, at any level, of a mirrored table. Those of one table are one attribute of the database.
 *
 * @param columns the numbers of the columns that its parent is partitioned by
 * @param bound as PostgreSQL prints it. Empty unless those are all plain, mirrored columns.
 * @param ownOrder whether its columns are in another order than the table's
 */
public record TablePartition(
        long oid,
        long parent,
        String namespace,
        String name,
        boolean leaf,
        List<Integer> columns,
        Optional<String> bound,
        boolean ownOrder) {
    public static String attributeName(long tableOid) {
        return "partitions." + tableOid;
    }

    public static List<TablePartition> of(Attributes database, long tableOid) {
        return database.get(attributeName(tableOid))
                .map(json -> List.of(Json.parse(json.getBytes(StandardCharsets.UTF_8), TablePartition[].class)))
                .orElse(List.of());
    }
}
