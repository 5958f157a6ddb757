package io.tidewater.postgres.install;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Json;
import io.tidewater.base.NamePatterns;
import io.tidewater.base.Settings;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ExcludedColumn;
import io.tidewater.table.schema.GeneratedColumn;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The mirror's record of {@link Exclusions} up to version 0.4.0, which said only what stays out. 0.3.0 kept none. */
final class FormerRecord {
    private record Hidden(int number, String name, List<String> patterns) {}

    private FormerRecord() {}

    /** If the record is such a one, it gets the form of {@code memory.sql}, and allows what the mirror has. */
    static void complete(ObjectNode record, List<MirroredTable> mirrored, ClusterConfig config) {
        boolean wasKept = record.has("excluded_columns");
        boolean excludedNothing = wasKept
                ? record.path("excluded_columns").isEmpty()
                        && record.path("excluded_tables").isEmpty()
                : mirrored.isEmpty();
        if (record.has("allow_list") || excludedNothing) {
            return;
        }
        record.put("allow_list", "upgrade");
        List<String> patterns = NamePatterns.items(config.get(Settings.SOURCE_EXCLUDE_COLUMNS));
        for (MirroredTable table : mirrored) {
            ObjectNode entry =
                    record.withObjectProperty(Long.toString(table.source().oid()));
            List<ExcludedColumn> excluded = ExcludedColumn.of(table.schema());
            entry.put("relation", table.source().oid())
                    .put("name", table.source().toString());
            entry.putArray("allowed_by").add("");
            entry.set("columns", names(table));
            excluded.forEach(column -> entry.withObjectProperty("later").putArray(Integer.toString(column.id())));
            if (!excluded.isEmpty()) {
                entry.putArray("withheld_types").add(""); // Any.
            }
            if (!wasKept) {
                entry.putPOJO(
                        "hidden",
                        excluded.stream()
                                .map(column -> new Hidden(column.id(), column.name(), patterns))
                                .toList());
            }
        }
    }

    private static ArrayNode names(MirroredTable table) {
        NavigableMap<Integer, String> byNumber = new TreeMap<>();
        table.schema().sourceColumns().forEach(column -> byNumber.put(Column.place(column.id()), column.name()));
        GeneratedColumn.of(table.schema().attributes()).forEach(column -> byNumber.put(column.id(), column.name()));
        ExcludedColumn.of(table.schema()).forEach(column -> byNumber.put(column.id(), column.name()));
        ArrayNode names = Json.MAPPER.createArrayNode();
        IntStream.rangeClosed(1, byNumber.isEmpty() ? 0 : byNumber.lastKey())
                .forEach(number -> names.add(byNumber.get(number)));
        return names;
    }
}
