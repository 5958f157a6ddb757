package io.tidewater.table.access;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;
import java.util.Map;

/**
 * A role of the source.
 *
 * @param hasExpired whether its {@code VALID UNTIL} has passed
 * @param mayConnect whether it has {@code CONNECT} on the mirrored database
 * @param connectionLimit -1 for none
 * @param settings what {@code ALTER ROLE … SET} has given it in the mirrored database, by lower-case name
 * @param memberships the direct ones, with that of the database's owner in {@code pg_database_owner}
 */
@JsonIgnoreProperties("has_had_login") // Formats up to 4 have it.
public record Role(
        long oid,
        String name,
        boolean superuser,
        boolean bypassesRowSecurity,
        boolean inherits,
        boolean canLogIn,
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

    /** Whether the source would refuse its login. The catalog does not tell a group from a role that was disabled. */
    public boolean isLockedOut() {
        return hasExpired || !canLogIn || !mayConnect;
    }
}
