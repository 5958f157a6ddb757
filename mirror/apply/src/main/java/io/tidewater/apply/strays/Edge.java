package io.tidewater.apply.strays;

import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One step from a child table toward its tenant.
 *
 * @param lowerColumnId the column of the lower table that refers to the upper one's key
 */
public record Edge(int lowerTableId, int lowerColumnId, Ancestor upper) {
    /**
     * From the parent upward. There are none unless it is a child's index and each step ends at a whole key: only then does a
     * replaced row say all that has become of its value. Among shards, a row's ancestors are those of its own shard.
     */
    static List<Edge> of(Map<Integer, TableState> tables, int tableId, IndexDefinition index) {
        List<Edge> edges = new ArrayList<>();
        boolean byShard = Stream.concat(
                        Stream.of(tableId), index.ancestors().stream().map(Ancestor::tableId))
                .allMatch(
                        id -> schema(tables, id).filter(TableSchema::isSharded).isPresent());
        int lowerTableId = tableId;
        int lowerColumnId = index.columnId();
        for (Ancestor upper : index.ancestors()) {
            Optional<Column> lower = coded(tables, lowerTableId, lowerColumnId);
            if (coded(tables, upper.tableId(), upper.nextColumnId()).isEmpty()
                    || coded(tables, upper.tableId(), upper.joinColumnId())
                            .flatMap(key -> lower.filter(column ->
                                    column.type().isLong() == key.type().isLong()))
                            .isEmpty()
                    || schema(tables, upper.tableId())
                            .filter(table -> (byShard ? table.sourceKeyIds() : table.keyColumnIds())
                                    .equals(List.of(upper.joinColumnId())))
                            .isEmpty()) {
                return List.of();
            }
            edges.add(new Edge(lowerTableId, lowerColumnId, upper));
            lowerTableId = upper.tableId();
            lowerColumnId = upper.nextColumnId();
        }
        return edges;
    }

    private static Optional<Column> coded(Map<Integer, TableState> tables, int tableId, int columnId) {
        return schema(tables, tableId)
                .flatMap(table -> table.column(columnId))
                .filter(column -> Labels.hasCodes(column.type()));
    }

    private static Optional<TableSchema> schema(Map<Integer, TableState> tables, int tableId) {
        return Optional.ofNullable(tables.get(tableId)).map(TableState::schema);
    }
}
