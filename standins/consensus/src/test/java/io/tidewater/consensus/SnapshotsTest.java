package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotsTest {
    @Test
    void tinyEntriesBringASnapshotLongBeforeTheyFillTheHeap(@TempDir Path directory) throws IOException {
        try (var group = new TestGroup(directory, 1, 256 << 20)) {
            var snapshots = new Snapshots(group.config(0, false), new ListMachine(), 8000);
            snapshots.restore();
            for (int index = 1; index <= 1100; index++) {
                snapshots.beforeApplying(new LogPosition(1, index));
                snapshots.onApplied(new LogPosition(1, index), 100);
                snapshots.takeIfDue();
            }
            assertThat(snapshots.getLatestSnapshot()).isNotNull();
            assertThat(snapshots.getLatestSnapshot().getIndex()).isGreaterThanOrEqualTo(1000);
        }
    }
}
