package io.tidewater.cli.command;

import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * A rename that PostgreSQL's crash left unproven is not followed. The table is copied again, or the view described
 * again, and until then it has its old name and cannot be read.
 */
final class NameDoubts {
    private NameDoubts() {}

    static boolean isInDoubt(Connection live, GrantOptions.Table table) throws SQLException {
        try (Statement statement = live.createStatement()) {
            boolean isView;
            try (ResultSet ids =
                    statement.executeQuery("SELECT id FROM pg_tidewater.tables WHERE first_id = " + table.id())) {
                isView = !ids.next();
                if (!isView && ids.getInt(1) == table.id()) {
                    return false;
                }
            }
            statement.execute("SELECT 1 FROM %s.%s LIMIT %d"
                    .formatted(Quoting.identifier(table.schema()), Quoting.identifier(table.name()), isView ? 0 : 1));
            return false;
        } catch (SQLException e) {
            String state = String.valueOf(e.getSQLState());
            if (state.equals(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.code())) {
                return true;
            } else if (state.matches("(0A|22|42|54).*")) {
                return false; // A view that the mirror cannot answer can still be granted.
            }
            throw e;
        }
    }
}
