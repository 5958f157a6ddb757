package io.tidewater.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.JavaProcess;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small requests that stand for much memory. The source runs in a process of its own, with a heap of 256 MB. */
@Slow
class SmallHeapTest {
    @Test
    void eachSucceedsOrIsRefusedAndTheNodeLives(@TempDir Path directory) throws Exception {
        ProcessBuilder builder = JavaProcess.of(SmallHeapTest.class, directory.toString());
        builder.command().add(1, "-XX:+ExitOnOutOfMemoryError");
        Process source = builder.start();
        try {
            String output = new String(source.getInputStream().readAllBytes(), UTF_8);
            assertThat(source.waitFor()).as(output).isZero();
        } finally {
            source.destroyForcibly();
        }
    }

    static void main(String[] arguments) {
        try (var source = new TestSource(Path.of(arguments[0]));
                Sql sql = source.connect()) {
            sql.run("CREATE TABLE wide (id int PRIMARY KEY, %s)".formatted(joined(1000, "a%d int"::formatted, ",")));
            manyStars(sql);
            manyPrepared(sql);
            aPoolWithTheSameStatements(source, sql);
            manyAlters(sql);
            longKeyMoves(sql);
            manyLargeTables(sql);
        } catch (SQLException | RuntimeException | AssertionError e) {
            System.out.println(e);
            System.exit(1);
        }
        System.exit(0);
    }

    private static void manyStars(Sql sql) {
        assertThat(sql.outcome("SELECT %s FROM wide".formatted(String.join(",", Collections.nCopies(20_000, "*")))))
                .isEqualTo("!54011");
    }

    private static void manyPrepared(Sql sql) throws SQLException {
        assertThat(IntStream.range(0, 5000)
                        .mapToObj(number -> sql.outcome("PREPARE p%d AS SELECT * FROM wide".formatted(number)))
                        .filter(outcome -> outcome.startsWith("!"))
                        .findFirst())
                .contains("!53200");
        sql.run("DEALLOCATE ALL");
    }

    /** Their plans would take 100 MB if each connection had its own. */
    private static void aPoolWithTheSameStatements(TestSource source, Sql first) throws SQLException {
        first.run("CREATE TABLE lines (id int PRIMARY KEY, n int)");
        List<Sql> pool = new ArrayList<>();
        for (int member = 0; member < 80; member++) {
            pool.add(source.connect());
            for (int rows = 100; rows < 130; rows++) {
                pool.getLast()
                        .run("PREPARE p%d AS INSERT INTO lines VALUES %s"
                                .formatted(rows, joined(rows, row -> "($1 + %d, 0)".formatted(row), ",")));
            }
        }
        String named = "INSERT INTO lines VALUES (?, 1)";
        for (int id = 0; id < 10; id++) {
            first.run(named, id);
        }
        // These push its plan out of the cache.
        for (int other = 0; other < 400; other++) {
            String wordy = "SELECT n /* %s */ FROM lines WHERE id = ? AND n = %d".formatted("x".repeat(15_000), other);
            for (int use = 0; use < 4; use++) {
                first.run(wordy, 0);
            }
        }
        System.gc();
        first.run(named, 10);
        assertThat(first.run("SELECT n FROM lines WHERE id = 10")).containsExactly("1");
        for (Sql member : pool) {
            member.close();
        }
    }

    private static void manyAlters(Sql sql) throws SQLException {
        assertThat(sql.outcome("BEGIN;" + joined(200, "ALTER TABLE wide ADD b%d int"::formatted, ";")))
                .isEqualTo("!53200");
        sql.run("ROLLBACK");
        sql.run("BEGIN; %s; COMMIT".formatted(joined(60, "ALTER TABLE wide ADD b%d int"::formatted, ";")));
        sql.run("ALTER TABLE wide " + joined(500, "ADD c%d int"::formatted, ","));
    }

    private static void longKeyMoves(Sql sql) throws SQLException {
        sql.run("CREATE TABLE moved (id int, name text DEFAULT '%s', PRIMARY KEY (id, name))"
                .formatted("x".repeat(8000)));
        sql.run("INSERT INTO moved VALUES " + joined(4000, "(%d)"::formatted, ","));
        for (int round = 0; round < 4; round++) {
            assertThat(sql.outcome("UPDATE moved SET id = id + 100000")).isEqualTo("4000");
        }
    }

    private static void manyLargeTables(Sql sql) throws SQLException {
        String columns = joined(100, column -> "a%d text DEFAULT '%s'".formatted(column, "x".repeat(8000)), ",");
        IntFunction<String> create =
                table -> sql.outcome("CREATE TABLE t%d (id int PRIMARY KEY, %s)".formatted(table, columns));
        int refused = IntStream.range(0, 400)
                .filter(table -> create.apply(table).equals("!53200"))
                .findFirst()
                .orElseThrow();
        sql.run("DROP TABLE t0");
        assertThat(create.apply(refused)).isEqualTo("0");
    }

    private static String joined(int count, IntFunction<String> item, String separator) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
    }
}
