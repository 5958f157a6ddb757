package io.tidewater.source.exec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgwire.server.Client;
import io.tidewater.pgwire.server.Result;
import io.tidewater.source.commitlog.Change.Action;
import io.tidewater.source.schema.Table;
import io.tidewater.source.sql.Command;
import io.tidewater.source.sql.Command.ColumnDefinition;
import io.tidewater.source.sql.Expression;
import io.tidewater.source.txn.Scan;
import io.tidewater.source.txn.Transaction;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.PgTypes;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Runs one DDL statement. Each takes its tables' exclusive locks, and none touches a row. */
final class DdlRunner {
    private static final int MAX_COLUMNS = 1600;
    private static final int MAX_KEY_COLUMNS = 32;
    /** A default is part of the schema, which every reader of the mirror keeps in memory. */
    private static final int MAX_DEFAULT_BYTES = 8 << 10;

    private static final Set<String> FEED_COLUMNS = Set.of("_position", "_sequence", "_commit_time", "_op");

    private final Execution run;
    private final Transaction transaction;
    private final Client client;

    DdlRunner(Execution run, Client client) {
        this.run = run;
        this.client = client;
        transaction = run.transaction;
    }

    Result run(Command.Ddl command) {
        transaction.beginWrite();
        Result done = Result.Done.of(
                switch (command) {
                    case Command.CreateTable create -> create(create);
                    case Command.DropTable drop -> drop(drop);
                    case Command.Truncate truncate -> truncate(truncate);
                    case Command.AlterTable alter -> alter(alter);
                });
        transaction.spillIfLarge();
        return done;
    }

    private String create(Command.CreateTable create) {
        if (isFree(create.name(), create.ifNotExists())) {
            List<Column> columns = new ArrayList<>();
            Map<Integer, String> written = new HashMap<>();
            for (ColumnDefinition definition : create.columns()) {
                requireFreeName(columns, definition.name());
                columns.add(
                        columnOf(definition, columns.size() + 1, create.key().contains(definition.name())));
                written.putAll(writtenDefault(definition, columns.getLast()));
            }
            int id = transaction.newTableId();
            TableSchema schema = new TableSchema(id, 1, "public", create.name(), columns, keyOf(create, columns));
            transaction.changeTable(Action.DEFINE, null, Table.empty(schema, id).withWrittenDefaults(written));
        }
        return "CREATE TABLE";
    }

    private static List<Integer> keyOf(Command.CreateTable create, List<Column> columns) {
        if (create.key().isEmpty()) {
            throw PgException.unsupported("a table without a primary key");
        }
        if (create.key().size() > MAX_KEY_COLUMNS) {
            throw new PgException(SqlState.TOO_MANY_COLUMNS, "a key may have " + MAX_KEY_COLUMNS + " columns");
        }
        List<Integer> ids = new ArrayList<>();
        for (int position : new Binder(columns, create.name(), List.of()).positions(create.key())) {
            if (columns.get(position).type().kind() == ColumnType.Kind.JSON) {
                throw new PgException(
                        SqlState.UNDEFINED_OBJECT, "data type json has no order, so it cannot be in a key");
            }
            ids.add(columns.get(position).id());
        }
        return ids;
    }

    private String drop(Command.DropTable drop) {
        for (String name : drop.names()) {
            existing(name, drop.ifExists()).ifPresent(table -> transaction.changeTable(Action.DROP, table, null));
        }
        return "DROP TABLE";
    }

    private String truncate(Command.Truncate truncate) {
        for (String name : truncate.names()) {
            Table table = existing(name, false).orElseThrow();
            transaction.changeTable(Action.TRUNCATE, table, table.truncated(transaction.newTableId()));
        }
        return "TRUNCATE TABLE";
    }

    private String alter(Command.AlterTable alter) {
        existing(alter.name(), alter.ifExists()).ifPresent(before -> {
            Table table = before;
            // PostgreSQL drops first, then changes types, then adds, whatever the order in the statement.
            for (Command.Alteration alteration : alter.alterations().stream()
                    .sorted(Comparator.comparingInt(DdlRunner::pass))
                    .toList()) {
                table = altered(table, alteration).withLayoutsSince(before);
            }
            if (!table.name().equals(before.name()) || !table.columns().equals(before.columns())) {
                transaction.changeTable(Action.DEFINE, before, table);
            }
        });
        return "ALTER TABLE";
    }

    private static int pass(Command.Alteration alteration) {
        return alteration instanceof Command.DropColumn ? 0 : alteration instanceof Command.ChangeType ? 1 : 2;
    }

    private Table altered(Table table, Command.Alteration alteration) {
        return switch (alteration) {
            case Command.AddColumn add -> addColumn(table, add);
            case Command.DropColumn drop -> dropColumn(table, drop);
            case Command.RenameColumn(String name, String newName) ->
                replaceColumn(table, name, old -> {
                    requireFreeName(table.columns(), newName);
                    return new Column(old.id(), newName, old.type(), old.nullable(), old.initialDefault());
                });
            case Command.ChangeType change ->
                replaceColumn(table, change.name(), old -> widened(table, old, Types.forColumn(change.type())));
            case Command.RenameTable(String newName) ->
                isFree(newName, false) ? table.altered(newName, table.columns()) : table;
        };
    }

    private Table addColumn(Table table, Command.AddColumn add) {
        String name = add.column().name();
        if (add.ifNotExists() && table.schema().column(name).isPresent()) {
            client.notice(SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" already exists, skipping");
            return table;
        }
        requireFreeName(table.columns(), name);
        Column column = columnOf(add.column(), table.nextColumnId(), false);
        if (!column.nullable() && column.initialDefault().isEmpty()) {
            try (Scan rows = transaction.scan(Table.rangeOf(table.storageId()))) {
                if (rows.next() != null) {
                    throw new PgException(
                            SqlState.NOT_NULL_VIOLATION,
                            "column \"%s\" of relation \"%s\" contains null values".formatted(name, table.name()));
                }
            }
        }
        List<Column> columns = new ArrayList<>(table.columns());
        columns.add(column);
        return table.altered(table.name(), columns).withWrittenDefaults(writtenDefault(add.column(), column));
    }

    private Table dropColumn(Table table, Command.DropColumn drop) {
        if (drop.ifExists() && table.schema().column(drop.name()).isEmpty()) {
            client.notice(SqlState.SUCCESSFUL_COMPLETION, "column \"" + drop.name() + "\" does not exist, skipping");
            return table;
        }
        List<Column> columns = new ArrayList<>(table.columns());
        if (table.schema()
                .keyColumnIds()
                .contains(columns.remove(position(table, drop.name())).id())) {
            throw PgException.unsupported("dropping a column of the primary key");
        }
        return table.altered(table.name(), columns);
    }

    private static Column widened(Table table, Column old, ColumnType type) {
        if (!Types.widens(old.type(), type)) {
            throw PgException.unsupported("changing type %s to %s".formatted(PgTypes.of(old.type()), PgTypes.of(type)))
                    .withHint("Integers, real, the precision of numeric and the length of varchar can be widened.");
        }
        if (!type.equals(old.type())) {
            Defaults.requireKnownBeforeWidening(table, old);
        }
        return new Column(
                old.id(),
                old.name(),
                type,
                old.nullable(),
                old.initialDefault().map(value -> Values.widen(value, type)));
    }

    private static Table replaceColumn(Table table, String name, UnaryOperator<Column> change) {
        List<Column> columns = new ArrayList<>(table.columns());
        int position = position(table, name);
        columns.set(position, change.apply(columns.get(position)));
        return table.altered(table.name(), columns);
    }

    private static int position(Table table, String column) {
        return new Binder(table.columns(), table.name(), List.of()).position(column);
    }

    private Column columnOf(ColumnDefinition definition, int id, boolean inKey) {
        if (id > MAX_COLUMNS) {
            throw new PgException(SqlState.TOO_MANY_COLUMNS, "tables can have at most " + MAX_COLUMNS + " columns");
        }
        Column plain =
                new Column(id, definition.name(), Types.forColumn(definition.type()), !definition.notNull() && !inKey);
        if (definition.defaultValue() == null) {
            return plain;
        }
        if (!isConstant(definition.defaultValue())) {
            throw PgException.unsupported("a default that is not a constant");
        } else if (followsTimeZone(
                definition.defaultValue(), PgTypes.of(plain.type()).base())) {
            throw PgException.unsupported("a default that depends on the time zone of whoever inserts")
                    .withHint("Write it as a literal of the column's own type.");
        }
        Value value = new Binder(List.of(), "", List.of())
                .assigned(definition.defaultValue(), plain, Binder.Scope.NO_ROW)
                .value(run);
        if (value instanceof Value.OfBytes(byte[] bytes)) {
            requireShortDefault(bytes.length);
        }
        return new Column(id, plain.name(), plain.type(), plain.nullable(), Optional.ofNullable(value));
    }

    private Map<Integer, String> writtenDefault(ColumnDefinition definition, Column column) {
        if (definition.defaultValue() == null) {
            return Map.of();
        }
        Operand unfitted = new Binder(List.of(), "", List.of())
                .bind(definition.defaultValue(), PgTypes.of(column.type()).base(), Binder.Scope.NO_ROW);
        Optional<String> written = Defaults.written(column, unfitted, run);
        written.ifPresent(text -> requireShortDefault(text.length()));
        return written.map(text -> Map.of(column.id(), text)).orElse(Map.of());
    }

    private static void requireShortDefault(int bytes) {
        if (bytes > MAX_DEFAULT_BYTES) {
            throw new PgException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a default may have " + MAX_DEFAULT_BYTES + " bytes");
        }
    }

    private static boolean isConstant(Expression expression) {
        return expression instanceof Expression.Literal
                || (expression instanceof Expression.Cast cast && isConstant(cast.operand()));
    }

    /** PostgreSQL reads a quoted literal once, but converts between types at each use. */
    private static boolean followsTimeZone(Expression constant, PgType target) {
        if (!(constant instanceof Expression.Cast cast)) {
            return false;
        }
        PgType type = cast.type().base();
        return (type != target && (isZoned(type) || isZoned(target))) || followsTimeZone(cast.operand(), type);
    }

    private static boolean isZoned(PgType type) {
        return type == PgType.TIMESTAMPTZ || type == PgType.TIMESTAMPTZ_ARRAY;
    }

    private static void requireFreeName(List<Column> columns, String name) {
        if (columns.stream().anyMatch(column -> column.name().equals(name))) {
            throw new PgException(SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" already exists");
        }
        if (FEED_COLUMNS.contains(name)) {
            throw PgException.unsupported("a column named \"" + name + "\"")
                    .withHint("The change feed uses that name.");
        }
    }

    private boolean isFree(String name, boolean skipIfTaken) {
        if (name.endsWith("$changes")) {
            throw PgException.unsupported("a table named \"" + name + "\"").withHint("Change feeds have such names.");
        }
        // Asking for the lock on a table that exists would hold up its traffic for nothing.
        if (transaction.findTable(name).isEmpty()
                && transaction.lockTable(name, true).isEmpty()) {
            return true;
        }
        String message = "relation \"" + name + "\" already exists";
        if (!skipIfTaken) {
            throw new PgException(SqlState.DUPLICATE_TABLE, message);
        }
        client.notice(SqlState.DUPLICATE_TABLE, message + ", skipping");
        return false;
    }

    private Optional<Table> existing(String name, boolean skipIfMissing) {
        Optional<Table> table = transaction.findTable(name).flatMap(_ -> transaction.lockTable(name, true));
        if (table.isEmpty() && !skipIfMissing) {
            throw RowStatement.noSuchTable(name);
        }
        if (table.isEmpty()) {
            client.notice(SqlState.SUCCESSFUL_COMPLETION, "table \"" + name + "\" does not exist, skipping");
        }
        return table;
    }
}
