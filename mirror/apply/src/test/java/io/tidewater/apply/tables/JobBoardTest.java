package io.tidewater.apply.tables;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.commit.ObjectNames;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobBoardTest {
    @Test
    void theJobsOfAnEarlierFormatAreLeftToItsNodes() {
        var bench = new Workbench(new SeededEnvironment(1), new MemoryStore(), Limits.forHeap(1 << 30, 1));
        var board = new JobBoard(bench);
        var rewrite = new Rewrite(new TableSchema(1, 1, "public", "t", List.of(), List.of()), List.of());
        bench.create("jobs/0000000007/000000000001-job", rewrite.encode());
        var current = new ObjectNames.Owner(7, 2);
        board.post(current, rewrite);

        assertThat(board.unclaimed(7)).containsExactly(current);
    }
}
