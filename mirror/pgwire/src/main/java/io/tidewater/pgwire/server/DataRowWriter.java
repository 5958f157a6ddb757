package io.tidewater.pgwire.server;

import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.RowEncoder;
import io.tidewater.pgsql.type.Field;
import java.time.ZoneId;
import java.util.List;

/** Writes the body of a DataRow message: a count, then each cell behind its length. */
final class DataRowWriter extends RowEncoder {
    private final int columns;

    DataRowWriter(List<Field> fields, boolean[] binary, ZoneId zone, Buffer out) {
        super(fields, binary, zone, out);
        this.columns = fields.size();
    }

    @Override
    public void beginRow() {
        super.beginRow();
        out.putShort(columns);
    }

    @Override
    protected void beforeCell(int index) {
        out.extend(4);
    }

    @Override
    protected void afterCell(int index, int start) {
        out.setInt(start - 4, out.size() - start);
    }

    @Override
    protected void afterNull(int start) {
        out.setInt(start - 4, -1);
    }
}
