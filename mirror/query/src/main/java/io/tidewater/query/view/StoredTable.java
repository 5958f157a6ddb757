package io.tidewater.query.view;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import io.tidewater.dialect.Relation.Name;
import io.tidewater.query.view.OwnRelation.Sort;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A table or materialized view that exists in the mirror alone. {@link OwnState} has its files, so that a write leaves it as it is.
 *
 * @param storage what scans and its files know it by. It is negative, and stays with the rows when two tables are swapped.
 * @param query that of a materialized view
 */
public record StoredTable(
        int id,
        Name name,
        boolean byOwner,
        int storage,
        List<StoredColumn> columns,
        Origins origins,
        Optional<StoredView.Query> query,
        boolean populated,
        Map<Integer, String> comments)
        implements OwnRelation {
    /** The schema of a session's temporary tables, which are in no record. */
    public static final String TEMPORARY = "pg_temp";

    /** No client can send a zero byte. */
    private static final String QUERY_SUFFIX = "\0";

    public StoredTable {
        comments = ImmutableSortedMap.copyOf(comments);
    }

    /** One that has yet to get its id and its maker. */
    public static StoredTable of(Name name, int storage, List<StoredColumn> columns) {
        return new StoredTable(0, name, false, storage, columns, Origins.NONE, Optional.empty(), true, Map.of());
    }

    public boolean isTemporary() {
        return name.schema().equals(TEMPORARY);
    }

    public TableSchema schema() {
        List<Column> all = new ArrayList<>();
        columns.forEach(column -> all.add(column.withId(all.size() + 1)));
        all.add(TableSchema.ROW_ID);
        return new TableSchema(storage, 1, name.schema(), name.name(), all, List.of(TableSchema.ROW_ID.id()));
    }

    /** The query of a materialized view, as a view that only {@code REFRESH} can name. */
    public Optional<StoredView> queryAsView() {
        return query.map(
                it -> new StoredView(id, new Name(name.schema(), name.name() + QUERY_SUFFIX), byOwner, it, Map.of()));
    }

    @Override
    public Sort sort() {
        return query.isPresent() ? Sort.MATERIALIZED_VIEW : Sort.TABLE;
    }

    @Override
    public List<String> columnNames() {
        return Lists.transform(columns, StoredColumn::name);
    }

    @Override
    public Stream<Name> inputs() {
        return queryAsView().stream().flatMap(StoredView::inputs);
    }

    @Override
    public StoredTable with(int newId, Name newName, Map<Integer, String> newComments) {
        return new StoredTable(newId, newName, byOwner, storage, columns, origins, query, populated, newComments);
    }

    @Override
    public StoredTable reading(UnaryOperator<Name> moved) {
        return materializing(query.map(it -> it.reading(moved)), populated);
    }

    public StoredTable materializing(Optional<StoredView.Query> newQuery, boolean isPopulated) {
        return new StoredTable(id, name, byOwner, storage, columns, origins, newQuery, isPopulated, comments);
    }

    public StoredTable from(Origins others) {
        return new StoredTable(id, name, byOwner, storage, columns, others, query, populated, comments);
    }

    public StoredTable holding(int newStorage, List<StoredColumn> newColumns) {
        return new StoredTable(id, name, byOwner, newStorage, newColumns, origins, query, populated, comments);
    }

    StoredTable madeBy(int newId, boolean isOwner) {
        return new StoredTable(newId, name, isOwner, storage, columns, origins, query, populated, comments);
    }
}
