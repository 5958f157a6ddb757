package io.tidewater.cluster.access;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** What statements come to, in a form that can be compared. */
final class Outcomes {
    private Outcomes() {}

    /** Its rows, or the code of its error. */
    static String outcome(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            if (!statement.execute(sql)) {
                return "done";
            }
            List<String> found = new ArrayList<>();
            for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                List<String> row = new ArrayList<>();
                for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
                    row.add(String.valueOf(rows.getString(i)));
                }
                found.add(String.join("|", row));
            }
            return found.toString();
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }
}
