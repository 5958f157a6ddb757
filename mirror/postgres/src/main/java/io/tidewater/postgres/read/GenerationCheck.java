package io.tidewater.postgres.read;

import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.schema.SourceColumn;
import io.tidewater.postgres.schema.SourceTable;
import io.tidewater.postgres.schema.StoredGenerations;
import io.tidewater.table.schema.GeneratedColumn;
import io.tidewater.table.schema.GeneratedDoubts;
import io.tidewater.table.schema.TableSchema;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.copy.CopyOut;

/** Has PostgreSQL compare the stored values of generated columns with what their expressions give now. */
public final class GenerationCheck {
    /** The classes of errors that say nothing of the expression: the connection, resources, locks and the like. */
    private static final Pattern PASSING = Pattern.compile("(08|25|40|53|55|57|58|XX)...");

    private GenerationCheck() {}

    /** Those that differ in some row of the range. */
    public static List<GeneratedColumn> differing(OwnerSession.Visit visit, SourceTable table, PageRange range) {
        return StoredGenerations.of(table).stream()
                .filter(column -> differs(visit, table, column, range.condition()))
                .toList();
    }

    /** Of those, the names of the ones that queries of this table in the mirror compute nevertheless. */
    public static List<String> miscomputed(
            OwnerSession.Visit visit, SourceTable table, TableSchema mirrored, String condition) {
        GeneratedDoubts doubts = GeneratedDoubts.of(mirrored);
        return StoredGenerations.of(table).stream()
                .filter(column -> !doubts.unchecked().contains(column.id())
                        && !doubts.differing().contains(column.id()))
                .filter(column -> differs(visit, table, column, condition))
                .map(GeneratedColumn::name)
                .toList();
    }

    private static boolean differs(
            OwnerSession.Visit visit, SourceTable table, GeneratedColumn column, String condition) {
        List<String> columns = Stream.concat(table.columns().stream().map(SourceColumn::name), Stream.of(column.name()))
                .toList();
        String test = "format('%%L', %s) COLLATE \"C\" <> format('%%L', %s) COLLATE \"C\""
                .formatted(
                        Quoting.identifier(column.name()), column.expression().orElseThrow());
        try {
            CopyOut copy = visit.copyFirst(columns, condition, test);
            while (copy.readFromCopy() != null) {
                // Only the count matters.
            }
            return copy.getHandledRowCount() > 0;
        } catch (SQLException e) {
            if (e.getSQLState() == null || PASSING.matcher(e.getSQLState()).matches()) {
                throw new DatabaseException(e);
            }
            return true; // The source has a value where the expression gives none.
        }
    }
}
