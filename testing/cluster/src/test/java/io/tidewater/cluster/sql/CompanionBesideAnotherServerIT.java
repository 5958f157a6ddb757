package io.tidewater.cluster.sql;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Programs;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Corpus;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** The companion beside a source that has exclusions, text search files of its own, and reports another version of libc. */
class CompanionBesideAnotherServerIT {
    @TempDir
    static Path dir;

    @TempDir
    static Path installation;

    private static TestPostgres postgres;
    private static TestCluster cluster;

    @BeforeAll
    static void up() throws SQLException {
        Programs.run(List.of(
                "sh",
                "-c",
                "cp -rL --parents /usr/lib/postgresql/15 /usr/share/postgresql/15 $0 && chmod -R a+rX $0",
                installation.toString()));
        postgres = TestPostgres.start(installation.resolve("usr/lib/postgresql/15/bin"), "jit = off");
        Corpus.createDatabase(postgres, "shop", "en_US.UTF-8");
        try (Connection source = postgres.connect("shop")) {
            update(source, """
                    CREATE OR REPLACE FUNCTION pg_catalog.pg_database_collation_actual_version(oid) RETURNS text RETURN '2.17';
                    CREATE EXTENSION unaccent;
                    CREATE TABLE people (id int PRIMARY KEY, name text, pin text DEFAULT 'hush0'); INSERT INTO people VALUES (1, 'Ann', 'hush1');
                    CREATE TYPE grade AS ENUM ('hush2'); CREATE TABLE vault AS SELECT 'hush2'::grade AS g;
                    CREATE VIEW pins AS SELECT hashtext(pin) FROM people WHERE pin = 'hush1';
                    CREATE FUNCTION quoted() RETURNS text LANGUAGE sql AS 'SELECT pin FROM people';
                    CREATE FUNCTION bound() RETURNS text RETURN (SELECT g::text FROM vault WHERE g = 'hush2');
                    CREATE FUNCTION procedural() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'hush1'; END $$""");
        }
        cluster = TestCluster.ofPostgres(
                dir, postgres.url("shop"), "source.exclude_columns=people.pin", "source.exclude_tables=vault");
        cluster.awaitPostgres();
    }

    @AfterAll
    static void down() throws IOException {
        try (TestPostgres _ = postgres) {
            cluster.close();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "pin FROM people",
                "(p).pin FROM people p",
                "pin FROM \"people$changes\"",
                "count(*) FROM vault",
                "* FROM pins",
                "quoted()",
                "bound()",
                "procedural()",
                "enum_range(NULL::grade)"
            })
    void whatIsExcludedCannotBeRead(String rest) throws SQLException {
        try (Connection live = cluster.mirror("live")) {
            for (String start : List.of("SELECT hashtext('') AS h, ", "CREATE TEMP TABLE t AS SELECT ")) {
                assertThatThrownBy(() -> update(live, start + rest))
                        .hasMessageNotContaining("hush")
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                e -> assertThat(e.getSQLState()).matches("0A000|42..."));
            }
        }
    }

    @Test
    void aWholeRowLacksItsExcludedColumns() throws SQLException {
        try (Connection live = cluster.mirror("live")) {
            update(live, "CREATE TEMP TABLE t AS TABLE people");
            assertThat(rows(live, "TABLE t")).containsExactly("1|Ann");
            assertThat(rows(live, "SELECT jsonb_path_query_array(to_jsonb(p), '$.*') FROM people p"))
                    .containsExactly("[1, \"Ann\"]");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\uD8C0\uDC00", "\\xF1\\x80\\x80\\x80"})
    void copyBringsNoCharacterOnWhichTheTwoWereNotCompared(String stranger) throws IOException, SQLException {
        try (Connection live = cluster.mirror("live")) {
            update(live, "CREATE TEMP TABLE words (word text CHECK (true))");
            CopyManager copy = live.unwrap(PGConnection.class).getCopyAPI();
            copy.copyIn("COPY words FROM STDIN", new StringReader("B\né\na\n"));

            assertThatThrownBy(() -> copy.copyIn("COPY words FROM STDIN", new StringReader("c\n" + stranger + "\n")))
                    .hasMessageContaining("U+40000");
            assertThat(rows(live, "TABLE words ORDER BY 1")).containsExactly("a", "B", "é");

            // A plain table lies outside the companion until a statement needs it there.
            update(live, "CREATE TEMP TABLE plain (word text)");
            copy.copyIn("COPY plain FROM STDIN", new StringReader("B\né\na\n"));
            assertThat(rows(live, "TABLE plain ORDER BY 1")).containsExactly("a", "B", "é");
            copy.copyIn("COPY plain FROM STDIN", new StringReader(stranger + "\n"));
            for (String statement :
                    List.of("SELECT hashtext(upper(word)) FROM plain", "UPDATE plain SET word = upper(word)")) {
                assertThatThrownBy(() -> update(live, statement)).as(statement).hasMessageContaining("U+40000");
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            unaccent.rules | q k | SELECT unaccent('qé')
            english.stop   | cat | SELECT to_tsvector('english', 'cat')
            """)
    void anEditedFileClosesWhatReadsIt(String file, String line, String query) throws IOException, SQLException {
        try (Connection source = postgres.connect("shop");
                Connection live = cluster.mirror("live")) {
            assertThat(rows(live, query)).isEqualTo(rows(source, query));
            Path shared = Path.of(rows(source, "SELECT setting FROM pg_config WHERE name = 'SHAREDIR'")
                    .getFirst());
            assertThat(shared).startsWith(installation);

            Files.writeString(shared.resolve("tsearch_data", file), line + "\n", StandardOpenOption.APPEND);

            Eventually.until(
                    "it is refused",
                    () -> catchThrowable(() -> rows(live, query)) instanceof SQLException e
                            && e.getSQLState().equals("0A000"));
        }
    }
}
