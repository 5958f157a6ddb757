package io.tidewater.postgres;

import io.tidewater.testkit.ResultRows;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Draws statements of DDL and writes that have a fair chance with the tables that a session sees. */
final class RandomMigrations {
    static final String TYPES = """
            CREATE TYPE mood AS ENUM ('a', 'b', 'c'); CREATE TYPE size AS (w int);
            CREATE FUNCTION mood(int) RETURNS mood LANGUAGE sql AS 'SELECT (enum_range(NULL::mood))[$1 % 3 + 1]';
            CREATE FUNCTION body(int) RETURNS text LANGUAGE sql
              AS $$ SELECT string_agg(md5($1 || '.' || i), '') FROM generate_series(1, 80) i WHERE $1 % 40 = 0 $$""";

    private static final String TABLES =
            "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p') AND ";
    private static final String PLAIN_ROOT = "NOT relispartition";
    private static final String PARENT = "relkind = 'p'";
    private static final int SLICES = 4;
    private static final int USUAL_TABLES = 8;

    private interface Draw {
        String statement() throws SQLException;
    }

    private record Kind(int weight, Draw draw) {}

    private final Random random;
    private Connection session;
    private int names;

    RandomMigrations(Random random) {
        this.random = random;
    }

    String next(Connection next) throws SQLException {
        session = next;
        int tables = list(TABLES + "true").size();
        List<Kind> kinds = List.of(
                new Kind(tables < USUAL_TABLES ? 20 : 0, this::create),
                new Kind(2, () -> "CREATE TABLE %s (LIKE %s INCLUDING ALL)".formatted(name(), any())),
                new Kind(1, () -> "CREATE TABLE %s AS TABLE %s".formatted(name(), any())),
                new Kind(
                        10,
                        () -> "CREATE TABLE %s PARTITION OF %s %s%s"
                                .formatted(name(), table(PARENT), bounds(random.nextInt(SLICES)), partitioned(15))),
                new Kind(30, this::attach),
                new Kind(8, this::detach),
                new Kind(Math.max(1, tables - 5), () -> "DROP TABLE " + any()),
                new Kind(3, () -> "ALTER TABLE %s RENAME TO %s".formatted(any(), name())),
                new Kind(5, () -> "TRUNCATE " + any()),
                new Kind(12, this::changeKey),
                new Kind(20, this::changeColumns),
                new Kind(6, this::changeType),
                new Kind(
                        4,
                        () -> "ALTER TABLE %s %s"
                                .formatted(
                                        any(),
                                        oneOf(
                                                "REPLICA IDENTITY FULL",
                                                "REPLICA IDENTITY DEFAULT",
                                                "REPLICA IDENTITY NOTHING",
                                                "ALTER v SET STATISTICS 200",
                                                "SET (fillfactor = 50)",
                                                "SET UNLOGGED"))),
                new Kind(4, () -> "ALTER TABLE %s SET LOGGED".formatted(table("relpersistence = 'u'"))),
                new Kind(25, () -> insert(any(), oneOf(5, 30, 400))),
                new Kind(
                        10,
                        () -> "UPDATE %s SET %s WHERE id %% 3 = %d"
                                .formatted(
                                        any(),
                                        oneOf("v = v + 1", "id = id # 1", "body = body(id + 1)", "m = mood(id + 1)"),
                                        random.nextInt(3))),
                new Kind(4, () -> "DELETE FROM %s WHERE id %% 3 = %d".formatted(any(), random.nextInt(3))));
        int ticket = random.nextInt(kinds.stream().mapToInt(Kind::weight).sum());
        for (Kind kind : kinds) {
            ticket -= kind.weight();
            if (ticket < 0) {
                return kind.draw().statement();
            }
        }
        throw new AssertionError();
    }

    /** For each table and partition, so that one whose changes are ignored shows. */
    List<String> writesToAll(Connection next) throws SQLException {
        session = next;
        List<String> writes = new ArrayList<>();
        for (String table : list(TABLES + "relkind = 'r'")) {
            writes.add(insert(table, 3));
            writes.add("UPDATE %s SET v = v + 1 WHERE id %% 10 = %d".formatted(table, random.nextInt(10)));
        }
        return writes;
    }

    private String create() {
        List<String> columns = new ArrayList<>(List.of("id int NOT NULL", "v int", "body text", "m mood"));
        Collections.shuffle(columns, random);
        return "CREATE TABLE %s (%s%s)%s"
                .formatted(name(), String.join(", ", columns), chance(70) ? ", PRIMARY KEY (id)" : "", partitioned(35));
    }

    private String attach() throws SQLException {
        String table = table(PLAIN_ROOT);
        return "ALTER TABLE %s ATTACH PARTITION %s %s".formatted(table(PARENT), table, bounds(sliceOf(table)));
    }

    private String detach() throws SQLException {
        String table = table("relispartition");
        return "ALTER TABLE %s DETACH PARTITION %s"
                .formatted(
                        pick("SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = to_regclass('%s')"
                                .formatted(table)),
                        table);
    }

    private String changeKey() throws SQLException {
        String table = table(PLAIN_ROOT);
        return oneOf(
                        "ALTER TABLE # DROP CONSTRAINT @",
                        "ALTER TABLE # DROP CONSTRAINT @",
                        "ALTER TABLE # ADD PRIMARY KEY (id)",
                        "ALTER TABLE # ADD PRIMARY KEY (id)",
                        "ALTER TABLE # ADD PRIMARY KEY (id, m)",
                        "ALTER TABLE # DROP CONSTRAINT @; ALTER TABLE # ADD PRIMARY KEY (id)",
                        "CLUSTER # USING @")
                .replace("#", table)
                .replace(
                        "@",
                        pick("SELECT conname FROM pg_constraint WHERE contype = 'p' AND conrelid = to_regclass('%s')"
                                .formatted(table)));
    }

    private String changeColumns() throws SQLException {
        return "ALTER TABLE # %s"
                .formatted(oneOf(
                        "ADD x "
                                + oneOf(
                                        "int DEFAULT 7",
                                        "int",
                                        "int DEFAULT random() * 9",
                                        "mood[] DEFAULT ARRAY[mood(0)]",
                                        "size DEFAULT json_populate_record(NULL::size, '{\"w\": 1}')"),
                        "DROP x",
                        "DROP x",
                        "DROP x",
                        "DROP v, ADD v int DEFAULT 3",
                        "RENAME v TO y; ALTER TABLE # RENAME x TO v; ALTER TABLE # RENAME y TO x",
                        "ALTER v TYPE " + oneOf("int", "int", "bigint"),
                        "ALTER v TYPE int USING v + 1",
                        "ALTER body TYPE " + oneOf("text", "text", "varchar(3000)", "text USING upper(body)")))
                .replace("#", table(PLAIN_ROOT));
    }

    private String changeType() throws SQLException {
        String label = pick("SELECT enumlabel FROM pg_enum");
        return oneOf(
                "ALTER TYPE mood RENAME VALUE '%s' TO '%s'".formatted(label, name()),
                "ALTER TYPE mood RENAME VALUE '%s' TO '%s'".formatted(label, oneOf("a", "b", "c")),
                "ALTER TYPE mood ADD VALUE '%s'".formatted(oneOf("a", name())),
                oneOf("ALTER TYPE size ADD ATTRIBUTE h int", "ALTER TYPE size DROP ATTRIBUTE h"));
    }

    private String insert(String table, int rows) throws SQLException {
        return "INSERT INTO %s (id, v, body, m) SELECT %d + (g * 7 + %d) %% 1000, g %% 3, body(g), mood(g) FROM generate_series(1, %d) g ON CONFLICT DO NOTHING"
                .formatted(table, sliceOf(table) * 1000, random.nextInt(1000), rows);
    }

    /** Ids come in slices of a thousand. Most tables keep to one, so that they can be attached. */
    private int sliceOf(String table) throws SQLException {
        return Integer.parseInt(
                list("""
                SELECT coalesce(min(id) / 1000, (SELECT substring(pg_get_expr(relpartbound, 0) FROM '[0-9]')::int
                  FROM pg_class WHERE oid = '%s'::regclass), %d) FROM ONLY %1$s""".formatted(table, random.nextInt(SLICES))).getFirst());
    }

    private String bounds(int slice) {
        return chance(15) ? "DEFAULT" : "FOR VALUES FROM (%d) TO (%d)".formatted(slice * 1000, slice * 1000 + 1000);
    }

    private String partitioned(int percent) {
        return chance(percent) ? " PARTITION BY RANGE (id)" : "";
    }

    private String name() {
        return "t" + ++names;
    }

    private String any() throws SQLException {
        return table("true");
    }

    private String table(String condition) throws SQLException {
        return pick(TABLES + condition);
    }

    private String pick(String query) throws SQLException {
        List<String> found = list(query);
        return found.isEmpty() ? "missing" : found.get(random.nextInt(found.size()));
    }

    private List<String> list(String query) throws SQLException {
        try (var statement = session.createStatement();
                ResultSet result = statement.executeQuery(query)) {
            return ResultRows.of(result).stream().sorted().toList();
        }
    }

    private boolean chance(int percent) {
        return random.nextInt(100) < percent;
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
