package io.tidewater.apply.indexes;

import com.google.common.collect.Iterators;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyMerge;
import io.tidewater.table.key.KeyOrder;
import io.tidewater.table.key.Keys;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.Labels;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.RowPicks;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The columns of a run's entries or of its links, and their order. */
final class EntryLayout {
    static final EntryLayout LINKS = new EntryLayout(Labels.LINK_COLUMNS, List.of(Labels.LINK.id(), Labels.LABEL.id()));

    private static final int MOST_BOUNDED_TIMES = 3;

    private final List<Column> columns;
    private final List<Integer> sortIds;
    private final KeyEncoding order;

    private EntryLayout(List<Column> columns, List<Integer> sortIds) {
        this.columns = columns;
        this.sortIds = sortIds;
        order = new KeyEncoding(columns, sortIds);
    }

    static EntryLayout of(TableSchema table, IndexDefinition index) {
        return new EntryLayout(
                Stream.concat(
                                IndexPages.entryColumns(index.heldColumns(table)).stream(),
                                Stream.of(Labels.LABEL).filter(_ -> index.isChild()))
                        .toList(),
                IntStream.concat(IntStream.of(index.sortColumn(table).id()), index.orderColumnId().stream())
                        .boxed()
                        .toList());
    }

    static boolean isTime(Column column) {
        return Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ)
                .contains(column.type().kind());
    }

    List<Column> columns() {
        return columns;
    }

    /** Where the column stands that they are sorted by first. */
    int sortPlace() {
        return placeOf(sortIds.getFirst());
    }

    int placeOf(int columnId) {
        return columns.stream().map(Column::id).toList().indexOf(columnId);
    }

    /** The columns by whose bounds a reader can skip pages. */
    List<Column> bounded() {
        return Stream.concat(
                        sortIds.stream().map(id -> columns.get(placeOf(id))),
                        columns.stream().filter(EntryLayout::isTime).limit(MOST_BOUNDED_TIMES))
                .distinct()
                .toList();
    }

    /** Entries that sort alike keep their order. */
    Iterator<RowPicks> sort(List<RowBlock> blocks) {
        if (blocks.isEmpty()) {
            return Collections.emptyIterator();
        }
        int[] sorted = KeyOrder.sort(Keys.concat(blocks.stream().map(this::keys).toList()));
        int[] blockOf = new int[sorted.length];
        int[] rowOf = new int[sorted.length];
        for (int block = 0, at = 0; block < blocks.size(); block++) {
            for (int row = 0, rows = blocks.get(block).size(); row < rows; row++, at++) {
                blockOf[at] = block;
                rowOf[at] = row;
            }
        }
        return Iterators.singletonIterator(new RowPicks(blocks, blockOf, rowOf).take(sorted));
    }

    Iterator<RowPicks> merge(List<Iterator<RowBlock>> sorted) {
        return Iterators.transform(
                new KeyMerge(
                        this::keys,
                        sorted.stream()
                                .map(blocks -> Iterators.concat(Iterators.transform(blocks, order::pieces)))
                                .toList()),
                KeyMerge.Merged::rows);
    }

    /** Only a time can be NULL, and then sorts as zero. */
    private Keys keys(RowBlock entries) {
        return order.keysOfColumns(place -> entries.column(place) instanceof LongVector numbers
                ? LongVector.of(numbers.values())
                : entries.column(place));
    }
}
