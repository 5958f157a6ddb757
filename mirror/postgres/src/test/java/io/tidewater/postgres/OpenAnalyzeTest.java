package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Installation;
import io.tidewater.postgres.install.LogBound;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** ANALYZE without a table locks Tidewater's tables too, until its transaction ends. */
@Slow
class OpenAnalyzeTest extends OnEachVersion {
    @BeforeEach
    void mirrorATable() throws IOException {
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, pin int)");
        rig.set("source.exclude_columns", "t.pin");
        rig.start();
        rig.settled();
        rig.stopCapture();
    }

    @Test
    void captureResumesAndTheBoundIsChanged() throws SQLException {
        try (var job = new OpenSession(rig)) {
            job.run("ANALYZE");
            finish(() -> {
                try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
                    LogBound.record(link, rig.config());
                }
            });
            assertResumes();
        }
    }

    @Test
    void captureUpgradesAnInstallationThatLacksTheViewToLock() throws SQLException {
        rig.sql("DROP VIEW IF EXISTS %1$s.install_lock; COMMENT ON SCHEMA %1$s IS 'older'".formatted(mirror()));
        try (var job = new OpenSession(rig)) {
            job.run("ANALYZE");
            assertResumes();
        }
    }

    @Test
    void anInstallStillWaitsForOneOfAnOlderRelease() throws SQLException {
        try (var older = new OpenSession(rig);
                SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            older.run("LOCK %s.commit_hook IN SHARE UPDATE EXCLUSIVE MODE".formatted(mirror()));
            var install = CompletableFuture.runAsync(() -> Installation.install(link, rig.config()));
            Eventually.until("it waits", this::isFormerLockAwaited);

            older.run("COMMIT");
            finish(install::join);
        }
    }

    @Test
    @KnownBug(value = "An upgrade from 0.3.0 or earlier alters Tidewater's tables", failsWith = "a wait for ANALYZE")
    void anUpgradeThatAddsATriggerDoesNotWait() throws SQLException {
        rig.sql("DROP TRIGGER refuse ON %s.commit_hook".formatted(mirror()));
        try (var job = new OpenSession(rig);
                SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            job.run("ANALYZE");
            var install = CompletableFuture.runAsync(() -> Installation.install(link, rig.config()));
            Eventually.until("it ends or waits", () -> install.isDone() || isFormerLockAwaited());
            boolean waited = !install.isDone();

            job.run("COMMIT");
            finish(install::join);
            assertThat(waited).as("a wait for ANALYZE").isFalse();
        }
    }

    private boolean isFormerLockAwaited() {
        String waiters = "SELECT 1 FROM pg_locks WHERE relation = '%s.commit_hook'::regclass AND NOT granted"
                .formatted(mirror());
        return !rig.query(waiters).isEmpty();
    }

    private void assertResumes() {
        rig.sql("INSERT INTO t VALUES (1, 1234)");
        finish(rig::startCapture);
        assertThat(rig.contents()).isEqualTo(Map.of("t", List.of("1")));
    }

    private static void finish(Runnable work) {
        var running = CompletableFuture.runAsync(work);
        Eventually.until("it has got its locks", running::isDone);
        running.join();
    }

    private String mirror() {
        return SourceDatabase.of(rig.config()).name();
    }
}
