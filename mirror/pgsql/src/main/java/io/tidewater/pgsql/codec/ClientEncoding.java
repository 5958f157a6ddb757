package io.tidewater.pgsql.codec;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.settings.SettingDefinition;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.PrintedType;
import io.tidewater.pgsql.type.UserType;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The encoding of a client's text. The server's own is UTF-8, and the others here have one byte for each character. */
public record ClientEncoding(String name, Charset charset) {
    public static final ClientEncoding UTF8 = new ClientEncoding("UTF8", StandardCharsets.UTF_8);

    public static final SettingDefinition SETTING =
            new SettingDefinition("client_encoding", UTF8.name, true, given -> named(given).name);

    /** PostgreSQL ignores case and punctuation in the name. Under {@code SQL_ASCII} it converts nothing. */
    public static ClientEncoding named(String given) {
        if (given.equals(UTF8.name)) {
            return UTF8;
        }
        String name = Ascii.toUpperCase(given)
                .replaceAll("[^A-Z0-9]", "")
                .replace("WINDOWS", "WIN")
                .replaceFirst("^ISO88591$", "LATIN1");
        if (name.matches("UTF8|UNICODE|SQLASCII")) {
            return UTF8;
        } else if (name.matches("WIN125[0-8]|LATIN[1-59]")) {
            return new ClientEncoding(name, Charset.forName(name.replace("WIN", "windows-")));
        }
        throw PgException.unsupported("the encoding \"" + given + "\"").withHint("Use UTF8.");
    }

    public boolean isUtf8() {
        return charset.equals(StandardCharsets.UTF_8);
    }

    /** Whether these bytes differ between the client and the server. */
    public boolean affects(byte[] bytes, int from, int to) {
        return !isUtf8() && IntStream.range(from, to).anyMatch(at -> bytes[at] < 0);
    }

    /** Reads a client's text. */
    public String decode(byte[] bytes, int from, int to) {
        try {
            return charset.newDecoder()
                    .decode(ByteBuffer.wrap(bytes, from, to - from))
                    .toString();
        } catch (CharacterCodingException e) {
            throw untranslatable(this, UTF8, e);
        }
    }

    /** Converts the server's text at the end of a buffer. */
    public void encodeFrom(int start, Buffer text) {
        if (!affects(text.array(), start, text.size())) {
            return;
        }
        text.needBeside(3L * (text.size() - start));
        try {
            ByteBuffer bytes = charset.newEncoder()
                    .encode(StandardCharsets.UTF_8.decode(ByteBuffer.wrap(text.array(), start, text.size() - start)));
            text.truncate(start);
            text.put(bytes.array(), bytes.arrayOffset(), bytes.limit());
        } catch (CharacterCodingException e) {
            throw untranslatable(UTF8, this, e);
        }
    }

    /**
     * Whether a value's binary form is text, and so is converted.
     *
     * @throws PgException if it may hold texts among other things
     */
    public boolean convertsBinary(PgType type, Field.@Nullable Printed printed) {
        PgType scalar = type.isArray() ? type.element() : type;
        boolean isText = printed == null
                ? scalar.isString() || scalar == PgType.JSON || scalar == PgType.JSONB || scalar == PgType.UNKNOWN
                : printed.type() == PrintedType.XML || printed.type() instanceof UserType;
        boolean listsTexts = printed != null && printed.type().typeName().matches("tsvector|hstore");
        boolean hasParts = printed == null ? type.isArray() : printed.array() || printed.layout() != null;
        if (listsTexts || (isText && hasParts)) {
            throw PgException.unsupported("the binary form of a value with several texts in the encoding " + name)
                    .withHint("Use UTF8.");
        }
        return isText;
    }

    private static PgException untranslatable(ClientEncoding from, ClientEncoding to, CharacterCodingException cause) {
        return new PgException(
                SqlState.UNTRANSLATABLE_CHARACTER,
                "a character in encoding \"%s\" has no equivalent in encoding \"%s\"".formatted(from.name, to.name),
                cause);
    }
}
