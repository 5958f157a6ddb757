package io.tidewater.query.shed;

import com.google.common.collect.Sets;
import com.sun.management.OperatingSystemMXBean;
import io.tidewater.base.Environment;
import io.tidewater.base.OwnCores;
import io.tidewater.follow.MirrorFollower;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Looks for this process's symptoms. */
final class SymptomWatch {
    private static final Duration SAMPLE = Duration.ofMillis(20);

    /** A machine that is merely busy wakes a thread sooner. */
    private static final Duration LATE_WAKING = Duration.ofMillis(30);

    private static final Duration LATE_DISK = Duration.ofMillis(100);

    /** Less than the 200 ms after which TCP sends a lost packet again. */
    private static final Duration LATE_READ = Duration.ofMillis(150);

    /** A node that uses more of its cores is busy, and its clients would make any other as slow. */
    private static final double BUSY_NODE = 0.75;

    private static final double BUSY_MACHINE = 0.9;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    private final int cores = Runtime.getRuntime().availableProcessors();
    private final OwnCores ownCores = new OwnCores(Path.of("/proc"));
    private final MirrorFollower mirror;
    private final DiskProbe disk;
    private final Environment environment;

    SymptomWatch(MirrorFollower mirror, DiskProbe disk, Environment environment) {
        this.mirror = mirror;
        this.disk = disk;
        this.environment = environment;
    }

    /** Waits for so long, and returns the symptoms that showed meanwhile. */
    Set<Symptom> watchFor(Duration time) {
        Set<Symptom> seen = EnumSet.noneOf(Symptom.class);
        long begun = environment.nanoTime();
        long cpuBefore = system.getProcessCpuTime();
        Duration collectedBefore = collecting();
        long overslept = 0;
        long now = begun;
        disk.begin();
        while (now - begun < time.toNanos()) {
            long due = now + SAMPLE.toNanos();
            environment.sleep(SAMPLE);
            now = environment.nanoTime();
            if (now - due > LATE_WAKING.toNanos()) {
                // Whatever else was under way has stood still too.
                overslept += now - due;
            } else {
                noteWaits(seen);
            }
        }
        // The collector's pauses come from the queries, and would move with them.
        if (2 * (overslept - collecting().minus(collectedBefore).toNanos()) > now - begun) {
            seen.add(Symptom.PROCESSOR);
        }
        double ownLoad = (double) (system.getProcessCpuTime() - cpuBefore) / cores / (double) (now - begun);
        return underLoad(seen, ownLoad, Math.max(system.getCpuLoad(), ownCores.load()));
    }

    /** Each load is the share of the cores that was in use. */
    static Set<Symptom> underLoad(Set<Symptom> seen, double ownLoad, double machineLoad) {
        if (ownLoad > BUSY_NODE && !seen.isEmpty()) {
            return Set.of(Symptom.BUSY);
        }
        return machineLoad > BUSY_MACHINE ? Sets.union(seen, Set.of(Symptom.BUSY)) : seen;
    }

    private void noteWaits(Set<Symptom> seen) {
        if (disk.waited().compareTo(LATE_DISK) > 0) {
            seen.add(mirror.waitForDisk().compareTo(LATE_DISK) > 0 ? Symptom.DISK : Symptom.SYNC);
        }
        if (mirror.waitForPeers().compareTo(LATE_READ) > 0) {
            seen.add(Symptom.NETWORK);
        }
        if (mirror.waitToCatchUp().compareTo(LATE_READ) > 0) {
            seen.add(Symptom.BEHIND);
        }
    }

    private Duration collecting() {
        return Duration.ofMillis(collectors.stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum());
    }
}
