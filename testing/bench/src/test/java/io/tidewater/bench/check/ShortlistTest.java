package io.tidewater.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.dashboard.Question;
import io.tidewater.bench.kestrel.Commit;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Status;
import io.tidewater.bench.kestrel.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ShortlistTest {
    @Test
    void aModelOfTheShortlistAnswersAsOneOfAllShipments() {
        var workload = new Workload(3, 100, 1, 2_000_000, 5, Set.of(Workload.Variant.LIVED_IN), Duration.ZERO);
        var facts = new Facts(workload);
        int count = facts.startShipments();
        var random = new Random(3);
        List<Question> questions = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            // The other windows would put half of so small a history on the list.
            questions.add(Question.draw(1, facts.historyEnd(), workload, count, random));
            questions.add(Question.draw(3, facts.historyEnd(), workload, count, random));
            questions.add(Question.draw(5, facts.historyEnd(), workload, count, random));
            questions.add(new Question.DelayedAtDepot(i));
            questions.add(new Question.Tracked(random.nextInt(count)));
            questions.add(new Question.CustomerHistory(100 + i));
        }
        // The newest delayed shipments leave their panels, and older ones must come up.
        var touched = new BitSet();
        for (int number = count / 3; number < count; number++) {
            var shipment = facts.atStart(number);
            touched.set(number, shipment != null && shipment.status() == Status.DELAYED);
        }
        var all = new BitSet();
        all.set(0, count);
        var shortlist = new Shortlist(facts, touched, questions);
        var small = new Model(facts, Sums.atStart(facts), shortlist);
        var whole = new Model(facts, Sums.atStart(facts), new Shortlist(facts, all, questions));
        assertThat(shortlist.numbers().length).isLessThan(count / 4);

        assertSameAnswers(questions, small, whole);
        touched.stream().forEach(number -> {
            var commit = new Commit(Commit.Kind.AMEND, number, facts.historyEnd() + number, Status.DELIVERED, 1);
            small.apply(commit);
            whole.apply(commit);
        });
        assertSameAnswers(questions, small, whole);
    }

    private static void assertSameAnswers(List<Question> questions, Model small, Model whole) {
        questions.forEach(question ->
                assertThat(small.answer(question)).as("%s", question).isEqualTo(whole.answer(question)));
    }
}
