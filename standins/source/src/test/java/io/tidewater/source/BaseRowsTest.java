package io.tidewater.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.source.storage.BaseRows;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source whose tables lie over base rows must answer as one that was loaded with them does. */
@Slow
class BaseRowsTest {
    private record Row(int a, String b) {}

    private static final List<Row> ROWS = IntStream.range(-6, 5)
            .boxed()
            .flatMap(a -> (a % 3 == 0 ? List.of("aa") : List.of("", "a", "b"))
                    .stream().map(b -> new Row(a, b)))
            .toList();

    /** Every table has the same rows. */
    private static final BaseRows BASE = new BaseRows() {
        @Override
        public String name() {
            return "test";
        }

        @Override
        public Optional<Rows> of(TableSchema table) {
            NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
            for (Row row : ROWS) {
                var a = new Value.OfLong(row.a());
                var b = new Value.OfBytes(row.b().getBytes(UTF_8));
                rows.put(
                        KeyEncoding.of(table).key(List.of(a, b)).bytes(),
                        new RowWriter()
                                .begin(4)
                                .add(a)
                                .add(b)
                                .addNull()
                                .addLong(7)
                                .toArray());
            }
            return Optional.of(new Listed(rows));
        }
    };

    private record Listed(NavigableMap<byte[], byte[]> rows) implements BaseRows.Rows {
        @Override
        public byte[] highestKey() {
            return rows.lastKey();
        }

        @Override
        public BaseRows.Cursor from(byte[] start) {
            Iterator<byte[]> keys = rows.tailMap(start).keySet().iterator();
            return new BaseRows.Cursor() {
                private byte[] key;

                @Override
                public boolean next() {
                    key = keys.hasNext() ? keys.next() : null;
                    return key != null;
                }

                @Override
                public byte[] key() {
                    return key;
                }

                @Override
                public byte[] row() {
                    return rows.get(key);
                }
            };
        }
    }

    @TempDir
    Path directory;

    @Test
    void randomStatementsGiveTheSameAnswers() throws SQLException {
        try (var based = new TestSource(directory.resolve("based"), 1, Map.of(), BASE);
                var loaded = new TestSource(directory.resolve("loaded"));
                Sql left = based.connect();
                Sql right = loaded.connect()) {
            for (int seed = 0; seed < 30; seed++) {
                for (String table : List.of("p", "q")) {
                    // A name gets base rows once, so each round takes new ones.
                    String create = "CREATE TABLE " + table + seed + " " + RandomSql.COLUMNS;
                    left.run(create);
                    right.run(create);
                    for (Row row : ROWS) {
                        right.run("INSERT INTO " + table + seed + " (a, b) VALUES (?, ?)", row.a(), row.b());
                    }
                }
                var statements = new RandomSql(seed);
                for (int i = 0; i < 60; i++) {
                    String sql = statements.next().replaceAll("\\b([pq])\\b", "$1" + seed);
                    assertThat(left.outcome(sql)).as("seed %d: %s", seed, sql).isEqualTo(right.outcome(sql));
                }
                left.run("COMMIT");
                right.run("COMMIT");
            }
            try (SourceSnapshot computed = SourceSnapshot.take(left.connection());
                    SourceSnapshot stored = SourceSnapshot.take(right.connection())) {
                assertThat(computed.digests()).isEqualTo(stored.digests());
            }
        }
    }

    @Test
    void deletesOutlastSweepsAndRestarts() throws SQLException {
        try (var source = new TestSource(directory, 1, Map.of(), BASE)) {
            try (Sql sql = source.connect()) {
                sql.run("CREATE TABLE p " + RandomSql.COLUMNS);
                sql.run("ALTER TABLE p ADD padding text");
                sql.run("DELETE FROM p WHERE a = -6");
                // Each of these transactions is large enough to go into the log in chunks.
                String large = "UPDATE p SET padding = '" + "x".repeat(1 << 20) + "' WHERE a > 1";
                sql.run("BEGIN; DELETE FROM p WHERE a = -5; " + large + "; COMMIT");
                sql.run("BEGIN; INSERT INTO p (a, b) VALUES (-6, 'aa'); DELETE FROM p WHERE a = -3; " + large
                        + "; ROLLBACK");
            }
            Eventually.until("all is swept", () -> source.gauge("source_sweeps_pending") == 0);
            source.stop(source.nodes().getFirst());
            source.start(source.nodes().getFirst());
            source.awaitLeader();
            try (Sql sql = source.connect()) {
                assertThat(sql.run("SELECT a FROM p WHERE a < -2 ORDER BY a, b"))
                        .containsExactly("-4", "-4", "-4", "-3");
                assertThat(sql.outcome("INSERT INTO p (a, b) VALUES (0, 'aa')")).contains("23505");
            }
        }
    }
}
