package io.tidewater.consensus;

import static io.tidewater.testkit.Eventually.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.Syncs.Sync;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A power cut keeps only what was synced: a file's bytes by a sync of the file, and its name by one of its folder. */
@Slow
class DurabilityTest {
    private static final long RARELY = 1L << 30;
    private static final long OFTEN = 64 << 10;
    private static final Predicate<Sync> OPEN_SEGMENT = sync -> sync.name().startsWith("log_inprogress_");

    @TempDir
    Path directory;

    @Test
    void aSegmentHasADurableNameAndPredecessorBeforeItsFirstEntryCounts() throws IOException {
        try (var syncs = new Syncs();
                var group = new TestGroup(directory, 1, OFTEN)) {
            group.hold = 0;
            group.startAll();
            group.write(300);
            group.close();

            List<Sync> all = syncs.under(directory);
            List<Path> segments =
                    all.stream().filter(OPEN_SEGMENT).map(Sync::path).distinct().toList();
            assertThat(segments).hasSizeGreaterThan(5);
            for (Path segment : segments) {
                // The first is of its header, when it has been created.
                List<Sync> own =
                        all.stream().filter(sync -> sync.path().equals(segment)).toList();
                List<Sync> between = between(all, own.get(0), own.get(1));
                assertThat(between).extracting(Sync::path).contains(segment.getParent());
                if (!segment.equals(segments.getFirst())) {
                    long first = Long.parseLong(own.get(0).name().replaceAll("\\D", ""));
                    assertThat(between).anyMatch(sync -> sync.name().endsWith("-" + (first - 1)));
                }
            }
            List<Path> beforeAnyEntry = all.stream()
                    .takeWhile(OPEN_SEGMENT.negate())
                    .map(Sync::path)
                    .toList();
            for (Path folder = segments.getFirst().getParent().getParent();
                    folder.startsWith(directory);
                    folder = folder.getParent()) {
                assertThat(beforeAnyEntry).contains(folder);
            }
        }
    }

    /** With one member stopped, both others must vote. */
    @Test
    void votesAreDurableBeforeTheyMakeALeader() throws IOException {
        try (var group = new TestGroup(directory, 3, RARELY)) {
            group.startAll();
            int old = group.leader();
            try (var syncs = new Syncs()) {
                group.stop(old);
                group.write(1);

                Sync firstSegmentOfTerm = syncs.under(group.disk(group.leader())).stream()
                        .dropWhile(sync -> !sync.name().equals("raft-meta.tmp"))
                        .filter(OPEN_SEGMENT)
                        .findFirst()
                        .orElseThrow();
                for (int voter : group.running().toArray()) {
                    List<Sync> all = syncs.under(group.disk(voter));
                    Sync vote = all.stream()
                            .filter(sync -> sync.name().equals("raft-meta.tmp") && sync.isBefore(firstSegmentOfTerm))
                            .findFirst()
                            .orElseThrow();
                    assertThat(between(all, vote, firstSegmentOfTerm))
                            .extracting(Sync::path)
                            .contains(vote.path().getParent());
                }
            }
        }
    }

    @Test
    void aReceivedSnapshotIsDurableBeforeItReplacesTheLog() throws IOException {
        try (var group = new TestGroup(directory, 3, OFTEN)) {
            group.startAll();
            int leader = group.leader();
            long first = group.write(1);
            int wiped = group.after(leader, 1);
            group.stop(wiped);
            until("the log's start is purged", () -> {
                group.write(100);
                return group.running().noneMatch(member -> group.canRead(member, first));
            });
            TestNodes.wipe(group.disk(wiped));
            try (var syncs = new Syncs()) {
                group.start(wiped);
                group.awaitAgreement();
                group.write(1);
                group.awaitAgreement();
                assertThat(group.machines[wiped].restoredSnapshot).isTrue();

                List<Sync> all = syncs.under(group.disk(wiped));
                List<Sync> staged = all.stream()
                        .filter(sync -> sync.path().toString().contains("/tmp/snapshot-"))
                        .filter(sync -> !sync.name().contains(".md5"))
                        .toList();
                assertThat(staged).extracting(Sync::name).contains("words", "nested", "ballast", "empty");
                Sync received = staged.getFirst();
                Sync firstEntry = all.stream()
                        .filter(OPEN_SEGMENT.and(received::isBefore))
                        .findFirst()
                        .orElseThrow();
                assertThat(between(all, received, firstEntry))
                        .extracting(Sync::path)
                        .contains(firstEntry.path().getParent().getParent());
            }
        }
    }

    private static List<Sync> between(List<Sync> all, Sync first, Sync last) {
        return all.stream()
                .filter(sync -> first.isBefore(sync) && sync.isBefore(last))
                .toList();
    }
}
