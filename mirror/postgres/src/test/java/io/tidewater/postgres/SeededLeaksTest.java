package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Installation;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random migrations copy and rename what is excluded, beside restarts, uninstalls and moves. Set {@code -Dseed} for others. */
@Slow
class SeededLeaksTest extends OnEachVersion {
    private static final String SECRET = "hunter2";
    private static final List<String> TABLES = List.of("keys", "users", "log", "plain", "spare", "other");
    private static final List<String> COLUMNS = List.of("a", "password", "b", "c");

    /** None writes a value into a column that was there before. T and U are tables, and C and D columns. */
    private static final List<String> MIGRATIONS = List.of(
            "CREATE TABLE T AS TABLE U",
            "DROP TABLE T; CREATE TABLE T AS TABLE U",
            "CREATE TABLE fresh (LIKE T INCLUDING ALL); INSERT INTO fresh TABLE T; DROP TABLE T; ALTER TABLE fresh RENAME TO T",
            "ALTER TABLE T RENAME TO U",
            "ALTER TABLE T RENAME TO aside; ALTER TABLE U RENAME TO T; ALTER TABLE aside RENAME TO U",
            "ALTER TABLE T RENAME C TO D",
            "ALTER TABLE T RENAME C TO aside; ALTER TABLE T RENAME D TO C; ALTER TABLE T RENAME aside TO D",
            "ALTER TABLE T ADD C text; UPDATE T SET C = D",
            "ALTER TABLE T ADD C text GENERATED ALWAYS AS (D) STORED; ALTER TABLE T ALTER C DROP EXPRESSION",
            "ALTER TABLE T DROP C",
            "ALTER TABLE T ALTER C TYPE text USING D || ''",
            "ALTER TABLE T ATTACH PARTITION U DEFAULT",
            "ALTER TABLE T DETACH PARTITION U");

    @Test
    void noMigrationPublishesAnExcludedValue() throws IOException, SQLException {
        long first = Long.getLong("seed", version);
        var random = new Random(first);
        rig.sql("""
                CREATE TABLE keys AS SELECT 1 AS id, '#' AS a, '#' AS password; CREATE TABLE users AS SELECT 2 AS id, '' AS a, '#' AS password;
                CREATE TABLE plain AS SELECT 3 AS id, '' AS a, '' AS password; CREATE TABLE log (LIKE plain) PARTITION BY LIST (id);
                CREATE TABLE untouched AS SELECT 4 AS id, 'shown' AS note""".replace("#", SECRET));
        rig.set("source.exclude_tables", "keys");
        rig.set("source.exclude_columns", "users.password");
        rig.start();
        var story = new StringBuilder("seed " + first);
        for (int round = 0; round < 4; round++) {
            rig.settled();
            int event = random.nextInt(5);
            story.append("\nevent ").append(event);
            if (event > 0) {
                rig.stopCapture();
            }
            if (event == 2) {
                try (SourceConnection link = SourceDatabase.of(rig.config()).connect()) {
                    Installation.uninstall(link, _ -> {});
                }
            }
            // No trigger sees what an uninstalled database rewrites or attaches.
            IntStream.range(0, 25).forEach(_ -> migrate(random, event == 2 ? 10 : MIGRATIONS.size(), story));
            if (event >= 3) {
                rig.reloadFromDump();
            }
            if (event > 0) {
                rig.install();
                rig.startCapture();
                Eventually.until("capture serves", () -> rig.report().serving());
            }
            assertThat(rig.contents()).as("%s", story).containsEntry("untouched", List.of("4|shown"));
            assertThat(rig.contents().toString()).as("%s", story).doesNotContain(SECRET);
        }
    }

    private void migrate(Random random, int kinds, StringBuilder story) {
        String sql = MIGRATIONS.get(random.nextInt(kinds));
        for (String place : List.of("T", "U", "C", "D")) {
            List<String> names = place.compareTo("T") >= 0 ? TABLES : COLUMNS;
            sql = sql.replaceAll("\\b" + place + "\\b", names.get(random.nextInt(names.size())));
        }
        try {
            rig.sql(sql);
            story.append("\n").append(sql);
        } catch (DatabaseException e) {
            // Most name what is absent, or what is there already. None may fail in Tidewater's functions.
            assertThat(String.valueOf(e.getCause())).as("%s\n%s", story, sql).doesNotContain("tidewater_");
        }
    }
}
