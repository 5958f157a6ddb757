package io.tidewater.engine.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Vector;
import io.tidewater.scan.Batch;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives rows that Java has computed the form in which {@link AnswerRows} sends them. They then keep no scan's rows alive. */
public final class JavaAnswer {
    private static final int LONG_DIGITS = 18;

    private final List<DuckType> types = new ArrayList<>();
    private final List<ColumnVector> columns = new ArrayList<>();
    private final long maxBytes;
    private long bytes;

    private JavaAnswer(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Null if it takes more than so many bytes. */
    public static @Nullable HeldRows of(List<Slot> slots, CompiledQuery.Result rows, long maxBytes) {
        var answer = new JavaAnswer(maxBytes);
        for (int i = 0; i < slots.size(); i++) {
            if (!answer.add(rows.columns().get(i), slots.get(i).type())) {
                return null;
            }
        }
        return new HeldRows(
                answer.types,
                rows.size() == 0 ? List.of() : List.of(new Batch(rows.size(), answer.columns)),
                Ints.saturatedCast(answer.bytes));
    }

    public static HeldRows held(List<Slot> slots, CompiledQuery.Result rows) {
        return Objects.requireNonNull(of(slots, rows, Long.MAX_VALUE));
    }

    private boolean add(Vector column, SqlType type) {
        DuckType.Kind kind = carrier(type);
        if (column instanceof ByteValues strings) {
            types.add(DuckType.of(kind));
            return addBytes(strings);
        } else if (column instanceof LongValues longs && kind != DuckType.Kind.VARCHAR && longs.shownScales() == null) {
            types.add(kind == DuckType.Kind.DECIMAL ? DuckType.decimal(LONG_DIGITS, longs.scale()) : DuckType.of(kind));
            long[] values = longs.values();
            columns.add(new LongVector(
                    values.length == longs.size() ? values : Arrays.copyOf(values, longs.size()), longs.nulls()));
            return fits((long) Long.BYTES * longs.size());
        }
        types.add(DuckType.of(DuckType.Kind.VARCHAR));
        return addTexts(column, type);
    }

    private static DuckType.Kind carrier(SqlType type) {
        return switch (type.kind()) {
            case BOOL -> DuckType.Kind.BOOLEAN;
            case INT2, INT4, INT8, OID -> DuckType.Kind.BIGINT;
            case FLOAT4, FLOAT8 -> DuckType.Kind.DOUBLE;
            case NUMERIC -> DuckType.Kind.DECIMAL;
            case DATE -> DuckType.Kind.DATE;
            case TIMESTAMP, TIMESTAMPTZ -> DuckType.Kind.TIMESTAMP;
            case UUID -> DuckType.Kind.UUID;
            case BYTEA -> DuckType.Kind.BLOB;
            default -> DuckType.Kind.VARCHAR;
        };
    }

    private boolean addBytes(ByteValues column) {
        long length = 0;
        for (int row = 0; row < column.size(); row++) {
            length += column.isNull(row) ? 0 : column.end(row) - column.start(row);
        }
        if (!fits(length + (long) Integer.BYTES * column.size())) {
            return false;
        }
        byte[] data = new byte[Math.toIntExact(length)];
        int[] offsets = new int[column.size() + 1];
        for (int row = 0; row < column.size(); row++) {
            offsets[row + 1] = offsets[row];
            if (!column.isNull(row)) {
                offsets[row + 1] += column.end(row) - column.start(row);
                System.arraycopy(column.data(), column.start(row), data, offsets[row], offsets[row + 1] - offsets[row]);
            }
        }
        columns.add(new BytesVector(data, offsets, null, column.nulls()));
        return true;
    }

    private boolean addTexts(Vector column, SqlType type) {
        var texts = new BytesVector.Builder(column.size());
        for (int row = 0; row < column.size(); row++) {
            Object value = column.get(row);
            if (value == null) {
                texts.addNull();
                continue;
            }
            byte[] text = ValueText.print(value, type, ZoneOffset.UTC).getBytes(UTF_8);
            // The builder's array doubles.
            if (!fits(2L * text.length + Integer.BYTES)) {
                return false;
            }
            texts.add(text);
        }
        columns.add(texts.build());
        return true;
    }

    private boolean fits(long more) {
        bytes += more;
        if (bytes > maxBytes) {
            return false;
        }
        Work.charge(more);
        return true;
    }
}
