package io.tidewater.bench.check;

import static io.tidewater.bench.kestrel.Commit.Kind.AMEND;
import static io.tidewater.bench.kestrel.Commit.Kind.CANCEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Status;
import io.tidewater.bench.kestrel.TestLedger;
import io.tidewater.bench.kestrel.Workload;
import io.tidewater.bench.portal.Reply;
import io.tidewater.bench.portal.Request;
import io.tidewater.bench.portal.Row;
import io.tidewater.bench.portal.Template;
import io.tidewater.bench.portal.Visit.Answer;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PortalCheckerTest {
    private static final int SHIPMENT = 7;

    private final Workload workload = new Workload(1, 1, 1, 0, 60, Set.of(), Duration.ofSeconds(1));
    private final Facts facts = new Facts(workload);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAnAnswerOfItsOwnPositionPasses(boolean asLarge) throws SQLException, IOException {
        var commits = new TestLedger();
        commits.add(20, AMEND, SHIPMENT, Status.DELAYED, 5);
        commits.add(10, AMEND, SHIPMENT, Status.CUSTOMS, 7);
        commits.add(0, AMEND, SHIPMENT, Status.DELIVERED, 3);
        commits.add(30, CANCEL, SHIPMENT, Status.DELAYED, 0);
        List<Answer> answers = List.of(
                answer("right", 30),
                answer("right", 9, facts.historicStatus(SHIPMENT)),
                answer("right", 19, Status.CUSTOMS),
                answer("right", 20, Status.DELAYED),
                answer("early", 19, Status.DELAYED),
                answer("stale", 20, Status.CUSTOMS),
                answer("doubled", 20, Status.DELAYED, Status.DELAYED),
                answer("uncommitted", 29, Status.DELIVERED),
                answer("lost", 29));
        List<String> violations = new CopyOnWriteArrayList<>();

        var checker = new PortalChecker(workload, facts, commits.ledger, violations::add);
        List<Reach> reaches =
                answers.stream().map(answer -> Reach.of(answer).orElseThrow()).toList();

        if (asLarge) {
            assertThat(checker.checkLarge(reaches, facts.startShipments()))
                    .containsExactlyInAnyOrderElementsOf(answers);
        } else {
            assertThat(checker.check(answers, facts.startShipments())).isEqualTo(answers);
        }

        assertThat(violations)
                .map(violation -> violation.substring(0, violation.indexOf(' ')))
                .containsExactlyInAnyOrder("early", "stale", "doubled", "uncommitted", "lost");
    }

    @Test
    void anAnalysisReachesAsFarAsItsLongestWindow() {
        String since = "booked_at > '1970-01-01T01:00:00Z'::timestamptz - interval ";

        assertThat(reachOf("shipments WHERE " + since + "'5 minutes' OR " + since + "'59 minutes'"))
                .map(Reach::changedSince)
                .contains(60_000_000L);
        assertThat(reachOf("shipments WHERE " + since + "'5 minutes' OR " + since + "'2 hours'"))
                .isEmpty();
        assertThat(reachOf("shipments, line_items WHERE " + since + "'5 minutes'"))
                .isEmpty();
        assertThat(reachOf("shipments, depot_events WHERE " + since + "'5 minutes'"))
                .isEmpty();
        assertThat(reachOf("shipments")).isEmpty();
    }

    private static Optional<Reach> reachOf(String rows) {
        String sql = "SELECT count(*) FROM " + rows;
        return Reach.of(new Answer(
                new Request(new Template("analysis", true, false, sql), sql, 0, 0),
                new Reply.Rows(List.of(), OptionalLong.of(1))));
    }

    private Answer answer(String name, long position, Status... rows) {
        String sql = "SELECT status FROM shipments WHERE shipment_id = " + facts.key(SHIPMENT);
        int tenant = facts.customer(SHIPMENT);
        return new Answer(
                new Request(new Template(name, false, false, sql), sql, tenant, tenant),
                new Reply.Rows(
                        Stream.of(rows)
                                .map(status -> new Row("'" + status.text() + "'", List.of()))
                                .toList(),
                        OptionalLong.of(position)));
    }
}
