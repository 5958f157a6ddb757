package io.tidewater.scan.index;

import static java.util.Objects.requireNonNull;

import io.tidewater.scan.index.Rarity.Grade;
import io.tidewater.table.page.BoundsOfPages;
import io.tidewater.table.page.Directory;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.state.Labels;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which bytes of indexes by tenant a node keeps: the lightest in its buckets, as far as it has room. Their <em>weight</em> is all that
 * their tenant has in the index, times the {@link Rarity} of their age, and in a large page that of their column. Tenants visit about
 * equally often, so that is what sparing one wait costs. See journal/keeping-what-is-read.md.
 */
final class KeepPlan {
    /** Weights are logarithms, in so many steps for each doubling. */
    private static final int STEPS = 256;

    private static final int HEAVIEST = 96 * STEPS;

    /** A tenant that shares pages counts as up to twice this large, by its bucket. So a little room holds whole buckets, and not none. */
    private static final int SHARING_TENANT_BYTES = 4 << 10;

    /**
     * The share of the room that is for the tenants it comes second for, however much its own need. Those whose owner has just gone get
     * as much beyond the room, so nothing is dropped for a node that comes back.
     */
    private static final int SECONDS_SHARE = 16;

    /** A node fetches its own buckets in so many stages of equal bytes, the lightest first. Each other rank then has a stage. */
    private static final int OWN_STAGES = 3;

    static final int STAGES = OWN_STAGES + BucketRanks.SECOND;

    /** A part, with the use of its index. */
    record Candidate(StoredPart part, IndexUse use) {}

    /** What is wanted of one part, by the stage in which it is fetched. */
    record Wants(List<ByteSet> stages, ByteSet own, ByteSet all) {}

    /** Weighs the pages of one index. */
    private record Scales(IndexUse.Scale ages, List<List<Grade>> grades, Map<Long, long[]> bytesByLabel) {
        static final Scales EVEN = new Scales(
                IndexUse.Scale.NONE,
                IntStream.range(0, IndexUse.AGES)
                        .mapToObj(_ -> List.of(new Grade(0, List.of())))
                        .toList(),
                Map.of());
    }

    private interface PageVisitor {
        /** @param weight without the rarity */
        void visit(Directory directory, int page, int rank, int weight, List<Grade> grades);
    }

    private final BucketRanks ranks;
    private final Map<IndexUse, Scales> scales = new HashMap<>();
    private final Map<StoredPart, Wants> wants = new ConcurrentHashMap<>();
    /** The greatest weight of each stage. */
    private final int[] limits = new int[STAGES];

    /** For a node that has room for all that it owns or comes second for. */
    KeepPlan(BucketRanks ranks) {
        this.ranks = ranks;
        Arrays.fill(limits, HEAVIEST);
    }

    /** @param parts listed */
    KeepPlan(BucketRanks ranks, long roomBytes, List<Candidate> parts, Map<IndexUse, Rarity> rarities) {
        this.ranks = ranks;
        rarities.forEach((use, rarity) -> scales.put(
                use,
                new Scales(
                        use.scale(),
                        IntStream.range(0, IndexUse.AGES)
                                .mapToObj(rarity::grades)
                                .toList(),
                        new HashMap<>())));
        parts.forEach(this::measureTenants);
        long[][] byRank = new long[BucketRanks.OTHER][HEAVIEST + 1];
        parts.forEach(part -> visit(part, (directory, page, rank, weight, grades) -> {
            int lighter = 0;
            for (int grade = 0; lighter < directory.length(page); grade++) {
                int bytes = bytesOf(directory, page, grades, grade);
                byRank[rank][weight(weight, grades.get(grade))] += bytes - lighter;
                lighter = bytes;
            }
        }));
        long[] totals = Arrays.stream(byRank)
                .mapToLong(bytes -> Arrays.stream(bytes).sum())
                .toArray();
        long spare = roomBytes - totals[BucketRanks.OWN];
        long ofOrphans = Math.max(roomBytes / SECONDS_SHARE, spare - roomBytes / SECONDS_SHARE);
        long ofSeconds = Math.min(
                totals[BucketRanks.SECOND], Math.max(roomBytes / SECONDS_SHARE, spare - totals[BucketRanks.ORPHANED]));
        for (int stage = 0; stage < OWN_STAGES - 1; stage++) {
            long bytes = Math.min(totals[BucketRanks.OWN], roomBytes - ofSeconds) / OWN_STAGES * (stage + 1);
            limits[stage] = heaviestWithin(bytes, byRank[BucketRanks.OWN]);
        }
        long[] rooms = {roomBytes - ofSeconds, ofOrphans, ofSeconds};
        for (int rank = 0; rank < rooms.length; rank++) {
            limits[lastStage(rank)] = heaviestWithin(rooms[rank], byRank[rank]);
        }
    }

    private static int lastStage(int rank) {
        return OWN_STAGES - 1 + rank;
    }

    private void measureTenants(Candidate candidate) {
        Map<Long, long[]> bytes = requireNonNull(scales.get(candidate.use)).bytesByLabel;
        Directory directory = candidate.part.directory();
        BoundsOfPages.Integers labels = labelsOf(directory);
        for (int page = 0; page < directory.pageCount(); page++) {
            long label = labels.least(page);
            if (label == labels.greatest(page) && ranks.of(label, label) != BucketRanks.OTHER) {
                bytes.computeIfAbsent(label, _ -> new long[1])[0] += directory.length(page);
            }
        }
    }

    private static int heaviestWithin(long room, long[] bytesByWeight) {
        int weight = 0;
        long total = 0;
        while (weight <= HEAVIEST && (total += bytesByWeight[weight]) <= room) {
            weight++;
        }
        return weight - 1;
    }

    BucketRanks ranks() {
        return ranks;
    }

    boolean hasChosen(StoredPart part) {
        return wants.containsKey(part);
    }

    /** Unless it has chosen, it needs the part's directory. */
    Wants wants(Candidate candidate) {
        Wants known = wants.get(candidate.part);
        if (known == null) {
            known = choose(candidate);
            wants.put(candidate.part, known);
        }
        return known;
    }

    private Wants choose(Candidate candidate) {
        List<ByteSet.Builder> builders =
                Stream.generate(ByteSet.Builder::new).limit(limits.length).toList();
        visit(candidate, (directory, page, rank, weight, grades) -> {
            int limit = limits[lastStage(rank)];
            int grade = grades.size() - 1;
            while (grade >= 0 && weight(weight, grades.get(grade)) > limit) {
                grade--;
            }
            if (grade >= 0) {
                int stage = rank == BucketRanks.OWN ? 0 : lastStage(rank);
                while (weight(weight, grades.getFirst()) > limits[stage]) {
                    stage++;
                }
                add(directory, page, grades, grade, builders.get(stage));
            }
        });
        List<ByteSet> stages = builders.stream().map(ByteSet.Builder::build).toList();
        ByteSet own = stages.stream().limit(OWN_STAGES).reduce(ByteSet.NONE, ByteSet::with);
        return new Wants(stages, own, stages.stream().skip(OWN_STAGES).reduce(own, ByteSet::with));
    }

    private void visit(Candidate candidate, PageVisitor visitor) {
        Scales known = scales.getOrDefault(candidate.use, Scales.EVEN);
        Directory directory = candidate.part.directory();
        BoundsOfPages.Integers labels = labelsOf(directory);
        for (int page = 0; page < directory.pageCount(); page++) {
            int rank = ranks.of(labels.least(page), labels.greatest(page));
            if (rank != BucketRanks.OTHER) {
                long bytes = SHARING_TENANT_BYTES
                        + (long) SHARING_TENANT_BYTES * Labels.bucket(labels.least(page)) / Labels.BUCKETS;
                if (labels.least(page) == labels.greatest(page)) {
                    long[] measured = known.bytesByLabel.get(labels.least(page));
                    bytes = measured == null ? directory.length(page) : measured[0];
                }
                int weight = (int) (STEPS / Math.log(2) * Math.log((double) bytes));
                visitor.visit(directory, page, rank, weight, known.grades.get(known.ages.ageOf(directory, page)));
            }
        }
    }

    private static int weight(int ofTenant, Grade grade) {
        return Math.clamp(ofTenant + STEPS * grade.rarity(), 0, HEAVIEST);
    }

    private static int bytesOf(Directory directory, int page, List<Grade> grades, int grade) {
        return isWhole(directory, page, grades, grade)
                ? directory.length(page)
                : add(directory, page, grades, grade, new ByteSet.Builder())
                        .build()
                        .bytes();
    }

    private static ByteSet.Builder add(
            Directory directory, int page, List<Grade> grades, int grade, ByteSet.Builder into) {
        if (isWhole(directory, page, grades, grade)) {
            return into.add(directory.offset(page), directory.offset(page + 1));
        }
        directory.ranges(page, grades.get(grade).columns()).stream()
                .sorted(Comparator.comparingInt(ByteRange::from))
                .forEach(range -> into.add(range.from(), range.to()));
        return into;
    }

    private static boolean isWhole(Directory directory, int page, List<Grade> grades, int grade) {
        return grade == grades.size() - 1 || !directory.isLarge(page);
    }

    private static BoundsOfPages.Integers labelsOf(Directory directory) {
        return requireNonNull(directory.integerBounds(Labels.LABEL.id()));
    }
}
