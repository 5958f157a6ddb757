package io.tidewater.postgres;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Random statements on a few new tables. Capture indexes a table or notes its large values only from its first need on, so
 * each round has tables of its own. The schema {@code staging} must be one that is not mirrored.
 */
final class RandomWork {
    private static final int PARTITIONS = 3;
    private static final int LARGE_VALUE = 2400;

    /** In the sender's memory. */
    private static final int ROW_OVERHEAD = 150;

    private record Table(String name, boolean keyed, boolean partitioned, boolean hasLargeValues) {
        String create(String as) {
            return "CREATE TABLE %s (part int, id int, n int, body text%s)"
                    .formatted(as, keyed ? ", PRIMARY KEY (part, id)" : "");
        }
    }

    private final Random random;
    private final int blockRows;
    private final int rowBytes;
    private final List<Table> tables = new ArrayList<>();
    private final Table notes;
    private final Table split;
    private int serial;

    /** @param blockRows how many rows of so many bytes make PostgreSQL stream a transaction */
    RandomWork(Random random, int round, int blockRows, int rowBytes) {
        this.random = random;
        this.blockRows = blockRows;
        this.rowBytes = rowBytes;
        this.notes = new Table("staging.notes" + round, false, false, random.nextBoolean());
        this.split = new Table("split" + round, random.nextBoolean(), true, random.nextInt(4) == 0);
        tables.add(new Table("keyed" + round, true, false, false));
        tables.add(new Table("bag" + round, false, false, false));
        tables.add(new Table("docs" + round, true, false, true));
        Collections.shuffle(tables, random);
        tables.subList(1 + random.nextInt(2), tables.size()).clear();
        tables.add(split);
    }

    List<String> setUp() {
        List<String> sql = new ArrayList<>(List.of(notes.create(notes.name()), storeApart(notes.name())));
        for (Table table : tables) {
            sql.add(table.create(table.name()) + (table.partitioned() ? " PARTITION BY LIST (part)" : ""));
            sql.add(storeApart(table.name()));
            for (int part = 0; table.partitioned() && part < PARTITIONS; part++) {
                sql.add(createPartition(part));
            }
            IntStream.range(0, PARTITIONS).forEach(part -> sql.add(insert(table, part, 20)));
        }
        return sql;
    }

    /** Enough rows to be streamed. Partition 0 is left to others, which can then truncate it meanwhile. */
    String bulk() {
        Table table = random.nextInt(5) == 0 ? notes : pick();
        int rows = rowsToStream(table);
        return switch (random.nextInt(8)) {
            case 0 -> change(table, rows);
            case 1, 2 ->
                update(table, "body = " + body(table), 1 + random.nextInt(PARTITIONS - 1), rows) + "; "
                        + insert(table, 1, rows);
            case 3 -> insert(table, 1, rows) + " ON CONFLICT DO NOTHING";
            default -> insert(table, 1 + random.nextInt(PARTITIONS - 1), rows);
        };
    }

    /** The same in every table, and such that none needs rows of the mirror. */
    String load() {
        return tables.stream()
                .map(table -> (table.keyed() ? update(table, "body = " + body(table), 2, 10) + "; " : "")
                        + insert(table, 1, rowsToStream(table)))
                .collect(Collectors.joining("; "));
    }

    private int rowsToStream(Table table) {
        return (blockRows + random.nextInt(blockRows)) * (rowBytes + ROW_OVERHEAD) / (bytesOf(table) + ROW_OVERHEAD);
    }

    String few() {
        Table table = pick();
        return random.nextInt(3) == 0 ? insert(table, random.nextInt(PARTITIONS), 3) : change(table, 3);
    }

    /** Changes that each need rows of the mirror, and so can hold their tables. */
    String lookUps() {
        return "TRUNCATE %s_0; %s; ".formatted(split.name(), insert(split, 0, 5))
                + tables.stream()
                        .map(table -> "%s; DELETE FROM %s WHERE part = 1 AND n = -1 AND id %% 2 = 0"
                                .formatted(update(table, "n = -1", 1, 4), table.name()))
                        .collect(Collectors.joining("; "));
    }

    String ddl() {
        String table = pick().name();
        int part = random.nextInt(PARTITIONS);
        String partition = split.name() + "_" + part;
        return switch (random.nextInt(10)) {
            case 0 -> "TRUNCATE " + table;
            case 1 -> "TRUNCATE " + partition;
            case 2 -> "ALTER TABLE %s ADD c%d int DEFAULT 1".formatted(table, ++serial);
            case 3 -> "ALTER TABLE %s ALTER n TYPE bigint USING n + 1".formatted(table);
            case 4 -> "DROP TABLE %s; %s".formatted(partition, createPartition(part));
            case 5 ->
                "ALTER TABLE %1$s DETACH PARTITION %2$s; ALTER TABLE %2$s RENAME TO %2$s_old; %3$s; INSERT INTO %1$s TABLE %2$s_old; DROP TABLE %2$s_old"
                        .formatted(split.name(), partition, createPartition(part));
            case 6 -> "CREATE TABLE %s_copy%d AS TABLE %1$s LIMIT %d".formatted(table, ++serial, blockRows);
            case 7 -> ddlElsewhere();
            case 8 -> "GRANT SELECT ON %s TO PUBLIC".formatted(table);
            default -> "ALTER TABLE %s REPLICA IDENTITY FULL".formatted(table);
        };
    }

    String ddlElsewhere() {
        return "CREATE SCHEMA %s_%d; CREATE TABLE %1$s_empty%2$d (id int PRIMARY KEY)"
                .formatted(split.name(), ++serial);
    }

    /** A table that is made outside the mirror, and then brought into it, perhaps as a partition. */
    record Arrival(String create, String publish, String write) {}

    Arrival arrival() {
        int part = PARTITIONS + ++serial;
        String name = "%s_new%d".formatted(split.name(), part);
        String create = "CREATE TABLE staging.%s (LIKE %s INCLUDING ALL)".formatted(name, split.name());
        String write = "INSERT INTO %s VALUES (" + part + ", 1, 0, 'new')";
        return random.nextBoolean()
                ? new Arrival(create, "ALTER TABLE staging.%s SET SCHEMA public".formatted(name), write.formatted(name))
                : new Arrival(
                        create,
                        "ALTER TABLE %s ATTACH PARTITION staging.%s FOR VALUES IN (%d)"
                                .formatted(split.name(), name, part),
                        write.formatted(split.name()));
    }

    /** It must be rolled back. */
    String dropAll() {
        return "DROP TABLE " + tables.stream().map(Table::name).collect(Collectors.joining(", "));
    }

    /** These go wrong if capture has wrong ids or large values of any rows. */
    List<String> probes() {
        return tables.stream()
                .map(table ->
                        "UPDATE %s SET n = n + 1 WHERE id %% 7 = 0 OR id < 200; DELETE FROM %1$s WHERE id %% 11 = 0"
                                .formatted(table.name()))
                .toList();
    }

    private String change(Table table, int rows) {
        int part = 1 + random.nextInt(PARTITIONS - 1);
        return switch (random.nextInt(4)) {
            case 0 -> "DELETE FROM %s WHERE %s".formatted(table.name(), some(table, part, rows));
            case 1 -> update(table, "body = " + body(table), part, rows);
            case 2 -> update(table, "id = -id", part, rows);
            default -> update(table, "n = n + 1", part, rows);
        };
    }

    private String update(Table table, String assignment, int part, int rows) {
        return "UPDATE %s SET %s WHERE %s".formatted(table.name(), assignment, some(table, part, rows));
    }

    private String some(Table table, int part, int rows) {
        return "part = %d AND id = ANY (ARRAY(SELECT id FROM %s WHERE part = %1$d ORDER BY id %s LIMIT %d FOR UPDATE SKIP LOCKED))"
                .formatted(part, table.name(), random.nextBoolean() ? "ASC" : "DESC", rows);
    }

    private String insert(Table table, int part, int rows) {
        int first = serial + 1;
        serial += rows;
        return "INSERT INTO %s SELECT %d, id, 0, %s FROM generate_series(%d, %d) id"
                .formatted(table.name(), part, body(table), first, first + rows - 1);
    }

    private String body(Table table) {
        return "rpad(id || '/%d', %d, 'x')".formatted(++serial, bytesOf(table));
    }

    private int bytesOf(Table table) {
        return table.hasLargeValues() ? LARGE_VALUE : rowBytes;
    }

    private String createPartition(int part) {
        return "CREATE TABLE %s_%d PARTITION OF %1$s FOR VALUES IN (%2$d)".formatted(split.name(), part);
    }

    private static String storeApart(String table) {
        return "ALTER TABLE %s ALTER body SET STORAGE EXTERNAL".formatted(table);
    }

    private Table pick() {
        return tables.get(random.nextInt(tables.size()));
    }
}
