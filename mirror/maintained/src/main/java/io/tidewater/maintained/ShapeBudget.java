package io.tidewater.maintained;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;

/**
 * Decides whether a shape that has paid for its build may start it. Memory and upkeep go to the shapes that save the most
 * processor time for them.
 */
record ShapeBudget(long memoryBytes, double cores, double leastUpkeepCores) {
    /** Up to this share of the budget, a common shape may cost more than the scans that it replaces, since answers come sooner. */
    private static final double SPARE_SHARE = 1 / 3.0;

    /** Any other must be expected to save so many times its upkeep, which is only a guess. */
    private static final int MARGIN = 2;

    /** The heap that a shape takes is marked by each garbage collection, and makes those more frequent. */
    private static final double CORES_PER_BYTE = 0.25 / (1 << 30);

    /** A shape displaces only those that save so many times less for each byte, so that two never take turns. */
    private static final int DISPLACING = 2;

    /**
     * What a shape takes and saves, or is expected to.
     *
     * @param scanCores what its runs would take as scans
     * @param upkeepCores zero if that is not known yet
     * @param startsBuilding whether its build has begun so lately that its size may yet prove the estimate wrong
     * @param mayCostMore whether it is {@linkplain Policy#commonGap common}
     */
    record Claim(long bytes, double scanCores, double upkeepCores, boolean startsBuilding, boolean mayCostMore) {
        double savedPerByte() {
            return Math.max(0, scanCores - upkeepCores) / (bytes + 1);
        }
    }

    sealed interface Decision<T> {}

    record Admitted<T>(List<T> displaced) implements Decision<T> {}

    record Refused<T>(String reason) implements Decision<T> {}

    /** What keeping so much heap costs. */
    static double coresFor(long bytes) {
        return bytes * CORES_PER_BYTE;
    }

    /** Until a build has shown it, a shape is expected to take so much for each row that it reads. */
    long expectedBytes(long rows) {
        // Far less will do where rows fall into few groups, so a large table alone rules out no shape.
        return Math.min(32 * rows, memoryBytes / 8);
    }

    <T> Decision<T> decide(Claim wanted, Map<T, Claim> running) {
        Collection<Claim> others = running.values();
        if (others.stream().filter(Claim::startsBuilding).count() >= Math.max(1, cores / 2)) {
            return new Refused<>("other shapes are being built");
        }
        DoubleSummaryStatistics upkeeps = others.stream()
                .mapToDouble(Claim::upkeepCores)
                .filter(each -> each > 0)
                .summaryStatistics();
        double upkeep = wanted.upkeepCores > 0 ? wanted.upkeepCores : upkeeps.getAverage();
        boolean pays = wanted.mayCostMore
                ? upkeep <= wanted.scanCores || upkeeps.getSum() + upkeep <= cores * SPARE_SHARE
                : MARGIN * Math.max(upkeep, leastUpkeepCores) + coresFor(wanted.bytes) <= wanted.scanCores;
        if (!pays) {
            return new Refused<>("its upkeep would cost more than its scans do");
        }
        long missing = wanted.bytes + others.stream().mapToLong(Claim::bytes).sum() - memoryBytes;
        List<T> displaced = new ArrayList<>();
        List<Map.Entry<T, Claim>> leastFirst = running.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.comparingDouble(Claim::savedPerByte)))
                .toList();
        for (Map.Entry<T, Claim> other : leastFirst) {
            if (missing > 0 && DISPLACING * other.getValue().savedPerByte() < wanted.savedPerByte()) {
                displaced.add(other.getKey());
                missing -= other.getValue().bytes;
            }
        }
        return missing > 0 ? new Refused<>("query.maintained_memory has no room for it") : new Admitted<>(displaced);
    }
}
