package io.tidewater.bench.kestrel;

import io.tidewater.bench.Zipf;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** The rows that one commit in ten also writes to another table. They follow from the commit, so nothing need be kept. */
public final class OtherRows {
    private static final double SHARE = 0.1;
    private static final int IDS = 200_000;

    /** A later write to the same id changes only its amount and time. */
    public record Entry(long id, int shipment, int cents, long time) {
        public Entry after(Entry later) {
            return new Entry(id, shipment, later.cents, later.time);
        }
    }

    /** @param entries one to three, in the order of their ids */
    public record Write(String table, List<Entry> entries) {}

    private final long seed;
    private final Zipf tables;

    public OtherRows(Workload workload) {
        seed = workload.seed();
        tables = new Zipf(workload.otherTables(), 1.1);
    }

    public Optional<Write> of(Commit commit) {
        var random = new SplittableRandom(Facts.mix(seed + commit.time()));
        if (random.nextDouble() >= SHARE) {
            return Optional.empty();
        }
        long first = random.nextInt(IDS);
        return Optional.of(new Write(
                KestrelSchema.otherTable(tables.rank(random.nextLong())),
                LongStream.range(first, first + random.nextInt(1, 4))
                        .mapToObj(id -> new Entry(id, commit.shipment(), random.nextInt(100_000), commit.time()))
                        .toList()));
    }
}
