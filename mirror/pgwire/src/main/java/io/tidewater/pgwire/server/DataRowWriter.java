package io.tidewater.pgwire.server;

import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.ClientEncoding;
import io.tidewater.pgsql.codec.RowEncoder;
import io.tidewater.pgsql.type.Field;
import java.time.ZoneId;
import java.util.List;

/** Writes the body of a DataRow message: a count, then each cell behind its length. */
public final class DataRowWriter extends RowEncoder {
    private final List<Field> fields;
    private final boolean[] binary;
    private final ClientEncoding encoding;

    public DataRowWriter(List<Field> fields, boolean[] binary, ZoneId zone, ClientEncoding encoding, Buffer out) {
        super(fields, binary, zone, out);
        this.fields = fields;
        this.binary = binary;
        this.encoding = encoding;
    }

    @Override
    public void beginRow() {
        super.beginRow();
        out.putShort(fields.size());
    }

    @Override
    protected void beforeCell(int index) {
        out.extend(4);
    }

    @Override
    protected void afterCell(int index, int start) {
        if (encoding.affects(out.array(), start, out.size())
                && (!binary[index]
                        || encoding.convertsBinary(
                                fields.get(index).type().base(),
                                fields.get(index).printed()))) {
            encoding.encodeFrom(start, out);
        }
        out.setInt(start - 4, out.size() - start);
    }

    @Override
    protected void afterNull(int start) {
        out.setInt(start - 4, -1);
    }
}
