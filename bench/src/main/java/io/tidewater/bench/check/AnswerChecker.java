package io.tidewater.bench.check;

import io.tidewater.bench.Sql;
import io.tidewater.bench.dashboard.Analysts.Answer;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Ledger;
import io.tidewater.bench.kestrel.Population;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Replays the commits in the order of their positions, and compares each sampled answer with the model's at its position. */
public final class AnswerChecker {
    private final Ledger ledger;
    private final Model model;
    private final Consumer<String> violations;
    private final int[] ticketsByPosition;
    private int replayed;

    public AnswerChecker(Facts facts, Population population, Ledger ledger, Consumer<String> violations) {
        this.ledger = ledger;
        this.violations = violations;
        model = new Model(facts, population.size());
        ticketsByPosition = IntStream.range(0, ledger.size())
                .parallel()
                .filter(ledger::committed)
                .boxed()
                .sorted(Comparator.comparingLong(ledger::position))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    public void check(List<Answer> answers) {
        for (Answer answer : answers.stream()
                .sorted(Comparator.comparingLong(Answer::position))
                .toList()) {
            replayThrough(answer.position());
            compare(answer.question() + " at " + answer.position(), answer.rows(), model.answer(answer.question()));
        }
    }

    /** Every commit is in the mirror once, as far as counts and sums can tell. */
    public void checkTotals(Connection mirror) throws SQLException {
        List<List<Object>> totals = Sql.rows(mirror, """
                SELECT s.shipments, l.lines, l.amount, i.invoices, i.amount
                FROM (SELECT count(*) AS shipments FROM shipments) s,
                  (SELECT count(*) AS lines, sum(amount) AS amount FROM line_items) l,
                  (SELECT count(*) AS invoices, sum(subtotal) AS amount FROM invoices) i""");
        replayThrough(Long.MAX_VALUE);
        List<Object> expected = model.totals();
        compare(
                "The totals of all tables",
                totals,
                List.of(List.of(expected.get(0), expected.get(1), expected.get(2), expected.get(0), expected.get(2))));
    }

    private void replayThrough(long position) {
        while (replayed < ticketsByPosition.length && ledger.position(ticketsByPosition[replayed]) <= position) {
            model.apply(ledger.commit(ticketsByPosition[replayed++]));
        }
    }

    private void compare(String what, List<List<Object>> actual, List<List<Object>> expected) {
        if (!actual.equals(expected)) {
            violations.accept("%s: got %s, and the model has %s.".formatted(what, actual, expected));
        }
    }
}
