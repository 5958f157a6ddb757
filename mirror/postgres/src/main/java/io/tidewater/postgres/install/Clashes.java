package io.tidewater.postgres.install;

import io.tidewater.postgres.connection.SourceConnection;
import java.util.ArrayList;
import java.util.List;

/** Where mirroring would still get in the way of what a database does. The functions must be installed. */
final class Clashes {
    private Clashes() {}

    /** Those that would break the copies, each with its fix. */
    static List<String> fatal(SourceConnection link) {
        return link.query("""
                SELECT DISTINCT format('A copy reads a table as its owner, through a temporary function. Run GRANT TEMP ON DATABASE %I TO %s.',
                  current_database(), role::regrole)
                FROM pg_class c, pg_roles me, unnest(ARRAY[relowner, me.oid]) role
                WHERE rolname = current_user AND NOT rolsuper AND relowner <> me.oid AND CASE
                  WHEN relkind IN ('r', 'p', 'm') AND NOT has_database_privilege(role, current_database(), 'TEMP')
                  THEN @mirror@.obstacle(c.oid) IS NULL END ORDER BY 1
                """, row -> row.getString(1));
    }

    /** Those that an operator should know of. */
    static List<String> lesser(SourceConnection link) {
        List<String> clashes = new ArrayList<>(link.query("""
                SELECT format('Runs DDL of its own beside CREATE TABLE, which these event triggers will see and must allow: %s.',
                  string_agg(quote_ident(evtname), ', ' ORDER BY evtname))
                FROM pg_event_trigger WHERE evtenabled <> 'D' AND starts_with(evtevent, 'ddl') AND evtname !~ '^tidewater_[0-9a-f]{12}_'
                HAVING count(*) > 0
                """, row -> row.getString(1)));
        clashes.add(
                "Appears in dumps. To restore one without it, give pg_restore -L the list from `pg_restore -l DUMP | grep -Ev 'tidewater_[0-9a-f]{12}'`. Run `postgres uninstall` before a pg_restore --clean of a dump that lacks a table.");
        return clashes;
    }
}
