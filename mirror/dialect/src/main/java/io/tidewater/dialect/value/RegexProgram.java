package io.tidewater.dialect.value;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression as a graph of steps over a {@link RegexAlphabet}. It is read from what {@link RegexSyntax} writes, and Java says which
 * characters each class has. There is none for lookarounds, back references, lazy quantifiers, captures that repeat, or repeats of
 * what can be empty.
 */
final class RegexProgram {

    private static final int MAX_STEPS = 300;
    private static final int MAX_SOURCE = 4000;
    private static final int MAX_TRIES = 4000;
    private static final Pattern QUANTIFIER = Pattern.compile("([*+?])|\\{(\\d{1,3})(,(\\d{0,3}))?}");
    private static final Pattern CHARACTER = Pattern.compile("\\.|\\\\x\\{\\w+}|\\\\[afnrt]");

    enum Action {
        TAKE,
        /** Goes on at {@code next}, or failing that at {@code other}. */
        CHOOSE,
        /** Notes the position as the group's bound that {@code other} numbers. */
        MARK,
        AT_START,
        AT_END,
        ACCEPT
    }

    /** @param low a bit for each of the first 64 symbols that it takes */
    record Step(Action action, int next, int other, long low, long middle, long high) {
        boolean takes(int symbol) {
            return (((symbol < Long.SIZE ? low : symbol < 2 * Long.SIZE ? middle : high) >>> symbol) & 1) != 0;
        }
    }

    /** @param emitter adds its steps ahead of the given one, and returns the first of them */
    private record Part(IntUnaryOperator emitter, boolean canBeEmpty) {}

    private static final class Unfit extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unfit() {
            super(null, null, false, false);
        }
    }

    private final String source;
    private final String characters;
    private final List<Pattern> classes = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();
    private final int first;
    private int at;
    private int groups;

    private RegexProgram(String java) {
        source = java;
        characters = RegexAlphabet.charactersFor(java);
        first = alternatives().emitter.applyAsInt(add(Action.ACCEPT, 0, 0));
    }

    static Optional<RegexProgram> of(String java) {
        try {
            return java.length() > MAX_SOURCE || CharMatcher.anyOf("(|").countIn(java) > MAX_STEPS
                    ? Optional.empty()
                    : Optional.of(new RegexProgram(java));
        } catch (Unfit _) {
            return Optional.empty();
        }
    }

    List<Step> steps() {
        return steps;
    }

    /** The one that each symbol stands for. */
    String characters() {
        return characters;
    }

    /** What matches one character, be it a literal. */
    List<Pattern> classes() {
        return classes;
    }

    int first() {
        return first;
    }

    int groupCount() {
        return groups;
    }

    /** The start and end of each group, in the first way to match just this part of the text. Null if that takes many tries. */
    int @Nullable [] groupBounds(byte[] text, int start, int end) {
        int[] bounds = new int[2 * (groups + 1)];
        Arrays.fill(bounds, -1);
        bounds[0] = start;
        bounds[1] = end;
        // Threes of a step and the first and last position to go back to, or of a bound's complement and its former
        // value.
        int[] undo = new int[24];
        int size = 0;
        int position = start;
        for (int index = first, tries = 0; tries < MAX_TRIES; tries++) {
            Step step = steps.get(index);
            Step next = steps.get(step.next);
            boolean isRun = next.action == Action.TAKE && next.next == index;
            index = step.next;
            undo = size < undo.length ? undo : Arrays.copyOf(undo, 2 * size);
            boolean holds = switch (step.action) {
                case TAKE -> position < end && step.takes(text[position++] & 0xff);
                case CHOOSE -> {
                    undo[size++] = step.other;
                    undo[size++] = position;
                    for (; isRun && position < end && next.takes(text[position] & 0xff); position++) {
                        tries++;
                    }
                    undo[size++] = position;
                    yield !isRun;
                }
                case MARK -> {
                    undo[size] = ~step.other;
                    undo[size + 1] = bounds[step.other];
                    size += 3;
                    bounds[step.other] = position;
                    yield true;
                }
                case AT_START -> position == 0;
                case AT_END -> position == text.length;
                case ACCEPT -> position == end;
            };
            if (!holds) {
                for (; undo[size - 3] < 0; size -= 3) {
                    bounds[~undo[size - 3]] = undo[size - 2];
                }
                index = undo[size - 3];
                position = undo[size - 1]--;
                size -= position == undo[size - 2] ? 3 : 0;
            } else if (step.action == Action.ACCEPT) {
                return bounds;
            }
        }
        return null;
    }

    private Part alternatives() {
        Part left = sequence();
        if (!accept("|")) {
            return left;
        }
        Part right = alternatives();
        return new Part(
                next -> add(Action.CHOOSE, left.emitter.applyAsInt(next), right.emitter.applyAsInt(next)),
                left.canBeEmpty || right.canBeEmpty);
    }

    private Part sequence() {
        List<Part> parts = new ArrayList<>();
        while (at < source.length() && source.charAt(at) != '|' && source.charAt(at) != ')') {
            if (!accept(RegexSyntax.PROBE)) {
                parts.add(repeated());
            }
        }
        return new Part(
                next -> {
                    int start = next;
                    for (Part part : parts.reversed()) {
                        start = part.emitter.applyAsInt(start);
                    }
                    return start;
                },
                parts.stream().allMatch(Part::canBeEmpty));
    }

    private Part repeated() {
        int groupsBefore = groups;
        Part once = atom();
        Matcher quantifier = QUANTIFIER.matcher(source).region(at, source.length());
        if (!quantifier.lookingAt()) {
            return once;
        }
        at = quantifier.end();
        String sign = quantifier.group(1);
        int least = sign == null ? Integer.parseInt(quantifier.group(2)) : sign.equals("+") ? 1 : 0;
        String most =
                sign != null ? (sign.equals("?") ? "1" : "") : quantifier.group(quantifier.group(3) == null ? 2 : 4);
        if (once.canBeEmpty || (groups > groupsBefore && !"?".equals(sign))) {
            throw new Unfit();
        }
        return new Part(
                next -> {
                    int start = most.isEmpty() ? loop(once, next) : next;
                    for (int optional = most.isEmpty() ? 0 : Integer.parseInt(most) - least; optional > 0; optional--) {
                        start = add(Action.CHOOSE, once.emitter.applyAsInt(start), next);
                    }
                    for (int i = 0; i < least; i++) {
                        start = once.emitter.applyAsInt(start);
                    }
                    return start;
                },
                least == 0);
    }

    private int loop(Part once, int next) {
        int choice = add(Action.CHOOSE, 0, next);
        steps.set(choice, new Step(Action.CHOOSE, once.emitter.applyAsInt(choice), next, 0, 0, 0));
        return choice;
    }

    private Part atom() {
        if (accept("^") || accept("\\A")) {
            return new Part(next -> add(Action.AT_START, next, 0), true);
        } else if (accept("\\z")) {
            return new Part(next -> add(Action.AT_END, next, 0), true);
        } else if (accept("(?:")) {
            return restOfGroup();
        } else if (accept("(")) {
            int group = ++groups;
            Part inner = restOfGroup();
            return new Part(
                    next -> add(
                            Action.MARK, inner.emitter.applyAsInt(add(Action.MARK, next, 2 * group + 1)), 2 * group),
                    inner.canBeEmpty);
        }
        classes.add(Pattern.compile(oneCharacter(), Pattern.DOTALL));
        Matcher one = classes.getLast().matcher("");
        var taken = new BitSet();
        IntStream.range(0, characters.length())
                .filter(symbol ->
                        one.reset(characters.substring(symbol, symbol + 1)).matches())
                .forEach(taken::set);
        long[] words = Arrays.copyOf(taken.toLongArray(), RegexAlphabet.MAX_SYMBOLS / Long.SIZE);
        return new Part(next -> add(new Step(Action.TAKE, next, 0, words[0], words[1], words[2])), false);
    }

    private Part restOfGroup() {
        Part inner = alternatives();
        at++;
        return inner;
    }

    /** Literals are all written by their codes, so every bracket belongs to a class. */
    private String oneCharacter() {
        int start = at;
        Matcher single = CHARACTER.matcher(source).region(at, source.length());
        if (single.lookingAt()) {
            at = single.end();
        } else if (accept("[")) {
            for (int depth = 1; depth > 0; at++) {
                depth += source.charAt(at) == '[' ? 1 : source.charAt(at) == ']' ? -1 : 0;
            }
        } else {
            throw new Unfit();
        }
        return source.substring(start, at);
    }

    private boolean accept(String token) {
        boolean found = source.startsWith(token, at);
        at += found ? token.length() : 0;
        return found;
    }

    private int add(Action action, int next, int other) {
        return add(new Step(action, next, other, 0, 0, 0));
    }

    private int add(Step step) {
        if (steps.size() == MAX_STEPS) {
            throw new Unfit();
        }
        steps.add(step);
        return steps.size() - 1;
    }
}
