package io.tidewater.companion;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.RowWriter;
import io.tidewater.pgwire.server.Result;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The whole result of a statement, as the companion printed it. It outlives the companion. */
public final class SpooledRows implements Result.Rows {
    private final List<Field> fields;
    private final Spool spool;
    private final DataInputStream in;
    private final long count;
    private final Predicate<Field> isPrintedAsUsual;
    private final byte[] shortCell = new byte[1024];
    private long taken;

    /** @param spool has the bodies of so many DataRow messages */
    SpooledRows(List<Field> fields, Spool spool, long count, Predicate<Field> isPrintedAsUsual) {
        this.fields = fields;
        this.spool = spool;
        this.count = count;
        this.isPrintedAsUsual = isPrintedAsUsual;
        in = new DataInputStream(spool.read());
    }

    public long taken() {
        return taken;
    }

    /** Passes over a row, or returns false at the end. */
    public boolean skip() {
        return take(null);
    }

    @Override
    public boolean next(RowWriter row) {
        return take(row);
    }

    private boolean take(@Nullable RowWriter row) {
        if (taken == count) {
            return false;
        }
        try {
            in.skipNBytes(Short.BYTES);
            for (Field field : fields) {
                int length = in.readInt();
                if (row == null) {
                    in.skipNBytes(length);
                } else if (length < 0) {
                    row.writeNull();
                } else {
                    row.needBeside(length);
                    byte[] cell = length > shortCell.length ? new byte[length] : shortCell;
                    // The file's stream would hold on to an array that it was given whole.
                    for (int at = 0; at < length; at += shortCell.length) {
                        in.readFully(cell, at, Math.min(shortCell.length, length - at));
                    }
                    write(field, cell, length, row);
                }
            }
        } catch (IOException e) {
            throw Spool.failure(e);
        }
        taken++;
        return true;
    }

    private void write(Field field, byte[] cell, int length, RowWriter row) {
        if (!row.wantsBinary()) {
            row.writePrinted(cell, 0, length);
        } else if (!isPrintedAsUsual.test(field)) {
            throw PgException.unsupported(
                    "the binary form of column \"%s\" under this session's styles of printing".formatted(field.name()));
        } else if (field.type().isLong()
                || field.type().isFixedNumeric()
                || field.type().base() == PgType.UUID
                || field.type().base() == PgType.BYTEA) {
            row.writeText(new String(cell, 0, length, UTF_8));
        } else {
            row.writeBytes(cell, 0, length);
        }
    }

    @Override
    public void close() {
        spool.close();
    }
}
