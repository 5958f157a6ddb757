package io.tidewater.pgsql.codec;

import io.tidewater.base.Work;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An array of any shape, with each element as text.
 *
 * @param dimensions none for an empty array
 * @param elements in row-major order
 */
public record PgArray(List<Dimension> dimensions, List<@Nullable String> elements) {
    static final int MAX_DIMENSIONS = 6;
    private static final int BYTES_OF_AN_ELEMENT = 48;
    /** An element is in its list, in the growing text of the whole, and in that text once it is done. */
    private static final int COPIES = 4;

    private static final Pattern NEEDS_QUOTES = Pattern.compile("(?i)\\A(null)?\\z|[{}\"\\\\\\s]");

    public record Dimension(int length, int lowerBound) {}

    public static PgArray of(List<@Nullable String> elements) {
        return new PgArray(elements.isEmpty() ? List.of() : List.of(new Dimension(elements.size(), 1)), elements);
    }

    /** Reads a literal such as {@code {1,NULL,"a b"}}, without looking into its elements. */
    public static PgArray parse(String text) {
        return parse(text, ',');
    }

    public static PgArray parse(String text, char delimiter) {
        List<@Nullable String> elements = new ArrayList<>();
        List<Dimension> dimensions = new ArrayParser(text, delimiter, element -> {
                    Work.charge(BYTES_OF_AN_ELEMENT);
                    elements.add(element);
                })
                .parse();
        return new PgArray(dimensions, elements);
    }

    /** An array of the same shape, with each element that is not null changed. */
    public PgArray map(UnaryOperator<String> change) {
        List<@Nullable String> changed = new ArrayList<>(elements.size());
        elements.forEach(it -> changed.add(it == null ? null : change.apply(it)));
        return new PgArray(dimensions, changed);
    }

    /** The same array with each element as PostgreSQL prints it. */
    PgArray normalized(DataType elementType, ZoneId zone) {
        return map(it -> charged(Codecs.normalize(it, elementType, zone)));
    }

    private static String charged(String element) {
        Work.charge(BYTES_OF_AN_ELEMENT + (long) COPIES * element.length());
        return element;
    }

    /** Gives the text of the element that lies between two offsets. */
    interface ElementReader {
        String read(int from, int to);
    }

    static PgArray readBinary(PgType type, byte[] bytes, int from, int to, ZoneId zone) {
        var element = new Datum();
        DataType elementType = DataType.of(type.element());
        ElementReader reader = (start, end) -> {
            Input.binary(elementType, bytes, start, end, zone, element);
            return Codecs.format(elementType, element, zone);
        };
        return readBinary(type.element().oid(), reader, () -> Strings.invalidBinary(type), bytes, from, to);
    }

    static PgArray readBinary(
            int elementOid, ElementReader reader, Supplier<PgException> invalid, byte[] bytes, int from, int to) {
        ByteBuffer in = ByteBuffer.wrap(bytes, from, to - from);
        int count = nextInt(invalid, in);
        nextInt(invalid, in); // Whether there are nulls.
        if (count < 0 || count > MAX_DIMENSIONS || nextInt(invalid, in) != elementOid) {
            throw invalid.get();
        }
        List<Dimension> dimensions = new ArrayList<>();
        long size = Math.min(count, 1);
        for (int i = 0; i < count; i++) {
            dimensions.add(new Dimension(nextInt(invalid, in), nextInt(invalid, in)));
            size *= dimensions.getLast().length();
            if (size < 0 || size > in.remaining()) {
                throw invalid.get();
            }
        }
        List<@Nullable String> elements = new ArrayList<>();
        while (elements.size() < size) {
            int length = nextInt(invalid, in);
            if (length < -1 || length > in.remaining()) {
                throw invalid.get();
            }
            elements.add(length < 0 ? null : charged(reader.read(in.position(), in.position() + length)));
            in.position(in.position() + Math.max(length, 0));
        }
        if (in.hasRemaining()) {
            throw invalid.get();
        }
        return new PgArray(size == 0 ? List.of() : dimensions, elements);
    }

    private static int nextInt(Supplier<PgException> invalid, ByteBuffer in) {
        if (in.remaining() < 4) {
            throw invalid.get();
        }
        return in.getInt();
    }

    /** Writes the binary form of a literal, holding only one of its elements at a time. */
    static void writeBinary(String text, char delimiter, int elementOid, Consumer<String> writeElement, Buffer out) {
        int start = out.size();
        boolean[] hasNulls = {false};
        List<Dimension> dimensions = new ArrayParser(text, delimiter, element -> {
                    if (element == null) {
                        hasNulls[0] = true;
                        out.putInt(-1);
                    } else {
                        out.putSized(() -> writeElement.accept(element));
                    }
                })
                .parse();

        var header = new Buffer(20);
        header.putInt(dimensions.size());
        header.putInt(hasNulls[0] ? 1 : 0);
        header.putInt(elementOid);
        for (Dimension dimension : dimensions) {
            header.putInt(dimension.length());
            header.putInt(dimension.lowerBound());
        }
        int end = out.extend(header.size());
        System.arraycopy(out.array(), start, out.array(), start + header.size(), end - start);
        System.arraycopy(header.array(), 0, out.array(), start, header.size());
    }

    @Override
    public String toString() {
        return toString(',');
    }

    public String toString(char delimiter) {
        if (dimensions.isEmpty()) {
            return "{}";
        }
        var out = new StringBuilder();
        if (dimensions.stream().anyMatch(dimension -> dimension.lowerBound() != 1)) {
            dimensions.forEach(
                    it -> out.append("[" + it.lowerBound() + ":" + (it.lowerBound() + it.length() - 1) + "]"));
            out.append('=');
        }
        append(0, elements.iterator(), delimiter, out);
        return out.toString();
    }

    private void append(int depth, Iterator<@Nullable String> remaining, char delimiter, StringBuilder out) {
        if (depth == dimensions.size()) {
            String element = remaining.next();
            if (element != null
                    && (element.indexOf(delimiter) >= 0
                            || NEEDS_QUOTES.matcher(element).find())) {
                element = '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
            }
            out.append(element == null ? "NULL" : element);
            return;
        }
        for (int i = 0; i < dimensions.get(depth).length(); i++) {
            out.append(i == 0 ? '{' : delimiter);
            append(depth + 1, remaining, delimiter, out);
        }
        out.append('}');
    }
}
