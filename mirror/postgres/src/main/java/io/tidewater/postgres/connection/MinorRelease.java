package io.tidewater.postgres.connection;

import com.google.common.collect.ImmutableMap;
import java.util.Optional;

/** A release of PostgreSQL, and the faults of logical decoding that it still has. */
public record MinorRelease(int major, int minor) {
    // By major version, the first minor release without the fault.
    private static final ImmutableMap<Integer, Integer> SOUND = ImmutableMap.of(15, 13, 16, 9, 17, 5);
    private static final ImmutableMap<Integer, Integer> FORGETS_UNDONE_DDL =
            ImmutableMap.of(15, 20, 16, 16, 17, 12, 18, 7);

    public static MinorRelease of(SourceConnection link) {
        int number = Math.toIntExact(link.number("SELECT current_setting('server_version_num')::int"));
        return new MinorRelease(number / 10_000, number % 10_000);
    }

    /**
     * Earlier releases have two faults. What a sender learns of the catalog while it streams one transaction, however
     * outdated, it keeps for all others. And advancing a slot lets vacuum remove rows of the catalog that an open
     * transaction's changes need.
     */
    public boolean streamsAndSkipsSoundly() {
        return minor >= SOUND.getOrDefault(major, 0);
    }

    /** The later release that it takes to decode every transaction which repeats DDL that it has rolled back. */
    public Optional<MinorRelease> neededForRepeatedDdl() {
        return Optional.ofNullable(FORGETS_UNDONE_DDL.get(major))
                .filter(needed -> needed > minor)
                .map(needed -> new MinorRelease(major, needed));
    }

    @Override
    public String toString() {
        return major + "." + minor;
    }
}
