package io.tidewater.bench.kestrel;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One connection to the source. It sends each commit as one pipelined round trip of prepared statements.
 *
 * <p>The driver keeps them prepared. Keeping their objects too would put each commit's values into old arrays, which the
 * collector would have to scan.
 */
final class Writer {
    /** The SQL, which all writers share. */
    static final class Statements {
        private final List<String> bookingsByLines;
        private final String amendment;
        private final String cancellation;

        Statements(boolean builtInSource) {
            String ending = "; COMMIT; " + positionQuery(builtInSource);
            bookingsByLines = IntStream.rangeClosed(0, Facts.MAX_LINES)
                    .mapToObj(lines -> String.join(
                                    "; ",
                                    insert("shipments", 1, KestrelSchema.SHIPMENT_COLUMNS),
                                    insert("line_items", lines, KestrelSchema.LINE_COLUMNS),
                                    insert("invoices", 1, KestrelSchema.INVOICE_COLUMNS))
                            + ending)
                    .toList();
            amendment = """
                UPDATE shipments SET status = ?, updated_at = ? WHERE shipment_id = ?;
                UPDATE line_items SET amount = amount + ?, updated_at = ? WHERE shipment_id = ?;
                UPDATE invoices SET subtotal = subtotal + ?, total = total + ?, updated_at = ? WHERE shipment_id = ?""" + ending;
            cancellation = """
                DELETE FROM shipments WHERE shipment_id = ?;
                DELETE FROM line_items WHERE shipment_id = ?;
                DELETE FROM invoices WHERE shipment_id = ?""" + ending;
        }

        private String of(Commit commit, int lines) {
            return switch (commit.kind()) {
                case BOOK -> bookingsByLines.get(lines);
                case AMEND -> amendment;
                case CANCEL -> cancellation;
            };
        }
    }

    private final Connection source;
    private final Facts facts;
    private final Statements statements;

    Writer(Connection source, Facts facts, Statements statements) throws SQLException {
        this.source = source;
        this.facts = facts;
        this.statements = statements;
        // The driver then puts BEGIN in front of whatever comes first.
        source.setAutoCommit(false);
    }

    /** For PostgreSQL it gives a position at or soon after the commit's. */
    static String positionQuery(boolean builtInSource) {
        return builtInSource ? "SHOW tidewater.commit_position" : "SELECT pg_current_wal_lsn() - '0/0'";
    }

    /** Adds one to three rows of another table to the next commit. They are locked in order, and before any shipment. */
    void writeOtherRows(OtherRows.Write write) throws SQLException {
        try (PreparedStatement upsert = source.prepareStatement(
                insert(write.table(), write.entries().size(), 6)
                        + " ON CONFLICT (id) DO UPDATE SET amount = excluded.amount, recorded_at = excluded.recorded_at")) {
            var parameters = new Parameters(upsert);
            for (OtherRows.Entry entry : write.entries()) {
                KestrelSchema.otherRow(parameters, facts, entry);
            }
            upsert.executeUpdate();
        }
    }

    /** Returns the commit's position. */
    long send(Commit commit) throws SQLException {
        int lines = facts.lines(commit.shipment());
        try (PreparedStatement statement = source.prepareStatement(statements.of(commit, lines))) {
            bind(new Parameters(statement), commit, lines);
            long changed = 0;
            for (boolean hasRows = statement.execute(); !hasRows; hasRows = statement.getMoreResults()) {
                changed += statement.getUpdateCount();
            }
            if (changed != lines + 2L) {
                throw new IllegalStateException("The source changed %d rows for %s".formatted(changed, commit));
            }
            try (ResultSet position = statement.getResultSet()) {
                position.next();
                return position.getLong(1);
            }
        }
    }

    private void bind(Parameters all, Commit commit, int lines) throws SQLException {
        Object key = facts.key(commit.shipment());
        switch (commit.kind()) {
            case BOOK ->
                KestrelSchema.booking(
                        all, all, all, facts, Shipment.booked(commit.shipment(), commit.status(), commit.time()));
            case AMEND -> {
                long added = (long) commit.surcharge() * lines;
                all.text(commit.status().text())
                        .time(commit.time())
                        .key(key)
                        .hundredths(commit.surcharge())
                        .time(commit.time())
                        .key(key)
                        .hundredths(added)
                        .hundredths(added)
                        .time(commit.time())
                        .key(key);
            }
            case CANCEL -> all.key(key).key(key).key(key);
        }
    }

    private static String insert(String table, int rows, int columns) {
        String row = "(" + "?, ".repeat(columns - 1) + "?)";
        return "INSERT INTO " + table + " VALUES " + String.join(", ", Collections.nCopies(rows, row));
    }
}
