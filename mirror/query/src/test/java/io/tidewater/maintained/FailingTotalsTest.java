package io.tidewater.maintained;

import static io.tidewater.maintained.ShapedNode.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.follow.ShopHistory;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.MemoryStore;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Under a limit, PostgreSQL's plan decides whether it comes to a group that fails, so random panels cannot draw that. Every
 * plan fails if such a group is shown, answers if there is none, and otherwise does one of the two.
 */
class FailingTotalsTest {
    private static final String TOTALS = "SELECT account, sum(100 / qty) FROM orders WHERE account >= 7001 GROUP BY 1";
    private static final List<String> ERROR = List.of("ERROR 22012");

    /** The accounts that each query shows. */
    private static final Map<String, List<Integer>> SHOWN = Map.of(
            TOTALS + " ORDER BY 1 LIMIT 2", List.of(7001, 7002),
            TOTALS + " ORDER BY 1 DESC LIMIT 2 OFFSET 1", List.of(7004, 7003),
            "SELECT * FROM (" + TOTALS + ") t ORDER BY 1 DESC LIMIT 1", List.of(7005));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLimitNeverShowsAGroupThatFails(boolean maintained, @TempDir Path dir) throws SQLException {
        var history = new ShopHistory(new Random(1), 20);
        IntStream.rangeClosed(7001, 7005).forEach(account -> history.putOrder(account, account, 4));
        Policy never = new Policy(
                0,
                0,
                0,
                Integer.MAX_VALUE,
                Duration.ZERO,
                Duration.ZERO,
                0,
                Duration.ZERO,
                Duration.ZERO,
                Policy.Builds.USUAL,
                Duration.ofDays(1));
        try (MirrorFollower mirror = history.follower();
                var node = new ShapedNode(
                        dir, mirror, new MemoryStore(), maintained ? ShapedNode.EAGER : never, Environment.SYSTEM);
                Connection live = node.connect("live")) {
            for (String sql : maintained ? SHOWN.keySet() : Set.<String>of()) {
                long before = node.hits();
                Eventually.until(
                        "it is answered from its shape",
                        () -> !outcome(live, sql, List.of()).isEmpty() && node.hits() > before);
            }
            for (int account = 7001; account <= 7005; account++) {
                int failing = account;
                history.putOrder(9000, failing, 0);
                SHOWN.forEach((sql, shown) -> assertThat(outcome(live, sql, List.of()))
                        .as("%s with %d", sql, failing)
                        .isIn(shown.contains(failing) ? List.of(ERROR) : List.of(ERROR, rows(shown))));
                assertThat(outcome(live, TOTALS + " ORDER BY 2, 1 LIMIT 1", List.of()))
                        .isEqualTo(ERROR);

                history.deleteOrder(9000);
                SHOWN.forEach((sql, shown) ->
                        assertThat(outcome(live, sql, List.of())).isEqualTo(rows(shown)));
            }
            assertThat(node.hits() > 0).isEqualTo(maintained);
        }
    }

    private static List<String> rows(List<Integer> accounts) {
        return accounts.stream().map(account -> account + "|25").toList();
    }
}
