package io.tidewater.dialect.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Enums;
import com.google.common.base.Utf8;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.NameLength;
import io.tidewater.pgsql.lexer.NameRules;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The bytes that a text has in the source's database. The mirror holds all text in UTF-8. */
public final class SourceEncoding {
    private static final Map<String, SourceEncoding> NAMED = new ConcurrentHashMap<>();
    private static final int LAST_BYTE = 255;
    private static final int NAME_BYTES = 63;

    private final String name;
    private final Charset charset;

    /** By byte, its character, or zero if it is none by itself. */
    private final char[] characters = new char[LAST_BYTE + 1];

    /** Java knows the common encodings of one byte by nearly the same names. Of the others, only ASCII is known. */
    private SourceEncoding(String name) {
        this.name = name;
        String alias = name.replaceFirst("^WIN(?=12)", "windows-");
        this.charset = alias.matches("windows-\\d+|LATIN[1-59]") ? Charset.forName(alias) : US_ASCII;
        for (int code = 1; code <= LAST_BYTE; code++) {
            char decoded = new String(new byte[] {(byte) code}, charset).charAt(0);
            characters[code] = decoded == '\uFFFD' ? 0 : decoded;
        }
    }

    /** @param name PostgreSQL's */
    public static SourceEncoding named(String name) {
        return NAMED.computeIfAbsent(name, SourceEncoding::new);
    }

    public String name() {
        return name;
    }

    public boolean isUtf8() {
        return name.equals("UTF8");
    }

    /** Whether each byte counts as a character. The mirror takes such text only if it is valid as UTF-8. */
    public boolean isRaw() {
        return name.equals("SQL_ASCII");
    }

    /** @param ctype the database's locale, by which an encoding of one byte folds its letters */
    public NameRules nameRules(String ctype) {
        if (isUtf8() || isRaw()) {
            return NameRules.UTF8;
        }
        return name.startsWith("EUC_")
                ? new NameRules(Enums.getIfPresent(NameLength.class, name).or(NameLength.TWO_BYTES), false)
                : new NameRules(NameLength.ONE_BYTE, !ctype.equals("C") && !ctype.equals("POSIX"));
    }

    /** It has the characters that are known to have one byte each. */
    public Charset charset() {
        return charset;
    }

    public byte[] bytes(String text) {
        if (isUtf8() || isRaw()) {
            return text.getBytes(UTF_8);
        }
        try {
            ByteBuffer bytes = charset.newEncoder().encode(CharBuffer.wrap(text));
            return Arrays.copyOf(bytes.array(), bytes.limit());
        } catch (CharacterCodingException _) {
            throw refusal("using the bytes of this text");
        }
    }

    /** The text that has these bytes, in any encoding but UTF-8. */
    public String text(byte[] bytes) {
        try {
            return (isRaw() ? UTF_8 : charset)
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
        } catch (CharacterCodingException _) {
            throw refusal("a string with these byte escapes");
        }
    }

    /** The order of a jsonb's keys: by the number of their bytes, and then by those. */
    public int compareKeys(String one, String other) {
        byte[] first = bytes(one);
        byte[] second = bytes(other);
        return first.length != second.length ? first.length - second.length : Arrays.compareUnsigned(first, second);
    }

    /** {@code ascii}, in any encoding but UTF-8. */
    public int firstByte(String text) {
        return text.isEmpty() ? 0 : Byte.toUnsignedInt(bytes(Character.toString(text.codePointAt(0)))[0]);
    }

    /** {@code chr}, in any encoding but UTF-8. */
    public String character(long code) {
        if (code <= Ascii.MAX) {
            return Texts.character(code);
        } else if (code > LAST_BYTE) {
            throw new PgException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "requested character too large for encoding: " + code);
        } else if (characters[(int) code] == 0) {
            throw refusal("chr(" + code + ")");
        }
        return String.valueOf(characters[(int) code]);
    }

    /** The same input for a bytea, spelled so that UTF-8 gives the source's bytes. */
    public String byteaInput(String text) {
        if (isUtf8() || isRaw() || isAscii(text)) {
            return text;
        } else if (text.contains("\\")) {
            throw refusal("a bytea that is written with both escapes and characters beyond ASCII");
        }
        return ValueText.bytea(bytes(text));
    }

    /** The name that the source makes of a text, in any encoding but UTF-8. */
    public String nameOf(String text) {
        NameLength length = nameRules("C").length();
        if (length == NameLength.ONE_BYTE || isAscii(text)) {
            return length.cut(text);
        } else if (mostBytes(text) > NAME_BYTES) {
            throw refusal("cutting this text to the length of a name");
        }
        return text;
    }

    private int mostBytes(String text) {
        return isRaw()
                ? Utf8.encodedLength(text)
                : text.codePoints().map(c -> c > Ascii.MAX ? 4 : 1).sum();
    }

    /** The same regular expression, unless it may have a range that takes in other characters at the source. */
    public String regex(String pattern) {
        int bracket = pattern.indexOf('[');
        for (int at = bracket + 2; bracket >= 0 && at + 1 < pattern.length(); at++) {
            if (pattern.charAt(at) == '-'
                    && pattern.charAt(at + 1) != ']'
                    && !spansAlike(pattern.charAt(at - 1), pattern.charAt(at + 1))) {
                throw refusal("this range of characters in a regular expression");
            }
        }
        return pattern;
    }

    private boolean spansAlike(char first, char last) {
        if (last <= Ascii.MAX) {
            return true;
        }
        int firstCode = firstByte(String.valueOf(first));
        int lastCode = firstByte(String.valueOf(last));
        for (int code = 1; code <= LAST_BYTE; code++) {
            char c = characters[code];
            if (c != 0 && (code >= firstCode && code <= lastCode) != (c >= first && c <= last)) {
                return false;
            }
        }
        return true;
    }

    /** A text with one character for each byte of this one's UTF-8. */
    public static String spread(String text) {
        return new String(text.getBytes(UTF_8), ISO_8859_1);
    }

    /** Undoes {@link #spread}. */
    public static String gather(String spread) {
        byte[] bytes = spread.getBytes(ISO_8859_1);
        if (!Utf8.isWellFormed(bytes)) {
            throw named("SQL_ASCII").refusal("dividing the bytes of a character");
        }
        return new String(bytes, UTF_8);
    }

    public static boolean isAscii(String text) {
        return CharMatcher.ascii().matchesAllOf(text);
    }

    private PgException refusal(String what) {
        return PgException.unsupported(what + " in a database whose encoding is " + name);
    }
}
