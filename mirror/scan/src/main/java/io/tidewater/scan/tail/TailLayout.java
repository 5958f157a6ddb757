package io.tidewater.scan.tail;

import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.IndexDefinition;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a tail holds for some of a table's indexes.
 *
 * @param columns all that any of them holds, with the key's first
 * @param searched those that they search
 */
record TailLayout(List<Integer> keyColumnIds, List<Column> columns, List<Column> searched) {
    static TailLayout of(TableSchema table, List<IndexDefinition> indexes) {
        return new TailLayout(
                table.keyColumnIds(),
                Stream.concat(
                                table.keyColumns().stream(),
                                indexes.stream().flatMap(index -> index.heldColumns(table).stream()))
                        .distinct()
                        .toList(),
                indexes.stream()
                        .flatMap(index -> table.column(index.columnId()).stream())
                        .distinct()
                        .toList());
    }

    /** The two zeros of a float are equal, and their codes are not. */
    static boolean suits(TableSchema table, IndexDefinition index) {
        return index.fits(table)
                && Stream.concat(table.keyColumns().stream(), table.column(index.columnId()).stream())
                        .noneMatch(column -> ValueOrder.of(column.type()) == ValueOrder.FLOATS);
    }

    /** Whether the key is the same in the schema, and so are its columns whatever their names, unless the schema lacks them. */
    boolean fits(TableSchema table) {
        return table.keyColumnIds().equals(keyColumnIds)
                && columns.stream()
                        .allMatch(own -> table.column(own.id()).map(TailLayout::nameless).stream()
                                .allMatch(nameless(own)::equals));
    }

    boolean serves(TableSchema table, IndexDefinition index) {
        return fits(table)
                && placeIn(searched, index.columnId()) >= 0
                && index.heldColumns(table).stream().allMatch(column -> placeIn(columns, column.id()) >= 0);
    }

    /** Negative if the list lacks it. */
    static int placeIn(List<Column> columns, int columnId) {
        int place = columns.size() - 1;
        while (place >= 0 && columns.get(place).id() != columnId) {
            place--;
        }
        return place;
    }

    private static Column nameless(Column column) {
        return new Column(column.id(), "", column.type(), true, column.initialDefault(), column.attributes());
    }
}
