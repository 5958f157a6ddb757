package io.tidewater.source.sql;

import io.tidewater.pgsql.copy.CopyOptions;
import io.tidewater.pgsql.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed statement. An empty list of columns stands for all of them. */
public sealed interface Command {
    /** A statement about the rows of one table. */
    sealed interface OnRows extends Command {
        TableName table();
    }

    sealed interface Ddl extends Command {}

    /** A table, and what the statement calls it. */
    record TableName(String name, String alias) {}

    record Assignment(String column, Expression value) {}

    record Insert(
            TableName table,
            List<String> columns,
            List<List<Expression>> rows,
            @Nullable OnConflict onConflict) implements OnRows {}

    /** DO NOTHING has no assignments. */
    record OnConflict(List<String> columns, List<Assignment> assignments) {}

    record Update(TableName table, List<Assignment> assignments, List<Comparison> where) implements OnRows {}

    record Delete(TableName table, List<Comparison> where) implements OnRows {}

    record Item(Expression value, String label) {}

    record Select(
            TableName table,
            List<Item> items,
            List<Comparison> where,
            List<Expression.ColumnName> orderBy,
            @Nullable Expression limit)
            implements OnRows {}

    record CopyFrom(TableName table, List<String> columns, CopyOptions options) implements OnRows {}

    record CopyTo(Select select, CopyOptions options) implements OnRows {
        @Override
        public TableName table() {
            return select.table();
        }
    }

    /** {@code SELECT tidewater_snapshot()}. */
    record TakeSnapshot() implements Command {}

    /** {@code SELECT * FROM tidewater_digests()}, of the given ranges alone if there are any. */
    record ReadDigests(List<TableRange> ranges) implements Command {}

    record ColumnDefinition(
            String name,
            DataType type,
            boolean notNull,
            @Nullable Expression defaultValue) {}

    record CreateTable(String name, boolean ifNotExists, List<ColumnDefinition> columns, List<String> key)
            implements Ddl {}

    record DropTable(List<String> names, boolean ifExists) implements Ddl {}

    record Truncate(List<String> names) implements Ddl {}

    record AlterTable(String name, boolean ifExists, List<Alteration> alterations) implements Ddl {}

    sealed interface Alteration {}

    record AddColumn(ColumnDefinition column, boolean ifNotExists) implements Alteration {}

    record DropColumn(String name, boolean ifExists) implements Alteration {}

    record RenameColumn(String name, String newName) implements Alteration {}

    record RenameTable(String newName) implements Alteration {}

    record ChangeType(String name, DataType type) implements Alteration {}
}
