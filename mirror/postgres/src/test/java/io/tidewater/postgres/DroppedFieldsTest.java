package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Installation;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.Value;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Entries of releases that kept no record of the fields that composite types lost. */
@Slow
class DroppedFieldsTest extends OnEachVersion {
    private static final String TYPES = """
            CREATE TYPE card AS (holder int, pin text); ALTER TYPE card DROP ATTRIBUTE pin;
            CREATE TYPE size AS (w int); CREATE TYPE kind AS ENUM ('(other)');""";

    @Test
    void neitherADeleteNorAChangeOfTypeShowsThem() throws IOException {
        rig.start();
        describeAsEarlierRelease();
        rig.sql(TYPES + """
                CREATE TABLE t (id int PRIMARY KEY, early card, late card[], s size, k kind, r numrange);
                CREATE TABLE keyless (c card, s size); CREATE TABLE by_card (c card PRIMARY KEY)""");
        rig.settled();
        rig.sql(
                "INSERT INTO t VALUES (1, '(1)', '{NULL,(1)}', '(1)', '(other)', '(1,2)')",
                "INSERT INTO keyless VALUES ('(1)', '(1)'); INSERT INTO by_card VALUES ('(1)')");
        Filter deletes = after(rig.settled());
        rig.sql("DELETE FROM by_card", "ALTER TABLE t ALTER early TYPE text");
        Snapshot before = rig.settled();

        rig.stopCapture();
        rig.sql("DROP FUNCTION %s.fields_watched".formatted(schema()));
        rig.start();
        Eventually.until(
                "capture has described them again",
                () -> rig.settled().tables().stream()
                        .allMatch(table -> table.version()
                                > MirrorRig.table(before, table.name()).version()));
        Filter later = after(rig.settled());
        rig.sql(
                "INSERT INTO t VALUES (2, '(2)', '{(2)}')",
                "ALTER TABLE t ALTER late TYPE text, ALTER s TYPE text, ALTER k TYPE text, ALTER r TYPE text",
                "ALTER TABLE keyless ALTER c TYPE text, ALTER s TYPE text");

        Snapshot mirror = rig.settled();
        assertAll(
                () -> assertWithheld(mirror, "by_card", "c", deletes),
                () -> assertWithheld(mirror, "t", "early", Filter.TRUE),
                () -> assertWithheld(mirror, "t", "late", Filter.TRUE),
                () -> assertWithheld(mirror, "keyless", "c", Filter.TRUE));
        assertThat(texts(mirror, "t", "late", later)).contains("{(2)}");
        assertThat(texts(mirror, "t", "s", Filter.TRUE)).containsOnly("(1)");
        assertThat(texts(mirror, "t", "k", Filter.TRUE)).containsOnly("(other)");
        assertThat(texts(mirror, "t", "r", Filter.TRUE)).containsOnly("(1,2)");
        assertThat(texts(mirror, "keyless", "s", Filter.TRUE)).containsOnly("(1)");
    }

    @Test
    void anUninstallWithholdsOnlyWhatAnEarlierReleaseWrote() throws IOException {
        rig.sql(TYPES + "CREATE TABLE watched (id int PRIMARY KEY, c card); INSERT INTO watched VALUES (1, '(1)')");
        rig.start();
        rig.settled();
        reinstall();
        assertThat(texts(rig.settled(), "watched", "c", Filter.TRUE)).containsOnly("(1)");

        describeAsEarlierRelease();
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, c card, r numrange); INSERT INTO t VALUES (1, '(1)', '(1,2)')");
        rig.settled();
        reinstall();

        Snapshot mirror = rig.settled();
        assertWithheld(mirror, "t", "c", Filter.TRUE);
        assertThat(texts(mirror, "t", "r", Filter.TRUE)).containsOnly("(1,2)");
    }

    private void describeAsEarlierRelease() {
        rig.sql("""
                DO $$ BEGIN
                  EXECUTE replace(pg_get_functiondef('%s.describe_column'::regproc), 'dropped_fields_before', 'unknown_then');
                END $$""".formatted(schema()));
    }

    private void reinstall() throws IOException {
        long history = rig.history();
        rig.stopCapture();
        try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
            Installation.uninstall(link, _ -> {});
        }
        rig.start();
        Eventually.until("all is copied again", () -> rig.history() != history);
    }

    private String schema() {
        return SourceDatabase.of(rig.config()).name();
    }

    private static Filter after(Snapshot mirror) {
        return Filter.above(
                ChangeColumns.POSITION.id(), new Value.OfLong(mirror.position().value()), false);
    }

    private static void assertWithheld(Snapshot mirror, String table, String column, Filter filter) {
        assertThatThrownBy(() -> texts(mirror, table, column, filter), "%s.%s", table, column)
                .hasMessageContaining("may have a dropped field");
    }

    private static List<String> texts(Snapshot mirror, String table, String column, Filter filter) {
        return FeedReplay.texts(mirror, MirrorRig.table(mirror, table), column, filter);
    }
}
