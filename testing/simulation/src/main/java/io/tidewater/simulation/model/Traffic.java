package io.tidewater.simulation.model;

import static java.util.Objects.requireNonNull;

import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/** Interleaved transactions, small and giant, with every form of DDL, truncation, key changes and rollbacks. */
public final class Traffic {
    private static final int MOST_TABLES = 4;
    private static final int MOST_OPEN = 3;
    private static final List<ColumnType> SHARED_TYPES = List.of(
            ColumnType.of(ColumnType.Kind.INTEGER),
            ColumnType.of(ColumnType.Kind.INTEGER),
            ColumnType.of(ColumnType.Kind.BIGINT),
            ColumnType.numeric(18, 2),
            ColumnType.of(ColumnType.Kind.TEXT));

    /** An open transaction with its locks. */
    private static final class Session {
        final Source.Transaction transaction;
        final Set<List<Object>> keys = new HashSet<>();
        final Set<Integer> usedTables = new HashSet<>();
        final Set<Integer> ownedTables = new HashSet<>();
        TreePMap<Integer, Table> view = TreePMap.empty();
        int stepsLeft;

        Session(Source.Transaction transaction, int steps) {
            this.transaction = transaction;
            this.stepsLeft = steps;
        }
    }

    private final Source source;
    private final RandomGenerator random;
    private final RandomValues values;
    private final List<Session> open = new ArrayList<>();
    private final Map<Integer, List<Row>> written = new HashMap<>();
    private final int idsAfter;
    private final boolean isShard;
    private int lastId;

    public Traffic(Source source, RandomGenerator random) {
        this(source, random, 0, false);
    }

    /** @param idsAfter is added to the id of each table
     * @param isShard whether to draw names and types from so few that other shards often have the same, and swap or reuse them
     */
    public Traffic(Source source, RandomGenerator random, int idsAfter, boolean isShard) {
        this.isShard = isShard;
        this.idsAfter = idsAfter;
        this.source = source;
        this.random = random;
        this.values = new RandomValues(random);
    }

    /** Takes one transaction a little further, which for most is to their end. */
    public void step() {
        if (open.isEmpty() || (open.size() < MOST_OPEN && random.nextInt(3) > 0)) {
            open.add(new Session(
                    source.begin(), random.nextInt(12) == 0 ? random.nextInt(20, 60) : random.nextInt(1, 5)));
        }
        Session session = random.nextBoolean() ? open.getLast() : values.pick(open);
        session.view = session.transaction.view();
        for (int steps = random.nextInt(1, 12); steps > 0 && session.stepsLeft > 0; steps--, session.stepsLeft--) {
            act(session);
        }
        if (session.stepsLeft == 0) {
            end(session, random.nextInt(8) > 0);
        }
    }

    public void commitAll() {
        List.copyOf(open).forEach(session -> end(session, true));
    }

    private void end(Session session, boolean commit) {
        open.remove(session);
        if (commit) {
            session.transaction.commit(random.nextInt(10) == 0 ? random.nextInt(2, 50) : 1);
        } else {
            session.transaction.rollBack();
            // Their keys may be of a wider type than the table has now.
            written.keySet().removeAll(session.ownedTables);
        }
    }

    private void act(Session session) {
        if (session.view.isEmpty()
                || (session.view.size() < MOST_TABLES && random.nextInt(15 * session.view.size()) == 0)) {
            run(session, new Statement.Define(newTable()));
            return;
        }
        TableSchema table = values.pick(List.copyOf(session.view.values())).schema();
        int choice = random.nextInt(isShard ? 150 : 300);
        if (choice >= 12) {
            if (others(session).noneMatch(other -> other.ownedTables.contains(table.id()))) {
                write(session, table);
            }
        } else if (others(session).noneMatch(other -> other.usedTables.contains(table.id()))) {
            run(
                    session,
                    choice == 0
                            ? new Statement.Drop(table)
                            : choice < 3 ? new Statement.Truncate(table) : new Statement.Define(altered(table)));
        }
    }

    private void write(Session session, TableSchema table) {
        List<Row> known = written.computeIfAbsent(table.id(), _ -> new ArrayList<>());
        Row row =
                Row.of(table, table.columns().stream().map(values::valueOrNull).toList());
        if (!known.isEmpty() && random.nextInt(3) > 0) {
            // A key that has been used, lately or ever, or else its neighbour.
            Row earlier = known.get(
                    random.nextBoolean()
                            ? random.nextInt(known.size())
                            : Math.max(0, known.size() - 1 - random.nextInt(5)));
            for (Column column : table.keyColumns()) {
                row = row.with(column.id(), earlier.under(List.of(column)).getFirst());
            }
        }
        Column last = table.keyColumns().getLast();
        int action = random.nextInt(10);
        for (int count = random.nextInt(4) == 0 ? random.nextInt(2, 8) : 1; count > 0; count--) {
            Row next = row.with(
                    last.id(), row.under(List.of(last)).getFirst().map(value -> values.successor(value, last.type())));
            if (lock(session, table, row)) {
                if (!exists(session, table, row)) {
                    run(session, new Statement.Write(table, Operation.INSERT, row));
                    known.add(row);
                } else if (action < 6) {
                    run(session, new Statement.Write(table, Operation.UPDATE, row));
                } else {
                    run(session, new Statement.Write(table, Operation.DELETE, row));
                    if (action == 6 && lock(session, table, next) && !exists(session, table, next)) {
                        // A change of key.
                        run(session, new Statement.Write(table, Operation.INSERT, next));
                    }
                }
            }
            row = next;
        }
    }

    private static boolean exists(Session session, TableSchema table, Row row) {
        return requireNonNull(session.view.get(table.id())).rows().containsKey(row.key(table));
    }

    private boolean lock(Session session, TableSchema table, Row row) {
        List<Object> key = List.of(table.id(), row.key(table));
        if (others(session).anyMatch(other -> other.keys.contains(key))) {
            return false;
        }
        session.keys.add(key);
        return true;
    }

    private Stream<Session> others(Session session) {
        return open.stream().filter(other -> !other.equals(session));
    }

    private void run(Session session, Statement statement) {
        session.usedTables.add(statement.table().id());
        if (!(statement instanceof Statement.Write)) {
            session.ownedTables.add(statement.table().id());
        }
        session.transaction.run(statement);
        session.view = statement.runOn(session.view, 0, 0);
    }

    private String tableName() {
        Set<String> taken = Stream.concat(
                        Stream.of(source.tables()), open.stream().map(it -> it.transaction.view()))
                .flatMap(tables -> tables.values().stream())
                .map(table -> table.schema().name())
                .collect(Collectors.toSet());
        return name("t", taken);
    }

    private String columnName(List<Column> columns) {
        return name("c", columns.stream().map(Column::name).collect(Collectors.toSet()));
    }

    private String name(String prefix, Set<String> taken) {
        return isShard
                ? IntStream.iterate(random.nextInt(2), i -> i + 1)
                        .mapToObj(i -> prefix + i)
                        .filter(it -> !taken.contains(it))
                        .findFirst()
                        .orElseThrow()
                : prefix + lastId;
    }

    private ColumnType columnType() {
        return isShard ? values.pick(SHARED_TYPES) : values.type();
    }

    private TableSchema newTableOfShard() {
        List<Column> columns = new ArrayList<>(List.of(
                new Column(++lastId, "key", random.nextInt(8) == 0 ? columnType() : SHARED_TYPES.getFirst(), false)));
        for (int others = random.nextInt(1, 4); others > 0; others--) {
            columns.add(new Column(++lastId, columnName(columns), columnType(), random.nextBoolean()));
        }
        return new TableSchema(
                idsAfter + ++lastId,
                1,
                "public",
                tableName(),
                columns,
                List.of(columns.getFirst().id()));
    }

    private TableSchema newTable() {
        if (isShard) {
            return newTableOfShard();
        }
        List<Column> columns = new ArrayList<>();
        for (int keys = random.nextInt(1, 4); keys > 0; keys--) {
            columns.add(new Column(++lastId, "c" + lastId, values.keyType(), false));
        }
        List<Integer> key = columns.stream().map(Column::id).toList();
        for (int others = random.nextInt(4); others > 0; others--) {
            columns.add(new Column(++lastId, "c" + lastId, values.type(), random.nextInt(4) > 0));
        }
        Collections.shuffle(columns, random);
        return new TableSchema(idsAfter + ++lastId, 1, "public", "t" + lastId, columns, key);
    }

    private TableSchema altered(TableSchema table) {
        List<Column> columns = new ArrayList<>(table.columns());
        String name = table.name();
        int index = random.nextInt(columns.size());
        Column old = columns.get(index);
        switch (random.nextInt(6)) {
            case 0 -> {
                lastId++;
                name = tableName();
            }
            case 1 -> {
                lastId++;
                columns.set(
                        index,
                        new Column(old.id(), columnName(columns), old.type(), old.nullable(), old.initialDefault()));
            }
            case 2 ->
                columns.removeIf(column ->
                        column.id() == old.id() && !table.keyColumnIds().contains(old.id()));
            case 3 -> {
                ColumnType type = columnType();
                columns.add(new Column(
                        ++lastId,
                        columnName(columns),
                        type,
                        true,
                        random.nextBoolean() ? Optional.of(values.value(type)) : Optional.empty()));
            }
            default ->
                columns.set(
                        index,
                        new Column(
                                old.id(),
                                old.name(),
                                values.widened(old.type()),
                                old.nullable(),
                                old.initialDefault()));
        }
        return new TableSchema(table.id(), table.version() + 1, table.namespace(), name, columns, table.keyColumnIds());
    }
}
