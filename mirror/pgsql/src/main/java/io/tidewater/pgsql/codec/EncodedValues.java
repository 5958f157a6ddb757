package io.tidewater.pgsql.codec;

import io.tidewater.pgsql.lexer.LiteralRules;
import io.tidewater.pgsql.lexer.Numerals;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Values that lie in one array of bytes and are decoded when asked for. Refilled for each statement or row. */
public final class EncodedValues implements Values {
    private static final PgType[] TYPES = PgType.values();

    private byte[] bytes = {};
    private ZoneId zone = ZoneOffset.UTC;
    private InputStyle style = InputStyle.USUAL;
    private int size;
    /** Indexes into {@link #TYPES}. Storing references in a long-lived array would make work for the collector. */
    private int[] types = {};

    private boolean[] binary = {};
    private Supplier<LiteralRules> rules = () -> LiteralRules.USUAL;
    private Map<Integer, Field.Printed> printed = Map.of();
    private int[] offsets = {};
    private int[] lengths = {};

    /** Starts over with {@code count} values, each of which must then be {@linkplain #set set}. */
    public void reset(byte[] array, int count, ZoneId sessionZone) {
        bytes = array;
        size = count;
        zone = sessionZone;
        printed = Map.of();
        if (types.length < count) {
            types = new int[count];
            binary = new boolean[count];
            offsets = new int[count];
            lengths = new int[count];
        }
    }

    public void readNumbersBy(Supplier<LiteralRules> sessionRules) {
        rules = sessionRules;
    }

    /** By index, the real types of the values that are {@linkplain #set set} as text. Only {@link #text} heeds them. */
    public void readAs(Map<Integer, Field.Printed> types) {
        printed = types;
    }

    public void readTextAs(InputStyle sessionStyle) {
        style = sessionStyle;
    }

    /** @param length negative for NULL */
    public void set(int index, PgType type, boolean isBinary, int offset, int length) {
        types[index] = type.ordinal();
        binary[index] = isBinary;
        offsets[index] = offset;
        lengths[index] = length;
    }

    /** Converts the values that have been set, which are in a client's encoding. */
    public void convertFrom(ClientEncoding encoding) {
        if (encoding.isUtf8()) {
            return;
        }
        var converted = new Buffer(0);
        for (int i = 0; i < size; i++) {
            if (isNull(i)) {
                continue;
            }
            int start = converted.size();
            int end = offsets[i] + lengths[i];
            if (encoding.affects(bytes, offsets[i], end)
                    && (!binary[i] || encoding.convertsBinary(type(i), printed.get(i)))) {
                converted.putText(encoding.decode(bytes, offsets[i], end));
            } else {
                converted.put(bytes, offsets[i], lengths[i]);
            }
            offsets[i] = start;
            lengths[i] = converted.size() - start;
        }
        bytes = converted.array();
    }

    /** @param bytes null for NULL */
    public record Cell(PgType type, boolean binary, byte @Nullable [] bytes) {}

    public static EncodedValues of(List<Cell> cells, ZoneId sessionZone) {
        var all = new Buffer(0);
        var values = new EncodedValues();
        values.reset(all.array(), cells.size(), sessionZone);
        for (int i = 0; i < cells.size(); i++) {
            Cell cell = cells.get(i);
            values.set(i, cell.type, cell.binary, all.size(), cell.bytes == null ? -1 : cell.bytes.length);
            if (cell.bytes != null) {
                all.put(cell.bytes);
            }
        }
        values.bytes = all.array();
        return values;
    }

    /** Values that come as text, with null for NULL. */
    public static EncodedValues ofTexts(List<PgType> types, List<@Nullable String> texts, ZoneId sessionZone) {
        List<Cell> cells = new ArrayList<>();
        for (int i = 0; i < types.size(); i++) {
            String text = texts.get(i);
            cells.add(new Cell(types.get(i), false, text == null ? null : text.getBytes(StandardCharsets.UTF_8)));
        }
        return of(cells, sessionZone);
    }

    @Override
    public Values copy() {
        EncodedValues copy = of(
                IntStream.range(0, size)
                        .mapToObj(i -> new Cell(
                                type(i),
                                binary[i],
                                isNull(i) ? null : Arrays.copyOfRange(bytes, offsets[i], offsets[i] + lengths[i])))
                        .toList(),
                zone);
        copy.style = style;
        copy.rules = rules;
        copy.printed = printed;
        return copy;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public PgType type(int index) {
        return TYPES[types[Objects.checkIndex(index, size)]];
    }

    @Override
    public boolean isNull(int index) {
        return lengths[Objects.checkIndex(index, size)] < 0;
    }

    @Override
    public void read(int index, DataType target, Datum into) {
        checkAbbreviations(index);
        if (isNull(index)) {
            into.setNull();
        } else if (!binary[index] && style.affects(type(index))) {
            String text = new String(bytes, offsets[index], lengths[index], StandardCharsets.UTF_8);
            Codecs.cast(style.respell(text, type(index)), type(index), target, zone, into);
        } else {
            Codecs.decode(type(index), binary[index], bytes, offsets[index], lengths[index], target, zone, into);
        }
    }

    private void checkAbbreviations(int index) {
        if (!style.abbreviations().isEmpty()
                && (type(index) == PgType.TIMESTAMPTZ || type(index) == PgType.TIMESTAMPTZ_ARRAY)
                && !binary[index]
                && !isNull(index)
                && rules.get().version() >= OwnAbbreviations.SINCE) {
            style.abbreviations().checkText(new String(bytes, offsets[index], lengths[index], StandardCharsets.UTF_8));
        }
    }

    @Override
    public @Nullable String text(int index) {
        Field.Printed real = printed.get(index);
        if (real != null && binary[index] && !isNull(index)) {
            return PrintedInput.read(real, bytes, offsets[index], offsets[index] + lengths[index]);
        } else if (dependsOnEncoding(index)) {
            var given = new Datum();
            Codecs.decode(
                    PgType.TEXT, false, bytes, offsets[index], lengths[index], DataType.of(PgType.TEXT), zone, given);
            return Codecs.format(DataType.of(PgType.TEXT), given, zone);
        }
        var value = new Datum();
        DataType type = DataType.of(type(index));
        asLaterNumbers(index)
                .ifPresentOrElse(plain -> Codecs.parse(plain, type, zone, value), () -> read(index, type, value));
        return value.isNull() ? null : Codecs.format(type, value, zone);
    }

    /** Such a text is passed on as it came, since its bytes or its length are those of the source's encoding. */
    private boolean dependsOnEncoding(int index) {
        PgType scalar = type(index).isArray() ? type(index).element() : type(index);
        return (type(index) == PgType.NAME || (!binary[index] && (scalar == PgType.BYTEA || scalar == PgType.NAME)))
                && IntStream.range(0, lengths[index]).anyMatch(i -> bytes[offsets[index] + i] < 0);
    }

    /** The usual spelling of numbers that later versions read otherwise, if the session follows one. */
    private Optional<String> asLaterNumbers(int index) {
        PgType type = type(index);
        if (binary[index] || isNull(index) || !Numerals.hasMoreSpellings(type)) {
            return Optional.empty();
        }
        String text = new String(bytes, offsets[index], lengths[index], StandardCharsets.UTF_8);
        return Numerals.mayDiffer(text, type) && rules.get().version() >= Numerals.SINCE
                ? Optional.of(Numerals.respell(text, type))
                : Optional.empty();
    }
}
