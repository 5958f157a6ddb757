package io.tidewater.companion;

import io.tidewater.companion.schema.ObjectName;
import io.tidewater.companion.server.Workspace;
import io.tidewater.dialect.ResultColumn;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A session's temporary table or view. Its ids are those that it has in the companion.
 *
 * @param kind as in {@code pg_class}
 * @param columns by number
 */
public record TemporaryRelation(long oid, String name, char kind, Map<Integer, Column> columns, Optional<Key> key) {
    /** What the catalog calls their schema. Statements may use this name in place of {@code pg_temp}. */
    public static final String SCHEMA = ObjectName.TEMPORARY_SCHEMA;

    public record Column(ResultColumn declared, boolean notNull, boolean hasDefault) {}

    /** A primary key. */
    public record Key(long oid, long indexOid, String name, List<Integer> columns) {}

    static List<TemporaryRelation> allIn(Workspace workspace) {
        Map<String, List<List<String>>> columns = rows(workspace, "temporary_columns");
        Map<String, List<List<String>>> keys = rows(workspace, "temporary_keys");
        return rows(workspace, "temporary_relations").values().stream()
                .map(List::getFirst)
                .map(row -> new TemporaryRelation(
                        Long.parseLong(row.get(0)),
                        row.get(1),
                        row.get(2).charAt(0),
                        columns.getOrDefault(row.get(0), List.of()).stream()
                                .collect(Collectors.toUnmodifiableMap(
                                        column -> Integer.valueOf(column.get(1)), column -> column(workspace, column))),
                        Optional.ofNullable(keys.get(row.get(0))).map(TemporaryRelation::key)))
                .toList();
    }

    /** Those of a function of template.sql, by the relation in their first column. */
    private static Map<String, List<List<String>>> rows(Workspace workspace, String function) {
        return workspace.link().run("SELECT * FROM %s.%s()".formatted(ObjectName.OWN_SCHEMA, function)).stream()
                .collect(Collectors.groupingBy(List::getFirst, LinkedHashMap::new, Collectors.toList()));
    }

    private static Column column(Workspace workspace, List<String> row) {
        return new Column(
                new ResultColumn(
                        row.get(2), workspace.type(Integer.parseUnsignedInt(row.get(3))), Integer.parseInt(row.get(4))),
                row.get(5).equals("t"),
                row.get(6).equals("t"));
    }

    private static Key key(List<List<String>> columns) {
        List<String> first = columns.getFirst();
        return new Key(
                Long.parseLong(first.get(1)),
                Long.parseLong(first.get(2)),
                first.get(3),
                columns.stream().map(row -> Integer.valueOf(row.get(4))).toList());
    }
}
