package io.tidewater.pgsql.lexer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.io.ByteArrayOutputStream;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The escapes inside {@code E'…'} and {@code U&'…'}. */
final class Escapes {
    private static final Pattern BACKSLASH = Pattern.compile(
            "((?:\\\\[0-7]{1,3}|\\\\x\\p{XDigit}{1,2})++)|\\\\(?:u(\\p{XDigit}{4})|U(\\p{XDigit}{8})|(.))",
            Pattern.DOTALL);
    private static final Pattern UNICODE = Pattern.compile("\\\\(?:(\\p{XDigit}{4})|\\+(\\p{XDigit}{6})|(\\\\))?");

    /** An octal escape keeps only its last eight bits. */
    private static final Pattern BEYOND_ASCII =
            Pattern.compile("((?:\\\\[2367][0-7]{2}|\\\\x[89a-fA-F]\\p{XDigit})++)|\\\\.", Pattern.DOTALL);

    private Escapes() {}

    /** The same string, with the characters in place of the escapes for bytes beyond ASCII. */
    static String decoded(String raw, Supplier<LiteralRules> rules) {
        return BEYOND_ASCII
                .matcher(raw)
                .replaceAll(match -> Matcher.quoteReplacement(
                        match.group(1) == null
                                ? match.group()
                                : rules.get()
                                        .decoder()
                                        .map(decoder -> decoder.apply(bytes(match.group())))
                                        .orElse(match.group())));
    }

    static String backslash(String raw, int offset) {
        return checked(offset, BACKSLASH.matcher(raw).replaceAll(match -> {
            if (match.group(1) != null) {
                return Matcher.quoteReplacement(utf8(bytes(match.group(1)), offset));
            }
            String letter = match.group(4);
            if (letter == null || letter.equalsIgnoreCase("u")) {
                return codePoint(match.group(2) != null ? match.group(2) : match.group(3), offset);
            }
            int control = "bfnrt".indexOf(letter);
            return Matcher.quoteReplacement(control < 0 ? letter : "\b\f\n\r\t".substring(control, control + 1));
        }));
    }

    static String unicode(String raw, int offset) {
        return checked(
                offset,
                UNICODE.matcher(raw)
                        .replaceAll(match -> match.group(3) != null
                                ? "\\\\"
                                : codePoint(match.group(1) != null ? match.group(1) : match.group(2), offset)));
    }

    private static byte[] bytes(String escapes) {
        var bytes = new ByteArrayOutputStream();
        for (String escape : Splitter.on('\\').omitEmptyStrings().split(escapes)) {
            bytes.write(
                    escape.startsWith("x") ? Integer.parseInt(escape.substring(1), 16) : Integer.parseInt(escape, 8));
        }
        return bytes.toByteArray();
    }

    private static String utf8(byte[] bytes, int offset) {
        if (!Utf8.isWellFormed(bytes)) {
            throw notText(offset);
        }
        return new String(bytes, UTF_8);
    }

    private static String codePoint(@Nullable String hex, int offset) {
        if (hex == null || Long.parseLong(hex, 16) > Character.MAX_CODE_POINT) {
            throw new PgException(SqlState.SYNTAX_ERROR, "invalid Unicode escape").at(offset);
        }
        return Matcher.quoteReplacement(Character.toString(Integer.parseInt(hex, 16)));
    }

    private static String checked(int offset, String text) {
        if (text.codePoints().anyMatch(c -> c == 0 || Character.getType(c) == Character.SURROGATE)) {
            throw notText(offset);
        }
        return text;
    }

    private static PgException notText(int offset) {
        return new PgException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"")
                .at(offset);
    }
}
