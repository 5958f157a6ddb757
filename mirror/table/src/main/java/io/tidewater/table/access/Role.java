package io.tidewater.table.access;

import java.util.List;
import java.util.Map;

/**
 * A role of the source.
 *
 * @param connectionLimit -1 for none
 * @param settings what {@code ALTER ROLE … SET} has given it in the mirrored database, by lower-case name
 * @param memberships the direct ones, with that of the database's owner in {@code pg_database_owner}
 */
public record Role(
        long oid,
        String name,
        boolean superuser,
        boolean bypassesRowSecurity,
        boolean inherits,
        boolean canLogIn,
        int connectionLimit,
        Map<String, String> settings,
        List<Membership> memberships) {
    /**
     * @param inherit whether the member has the role's privileges. Before PostgreSQL 16 that is the member's {@code INHERIT}.
     * @param set whether the member may {@code SET ROLE} to it
     */
    public record Membership(long role, boolean inherit, boolean set) {}
}
