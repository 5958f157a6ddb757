package io.tidewater.engine.result;

import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.RowWriter;
import io.tidewater.pgwire.server.Result;
import io.tidewater.scan.Batch;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes an answer to the client, each column by the rule that fits its engine type and its PostgreSQL type. */
public final class AnswerRows implements Result.Rows {
    private enum Rule {
        LONG,
        DECIMAL,
        WIDE_INTEGER,
        WIDE_DECIMAL,
        BYTES,
        TEXT
    }

    private static final long MAX_DETACHED_BYTES = 2 << 20;

    private final Answer answer;
    private final Rule[] rules;
    private final int[] scales;
    private final ColumnVector[] columns;
    private long batchBytes;
    private long earlierRows;
    private int size;
    private int row;

    public AnswerRows(Answer answer, List<Field> fields) {
        this.answer = answer;
        rules = new Rule[fields.size()];
        scales = new int[fields.size()];
        columns = new ColumnVector[fields.size()];
        for (int i = 0; i < rules.length; i++) {
            rules[i] = rule(answer.types().get(i), fields.get(i));
            scales[i] = answer.types().get(i).scale();
        }
    }

    private static Rule rule(DuckType from, Field field) {
        DataType to = field.type();
        PgType base = to.base();
        boolean wide = from.width() > Long.BYTES;
        boolean fits = switch (from.kind()) {
            case VARCHAR, NULL -> true;
            case BOOLEAN -> base == PgType.BOOL;
            case TINYINT, SMALLINT, INTEGER, BIGINT, HUGEINT ->
                base.isInteger() || base == PgType.OID || base == PgType.NUMERIC;
            case FLOAT, DOUBLE -> base.isFloat();
            case DECIMAL -> base == PgType.NUMERIC;
            case DATE -> base == PgType.DATE;
            case TIMESTAMP -> base == PgType.TIMESTAMP || base == PgType.TIMESTAMPTZ;
            case BLOB -> base == PgType.BYTEA;
            case UUID -> base == PgType.UUID;
            case STRUCT, ANY, OTHER -> false;
        };
        if (!fits) {
            throw new PgException(
                    SqlState.INTERNAL_ERROR,
                    "column \"%s\" of type %s was computed as %s".formatted(field.name(), to, from.kind()));
        }
        return switch (from.kind()) {
            case VARCHAR ->
                to.isLong() || to.isFixedNumeric() || base == PgType.UUID || base == PgType.BYTEA
                        ? Rule.TEXT
                        : Rule.BYTES;
            case BLOB, UUID -> Rule.BYTES;
            default -> {
                if (base == PgType.NUMERIC) {
                    yield wide ? Rule.WIDE_DECIMAL : Rule.DECIMAL;
                }
                yield wide ? Rule.WIDE_INTEGER : Rule.LONG;
            }
        };
    }

    /** Passes over a row, or returns false at the end. */
    public boolean skip() {
        if (!loadRow()) {
            return false;
        }
        row++;
        return true;
    }

    /** All rows, for a reader that takes them in batches and in no other way. They count as taken. */
    public Answer inBatches() {
        return new Answer() {
            @Override
            public List<DuckType> types() {
                return answer.types();
            }

            @Override
            public @Nullable Batch next() {
                Batch batch = answer.next();
                earlierRows += batch == null ? 0 : batch.size();
                return batch;
            }

            @Override
            public void close() {
                answer.close();
            }
        };
    }

    /** How many rows have been taken or passed over. */
    public long taken() {
        return earlierRows + row;
    }

    public boolean hasNext() {
        return loadRow();
    }

    private boolean loadRow() {
        while (row == size) {
            Batch batch = answer.next();
            if (batch == null) {
                return false;
            }
            batchBytes = 0;
            for (int i = 0; i < columns.length; i++) {
                columns[i] = batch.columns().get(i);
                batchBytes += columns[i].retainedBytes();
            }
            earlierRows += size;
            size = batch.size();
            row = 0;
        }
        return true;
    }

    @Override
    public boolean next(RowWriter out) {
        if (!loadRow()) {
            return false;
        }
        write(columns, row++, out);
        return true;
    }

    @Override
    public Result.@Nullable Run detach(long limit) {
        if (!loadRow() || batchBytes > MAX_DETACHED_BYTES) {
            return null;
        }
        ColumnVector[] held = columns.clone();
        int first = row;
        int end = first + (int) Math.min(size - first, limit);
        row = end;
        return new Result.Run(end - first, new Result.Rows() {
            private int next = first;

            @Override
            public boolean next(RowWriter out) {
                if (next == end) {
                    return false;
                }
                write(held, next++, out);
                return true;
            }
        });
    }

    private void write(ColumnVector[] columns, int row, RowWriter out) {
        for (int i = 0; i < columns.length; i++) {
            if (columns[i].isNull(row)) {
                out.writeNull();
            } else if (columns[i] instanceof LongVector longs) {
                if (rules[i] == Rule.DECIMAL) {
                    out.writeDecimal(longs.get(row), scales[i]);
                } else {
                    out.writeLong(longs.get(row));
                }
            } else {
                write((BytesVector) columns[i], row, rules[i], scales[i], out);
            }
        }
    }

    private static void write(BytesVector column, int row, Rule rule, int scale, RowWriter out) {
        if (rule == Rule.BYTES) {
            out.writeBytes(column.data(), column.start(row), column.length(row));
            return;
        }
        if (rule == Rule.TEXT) {
            out.writeText(column.text(row));
            return;
        }
        ByteBuffer words = ByteBuffer.wrap(column.data());
        long low = words.getLong(column.start(row) + Long.BYTES);
        boolean narrow = words.getLong(column.start(row)) == low >> 63;
        if (rule == Rule.WIDE_INTEGER && narrow) {
            out.writeLong(low);
        } else if (rule == Rule.WIDE_INTEGER) {
            throw new PgException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
        } else if (narrow) {
            out.writeDecimal(low, scale);
        } else {
            out.writeDecimal(new BigDecimal(new BigInteger(column.get(row)), scale));
        }
    }

    @Override
    public void close() {
        answer.close();
    }
}
