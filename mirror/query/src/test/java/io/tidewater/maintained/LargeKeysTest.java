package io.tidewater.maintained;

import static io.tidewater.maintained.ShapedNode.EAGER;
import static io.tidewater.maintained.ShapedNode.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.follow.ShopHistory;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shapes that hold only some accounts, against a node that has none. Only the first nine accounts have orders. */
@Slow
class LargeKeysTest {
    private static final int ACCOUNTS = 9;

    private final Random random = new Random(Long.getLong("seed", 1));
    private final ShopHistory history = new ShopHistory(random, 1200);
    private final MirrorFollower follower = history.follower();

    private ShapedNode shaped;
    private ShapedNode plain;
    private Connection ours;
    private Connection withoutJava;
    private Connection theirs;
    private int emptyAccount = 1000;

    @BeforeEach
    void start(@TempDir Path dir, @TempDir Path otherDir) throws SQLException {
        shaped = new ShapedNode(dir, follower, new MemoryStore(), noneCommon(1 << 30), Environment.SYSTEM);
        plain = new ShapedNode(otherDir, follower, new MemoryStore(), noneCommon(0), Environment.SYSTEM);
        ours = shaped.connect("live");
        withoutJava = shaped.connect("live");
        theirs = QueryExecutor.JAVA.chosenIn(plain.connect("live"));
        assertThat(outcome(ours, "SET tidewater.java_rows = 20", List.of())).isEmpty();
    }

    @AfterEach
    void stop() throws SQLException {
        ours.close();
        withoutJava.close();
        theirs.close();
        shaped.close();
        plain.close();
        follower.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT status, count(*), sum(amount), max(at) FROM orders WHERE account = ?::int8 GROUP BY 1 ORDER BY 1",
                "SELECT o.status, count(DISTINCT l.sku), sum(l.price) FROM orders o JOIN lines l ON l.order_id = o.id"
                        + " WHERE o.account = ?::int AND o.at > now() - interval '100 years' GROUP BY 1 ORDER BY 1",
                "SELECT a.region, sum(100 / o.qty) FROM orders o LEFT JOIN accounts a ON a.id = o.account"
                        + " WHERE o.account = ?::int AND (o.qty > 0 OR o.account > 1) GROUP BY 1 ORDER BY 1",
                "SELECT count(*), min(amount) FROM orders WHERE account = ANY (ARRAY[?::int, 999])"
            })
    void aShapeHoldsTheLargeKeysThatPaidForItAndAllKeysGetRightAnswers(String sql) {
        Eventually.until("there is a shape for the accounts that ask, and not for another", () -> {
            askForEmptyAccounts(sql, 20);
            for (int run = 0; run < 30; run++) {
                compare(sql, (run + 1) % 3);
            }
            return isMaintained(sql, 1) && !isMaintained(sql, ACCOUNTS - 1);
        });

        for (int round = 0; round < 12; round++) {
            history.advanceRows();
            for (int account = 0; account < ACCOUNTS; account++) {
                compare(sql, account);
                if (round == 0) {
                    // So many new large keys in a row would make the shape go for one of all keys.
                    askForEmptyAccounts(sql, 4);
                }
            }
        }

        long hits = shaped.hits();
        Eventually.until("it still answers", () -> {
            compare(sql, 1);
            return shaped.hits() > hits;
        });
        assertThat(shaped.shapes.problems()).isEmpty();
    }

    private void askForEmptyAccounts(String sql, int count) {
        for (int run = 0; run < count; run++) {
            compare(sql, emptyAccount++);
        }
    }

    private void compare(String sql, int account) {
        assertThat(outcome(ours, sql, List.of(account)))
                .as("account %d", account)
                .isEqualTo(outcome(theirs, sql, List.of(account)));
    }

    private boolean isMaintained(String sql, int account) {
        return outcome(withoutJava, "EXPLAIN " + sql, List.of(account)).contains("Route: maintained");
    }

    private static Policy noneCommon(long memoryBytes) {
        return new Policy(
                memoryBytes,
                EAGER.cores(),
                0,
                8,
                Duration.ZERO,
                Duration.ZERO,
                0,
                EAGER.credit(),
                Duration.ofDays(1),
                EAGER.builds(),
                Duration.ofDays(1));
    }
}
