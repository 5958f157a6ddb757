package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.key.Key;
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
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The columns of a run's entries or of its links, and their order. */
final class EntryLayout {
    static final EntryLayout LINKS =
            new EntryLayout(Labels.LINK_COLUMNS, List.of(Labels.LINK.id(), Labels.LABEL.id()), Labels.LINK.id());

    private static final int MOST_BOUNDED_TIMES = 3;

    private final List<Column> columns;
    private final List<Integer> sortIds;
    private final List<Integer> columnIds;
    private final int sortPlace;
    private final int firstKeyId;
    private final KeyEncoding order;

    private EntryLayout(List<Column> columns, List<Integer> sortIds, int firstKeyId) {
        this.firstKeyId = firstKeyId;
        this.columns = columns;
        this.sortIds = sortIds;
        columnIds = columns.stream().map(Column::id).toList();
        sortPlace = columnIds.indexOf(sortIds.getFirst());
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
                        .toList(),
                table.keyColumnIds().getFirst());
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
        return sortPlace;
    }

    Column sortColumn() {
        return columns.get(sortPlace);
    }

    int placeOf(int columnId) {
        return columnIds.indexOf(columnId);
    }

    /** The columns by whose bounds a reader can skip pages. */
    List<Column> bounded() {
        return Stream.concat(
                        Stream.concat(sortIds.stream(), Stream.of(firstKeyId).filter(columnIds::contains))
                                .map(id -> columns.get(placeOf(id))),
                        columns.stream().filter(EntryLayout::isTime).limit(MOST_BOUNDED_TIMES))
                .distinct()
                .toList();
    }

    /** Entries that sort alike keep their order. */
    RowBlock sorted(RowBlock entries) {
        return entries.take(KeyOrder.sort(keys(entries)));
    }

    /** The same without copying them. */
    RowPicks inOrder(RowBlock entries) {
        return new RowPicks(List.of(entries), new int[entries.size()], KeyOrder.sort(keys(entries)));
    }

    /** Lies below the keys of all entries that have this one's value, and above those of lesser values. */
    Key valueKey(RowBlock entries, int row) {
        return order.key(List.of(requireNonNull(entries.column(sortPlace).value(row))));
    }

    /** It leaves out most repeats among links. */
    Iterator<KeyMerge.Merged> merge(List<Iterator<RowBlock>> sorted) {
        return Iterators.transform(
                new KeyMerge(
                        this::keys,
                        sorted.stream()
                                .map(blocks -> Iterators.concat(Iterators.transform(blocks, order::pieces)))
                                .toList()),
                merged -> sortIds.size() < columns.size() ? merged : withoutRepeats(merged));
    }

    private static KeyMerge.Merged withoutRepeats(KeyMerge.Merged merged) {
        Keys keys = merged.keys();
        int[] firsts = IntStream.range(0, keys.size())
                .filter(at -> at == 0 || keys.compare(at - 1, keys, at) != 0)
                .toArray();
        return new KeyMerge.Merged(merged.rows().take(firsts), keys.take(firsts));
    }

    /** Only a time can be NULL, and then sorts as zero. */
    Keys keys(RowBlock entries) {
        return order.keysOfColumns(place -> entries.column(place) instanceof LongVector numbers
                ? LongVector.of(numbers.values())
                : entries.column(place));
    }
}
