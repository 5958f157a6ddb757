package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The log of a database that does not have UTF-8. */
@Slow
class EncodingsTest extends OnEachVersion {
    /** Each word has characters of every length that its encoding knows. */
    @ParameterizedTest
    @CsvSource({
        "SQL_ASCII, é€😀, \\xe9, 10GB",
        "WIN1252, é€, \\x81, 64kB",
        "EUC_JP, ｱ亜丂, \\xa9\\xa1, 10GB",
        "EUC_TW, 中乂, \\xfe\\xfe, 64kB"
    })
    void textArrivesInUtf8AndAMessageWithoutThatFormIsPassedOver(
            String encoding, String word, String unconvertible, String catchUpBacklog, @TempDir Path folder)
            throws Exception {
        try (var legacy = new MirrorRig(postgres, folder, "ENCODING " + encoding + " TEMPLATE template0")) {
            legacy.sql("""
                    CREATE TYPE e AS ENUM ('#');
                    CREATE TABLE t ("a#" text PRIMARY KEY, e e DEFAULT '#', j jsonb DEFAULT '"#"', b bytea DEFAULT '\\x81', n int);
                    CREATE TABLE keyless (s text); INSERT INTO keyless VALUES ('#')""".replace("#", word));
            legacy.set("source.catch_up_backlog", catchUpBacklog);
            legacy.start();
            List<TableSchema> tables = legacy.settled().tables();
            legacy.stopCapture();
            String message = "SELECT pg_logical_emit_message(%%b, E'%s', '')".formatted(unconvertible);
            legacy.sql(
                    message.formatted(false),
                    "INSERT INTO t SELECT g || '#' || g FROM generate_series(1, 5000) g; ".replace("#", word)
                            + message.formatted(true),
                    "UPDATE t SET \"a#\" = '#', n = 1 WHERE \"a#\" = '1#1'; DELETE FROM t WHERE \"a#\" = '2#2'"
                            .replace("#", word),
                    "UPDATE keyless SET s = repeat(s || 'x', 20000); " + message.formatted(true));
            legacy.startCapture();

            assertThat(legacy.assertMirrored().tables())
                    .as("nothing was copied again")
                    .isEqualTo(tables);
            assertThat(legacy.report().gauge("failed_catch_ups_total").orElseThrow())
                    .isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"EUC_JP, \\xad\\xe2, \\x8f\\xa2\\xf1", "EUC_TW, \\xc4\\xa1, \\x8e\\xa1\\xc4\\xa1"})
    void theSecondCodeOfACharacterClosesItsTableUntilItIsCorrected(
            String encoding, String first, String second, @TempDir Path folder) throws Exception {
        try (var legacy = new MirrorRig(postgres, folder, "ENCODING " + encoding + " TEMPLATE template0")) {
            legacy.sql(
                    "CREATE TABLE t (id int, s text, n numeric, j jsonb); INSERT INTO t VALUES (1, E'%s', 1.5, '[]'), (2, NULL, NULL, NULL)"
                            .formatted(first));
            legacy.start();
            legacy.assertMirrored();

            legacy.sql("INSERT INTO t VALUES (3, E'%s')".formatted(second));

            legacy.awaitProblem("public.t holds text that cannot be converted to UTF-8 and back");
            legacy.sql("CREATE TABLE other AS SELECT 1 AS id");
            legacy.caughtUp();
            Snapshot mirror = legacy.published();
            assertThat(MirrorRig.isReadable(mirror, MirrorRig.table(mirror, "t")))
                    .isFalse();

            legacy.sql("UPDATE t SET s = convert_from(convert_to(s, 'UTF8'), 'UTF8')");
            legacy.assertMirrored();
        }
    }

    @Test
    void theDeleteOfAKeysSecondCodeSparesTheRowWithItsFirst(@TempDir Path folder) throws Exception {
        try (var japanese = new MirrorRig(postgres, folder, "ENCODING EUC_JP TEMPLATE template0")) {
            japanese.sql("CREATE TABLE t (code text PRIMARY KEY, stock int)");
            japanese.start();

            japanese.sql(
                    "INSERT INTO t VALUES (E'\\xad\\xe2', 10), (E'\\x8f\\xa2\\xf1', 20)",
                    "DELETE FROM t WHERE stock = 20");

            assertThat(japanese.contents().get("t")).containsExactly("№|10");
        }
    }

    @Test
    void theAuditClosesATableThatHasStoredASecondCodeAsItsFirst(@TempDir Path folder) throws Exception {
        try (var japanese = new MirrorRig(postgres, folder, "ENCODING EUC_JP TEMPLATE template0")) {
            storeSecondCodeAsFirst(japanese);
            japanese.set("source.audit_period", "2s");

            japanese.startCapture();

            japanese.awaitProblem("public.t holds text that cannot be converted to UTF-8 and back");
            japanese.sql("UPDATE t SET s = convert_from(convert_to(s, 'UTF8'), 'UTF8')");
            japanese.assertMirrored();
        }
    }

    @Test
    void aSecondCodeThatIsStoredAsItsFirstIsNeverServed(@TempDir Path folder) throws Exception {
        try (var japanese = new MirrorRig(postgres, folder, "ENCODING EUC_JP TEMPLATE template0")) {
            japanese.sql("CREATE TABLE sound AS SELECT '№'::text AS s");
            storeSecondCodeAsFirst(japanese);
            int sound = MirrorRig.table(japanese.published(), "sound").id();
            japanese.editStoredCatalog(old -> old.withObjectProperty("database").remove("twins.refused"));

            japanese.startCapture();

            japanese.caughtUp();
            Snapshot mirror = japanese.published();
            assertThat(MirrorRig.isReadable(mirror, MirrorRig.table(mirror, "t")))
                    .as("the table is served")
                    .isFalse();
            japanese.awaitProblem("public.t holds text that cannot be converted to UTF-8 and back");
            japanese.sql("UPDATE t SET s = convert_from(convert_to(s, 'UTF8'), 'UTF8')");
            assertThat(MirrorRig.table(japanese.assertMirrored(), "sound").id())
                    .as("compared, and not copied")
                    .isEqualTo(sound);
        }
    }

    /** As 0.5.1 did. It leaves capture stopped. */
    private static void storeSecondCodeAsFirst(MirrorRig japanese) throws IOException {
        japanese.sql("CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t VALUES (1, '№'), (2, '№')");
        japanese.start();
        japanese.settled();
        japanese.stopCapture();
        japanese.unpublished("UPDATE t SET s = E'\\x8f\\xa2\\xf1' WHERE id = 2");
        japanese.expectRepairs();
    }

    @Test
    void aSettingWithoutAFormInUtf8StopsNothing(@TempDir Path folder) throws Exception {
        try (var legacy = new MirrorRig(postgres, folder, "ENCODING SQL_ASCII TEMPLATE template0")) {
            legacy.sql(
                    "CREATE TABLE t AS SELECT 1 AS id; CREATE ROLE clerk",
                    "ALTER ROLE clerk IN DATABASE %s SET search_path = E's\\xfcd'"
                            .formatted(legacy.query("SELECT current_database()").getFirst()));

            legacy.start();

            legacy.assertMirrored();
        }
    }

    @Test
    void ddlWithTextThatHasNoFormInUtf8SucceedsAndClosesOnlyItsTable(@TempDir Path folder) throws Exception {
        try (var legacy = new MirrorRig(postgres, folder, "ENCODING SQL_ASCII TEMPLATE template0")) {
            legacy.sql("CREATE TABLE t AS SELECT 1 AS id; CREATE TABLE other (id int)");
            legacy.start();

            legacy.sql("ALTER TABLE t ADD city text DEFAULT E'M\\xfcnchen'", "INSERT INTO other VALUES (2)");

            legacy.caughtUp();
            Snapshot mirror = legacy.published();
            assertThat(mirror.tables())
                    .filteredOn(table -> MirrorRig.isReadable(mirror, table))
                    .map(TableSchema::name)
                    .containsExactly("other");
            assertThat(MirrorRig.rows(mirror, MirrorRig.table(mirror, "other"))).containsExactly("2");
        }
    }
}
