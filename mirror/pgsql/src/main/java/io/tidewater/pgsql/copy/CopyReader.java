package io.tidewater.pgsql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.ClientEncoding;
import io.tidewater.pgsql.codec.EncodedValues;
import io.tidewater.pgsql.codec.InputStyle;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;

/** Turns COPY data in the text format or CSV into rows. A leading byte order mark is skipped. */
public final class CopyReader {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

    private static final int SHOWN_BYTES = 100;

    private final String table;
    private final int[] starts;
    private final int[] lengths;
    private final List<Field> fields;
    private final CopyOptions options;
    private final ZoneId zone;
    private final Consumer<Values> rows;
    private final LineSplitter lines;
    private final byte[] nullText;
    private final boolean[] forceNotNull;
    private final boolean[] forceNull;
    private final EncodedValues row = new EncodedValues();
    private ClientEncoding encoding;
    private long lineNumber;
    private long rowCount;
    private boolean ended;

    // The cell being read is unescaped in place, so writing never passes reading.
    private int readAt;
    private int writeAt;

    public CopyReader(String table, List<Field> fields, CopyOptions options, ZoneId zone, Consumer<Values> rows) {
        this.table = table;
        starts = new int[fields.size()];
        lengths = new int[fields.size()];
        this.fields = fields;
        this.options = options;
        this.zone = zone;
        this.rows = rows;
        encoding = options.encoding().orElse(ClientEncoding.UTF8);
        this.lines = new LineSplitter(options, this::readLine);
        this.nullText = options.nullText().getBytes(UTF_8);
        this.forceNotNull = CopyOptions.selected(options.forceNotNull(), fields);
        this.forceNull = CopyOptions.selected(options.forceNull(), fields);
    }

    /** Takes a session's way of reading dates, and its encoding unless the options name one. */
    public void readAs(InputStyle style, ClientEncoding ofClient) {
        row.readTextAs(style);
        encoding = options.encoding().orElse(ofClient);
    }

    public void feed(byte[] bytes, int offset, int length) {
        take(bytes, offset, length);
        readLines();
    }

    /** The first half of {@link #feed}, after which the caller can let go of a large array. */
    public void take(byte[] bytes, int offset, int length) {
        if (!ended) {
            lines.add(bytes, offset, length);
        }
    }

    public void readLines() {
        if (!ended) {
            lines.splitFinished();
            row.reset(nullText, 0, zone); // It would keep a large line alive.
        }
    }

    public int unfinishedBytes() {
        return lines.unfinishedBytes();
    }

    /** Reads the last line, and returns the number of rows. */
    public long finish() {
        if (!ended) {
            lines.finish();
        }
        return rowCount;
    }

    private void readLine(byte[] bytes, int start, int to) {
        boolean first = ++lineNumber == 1;
        boolean marked = first && Arrays.equals(bytes, start, Math.min(start + 3, to), BYTE_ORDER_MARK, 0, 3);
        int from = marked ? start + 3 : start;
        ended |= to - from == 2 && bytes[from] == '\\' && bytes[from + 1] == '.';
        if (ended || (first && options.header() == CopyOptions.Header.PRESENT)) {
            return;
        }
        boolean isSplit = false;
        try {
            boolean header = first && options.header() == CopyOptions.Header.MATCH;
            readCells(bytes, from, to, header);
            row.convertFrom(encoding);
            if (header) {
                checkHeader();
            } else {
                isSplit = true;
                rows.accept(row);
                rowCount++;
            }
        } catch (PgException e) {
            throw e.withContext("COPY %s, line %d%s".formatted(table, lineNumber, isSplit ? badCell(bytes) : ""));
        }
    }

    /** The first that is no value of its type, if any is. */
    private String badCell(byte[] bytes) {
        for (int i = 0; i < fields.size(); i++) {
            try {
                row.read(i, fields.get(i).type(), new Datum());
            } catch (PgException _) {
                String text = new String(bytes, starts[i], Math.min(lengths[i], SHOWN_BYTES), encoding.charset());
                return ", column %s: \"%s%s\""
                        .formatted(
                                fields.get(i).name(), text.replace('\0', ' '), lengths[i] > SHOWN_BYTES ? "..." : "");
            }
        }
        return "";
    }

    private void readCells(byte[] bytes, int from, int to, boolean header) {
        row.reset(bytes, fields.size(), zone);
        readAt = from;
        for (int i = 0; i < fields.size(); i++) {
            if (readAt > to) {
                throw malformed("missing data for column \"" + fields.get(i).name() + "\"");
            }
            int start = readAt;
            writeAt = start;
            boolean isNull = options.csv() ? readCsvCell(bytes, to, i) : readTextCell(bytes, to);
            row.set(i, header ? PgType.TEXT : fields.get(i).type().base(), false, start, isNull ? -1 : writeAt - start);
            starts[i] = start;
            lengths[i] = writeAt - start;
            readAt++;
        }
        if (readAt <= to && from < to) {
            throw malformed("extra data after last expected column");
        }
    }

    /** Returns whether the cell is NULL. */
    private boolean readTextCell(byte[] bytes, int to) {
        int nullEnd = readAt + nullText.length;
        if ((nullEnd == to || (nullEnd < to && bytes[nullEnd] == options.delimiter()))
                && isNull(bytes, readAt, nullEnd)) {
            readAt = nullEnd;
            return true;
        }
        while (readAt < to && bytes[readAt] != options.delimiter()) {
            byte c = bytes[readAt++];
            if (c != '\\') {
                bytes[writeAt++] = c;
            } else if (readAt < to) {
                bytes[writeAt++] = (byte) unescape(bytes, to);
            }
        }
        return false;
    }

    private int unescape(byte[] bytes, int to) {
        byte c = bytes[readAt];
        boolean hex = c == 'x' && readAt + 1 < to && HexFormat.isHexDigit(bytes[readAt + 1]);
        if (!hex && Character.digit(c, 8) < 0) {
            readAt++;
            int control = "bfnrtv".indexOf(c);
            return control < 0 ? c : "\b\f\n\r\t\013".charAt(control);
        }
        int radix = hex ? 16 : 8;
        int end = Math.min(to, readAt + 3);
        int value = 0;
        for (readAt += hex ? 1 : 0; readAt < end && Character.digit(bytes[readAt], radix) >= 0; readAt++) {
            value = value * radix + Character.digit(bytes[readAt], radix);
        }
        return value;
    }

    /** Returns whether the cell is NULL. */
    private boolean readCsvCell(byte[] bytes, int to, int column) {
        int start = readAt;
        boolean quoted = false;
        boolean sawQuote = false;
        while (readAt < to && (quoted || bytes[readAt] != options.delimiter())) {
            byte c = bytes[readAt++];
            if (quoted
                    && c == options.escape()
                    && readAt < to
                    && (bytes[readAt] == c || bytes[readAt] == options.quote())) {
                bytes[writeAt++] = bytes[readAt++];
            } else if (c == options.quote()) {
                quoted = !quoted;
                sawQuote = true;
            } else {
                bytes[writeAt++] = c;
            }
        }
        if (quoted) {
            throw malformed("unterminated CSV quoted field");
        }
        return (sawQuote ? forceNull[column] : !forceNotNull[column]) && isNull(bytes, start, writeAt);
    }

    private boolean isNull(byte[] bytes, int from, int to) {
        return Arrays.equals(bytes, from, to, nullText, 0, nullText.length);
    }

    private void checkHeader() {
        for (int i = 0; i < fields.size(); i++) {
            if (!fields.get(i).name().equals(row.text(i))) {
                throw malformed("column name mismatch in header line field %d: got \"%s\", expected \"%s\""
                        .formatted(i + 1, row.text(i), fields.get(i).name()));
            }
        }
    }

    private static PgException malformed(String message) {
        return new PgException(SqlState.BAD_COPY_FILE_FORMAT, message);
    }
}
