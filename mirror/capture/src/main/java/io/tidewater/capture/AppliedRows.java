package io.tidewater.capture;

import io.tidewater.base.Environment;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.state.AppliedReader;
import io.tidewater.table.state.Progress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Tells the readers of several sources how many of their rows apply has reached, with one poll of the store for all. Any thread may call. */
final class AppliedRows {
    private static final Duration LIFE = Duration.ofSeconds(1);

    private final Environment environment;
    private final AppliedReader reader;
    private final AtomicBoolean polling = new AtomicBoolean();
    private volatile @Nullable Progress applied;
    private long polledNanos;

    AppliedRows(Environment environment, AppliedReader reader) {
        this.environment = environment;
        this.reader = reader;
    }

    /** The {@link SourceMark#rows} in the newest applied batch, or in a recent one. It may wait for the store. */
    long of(SourceScope source) {
        Progress known = recent();
        return SourceMark.among(known.head().sources(), source.number())
                .map(SourceMark::rows)
                .orElse(source.isFirst() ? known.totalRows() : 0L);
    }

    private Progress recent() {
        while (true) {
            if (polling.compareAndSet(false, true)) {
                try {
                    if (applied == null || environment.nanoTime() - polledNanos >= LIFE.toNanos()) {
                        applied = reader.poll();
                        polledNanos = environment.nanoTime();
                    }
                } finally {
                    polling.set(false);
                }
            }
            Progress known = applied;
            if (known != null) {
                return known;
            }
            environment.sleep(LIFE);
        }
    }
}
