package io.tidewater.bench.check;

import static io.tidewater.bench.kestrel.Commit.Kind.AMEND;
import static io.tidewater.bench.kestrel.Commit.Kind.CANCEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.dashboard.Analysts.Answer;
import io.tidewater.bench.dashboard.Question;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Status;
import io.tidewater.bench.kestrel.TestLedger;
import io.tidewater.bench.kestrel.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One shipment is amended at positions 10 and 20, and cancelled at 30. The right rows are written here, without the model. */
class AnswerCheckerTest {
    private static final int SHIPMENT = 150;
    private static final Question QUESTION = new Question.OneShipment(SHIPMENT);

    /** What one of the shipment's three tables shows. */
    private record Version(Status status, long time, int surcharge) {}

    private final Workload workload = new Workload(1, 1, 1, 0, 5, Set.of(), Duration.ofSeconds(1));
    private final Facts facts = new Facts(workload);
    private final TestLedger commits = new TestLedger();
    private final Version start = new Version(facts.historicStatus(SHIPMENT), facts.historicTime(SHIPMENT), 0);
    private final Version first;
    private final Version second;
    private final Version refused;

    AnswerCheckerTest() {
        // Commits are not placed in the order in which they were offered.
        second = new Version(Status.DELAYED, commits.add(20, AMEND, SHIPMENT, Status.DELAYED, 5), 12);
        first = new Version(Status.CUSTOMS, commits.add(10, AMEND, SHIPMENT, Status.CUSTOMS, 7), 7);
        refused = new Version(Status.DELIVERED, commits.add(0, AMEND, SHIPMENT, Status.DELIVERED, 3), 15);
        commits.add(30, CANCEL, SHIPMENT, Status.DELAYED, 0);
    }

    @Test
    void rightAnswersPassInAnyOrder() {
        assertThat(violations(
                        new Answer(QUESTION, 30, List.of()),
                        new Answer(QUESTION, 10, rows(first)),
                        new Answer(QUESTION, 29, rows(second)),
                        new Answer(QUESTION, 9, rows(start)),
                        new Answer(QUESTION, 19, rows(first))))
                .isEmpty();
    }

    @Test
    void anyWrongValueFails() {
        for (int column = 0; column < rows(first).getLast().size(); column++) {
            List<List<Object>> rows = new ArrayList<>(rows(first));
            List<Object> last = new ArrayList<>(rows.removeLast());
            last.set(column, "NULL");
            rows.add(last);
            assertFails(10, rows);
        }
    }

    @Test
    void missingRepeatedAndMisorderedRowsFail() {
        List<List<Object>> rows = new ArrayList<>(rows(first));
        assertFails(10, List.of());
        assertFails(10, rows.subList(1, rows.size()));
        assertFails(10, rows.reversed());
        rows.add(rows.getLast());
        assertFails(10, rows);
    }

    @Test
    void aTornTransactionFailsOnEitherSideOfItsPosition() {
        for (long position : List.of(19L, 20L)) {
            assertFails(position, rows(second, first, first));
            assertFails(position, rows(first, second, first));
            assertFails(position, rows(second, second, first));
        }
    }

    @Test
    void aCommitThatIsAppliedTwiceOrWasRefusedFails() {
        assertFails(10, rows(new Version(first.status, first.time, 2 * first.surcharge)));
        assertFails(20, rows(refused));
    }

    @Test
    void aRightAnswerAtTheWrongPositionFails() {
        assertFails(9, rows(first));
        assertFails(20, rows(first));
        assertFails(30, rows(second));
        assertFails(29, List.of());
    }

    @Test
    void aWrongAggregateFails() {
        var question = new Question.CustomerSummary(facts.customer(SHIPMENT), start.time - 1);
        List<List<Object>> right = List.of(List.of("customs", 1L, Facts.hundredths(facts.weight(SHIPMENT))));
        List<List<Object>> doubled = List.of(List.of("customs", 2L, Facts.hundredths(2L * facts.weight(SHIPMENT))));
        assertThat(violations(new Answer(question, 10, right))).isEmpty();
        assertThat(violations(new Answer(question, 10, doubled))).hasSize(1);
        assertThat(violations(new Answer(question, 20, right))).hasSize(1);
    }

    private void assertFails(long position, List<List<Object>> rows) {
        assertThat(violations(new Answer(QUESTION, position, rows)))
                .singleElement()
                .asString()
                .startsWith(QUESTION + " at " + position);
    }

    private List<String> violations(Answer... answers) {
        List<String> found = new ArrayList<>();
        new AnswerChecker(facts, Sums.atStart(facts), commits.ledger, found::add).check(List.of(answers));
        return found;
    }

    private List<List<Object>> rows(Version all) {
        return rows(all, all, all);
    }

    private List<List<Object>> rows(Version shipment, Version lines, Version invoice) {
        long subtotal = facts.subtotal(SHIPMENT);
        return IntStream.rangeClosed(1, facts.lines(SHIPMENT))
                .mapToObj(line -> List.<Object>of(
                        shipment.status.text(),
                        (long) facts.customer(SHIPMENT),
                        facts.trackingCode(SHIPMENT),
                        shipment.time,
                        (long) line,
                        Facts.skuCode(facts.sku(SHIPMENT, line)),
                        Facts.description(facts.sku(SHIPMENT, line)),
                        (long) facts.quantity(SHIPMENT, line),
                        Facts.hundredths(facts.amount(SHIPMENT, line) + lines.surcharge),
                        Facts.hundredths(
                                subtotal + Facts.tax(subtotal) + (long) invoice.surcharge * facts.lines(SHIPMENT))))
                .toList();
    }
}
