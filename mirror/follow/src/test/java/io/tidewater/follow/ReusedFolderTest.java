package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.ScanRequest;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.testkit.SeededEnvironment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a query node believes of the disk cache that it finds in its folder. */
class ReusedFolderTest {
    private static final int ROWS = 40_000;
    private static final ScanRequest ONE_BALANCE =
            ScanRequest.of(1, List.of(2), Filter.equal(1, new Value.OfLong(777)));

    private final SeededEnvironment environment = new SeededEnvironment(1);

    @TempDir
    Path folder;

    /** Such a history is another mirror's, or this one's after its bucket was restored. Both have one mirror id here. */
    @Test
    void blocksOfAnotherHistoryWithTheSameNamesAreNotBelieved() {
        WrittenMirror lost = history(1L << 38);
        WrittenMirror restored = history((1L << 38) + 100);
        assertThat(run(lost, ReusedFolderTest::balance)).isEqualTo(new Value.OfLong(1L << 38));

        assertThat(run(restored, ReusedFolderTest::balance)).isEqualTo(new Value.OfLong((1L << 38) + 100));
    }

    @Test
    void blocksOfItsOwnHistoryOutliveARestart() {
        WrittenMirror written = history(1);
        long cold = run(written, ReusedFolderTest::bytesFetchedForBalance);
        written.begin();
        written.publish(0);

        assertThat(cold).isPositive();
        assertThat(run(written, ReusedFolderTest::bytesFetchedForBalance)).isZero();
    }

    private static Value balance(MirrorFollower node) {
        return Scans.rows(Scans.read(node, Database.LIVE), ONE_BALANCE)
                .getFirst()
                .getFirst();
    }

    private static long bytesFetchedForBalance(MirrorFollower node) {
        balance(node);
        return node.caches().orElseThrow().storage().bytesFetched();
    }

    /** One life of a node on the folder. */
    private <T> T run(WrittenMirror written, Function<MirrorFollower, T> work) {
        var options = new FollowerOptions(
                1 << 26, 1 << 26, Long.MAX_VALUE, folder, Duration.ofDays(1), Duration.ofMillis(10));
        try (var node = new MirrorFollower(environment, written.store, written.id, options)) {
            node.step();
            return work.apply(node);
        }
    }

    /** One large transaction, whose file's length and bounds do not depend on that one balance. */
    private WrittenMirror history(long balance) {
        var written = new WrittenMirror(environment);
        ColumnType bigint = ColumnType.of(ColumnType.Kind.BIGINT);
        List<Column> columns = List.of(new Column(1, "id", bigint, false), new Column(2, "balance", bigint, false));
        written.define(new TableSchema(1, 1, "public", "accounts", columns, List.of(1)));
        written.begin();
        var random = new Random(0);
        for (long id = 0; id < ROWS; id++) {
            long drawn = random.nextLong(1L << 39);
            written.change(
                    1, "insert", Map.of(1, new Value.OfLong(id), 2, new Value.OfLong(id == 777 ? balance : drawn)));
        }
        written.publish(0);
        return written;
    }
}
