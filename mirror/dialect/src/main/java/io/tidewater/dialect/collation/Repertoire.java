package io.tidewater.dialect.collation;

import com.google.common.base.Splitter;
import java.util.BitSet;
import java.util.StringJoiner;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** An immutable set of characters. */
public final class Repertoire {
    /** The planes that have characters, and the ends of those for private use. */
    public static final Repertoire BROAD = parse("1-d7ff e000-1ffff 20000-323af e0000-e01ef f0000-f00ff 10ff00-10ffff");

    /** The letters of most European languages, and common punctuation. */
    public static final Repertoire BRIEF =
            parse("1-17f 218-21b 386-3ce 400-45f 490-491 2013-2014 2018-2019 201c-201e 2026-2026 20ac-20ac");

    static final Repertoire ASCII = parse("1-7f");

    private final BitSet characters;

    /** Most text has only lesser characters, which need no looking up. */
    private final int firstGap;

    private Repertoire(BitSet characters) {
        this.characters = characters;
        this.firstGap = Math.min(characters.nextClearBit(1), Character.MIN_SURROGATE);
    }

    /** Reads what {@link #toString} wrote: ranges in hexadecimal. */
    static Repertoire parse(String ranges) {
        var characters = new BitSet();
        for (String range : Splitter.on(' ').omitEmptyStrings().split(ranges)) {
            int dash = range.indexOf('-');
            characters.set(
                    Integer.parseInt(range, 0, dash, 16), Integer.parseInt(range, dash + 1, range.length(), 16) + 1);
        }
        return new Repertoire(characters);
    }

    public Repertoire filter(IntPredicate kept) {
        var some = new BitSet();
        stream().filter(kept).forEach(some::set);
        return new Repertoire(some);
    }

    boolean contains(int c) {
        return characters.get(c);
    }

    IntStream stream() {
        return characters.stream();
    }

    /** The first character of the text that is not in this set, or -1. */
    int stranger(String text) {
        int at = 0;
        while (at < text.length() && text.charAt(at) < firstGap && text.charAt(at) > 0) {
            at++;
        }
        while (at < text.length()) {
            int c = text.codePointAt(at);
            if (!characters.get(c)) {
                return c;
            }
            at += Character.charCount(c);
        }
        return -1;
    }

    boolean covers(String text) {
        return stranger(text) < 0;
    }

    @Override
    public String toString() {
        var ranges = new StringJoiner(" ");
        for (int first = characters.nextSetBit(0); first >= 0; ) {
            int end = characters.nextClearBit(first);
            ranges.add(Integer.toHexString(first) + "-" + Integer.toHexString(end - 1));
            first = characters.nextSetBit(end);
        }
        return ranges.toString();
    }
}
