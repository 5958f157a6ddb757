package io.tidewater.bench.check;

import com.google.common.collect.Lists;
import io.tidewater.bench.dashboard.Analysts.Answer;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Ledger;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Replays the commits in the order of their positions, and compares each sampled answer with the model's at its position. */
public final class AnswerChecker {
    private final Ledger ledger;
    private final Facts facts;
    private final Sums atStart;
    private final Consumer<String> violations;
    private final int[] ticketsByPosition;
    private int replayed;

    public AnswerChecker(Facts facts, Sums atStart, Ledger ledger, Consumer<String> violations) {
        this.ledger = ledger;
        this.violations = violations;
        this.facts = facts;
        this.atStart = atStart;
        ticketsByPosition = ledger.committedByPosition();
    }

    /** Returns the model's counts and sums after the last commit. Call it once. */
    public Sums check(List<Answer> answers) {
        var touched = new BitSet();
        IntStream.of(ticketsByPosition)
                .forEach(ticket -> touched.set(ledger.commit(ticket).shipment()));
        var model =
                new Model(facts, atStart, new Shortlist(facts, touched, Lists.transform(answers, Answer::question)));
        for (Answer answer : answers.stream()
                .sorted(Comparator.comparingLong(Answer::position))
                .toList()) {
            replay(model, answer.position());
            compare(
                    answer.question() + " at " + answer.position(),
                    answer.rows(),
                    model.answer(answer.question()),
                    violations);
        }
        replay(model, Long.MAX_VALUE);
        return model.sums();
    }

    private void replay(Model model, long through) {
        while (replayed < ticketsByPosition.length && ledger.position(ticketsByPosition[replayed]) <= through) {
            model.apply(ledger.commit(ticketsByPosition[replayed++]));
        }
    }

    static void compare(
            String what, List<List<Object>> actual, List<List<Object>> expected, Consumer<String> violations) {
        if (!text(actual).equals(text(expected))) {
            violations.accept("%s: got %s, and the model has %s.".formatted(what, actual, expected));
        }
    }

    /** Answers from a driver come as text. */
    private static List<List<String>> text(List<List<Object>> rows) {
        return Lists.transform(rows, row -> Lists.transform(row, Object::toString));
    }
}
