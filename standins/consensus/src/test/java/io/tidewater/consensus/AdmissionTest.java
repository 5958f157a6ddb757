package io.tidewater.consensus;

import static io.tidewater.testkit.Eventually.until;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("Ratis's hooks are global")
class AdmissionTest {
    /** Members that have long had no leader learn their floors again, here while all three still answer. */
    @Test
    void twoMembersElectALeaderWithoutTheOneWhoseLogWasLongest(@TempDir Path directory) throws IOException {
        try (var network = new Partitions();
                var group = new TestGroup(directory, 3, 1L << 30)) {
            group.startAll();
            int longest = group.leader();
            Leadership old = group.leadership();
            network.partAll();
            var _ = old.append(TestGroup.entry("uncommitted"));
            for (int places = 1; places <= 2; places++) {
                RatisRun follower = group.replicas[group.after(longest, places)].run();
                Set<Floor> floors = Sets.newIdentityHashSet();
                until(
                        "it has learnt a floor again",
                        () -> floors.add(follower.status().floor()) && floors.size() == 2);
            }

            group.stop(longest);
            network.heal();

            group.write(1);
        }
    }
}
