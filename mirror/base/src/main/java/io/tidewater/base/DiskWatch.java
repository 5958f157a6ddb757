package io.tidewater.base;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/** Tells when the disk under a node's folder hangs. One that fails at once is named by whatever needed it. */
public final class DiskWatch {
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final Environment environment;
    private final Path folder;
    private volatile OptionalLong askedNanos = OptionalLong.empty();

    public DiskWatch(Environment environment, Path folder) {
        this.environment = environment;
        this.folder = folder;
    }

    /** For any part of a node whose watch has {@linkplain #start started}. */
    public static boolean isHung(Metrics metrics) {
        return metrics.gauge(Gauges.DISK_SILENT_SECONDS).orElse(0) > PATIENCE.toSeconds();
    }

    /** It runs until the process ends. */
    public void start(Metrics metrics) {
        metrics.watch(
                Gauges.DISK_SILENT_SECONDS,
                "How long the node's disk has left a write unanswered.",
                this::silentSeconds);
        Thread.ofPlatform().name("disk-watch").daemon().start(() -> {
            while (true) {
                ask(this::touch);
                environment.sleep(INTERVAL);
            }
        });
    }

    /** Times one write. */
    public void ask(Runnable write) {
        askedNanos = OptionalLong.of(environment.nanoTime());
        write.run();
        askedNanos = OptionalLong.empty();
    }

    private void touch() {
        try {
            Files.setLastModifiedTime(folder, FileTime.from(environment.now()));
        } catch (IOException _) {
            // That is an answer too.
        }
    }

    private double silentSeconds() {
        OptionalLong asked = askedNanos;
        return asked.isEmpty() ? 0 : (environment.nanoTime() - asked.getAsLong()) / 1e9;
    }

    /** For its node's report. */
    public Optional<String> problem() {
        double seconds = silentSeconds();
        return seconds > PATIENCE.toSeconds()
                ? Optional.of("The disk under %s has taken no write for %.0f s. Check or replace it."
                        .formatted(folder, seconds))
                : Optional.empty();
    }
}
