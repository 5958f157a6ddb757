package io.tidewater.pgsql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.tidewater.base.Work;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/** Checks json, and brings jsonb into the form in which PostgreSQL prints it. */
final class JsonText {
    private static final int MAX_DEPTH = 1000;

    private static final JsonFactory PARSERS = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_DEPTH)
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .build())
            .build();
    private static final Comparator<String> KEY_ORDER = Comparator.comparing(
            key -> key.getBytes(UTF_8),
            Comparator.<byte[]>comparingInt(bytes -> bytes.length).thenComparing(Arrays::compareUnsigned));

    private static final int BYTES_PER_VALUE = 64;

    private JsonText() {}

    static void read(PgType type, byte[] bytes, int from, int to, Datum into) {
        Strings.checkUtf8(bytes, from, to);
        try (JsonParser parser = PARSERS.createParser(bytes, from, to - from)) {
            if (parser.nextToken() == null) {
                throw Strings.invalid(PgType.JSON, bytes, from, to);
            }
            if (type == PgType.JSONB) {
                into.setBytes(normalized(parser).getBytes(UTF_8));
            } else {
                parser.skipChildren();
                into.setBytes(bytes, from, to - from);
            }
            if (parser.nextToken() != null) {
                throw Strings.invalid(PgType.JSON, bytes, from, to);
            }
        } catch (StreamConstraintsException e) {
            throw new PgException(SqlState.STATEMENT_TOO_COMPLEX, "JSON may nest " + MAX_DEPTH + " levels deep", e);
        } catch (IOException e) {
            throw Strings.invalid(PgType.JSON, bytes, from, to)
                    .withDetail(
                            String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
        }
    }

    private static String normalized(JsonParser parser) throws IOException {
        Work.charge(BYTES_PER_VALUE);
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                Map<String, String> members = new TreeMap<>(KEY_ORDER);
                while (parser.nextToken() != JsonToken.END_OBJECT) {
                    String key = parser.currentName();
                    parser.nextToken();
                    members.put(key, quoted(key) + ": " + normalized(parser));
                }
                yield "{" + String.join(", ", members.values()) + "}";
            }
            case START_ARRAY -> {
                var elements = new StringJoiner(", ", "[", "]");
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(normalized(parser));
                }
                yield elements.toString();
            }
            case VALUE_STRING -> quoted(parser.getText());
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
                // An exponent is written out.
                String number = Codecs.normalize(parser.getText(), DataType.of(PgType.NUMERIC), ZoneOffset.UTC);
                Work.charge(3L * number.length());
                yield number;
            }
            default -> parser.getText();
        };
    }

    private static String quoted(String text) {
        var out = new StringBuilder("\"");
        text.codePoints().forEach(c -> {
            int escape = "\"\\\b\f\n\r\t".indexOf(c);
            if (c == 0 || Character.getType(c) == Character.SURROGATE) {
                SqlState state = c == 0 ? SqlState.UNTRANSLATABLE_CHARACTER : SqlState.INVALID_TEXT_REPRESENTATION;
                throw new PgException(state, "unsupported Unicode escape sequence");
            } else if (escape >= 0) {
                out.append('\\').append("\"\\bfnrt".charAt(escape));
            } else if (c < ' ') {
                out.append("\\u%04x".formatted(c));
            } else {
                out.appendCodePoint(c);
            }
        });
        return out.append('"').toString();
    }
}
