package io.tidewater.dialect.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import io.tidewater.base.Work;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The symbols over which a {@link RegexProgram} runs: ASCII, the expression's own characters, and one of each usual sort. Any other
 * character has the symbol of one that all parts of the expression treat alike. Any thread may call.
 */
final class RegexAlphabet {
    static final int MAX_SYMBOLS = 3 * Long.SIZE;

    private static final int ASCII = 128;
    private static final String SORTS = "éÉ港–€";
    private static final Pattern LITERAL = Pattern.compile("\\\\x\\{(\\w{2,4})}");
    private static final byte NONE = -1;

    private final String characters;
    private final List<Pattern> classes;
    private final IntPredicate isKnown;
    private final boolean knowsAscii;
    private final Map<BitSet, Byte> bySignature = new HashMap<>();

    /** Zero until a character has been met. Threads that race write the same. */
    private final Supplier<byte[]> symbols = Suppliers.memoize(() -> new byte[Character.MAX_VALUE + 1]);

    /** @param isKnown whether the source is known to put a character into the same classes */
    RegexAlphabet(RegexProgram program, IntPredicate isKnown) {
        this.isKnown = isKnown;
        characters = program.characters();
        classes = program.classes();
        knowsAscii = IntStream.range(1, ASCII).allMatch(isKnown);
        for (int symbol = 1; symbol < characters.length(); symbol++) {
            bySignature.put(signature(characters.charAt(symbol)), (byte) symbol);
        }
    }

    /** The character for each symbol of an expression in Java's syntax. */
    static String charactersFor(String java) {
        return Streams.concat(
                        IntStream.range(0, ASCII),
                        SORTS.chars(),
                        LITERAL.matcher(java).results().mapToInt(literal -> Integer.parseInt(literal.group(1), 16)))
                .distinct()
                .limit(MAX_SYMBOLS)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }

    /** A symbol for each char. Null if one has none, as half of a surrogate pair never does. */
    byte @Nullable [] symbolsOf(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        if (knowsAscii && bytes.length == text.length()) {
            return bytes;
        }
        byte[] known = symbols.get();
        byte[] result = new byte[text.length()];
        for (int at = 0; at < result.length; at++) {
            char next = text.charAt(at);
            result[at] = known[next];
            if (result[at] == 0) {
                Work.step(classes.size());
                result[at] = (Character.isSurrogate(next) || !isKnown.test(next))
                        ? NONE
                        : bySignature.getOrDefault(signature(next), NONE);
                known[next] = result[at];
            }
            if (result[at] == NONE) {
                return null;
            }
        }
        return result;
    }

    private BitSet signature(char character) {
        var matching = new BitSet();
        for (int part = 0; part < classes.size(); part++) {
            matching.set(
                    part, classes.get(part).matcher(String.valueOf(character)).matches());
        }
        return matching;
    }
}
