package io.tidewater.source.exec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgwire.server.Result;
import io.tidewater.source.sql.Command;
import io.tidewater.source.sql.Expression;
import io.tidewater.source.txn.Version;
import io.tidewater.table.key.Key;
import io.tidewater.table.schema.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** INSERT, with or without ON CONFLICT. */
final class InsertPlan implements StatementPlan {
    private final TableCodec table;
    private final @Nullable Value[] defaults;
    private final List<Assignments> rows;
    /** Without values for DO NOTHING. */
    private final @Nullable Assignments onConflict;

    InsertPlan(Command.Insert insert, TableCodec table, Binder binder) {
        this.table = table;
        defaults = table.defaults();
        int[] positions = binder.positions(insert.columns());
        checkShape(insert, positions.length);
        rows = insert.rows().stream()
                .map(row -> Assignments.bind(positions, row, binder, Binder.Scope.NO_ROW))
                .toList();
        onConflict = insert.onConflict() == null ? null : bind(insert.onConflict(), table, binder);
    }

    private static void checkShape(Command.Insert insert, int targets) {
        int width = insert.rows().getFirst().size();
        for (List<Expression> row : insert.rows()) {
            requireSyntax(row.size() == width, "VALUES lists must all be the same length");
        }
        requireSyntax(width <= targets, "INSERT has more expressions than target columns");
        requireSyntax(width >= insert.columns().size(), "INSERT has more target columns than expressions");
    }

    private static Assignments bind(Command.OnConflict clause, TableCodec table, Binder binder) {
        requireSyntax(
                clause.assignments().isEmpty() || !clause.columns().isEmpty(),
                "ON CONFLICT DO UPDATE requires inference specification or constraint name");
        Set<Integer> named = clause.columns().stream()
                .map(name -> binder.column(binder.position(name)).id())
                .collect(Collectors.toSet());
        if (!named.isEmpty() && !named.equals(Set.copyOf(table.table().schema().keyColumnIds()))) {
            throw new PgException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "there is no unique or exclusion constraint matching the ON CONFLICT specification");
        }
        return Assignments.bind(clause.assignments(), binder, Binder.Scope.ROW_AND_EXCLUDED);
    }

    private static void requireSyntax(boolean valid, String message) {
        if (!valid) {
            throw new PgException(SqlState.SYNTAX_ERROR, message);
        }
    }

    @Override
    public Result run(Execution run) {
        TableWriter writer = new TableWriter(table, run);
        if (onConflict != null) {
            return Result.Done.inserted(upsert(writer, onConflict.withConstants(run), run));
        }
        for (Assignments row : rows) {
            writer.insert(row.applyTo(defaults, run));
        }
        writer.finishInserts();
        return Result.Done.inserted(rows.size());
    }

    private long upsert(TableWriter writer, Assignments update, Execution run) {
        Set<Key> affected = new HashSet<>();
        long count = 0;
        long keyBytes = 0;
        for (Assignments row : rows) {
            run.excluded = row.applyTo(defaults, run);
            Version found = writer.insertIfAbsent(run.excluded);
            byte[] key = found.key();
            if (found.row() != null) {
                if (update.values().length == 0) {
                    run.transaction.unlockUnwritten(key);
                    continue;
                }
                if (affected.contains(new Key(key))) {
                    throw new PgException(
                            SqlState.CARDINALITY_VIOLATION,
                            "ON CONFLICT DO UPDATE command cannot affect row a second time");
                }
                run.row = table.rows().decode(found.row());
                key = writer.update(found, run.row, update.applyTo(run.row, run));
            }
            // Defaults can make the keys far longer than the statement.
            keyBytes += key.length;
            run.client.needMemory(keyBytes);
            affected.add(new Key(key));
            count++;
        }
        return count;
    }
}
