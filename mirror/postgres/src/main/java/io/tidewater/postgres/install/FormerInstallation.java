package io.tidewater.postgres.install;

import io.tidewater.postgres.connection.SourceConnection;

/** What versions before 0.3.0 left in a database. {@code upgrade.sql} takes it over. */
final class FormerInstallation {
    private FormerInstallation() {}

    static boolean exists(SourceConnection link) {
        return link.test("SELECT to_regclass('@mirror@.settings') IS NOT NULL");
    }

    /** Whether the slot's log can be trusted to hold every change. */
    static boolean hasLoggedAll(SourceConnection link) {
        // These releases lose the rows of a table that is published beside a writer, and those versions took no lock.
        boolean mayHaveLostRows = link.test(
                "SELECT current_setting('server_version_num')::int <@ '{[150000,150013), [160000,160009), [170000,170005)}'::int4multirange");
        return !mayHaveLostRows
                && Installation.hasEventTriggers(link)
                // Version 0.1.0 lacks the function, and let the publication be dropped.
                && link.test(
                        Installation.has(link, "publishes_all")
                                ? "SELECT @mirror@.publishes_all()"
                                : "SELECT EXISTS (SELECT FROM pg_publication WHERE pubname = '@mirror@')");
    }
}
