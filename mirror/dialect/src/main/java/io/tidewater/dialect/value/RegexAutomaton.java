package io.tidewater.dialect.value;

import io.tidewater.dialect.value.RegexProgram.Action;
import io.tidewater.dialect.value.RegexProgram.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A {@link RegexProgram} as a table, which reads each symbol of a text once. It never changes. */
final class RegexAutomaton {
    static final int MAX_CELLS = 4096;

    /** A row of the table begins with one of these, and goes on with the next row for each class of characters. */
    private static final char OPEN = 0;

    private static final char ACCEPTS_AT_END = 1;
    private static final char ACCEPTS = 2;
    private static final char FAILS = 3;

    private final char[] classes;
    private final char[] table;

    /** The row for a start after the text's first character. That for its very start is 0. */
    private final int laterStart;

    private RegexAutomaton(char[] classes, char[] table, int laterStart) {
        this.classes = classes;
        this.table = table;
        this.laterStart = laterStart;
    }

    /**
     * Empty if the table would be large.
     *
     * @param searches whether a match may begin anywhere after the start
     */
    static Optional<RegexAutomaton> of(RegexProgram program, boolean searches) {
        List<Step> steps = program.steps();
        List<BitSet> takers = new ArrayList<>();
        char[] classes = new char[program.characters().length()];
        for (int c = 0; c < classes.length; c++) {
            var taking = new BitSet();
            for (int step = 0; step < steps.size(); step++) {
                taking.set(step, steps.get(step).takes(c));
            }
            if (!takers.contains(taking)) {
                takers.add(taking);
            }
            classes[c] = (char) takers.indexOf(taking);
        }
        int width = 1 + takers.size();
        List<BitSet> states = new ArrayList<>(List.of(
                reached(steps, IntStream.of(program.first()), true, false),
                reached(steps, IntStream.of(program.first()), false, false)));
        Map<BitSet, Integer> numbers = new HashMap<>(Map.of(states.getLast(), 1));
        char[] table = new char[MAX_CELLS];
        for (int number = 0; number < states.size(); number++) {
            if (states.size() * width > MAX_CELLS) {
                return Optional.empty();
            }
            BitSet state = states.get(number);
            table[number * width] = verdict(steps, state, number == 0);
            for (int column = 1; column < width; column++) {
                IntStream nexts = state.stream()
                        .filter(takers.get(column - 1)::get)
                        .map(step -> steps.get(step).next());
                BitSet next = reached(
                        steps, searches ? IntStream.concat(nexts, IntStream.of(program.first())) : nexts, false, false);
                table[number * width + column] = (char) (width
                        * numbers.computeIfAbsent(next, _ -> {
                            states.add(next);
                            return states.size() - 1;
                        }));
            }
        }
        return Optional.of(new RegexAutomaton(classes, Arrays.copyOf(table, states.size() * width), width));
    }

    /** The step that accepts is the program's first in number. */
    private static char verdict(List<Step> steps, BitSet state, boolean atStart) {
        return state.isEmpty()
                ? FAILS
                : state.get(0)
                        ? ACCEPTS
                        : reached(steps, state.stream(), atStart, true).get(0) ? ACCEPTS_AT_END : OPEN;
    }

    /** The steps that wait for a character or for the end, or that accept, to which these lead without taking one. */
    private static BitSet reached(List<Step> steps, IntStream from, boolean atStart, boolean atEnd) {
        var seen = new BitSet();
        var waiting = new BitSet();
        Deque<Integer> pending = from.boxed().collect(Collectors.toCollection(ArrayDeque::new));
        while (!pending.isEmpty()) {
            int index = pending.pop();
            Step step = steps.get(index);
            Action action = step.action();
            if (seen.get(index) || (action == Action.AT_START && !atStart)) {
                continue;
            }
            seen.set(index);
            if (action == Action.TAKE || action == Action.ACCEPT || (action == Action.AT_END && !atEnd)) {
                waiting.set(index);
            } else {
                pending.push(step.next());
                pending.push(action == Action.CHOOSE ? step.other() : step.next());
            }
        }
        return waiting;
    }

    /** Where the shortest or the longest match ends, or -1. */
    int end(byte[] text, int start, boolean longest) {
        int row = start == 0 ? 0 : laterStart;
        int end = -1;
        for (int at = start; table[row] != FAILS; at++) {
            if (table[row] == ACCEPTS && !longest) {
                return at;
            }
            // While the row stays the same, no look into the table has to wait for the one before.
            int next = row;
            while (at < text.length && (next = table[row + 1 + classes[text[at] & 0xff]]) == row) {
                at++;
            }
            if (at == text.length) {
                return table[row] == OPEN ? end : at;
            }
            end = table[row] == ACCEPTS ? at : end;
            row = next;
        }
        return end;
    }
}
