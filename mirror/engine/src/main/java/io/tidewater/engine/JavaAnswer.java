package io.tidewater.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.scan.Batch;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives rows that Java has computed the form of the engine's. */
public final class JavaAnswer {
    private JavaAnswer() {}

    /**
     * For an answer that is known to be {@linkplain QueryEngine#SMALL_RESULT_BYTES small}.
     *
     * @param slots those of the query's plan, for which each row has the Java values
     */
    public static Answer of(List<Slot> slots, List<@Nullable Object[]> rows) {
        return held(slots, rows).open(() -> {});
    }

    static HeldRows held(List<Slot> slots, List<@Nullable Object[]> rows) {
        List<DuckType> types = new ArrayList<>(slots.size());
        List<ColumnVector> columns = new ArrayList<>(slots.size());
        for (int i = 0; i < slots.size(); i++) {
            SqlType type = slots.get(i).type();
            Work.charge(2L * Long.BYTES * rows.size());
            types.add(DuckType.of(carrier(type)));
            columns.add(types.getLast().isString() ? texts(rows, i, type) : longs(rows, i, types.getLast()));
        }
        int bytes = Ints.saturatedCast(
                columns.stream().mapToLong(ColumnVector::retainedBytes).sum());
        return new HeldRows(types, rows.isEmpty() ? List.of() : List.of(new Batch(rows.size(), columns)), bytes);
    }

    private static DuckType.Kind carrier(SqlType type) {
        return switch (type.kind()) {
            case BOOL -> DuckType.Kind.BOOLEAN;
            case INT2, INT4, INT8, OID -> DuckType.Kind.BIGINT;
            case FLOAT4, FLOAT8 -> DuckType.Kind.DOUBLE;
            case DATE -> DuckType.Kind.DATE;
            case TIMESTAMP, TIMESTAMPTZ -> DuckType.Kind.TIMESTAMP;
            default -> DuckType.Kind.VARCHAR;
        };
    }

    private static ColumnVector texts(List<@Nullable Object[]> rows, int column, SqlType type) {
        var texts = new BytesVector.Builder(rows.size());
        for (@Nullable Object[] row : rows) {
            Object value = row[column];
            if (value == null) {
                texts.addNull();
            } else {
                byte[] text = ValueText.print(value, type, ZoneOffset.UTC).getBytes(UTF_8);
                // The builder's array doubles.
                Work.charge(3L * text.length);
                texts.add(text);
            }
        }
        return texts.build();
    }

    private static ColumnVector longs(List<@Nullable Object[]> rows, int column, DuckType type) {
        var longs = new LongVector.Builder(rows.size());
        for (@Nullable Object[] row : rows) {
            switch (row[column]) {
                case null -> longs.addNull();
                case Boolean truth -> longs.add(truth ? 1 : 0);
                case Double number -> longs.add(Double.doubleToRawLongBits(number));
                case Object whole ->
                    longs.add(type.kind() == DuckType.Kind.DATE ? Timestamps.day((Long) whole) : (Long) whole);
            }
        }
        return longs.build();
    }
}
