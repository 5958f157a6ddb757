package io.tidewater.pgsql.lexer;

import com.google.common.base.Ascii;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How an encoding measures a name, which PostgreSQL cuts to 63 bytes. */
public enum NameLength {
    UTF8,
    /** No encoding keeps more of a name. */
    ONE_BYTE,
    /** Beyond ASCII. */
    TWO_BYTES,
    EUC_JP,
    EUC_JIS_2004,
    EUC_TW;

    static final int MAX_BYTES = 63;
    private static final Pattern SUFFIX = Pattern.compile("\\$(changes|history)$");

    /** The suffix of a feed or a history comes on top of the limit. Cut off, it would leave the name of the table itself. */
    public String cut(String name) {
        Matcher suffix = name.indexOf('$') < 0 ? null : SUFFIX.matcher(name);
        return suffix != null && suffix.find()
                ? head(name.substring(0, suffix.start()), MAX_BYTES) + suffix.group()
                : head(name, MAX_BYTES);
    }

    /** As much of the name as leaves room for a suffix in ASCII, and that suffix. */
    public String join(String name, String suffix) {
        return head(name, MAX_BYTES - suffix.length()) + suffix;
    }

    private String head(String name, int mostBytes) {
        if (name.length() <= (this == ONE_BYTE ? mostBytes : mostBytes / 3)) {
            return name;
        }
        int bytes = 0;
        for (int at = 0; at < name.length(); at = name.offsetByCodePoints(at, 1)) {
            bytes += width(name.codePointAt(at));
            if (bytes > mostBytes) {
                return name.substring(0, at);
            }
        }
        return name;
    }

    private int width(int character) {
        if (character <= Ascii.MAX || this == ONE_BYTE) {
            return 1;
        }
        return switch (this) {
            case UTF8 -> character < 0x800 ? 2 : Character.charCount(character) + 2;
            case EUC_JP -> Math.max(2, bytes(character, "x-eucJP-Open").length);
            case EUC_TW -> Math.max(2, bytes(character, "x-EUC-TW").length);
            // Its second plane takes three bytes. Java has only the other encoding of that set, where the plane begins
            // at this byte.
            case EUC_JIS_2004 -> Byte.toUnsignedInt(bytes(character, "x-SJIS_0213")[0]) >= 0xf0 ? 3 : 2;
            default -> 2;
        };
    }

    private static byte[] bytes(int character, String charset) {
        return Character.toString(character).getBytes(Charset.forName(charset));
    }
}
