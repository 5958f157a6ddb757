package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.Grants;
import io.tidewater.table.state.LostTables;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.util.Optional;
import org.junit.jupiter.api.Test;

@Slow
class LostRowsTest extends OnEachVersion {
    @Test
    void onlyTheTableThatHasLostAFileIsCopiedAgain() {
        rig.sql("CREATE TABLE lost AS SELECT 1 AS id", "CREATE TABLE sound AS SELECT 2 AS id");
        rig.start();
        Snapshot before = rig.settled();
        int id = MirrorRig.table(before, "lost").id();

        var lostTables = new LostTables(Environment.SYSTEM, rig.store);
        rig.store.create("tables/back", new byte[8]);
        lostTables.add(MirrorRig.table(before, "sound").id(), new LostTables.Loss("tables/back", 8, Optional.empty()));
        rig.store.create("tables/cut", new byte[7]);
        lostTables.add(id, new LostTables.Loss("tables/cut", 8, Optional.empty()));

        Eventually.until(
                "the table is copied again",
                () -> MirrorRig.table(rig.settled(), "lost").id() != id);
        Snapshot after = rig.assertMirrored();
        assertThat(Grants.firstId(MirrorRig.table(after, "lost"))).isEqualTo(id);
        assertThat(MirrorRig.table(after, "sound")).isEqualTo(MirrorRig.table(before, "sound"));
    }
}
