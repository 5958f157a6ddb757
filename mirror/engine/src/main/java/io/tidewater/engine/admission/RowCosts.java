package io.tidewater.engine.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.OptionalLong;

/** What a row has lately cost in runs of one kind and of about one size. Kinds differ a hundredfold. */
final class RowCosts {
    /** So that a kind which is always refused for one slow run is tried again. */
    private static final Duration LIFETIME = Duration.ofMinutes(5);

    private record Key(long kind, int size) {
        static Key of(long kind, long rows) {
            return new Key(kind, Long.numberOfLeadingZeros(rows) / 3);
        }
    }

    private final Cache<Key, Double> nanosPerRow = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(8192)
            .expireAfterWrite(LIFETIME)
            .build();

    OptionalLong nanosFor(long kind, long rows) {
        Double each = nanosPerRow.getIfPresent(Key.of(kind, rows));
        return each == null ? OptionalLong.empty() : OptionalLong.of((long) (each * counted(rows)));
    }

    /** A slow run may have met cold code or caches, so it counts for less than a quick one. */
    void note(long kind, long rows, long nanos) {
        nanosPerRow
                .asMap()
                .merge(
                        Key.of(kind, rows),
                        (double) nanos / counted(rows),
                        (before, last) -> before + (last - before) * (last < before ? 0.75 : 0.25));
    }

    private static long counted(long rows) {
        return Math.clamp(rows, 1, Integer.MAX_VALUE);
    }
}
