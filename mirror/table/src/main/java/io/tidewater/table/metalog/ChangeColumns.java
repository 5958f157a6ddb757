package io.tidewater.table.metalog;

import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.List;
import java.util.stream.Stream;

/** The four columns that a segment has after those of its table. */
public final class ChangeColumns {
    public static final Column POSITION = new Column(2_000_000_001, "_position", ColumnType.of(Kind.BIGINT), false);
    /** The order within the commit, across all tables, from 0. */
    public static final Column SEQUENCE = new Column(2_000_000_002, "_sequence", ColumnType.of(Kind.BIGINT), false);

    public static final Column COMMIT_TIME =
            new Column(2_000_000_003, "_commit_time", ColumnType.of(Kind.TIMESTAMPTZ), false);
    public static final Column OPERATION = new Column(2_000_000_004, "_op", ColumnType.of(Kind.TEXT), false);
    public static final List<Column> ALL = List.of(POSITION, SEQUENCE, COMMIT_TIME, OPERATION);

    private static final BytesVector OPERATION_NAMES = BytesVector.of("insert", "update", "delete");

    private ChangeColumns() {}

    /** All columns of the table's segments. */
    public static List<Column> of(TableSchema table) {
        return Stream.concat(table.columns().stream(), ALL.stream()).toList();
    }

    /** The {@link #OPERATION} column for the given ordinals of {@link Operation}. */
    public static BytesVector operations(int[] ordinals) {
        return new BytesVector(OPERATION_NAMES.data(), OPERATION_NAMES.offsets(), ordinals, null);
    }

    public static Operation operation(BytesVector operations, int row) {
        return switch (operations.data()[operations.start(row)]) {
            case 'i' -> Operation.INSERT;
            case 'u' -> Operation.UPDATE;
            case 'd' -> Operation.DELETE;
            default -> throw new IllegalArgumentException("Not an operation: " + operations.text(row));
        };
    }

    /** A delete or a truncation that is older than a column must not show its default. */
    public static ColumnVector nullWhereNoRow(ColumnVector defaults, BytesVector operations) {
        long[] nulls = Bits.allocate(defaults.size());
        for (int row = 0; row < defaults.size(); row++) {
            byte initial = operations.data()[operations.start(row)];
            // A column that is read from a former one has nulls of its own.
            if ((initial != 'i' && initial != 'u') || defaults.isNull(row)) {
                Bits.set(nulls, row);
            }
        }
        if (Bits.count(nulls) == 0) {
            return defaults;
        }
        return switch (defaults) {
            case LongVector longs -> new LongVector(longs.values(), nulls);
            case BytesVector bytes -> new BytesVector(bytes.data(), bytes.offsets(), bytes.codes(), nulls);
        };
    }
}
