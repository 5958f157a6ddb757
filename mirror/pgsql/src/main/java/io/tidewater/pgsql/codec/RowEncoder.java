package io.tidewater.pgsql.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.RowWriter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes cells straight into a buffer. Subclasses add what goes around each cell and row. */
public abstract class RowEncoder implements RowWriter {
    protected final Buffer out;

    private final List<Field> fields;
    private final DataType[] types;
    private final boolean[] binary;
    private final ZoneId zone;
    private final Datum parsed = new Datum();
    private int extraFloatDigits = Floats.EXACT;
    private int column;
    private int cellStart;

    protected RowEncoder(List<Field> fields, boolean[] binary, ZoneId zone, Buffer out) {
        this.types = new DataType[fields.size()];
        Arrays.setAll(types, i -> fields.get(i).type());
        this.fields = fields;
        this.binary = binary;
        this.zone = zone.normalized();
        this.out = out;
    }

    /** Takes a client's {@code extra_float_digits}, which only the text forms of values follow. */
    public final void printFloatsWith(int extraDigits) {
        extraFloatDigits = extraDigits;
    }

    protected abstract void beforeCell(int index);

    /** The cell's bytes reach from {@code start} to the buffer's end. */
    protected abstract void afterCell(int index, int start);

    protected abstract void afterNull(int start);

    /** Whether a cell can take many times the bytes in which it is held. */
    public boolean mayGrowMuch() {
        for (int i = 0; i < types.length; i++) {
            if (binary[i]
                    && (types[i].base().isArray() || hasParts(fields.get(i).printed()))) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasParts(Field.@Nullable Printed printed) {
        return printed != null && (printed.array() || printed.layout() != null);
    }

    @Override
    public final void needBeside(long heapBytes) {
        out.needBeside(heapBytes);
    }

    public void beginRow() {
        column = 0;
    }

    public void endRow() {
        checkState(column == types.length, "Wrote %s cells for %s fields", column, types.length);
    }

    private DataType begin() {
        beforeCell(column);
        cellStart = out.size();
        return types[column];
    }

    private void end() {
        if (extraFloatDigits < Floats.EXACT && !binary[column]) {
            roundCell();
        }
        afterCell(column++, cellStart);
    }

    @Override
    public final void writeNull() {
        begin();
        afterNull(cellStart);
        column++;
    }

    @Override
    public final void writeLong(long value) {
        Output.writeLong(begin(), binary[column], value, zone, out);
        end();
    }

    @Override
    public final void writeBytes(byte[] bytes, int offset, int length) {
        DataType type = begin();
        Field.Printed printed = binary[column] ? fields.get(column).printed() : null;
        if (printed == null) {
            Output.writeBytes(type, binary[column], bytes, offset, offset + length, zone, out);
        } else {
            out.needBeside((long) Output.COPIES_TO_CONVERT * length);
            PrintedOutput.writeBinary(printed, new String(bytes, offset, length, StandardCharsets.UTF_8), zone, out);
        }
        end();
    }

    @Override
    public final void writeDecimal(long unscaled, int scale) {
        beginAs(PgType.NUMERIC);
        Output.writeDecimal(binary[column], unscaled, scale, out);
        end();
    }

    @Override
    public final void writeDecimal(BigDecimal value) {
        beginAs(PgType.NUMERIC);
        Output.writeDecimal(binary[column], value, out);
        end();
    }

    @Override
    public final void writeInterval(int months, int days, long micros) {
        beginAs(PgType.INTERVAL);
        var interval = new Interval(months, days, micros);
        if (binary[column]) {
            interval.writeBinary(out);
        } else {
            out.putAscii(interval.toString());
        }
        end();
    }

    @Override
    public final void writeText(@Nullable String text) {
        if (text == null) {
            writeNull();
            return;
        }
        DataType declared = begin();
        out.needBeside(2L * text.length());
        // A numeric with a modifier may be NaN, which only the plain type can hold.
        DataType type = text.equals("NaN") ? DataType.of(declared.base()) : declared;
        Codecs.parse(text, type, zone, parsed);
        Output.write(type, binary[column], parsed, zone, out);
        end();
    }

    @Override
    public final void writeArray(List<@Nullable String> elements) {
        writeText(PgArray.of(elements).toString());
    }

    @Override
    public final boolean wantsBinary() {
        return binary[column];
    }

    @Override
    public final void writePrinted(byte[] text, int offset, int length) {
        begin();
        out.put(text, offset, length);
        afterCell(column++, cellStart);
    }

    private void roundCell() {
        PgType base = types[column].base();
        Field.Printed printed = fields.get(column).printed();
        Floats.within(printed != null ? printed.type() : base.isArray() ? base.element() : base)
                .ifPresent(type -> {
                    out.needBeside((long) Output.COPIES_TO_CONVERT * (out.size() - cellStart));
                    var exact = new String(out.array(), cellStart, out.size() - cellStart, StandardCharsets.US_ASCII);
                    out.truncate(cellStart);
                    out.putAscii(Floats.rounded(type, exact, extraFloatDigits));
                });
    }

    private void beginAs(PgType expected) {
        DataType type = begin();
        checkArgument(type.base() == expected, "Wrote a %s into a field of type %s", expected, type);
    }
}
