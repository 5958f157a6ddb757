package io.tidewater.apply.indexes;

import io.tidewater.table.index.IndexPages;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.Keys;
import io.tidewater.table.page.PageLayout;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.Labels;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The columns of a run's entries or of its links, and their order. */
final class EntryLayout {
    static final EntryLayout LINKS =
            new EntryLayout(Labels.LINK_COLUMNS, List.of(Labels.LINK.id(), Labels.LABEL.id()), Labels.LINK_COLUMNS);

    private static final int MOST_BOUNDED_TIMES = 3;

    private final PageLayout page;
    private final List<Integer> columnIds;
    private final List<Integer> sortPlaces;
    private final KeyEncoding order;

    private EntryLayout(List<Column> columns, List<Integer> sortIds, List<Column> bounded) {
        page = new PageLayout(columns, bounded);
        columnIds = columns.stream().map(Column::id).toList();
        sortPlaces = sortIds.stream().map(columnIds::indexOf).toList();
        order = new KeyEncoding(columns, sortIds);
    }

    /** The held columns come first, then the file and the row, and last any label. */
    static EntryLayout of(TableSchema table, IndexDefinition index) {
        List<Column> columns = Stream.concat(
                        IndexPages.entryColumns(index.heldColumns(table)).stream(),
                        Stream.of(Labels.LABEL).filter(_ -> index.byTenant()))
                .toList();
        List<Integer> sortIds = IntStream.concat(
                        IntStream.of(index.sortColumn(table).id()), index.orderColumnId().stream())
                .boxed()
                .toList();
        List<Column> bounded = Stream.concat(
                        Stream.concat(
                                        sortIds.stream(),
                                        Stream.of(table.keyColumnIds().getFirst()))
                                .flatMap(id -> columns.stream().filter(column -> column.id() == id)),
                        columns.stream().filter(EntryLayout::isTime).limit(MOST_BOUNDED_TIMES))
                .distinct()
                // Nodes keep the directories of tenants' runs, in which other bounds would take most of the room.
                .filter(column -> !index.byTenant() || ValueOrder.of(column.type()) == ValueOrder.INTEGERS)
                .toList();
        return new EntryLayout(columns, sortIds, bounded);
    }

    static boolean isTime(Column column) {
        return Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ)
                .contains(column.type().kind());
    }

    PageLayout page() {
        return page;
    }

    List<Column> columns() {
        return page.columns();
    }

    /** Where the one or two columns stand that they are sorted by. */
    List<Integer> sortPlaces() {
        return sortPlaces;
    }

    int sortPlace() {
        return sortPlaces.getFirst();
    }

    Column sortColumn() {
        return columns().get(sortPlace());
    }

    ValueOrder valueOrder() {
        return ValueOrder.of(sortColumn().type());
    }

    int placeOf(int columnId) {
        return columnIds.indexOf(columnId);
    }

    /** Whether a repeated entry says nothing new, as among links. */
    boolean isSet() {
        return placeOf(IndexPages.ROW.id()) < 0;
    }

    /** From the columns at the {@link #sortPlaces}. Only a time can be NULL, and then sorts as zero. */
    Keys keys(List<ColumnVector> sorted) {
        return order.keys(sorted.stream()
                .map(column -> column instanceof LongVector numbers ? LongVector.of(numbers.values()) : column)
                .toList());
    }
}
