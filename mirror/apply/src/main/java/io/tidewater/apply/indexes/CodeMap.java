package io.tidewater.apply.indexes;

import io.tidewater.table.codec.Words;
import io.tidewater.table.state.Labels;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The {@link Labels#code codes} that are looked for in a parent table, and what its first row with each has said. */
final class CodeMap {
    private static final byte FREE = 0;
    private static final byte OPEN = 1;
    private static final byte ANSWERED = 2;

    private long[] codes = new long[16];
    private long[] answers = new long[16];
    private byte[] states = new byte[16];
    private int size;
    private int answered;

    /** Returns whether the code is new. All are asked before any is answered. */
    boolean ask(long code) {
        int slot = slotOf(code);
        if (states[slot] != FREE) {
            return false;
        }
        codes[slot] = code;
        states[slot] = OPEN;
        if (2 * ++size > codes.length) {
            long[] all = asked().toArray();
            codes = new long[2 * codes.length];
            answers = new long[codes.length];
            states = new byte[codes.length];
            size = 0;
            askAll(all);
        }
        return true;
    }

    void askAll(long[] more) {
        for (int i = 0; i < more.length; i++) {
            if (i == 0 || more[i] != more[i - 1]) {
                ask(more[i]);
            }
        }
    }

    /** Returns whether the code was waiting for that. */
    boolean answer(long code, long answer) {
        int slot = slotOf(code);
        if (states[slot] != OPEN) {
            return false;
        }
        states[slot] = ANSWERED;
        answers[slot] = answer;
        answered++;
        return true;
    }

    boolean isOpen(long code) {
        return states[slotOf(code)] == OPEN;
    }

    /** How many have no answer. */
    int open() {
        return size - answered;
    }

    /** {@link Labels#NONE} for those that have none. */
    long[] answersTo(long[] asked) {
        long[] given = new long[asked.length];
        for (int i = 0; i < asked.length; i++) {
            given[i] = i > 0 && asked[i] == asked[i - 1] ? given[i - 1] : answerTo(asked[i]);
        }
        return given;
    }

    private long answerTo(long code) {
        int slot = slotOf(code);
        return states[slot] == ANSWERED ? answers[slot] : Labels.NONE;
    }

    /** Replaces each answer by the other's answer to it. */
    void follow(CodeMap next) {
        answers = next.answersTo(answers);
    }

    LongStream asked() {
        return IntStream.range(0, codes.length)
                .filter(slot -> states[slot] != FREE)
                .mapToLong(slot -> codes[slot]);
    }

    private int slotOf(long code) {
        int slot = (int) Words.mix(code) & (codes.length - 1);
        while (states[slot] != FREE && codes[slot] != code) {
            slot = (slot + 1) & (codes.length - 1);
        }
        return slot;
    }
}
