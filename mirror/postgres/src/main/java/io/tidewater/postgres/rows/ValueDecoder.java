package io.tidewater.postgres.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.postgres.schema.SourceColumn;
import io.tidewater.table.row.RowReader;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;

/** Turns one column's values, as PostgreSQL sends them, into the mirror's form. Not thread-safe. */
public final class ValueDecoder {
    /** A value came in a binary form that only PostgreSQL can read. */
    public static final class TextNeeded extends RuntimeException {
        TextNeeded(String typeName) {
            super("the type " + typeName + " cannot be read in binary");
        }
    }

    private enum Form {
        /** Text, whose binary form is the same. */
        VERBATIM,
        /** Text, whose binary form has one byte before it. */
        JSONB,
        /** Text, whose binary form the mirror cannot read. */
        PRINTED,
        /** Goes through a codec. */
        DECODED
    }

    private final SourceColumn column;
    private final DataType type;
    private final boolean isLong;
    private final Form form;
    private final Map<ByteBuffer, byte[]> renamed = new HashMap<>();
    private final Datum value = new Datum();

    public ValueDecoder(SourceColumn column, ColumnType mirrorType) {
        this(column, mirrorType, Map.of());
    }

    /** @param renamed what old labels of an enum are called now */
    public ValueDecoder(SourceColumn column, ColumnType mirrorType, Map<String, String> renamed) {
        renamed.forEach((old, now) -> this.renamed.put(ByteBuffer.wrap(old.getBytes(UTF_8)), now.getBytes(UTF_8)));
        PgType base = column.dataType().base();
        boolean asText = mirrorType.kind() == ColumnType.Kind.OTHER;
        this.column = column;
        this.type = base == PgType.NUMERIC && !asText ? column.dataType() : DataType.of(base);
        this.isLong = mirrorType.isLong();
        if (base.isString() || base == PgType.JSON || column.isEnum()) {
            form = Form.VERBATIM;
        } else if (base == PgType.JSONB) {
            form = Form.JSONB;
        } else {
            form = asText && base != PgType.NUMERIC ? Form.PRINTED : Form.DECODED;
        }
    }

    public boolean readsBinary() {
        return form != Form.PRINTED;
    }

    /** @throws UnfitValueException if the column's type must change */
    public void write(boolean binary, byte[] bytes, int offset, int length, RowWriter row) {
        if (form != Form.DECODED) {
            if (binary && !readsBinary()) {
                throw new TextNeeded(column.typeName());
            }
            byte[] label = renamed.isEmpty() ? null : renamed.get(ByteBuffer.wrap(bytes, offset, length));
            if (label != null) {
                row.addBytes(label, 0, label.length);
                return;
            }
            int header = binary && form == Form.JSONB ? 1 : 0;
            row.addBytes(bytes, offset + header, length - header);
            return;
        }
        try {
            Codecs.decode(type.base(), binary, bytes, offset, length, type, ZoneOffset.UTC, value);
        } catch (PgException e) {
            throw new UnfitValueException(column, e);
        }
        if (isLong) {
            row.addLong(value.asLong());
        } else {
            row.addBytes(value.array(), value.offset(), value.length());
        }
    }

    public Value valueOf(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        RowWriter row = new RowWriter().begin(1);
        write(false, bytes, 0, bytes.length, row);
        ColumnType physical = ColumnType.of(isLong ? ColumnType.Kind.BIGINT : ColumnType.Kind.BYTEA);
        return requireNonNull(new RowReader().begin(row.buffer(), 0, 1).next(physical));
    }
}
