package io.tidewater.table.access;

import java.util.List;
import java.util.Map;

/**
 * A role of the source.
 *
 * @param hasHadLogin whether any look has found it with {@code LOGIN}, or with a password
 * @param hasExpired whether its {@code VALID UNTIL} has passed
 * @param mayConnect whether it has {@code CONNECT} on the mirrored database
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
        boolean hasHadLogin,
        boolean hasExpired,
        boolean mayConnect,
        int connectionLimit,
        Map<String, String> settings,
        List<Membership> memberships) {
    /**
     * @param inherit whether the member has the role's privileges. Before PostgreSQL 16 that is the member's {@code INHERIT}.
     * @param set whether the member may {@code SET ROLE} to it
     */
    public record Membership(long role, boolean inherit, boolean set) {}

    /** Whether the source has shut it out. A group, which never could log in, is shut out only by expiring. */
    public boolean isLockedOut() {
        return hasExpired || (hasHadLogin && !(canLogIn && mayConnect));
    }

    public Role withFormerLogin() {
        return new Role(
                oid,
                name,
                superuser,
                bypassesRowSecurity,
                inherits,
                canLogIn,
                true,
                hasExpired,
                mayConnect,
                connectionLimit,
                settings,
                memberships);
    }
}
