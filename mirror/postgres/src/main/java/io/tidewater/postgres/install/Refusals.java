package io.tidewater.postgres.install;

import io.tidewater.postgres.connection.SourceConnection;
import java.util.List;

/** The tables that are left out because preparing or describing them keeps failing, as when an extension protects them. */
public final class Refusals {
    private Refusals() {}

    static void add(SourceConnection link, long table, String reason) {
        link.update("SELECT @mirror@.refuse_table(?::oid, ?)", table, reason);
    }

    /** Gives each another chance. Every table must be announced next. */
    public static void forget(SourceConnection link) {
        link.update("SELECT @mirror@.keep('refusals', '{}')");
    }

    /** A sentence on each. */
    public static List<String> sentences(SourceConnection link) {
        return link.query("""
                SELECT format('%s is left out, since preparing it fails: %s. It is tried again when capture restarts.', oid::regclass, value)
                FROM jsonb_each_text(@mirror@.refusals()) JOIN pg_class ON oid = key::oid ORDER BY oid""", row -> row.getString(1));
    }
}
