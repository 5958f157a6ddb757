package io.tidewater.apply.indexes;

import io.tidewater.table.access.Grants;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Span;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** An index that a user asked for stays when its table or one of its columns goes on under another id. */
public final class CommandedIndexes {
    private CommandedIndexes() {}

    /** Defines them on the new copies that these spans bring, in the entry that applies the spans. */
    public static Stream<Change> carriedOver(MirrorState state, List<Span> spans) {
        Map<Integer, TableSchema> newTables = new TreeMap<>();
        for (Span span : spans) {
            for (SchemaChange change : span.schemaChanges()) {
                if (change instanceof SchemaChange.Define define
                        && !state.tables().containsKey(define.tableId())) {
                    newTables.put(define.tableId(), define.table());
                } else if (change instanceof SchemaChange.Drop drop) {
                    newTables.remove(drop.tableId());
                }
            }
        }
        return newTables.values().stream()
                .filter(table -> Grants.firstId(table) != table.id())
                .flatMap(table -> inherited(state, table));
    }

    /** Defines those of a state that is given up on the tables with which a foundation begins again. */
    public static Stream<Change> keptFrom(MirrorState former, Span foundation) {
        return foundation.schemaChanges().stream()
                .flatMap(change -> change instanceof SchemaChange.Define define
                        ? inherited(former, define.table())
                        : Stream.empty());
    }

    private static Stream<Change> inherited(MirrorState state, TableSchema table) {
        return state.tables().values().stream()
                .filter(old -> Grants.firstId(old.schema()) == Grants.firstId(table))
                .flatMap(old -> old.indexes().values().stream())
                .flatMap(index -> fitted(index.definition(), table, index.id()).stream())
                .map(index -> new Change.IndexDefined(table.id(), index));
    }

    /** Replaces one whose columns have been retyped or whose order is gone, if there is any. Only one, since its id is the entry's version. */
    static List<Change> followColumns(MirrorState state) {
        for (TableState table : state.tables().values()) {
            for (TableIndex index : table.indexes().values()) {
                Optional<IndexDefinition> now = fitted(
                                index.definition(),
                                table.schema(),
                                state.version().next().value())
                        .filter(it -> !index.definition().heldColumnIds().containsAll(it.heldColumnIds())
                                || !it.orderColumnId().equals(index.definition().orderColumnId()));
                if (now.isPresent()) {
                    return List.of(
                            new Change.IndexDropped(table.id(), index.id()),
                            new Change.IndexDefined(table.id(), now.get()));
                }
            }
        }
        return List.of();
    }

    static boolean stays(IndexDefinition index, TableSchema table) {
        return fitted(index, table, index.id()).isPresent();
    }

    /** The index on the same columns of the source, unless it is not commanded or its column was dropped. */
    private static Optional<IndexDefinition> fitted(IndexDefinition index, TableSchema table, long id) {
        List<Integer> held = index.heldColumnIds().stream()
                .flatMap(column -> successor(table, column).stream())
                .toList();
        return successor(table, index.columnId())
                .filter(_ -> index.commanded())
                .map(column -> IndexRequest.create(table.id(), column, held))
                .map(plain -> index.orderColumnId().stream()
                        .boxed()
                        .flatMap(order -> successor(table, order).stream())
                        .map(plain::orderedBy)
                        .findFirst()
                        .orElse(plain))
                .map(request ->
                        IndexDesigner.commanded(table, request).withId(id).with(index.origin(), index.usedMillis()));
    }

    private static Optional<Integer> successor(TableSchema table, int columnId) {
        return table.columns().stream()
                .map(Column::id)
                .filter(id -> Column.place(id) == Column.place(columnId))
                .findFirst();
    }
}
