package io.tidewater.query.table;

import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import io.tidewater.query.view.Draft;
import io.tidewater.query.view.StoredColumn;
import io.tidewater.query.view.StoredTable;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Hands the rows of a {@code COPY FROM} to a writer. */
public final class CopiedRows implements Consumer<Values> {
    private static final int BLOCK_ROWS = 2048;
    private static final int BLOCK_BYTES = 256 << 10;

    private final StoredTable table;
    private final TableWriter writer;
    private final List<Field> fields = new ArrayList<>();

    /** For each of the table's columns, its place among the fields, or -1. */
    private final int[] places;

    /** By field, for the enums. */
    private final Map<Integer, SqlType> enums = new HashMap<>();

    private final Datum value = new Datum();
    private List<VectorBuilder> block;
    private long bytes;

    /** @param listed the columns that the data has, or none for all */
    public CopiedRows(StoredTable table, List<String> listed, TableWriter writer) {
        this.table = table;
        this.writer = writer;
        places = new int[table.columns().size()];
        Arrays.fill(places, -1);
        for (String name : listed.isEmpty() ? table.columnNames() : listed) {
            int index = Draft.numberOf(table, name) - 1;
            StoredColumn column = table.columns().get(index);
            SqlType type = SqlType.of(column.type());
            if (type.is(Kind.ENUM)) {
                enums.put(fields.size(), type);
            } else if (PgType.byOid(type.oid()).isEmpty() && !type.isCitext()) {
                throw PgException.unsupported("COPY FROM into the column \"%s\" of type %s".formatted(name, type));
            }
            places[index] = fields.size();
            fields.add(new Field(name, column.dataType()));
        }
        block = newBlock();
    }

    public List<Field> fields() {
        return fields;
    }

    private List<VectorBuilder> newBlock() {
        return table.columns().stream()
                .map(column -> VectorBuilder.of(column.type(), 256))
                .toList();
    }

    @Override
    public void accept(Values row) {
        for (int i = 0; i < places.length; i++) {
            if (places[i] < 0) {
                value.setNull();
            } else {
                read(row, places[i]);
            }
            if (value.isNull() && table.columns().get(i).notNull()) {
                throw TableWriter.nullIn(table, i);
            }
            StoredTypes.add(value, block.get(i));
            bytes += value.isNull() || block.get(i) instanceof LongVector.Builder ? Long.BYTES : value.length();
        }
        if (block.getFirst().size() == BLOCK_ROWS || bytes >= BLOCK_BYTES) {
            flush();
        }
    }

    private void read(Values row, int place) {
        row.read(place, fields.get(place).type(), value);
        SqlType labelled = enums.isEmpty() ? null : enums.get(place);
        if (labelled != null && !value.isNull() && !labelled.labels().contains(value.asString())) {
            throw new PgException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "invalid input value for enum %s: \"%s\"".formatted(labelled, value.asString()));
        }
    }

    /** To be called after the last row. */
    public void flush() {
        if (block.getFirst().size() > 0) {
            writer.add(block.stream().map(VectorBuilder::build).toList(), UnaryOperator.identity());
            block = newBlock();
            bytes = 0;
        }
    }
}
