package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.Programs;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Log that capture cannot hold, or that PostgreSQL cannot decode. */
@Slow
class HardLogTest extends OnEachVersion {
    private static final int LARGE_BYTES = 40_000_000;

    /** The messages come whole, in blocks of an open transaction and outside any, by the stream or by a catch-up. */
    @ParameterizedTest
    @ValueSource(strings = {"10GB", "8MB"})
    void whatIsTooLargeStaysAtTheSocket(String catchUpBacklog) throws IOException {
        rig.set("capture.heap", "128MB");
        rig.set("source.catch_up_backlog", catchUpBacklog);
        rig.set("source.exclude_columns", "files.body");
        rig.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE files (id int PRIMARY KEY, body text)");
        rig.start();
        TableSchema untouched = MirrorRig.table(rig.settled(), "t");
        rig.stopCapture();
        String large = "repeat('a', %d)".formatted(LARGE_BYTES);
        rig.sql(
                "SELECT pg_logical_emit_message(false, %s, '')".formatted(large),
                "INSERT INTO t VALUES (1); SELECT pg_logical_emit_message(true, 'outbox', %s); INSERT INTO t VALUES (2)"
                        .formatted(large),
                "INSERT INTO files VALUES (1, %s); INSERT INTO t VALUES (3)".formatted(large));
        rig.startCapture();

        assertThat(rig.contents()).isEqualTo(Map.of("t", List.of("1", "2", "3"), "files", List.of("1")));
        assertThat(MirrorRig.table(rig.settled(), "t"))
                .as("it was not copied again")
                .isEqualTo(untouched);
        assertThat(rig.report().gauge("catch_ups_total").orElseThrow() > 0).isEqualTo(catchUpBacklog.equals("8MB"));
        assertThat(rig.report().gauge("failed_catch_ups_total").orElseThrow()).isZero();
        assertThat(allocatedByTheReceiver()).isLessThan(LARGE_BYTES / 2);
    }

    /** With a small receive buffer, Linux can settle on a window that lets only 150 kB a second through, for good. */
    @Test
    void theStreamsReceiveBufferIsLeftToTheKernel() throws IOException {
        rig.start();
        String port = rig.query("SELECT client_port FROM pg_stat_replication").getFirst();
        Matcher buffer =
                Pattern.compile("\\brb(\\d+)").matcher(Programs.run(List.of("ss", "-tmn", "sport", "=", port)));
        assertThat(buffer.find()).isTrue();
        try (var untouched = new Socket()) {
            // Java reports half of what the kernel does.
            assertThat(Long.parseLong(buffer.group(1))).isGreaterThanOrEqualTo(2L * untouched.getReceiveBufferSize());
        }
    }

    /** A catch-up or a copy may rightly wait for long, so no time limit would tell that its connection is gone. */
    @Test
    void aConnectionThatHearsNothingIsProbedWithinSeconds() {
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            String port = Long.toString(link.number("SELECT inet_client_port()"));
            assertThat(Programs.run(List.of("ss", "-ton", "sport", "=", port)))
                    .containsPattern("timer:\\(keepalive,[0-9.]+(sec|ms)");
        }
    }

    private static long allocatedByTheReceiver() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("postgres-stream"))
                .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.threadId()))
                .max()
                .orElseThrow();
    }

    @Test
    @KnownBug(value = "Some releases of PostgreSQL cannot decode it", failsWith = "is copied", intermittent = true)
    void ddlThatIsRepeatedAfterARollbackAndAVacuumCopiesNothing() throws SQLException {
        String vacuum = "VACUUM (INDEX_CLEANUP ON, TRUNCATE false) pg_class";
        String grant = "GRANT SELECT ON t TO PUBLIC";
        String rename = "ALTER TABLE t RENAME TO u";
        rig.sql("CREATE TABLE t (id int PRIMARY KEY)");
        rig.start();
        rig.sql(vacuum);
        long history = rig.history();
        try (var session = new OpenSession(rig)) {
            session.run("SAVEPOINT trial", grant, rename);
            session.run(
                    "DO $$ BEGIN FOR i IN 1..100 LOOP EXECUTE format('CREATE TEMP TABLE s%s ()', i); END LOOP; END $$");
            session.run("ROLLBACK TO trial; RELEASE trial");
            rig.sql(vacuum);
            session.run(grant, "INSERT INTO t VALUES (1)", rename, "COMMIT");
        }
        rig.caughtUp();
        Eventually.until("status is clear", () -> rig.problems().isEmpty());

        rig.assertMirrored();
        assertThat(rig.history()).as("nothing is copied").isEqualTo(history);
    }

    /** The value is no label of its column's type, so the sender fails each time that it comes to it. */
    @Test
    void aCommitThatCannotBeDecodedLeadsToANewCopy() {
        rig.sql("CREATE TYPE mood AS ENUM ('fine'); CREATE TABLE t (id int PRIMARY KEY, m mood)");
        rig.start();
        rig.sql(
                "CREATE FUNCTION as_mood(int) RETURNS mood LANGUAGE internal AS 'int4abs'",
                "INSERT INTO t VALUES (1, as_mood(2)); UPDATE t SET m = 'fine'",
                "INSERT INTO t VALUES (2, 'fine')");

        // On the way capture reports PostgreSQL's error, which the rig would take for a failure.
        Eventually.until("the mirror has gone on", () -> {
            var mirror = rig.published();
            TableSchema table = MirrorRig.table(mirror, "t");
            return MirrorRig.isReadable(mirror, table)
                    && MirrorRig.rows(mirror, table).size() == 2;
        });
        assertThat(MirrorRig.rows(rig.published(), MirrorRig.table(rig.published(), "t")))
                .containsExactly("1|fine", "2|fine");
    }
}
