package io.tidewater.pgsql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.ClientEncoding;
import io.tidewater.pgsql.codec.RowEncoder;
import io.tidewater.pgsql.type.Field;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;

/** Writes rows as lines of COPY's text format or CSV. */
public final class CopyWriter extends RowEncoder {
    private static final String CONTROLS = "\b\f\n\r\t\013";
    private static final String CONTROL_LETTERS = "bfnrtv";

    private final CopyOptions options;
    private final List<Field> fields;
    private final byte[] nullText;
    private final boolean[] forceQuote;
    private final boolean[] special = new boolean[256];
    private final ClientEncoding encoding;
    private int lineStart;

    public CopyWriter(List<Field> fields, CopyOptions options, ZoneId zone, ClientEncoding encoding, Buffer out) {
        super(fields, new boolean[fields.size()], zone, out);
        this.options = options;
        this.fields = fields;
        this.encoding = encoding;
        this.nullText = options.nullText().getBytes(UTF_8);
        this.forceQuote = CopyOptions.selected(options.forceQuote(), fields);
        (options.csv() ? "\r\n" + (char) options.quote() : CONTROLS + "\\")
                .chars()
                .forEach(c -> special[c] = true);
        special[options.delimiter()] = true;
    }

    /** Writes the line of column names. */
    public void writeHeader() {
        lineStart = out.size();
        for (int i = 0; i < fields.size(); i++) {
            beforeCell(i);
            int start = out.size();
            out.putText(fields.get(i).name());
            protect(start, false);
        }
        encoding.encodeFrom(lineStart, out);
        out.put('\n');
    }

    @Override
    public boolean mayGrowMuch() {
        return nullText.length > Long.BYTES;
    }

    @Override
    public void beginRow() {
        super.beginRow();
        lineStart = out.size();
    }

    @Override
    public void endRow() {
        super.endRow();
        encoding.encodeFrom(lineStart, out);
        out.put('\n');
    }

    @Override
    protected void beforeCell(int index) {
        if (index > 0) {
            out.put(options.delimiter());
        }
    }

    @Override
    protected void afterNull(int start) {
        out.put(nullText);
    }

    @Override
    protected void afterCell(int index, int start) {
        protect(start, forceQuote[index]);
    }

    private void protect(int start, boolean forced) {
        byte[] bytes = out.array();
        int end = out.size();
        boolean needed = forced || (options.csv() && looksLikeMarker(bytes, start, end));
        for (int at = start; at < end && !needed; at++) {
            needed = special[bytes[at] & 0xff];
        }
        if (needed) {
            out.needBeside(end - start);
            byte[] cell = Arrays.copyOfRange(bytes, start, end);
            out.truncate(start);
            if (options.csv()) {
                putQuoted(cell);
            } else {
                putEscaped(cell);
            }
        }
    }

    /** Whether a reader would take the cell for NULL or for the end of the data. */
    private boolean looksLikeMarker(byte[] bytes, int start, int end) {
        return Arrays.equals(bytes, start, end, nullText, 0, nullText.length)
                || (fields.size() == 1 && end - start == 2 && bytes[start] == '\\' && bytes[start + 1] == '.');
    }

    private void putQuoted(byte[] cell) {
        out.put(options.quote());
        for (byte c : cell) {
            if (c == options.quote() || c == options.escape()) {
                out.put(options.escape());
            }
            out.put(c);
        }
        out.put(options.quote());
    }

    private void putEscaped(byte[] cell) {
        for (byte c : cell) {
            if (special[c & 0xff]) {
                int control = CONTROLS.indexOf(c);
                out.put('\\');
                out.put(control < 0 ? c : CONTROL_LETTERS.charAt(control));
            } else {
                out.put(c);
            }
        }
    }
}
