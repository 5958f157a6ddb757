package io.tidewater.apply.indexes;

import io.tidewater.table.state.Labels;
import io.tidewater.table.state.LinkPairs;
import io.tidewater.table.vector.LongVector;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The {@link Codes codes} that are looked for in a parent table, and what its first row with each has said: a label, or the code
 * to look for in the next ancestor. Many threads may answer at once, and afterwards many may label.
 */
final class CodeMap {
    private final CodeSet codes;
    private final long[] answers;

    /** The checks of the parents that have answered. Empty for numbers. */
    private final long[] checks;

    /** The checks of the answers. Empty unless those are the codes of byte strings. */
    private final long[] answerChecks;

    private final AtomicLongArray answered;
    private final AtomicLongArray used;
    private final AtomicInteger open;

    /** The links of the children that had the code of a parent, and another value. */
    private final Set<Long> mistaken = ConcurrentHashMap.newKeySet();

    /** The links of the codes that have given a label. Empty where a code is its link. */
    private final long[] links;

    CodeMap(CodeSet codes, boolean areChecked, boolean answersAreChecked, boolean byShard) {
        links = new long[byShard ? codes.size() : 0];
        this.codes = codes;
        answers = new long[codes.size()];
        Arrays.fill(answers, Labels.NONE);
        checks = new long[areChecked ? codes.size() : 0];
        answerChecks = new long[answersAreChecked ? codes.size() : 0];
        answered = new AtomicLongArray(Math.ceilDiv(codes.size(), Long.SIZE));
        used = new AtomicLongArray(answered.length());
        open = new AtomicInteger(codes.size());
    }

    /** How many have no answer. */
    int open() {
        return open.get();
    }

    /** The code must have been asked for. */
    boolean isOpen(long code) {
        return !isSet(answered, codes.placeOf(code));
    }

    LongStream openCodes() {
        return IntStream.range(0, codes.size())
                .filter(place -> !isSet(answered, place))
                .mapToLong(codes::get);
    }

    long retainedBytes() {
        return (long) Long.BYTES * (2L * answers.length + checks.length + answerChecks.length + links.length)
                + 2L * answers.length;
    }

    /** Whether one from the least to the most has no answer. */
    boolean isAnyOpen(long least, long most) {
        int place = codes.lowerBound(least);
        while (place < codes.size() && codes.get(place) <= most) {
            long openFromHere = ~answered.get(place / Long.SIZE) >>> place;
            if ((openFromHere & 1) != 0) {
                return true;
            }
            place += Math.min(Long.numberOfTrailingZeros(openFromHere), Long.SIZE - place % Long.SIZE);
        }
        return false;
    }

    /**
     * Returns those of the rows that were the first with a wanted code.
     *
     * @param nexts the parents' tenants, or else what refers to their own parents
     */
    int[] answer(Codes joins, Codes nexts, int[] rows, boolean areTenants) {
        int[] firsts = new int[rows.length];
        int count = 0;
        for (int row : rows) {
            boolean isNull = nexts.values().isNull(row);
            int place = joins.values().isNull(row) || (isNull && !areTenants) ? -1 : codes.placeOf(joins.code(row));
            if (place >= 0 && set(answered, place)) {
                answers[place] =
                        !areTenants ? nexts.code(row) : isNull ? Labels.NULL_TENANT : Labels.ofCode(nexts.code(row));
                if (checks.length > 0) {
                    checks[place] = joins.check(row);
                }
                if (answerChecks.length > 0) {
                    answerChecks[place] = nexts.check(row);
                }
                firsts[count++] = row;
            }
        }
        open.addAndGet(-count);
        return Arrays.copyOf(firsts, count);
    }

    /** Replaces each answer by the next ancestor's answer to it. */
    void follow(CodeMap next) {
        for (int place = 0; place < answers.length; place++) {
            if (isSet(answered, place)) {
                int above = next.codes.placeOf(answers[place]);
                answers[place] = answerChecks.length > 0 && answerChecks[place] != next.checks[above]
                        ? Labels.NONE
                        : next.answers[above];
            }
        }
    }

    /** The label of each child. All their codes must have been asked for. */
    long[] labels(Codes children) {
        long[] labels = new long[children.values().size()];
        for (int row = 0; row < labels.length; row++) {
            labels[row] = row > 0 && children.same(row, row - 1) ? labels[row - 1] : label(children, row);
        }
        return labels;
    }

    private long label(Codes children, int row) {
        int place = codes.placeOf(children.code(row));
        if (checks.length > 0 && answers[place] != Labels.NONE && checks[place] != children.check(row)) {
            mistaken.add(children.link(row));
            return Labels.NONE;
        }
        set(used, place);
        if (links.length > 0) {
            links[place] = children.link(row);
        }
        return answers[place];
    }

    /** The links for the labels that it has given, in their order. */
    interface Links {
        int size();

        /** Those at some neighbouring places. A place may have none, or two. */
        void addTo(int from, int to, LongVector.Builder links, LongVector.Builder labels);

        default void appendTo(EntryBuffer entries, int from, int to) {
            var links = new LongVector.Builder(to - from);
            var labels = new LongVector.Builder(to - from);
            addTo(from, to, links, labels);
            entries.column(0).append(links.build(), 0, links.size());
            entries.column(1).append(labels.build(), 0, labels.size());
        }
    }

    private record Sorted(LinkPairs pairs) implements Links {
        @Override
        public int size() {
            return pairs.size();
        }

        @Override
        public void addTo(int from, int to, LongVector.Builder links, LongVector.Builder labels) {
            for (int place = from; place < to; place++) {
                links.add(pairs.link(place));
                labels.add(pairs.label(place));
            }
        }
    }

    Links links() {
        if (links.length == 0) {
            return new InPlace();
        }
        var all = new LinkPairs.Builder();
        IntStream.range(0, links.length)
                .filter(place -> isSet(used, place))
                .forEach(place -> all.add(links[place], answers[place]));
        mistaken.forEach(link -> all.add(link, Labels.NONE));
        return new Sorted(all.build());
    }

    private final class InPlace implements Links {
        @Override
        public int size() {
            return codes.size();
        }

        @Override
        public void addTo(int from, int to, LongVector.Builder links, LongVector.Builder labels) {
            boolean anyMistaken = !mistaken.isEmpty();
            for (int place = from; place < to; place++) {
                if (anyMistaken && mistaken.contains(codes.get(place))) {
                    links.add(codes.get(place));
                    labels.add(Labels.NONE);
                }
                if (isSet(used, place)) {
                    links.add(codes.get(place));
                    labels.add(answers[place]);
                }
            }
        }
    }

    private static boolean isSet(AtomicLongArray bits, int place) {
        return (bits.get(place / Long.SIZE) >>> place & 1) != 0;
    }

    /** Returns whether it was clear. */
    private static boolean set(AtomicLongArray bits, int place) {
        while (true) {
            long word = bits.get(place / Long.SIZE);
            if ((word >>> place & 1) != 0) {
                return false;
            }
            if (bits.compareAndSet(place / Long.SIZE, word, word | 1L << place)) {
                return true;
            }
        }
    }
}
