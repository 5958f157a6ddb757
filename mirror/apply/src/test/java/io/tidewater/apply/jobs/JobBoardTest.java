package io.tidewater.apply.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.commit.ObjectNames;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Workbench;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import org.junit.jupiter.api.Test;

class JobBoardTest {
    @Test
    void theJobsOfAnEarlierFormatAreLeftToItsNodes() {
        var bench = new Workbench(new SeededEnvironment(1), new MemoryStore(), Limits.forHeap(1 << 30, 1));
        var board = new JobBoard(bench);
        bench.create("jobs/0000000007/000000000001-job", new byte[1]);
        var current = new ObjectNames.Owner(7, 2);
        board.post(current, JobKind.COMPACTION, new byte[1]);

        assertThat(board.list(7).unclaimed(JobKind.COMPACTION)).containsExactly(current);
    }
}
