package io.tidewater.pgsql.lexer;

import com.google.common.base.Ascii;

/**
 * How a database reads an identifier.
 *
 * @param foldsAllLetters whether those beyond ASCII become lower case too
 */
public record NameRules(NameLength length, boolean foldsAllLetters) {
    public static final NameRules UTF8 = new NameRules(NameLength.UTF8, false);

    /** The name that an identifier stands for, given without its quotes. */
    public String read(String written, boolean quoted) {
        return length.cut(quoted ? written : folded(written));
    }

    private String folded(String word) {
        return foldsAllLetters
                ? word.codePoints()
                        .map(Character::toLowerCase)
                        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                        .toString()
                : Ascii.toLowerCase(word);
    }
}
