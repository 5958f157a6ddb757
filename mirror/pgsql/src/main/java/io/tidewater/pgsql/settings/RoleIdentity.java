package io.tidewater.pgsql.settings;

/**
 * A role, whatever it is called.
 *
 * @param history that of the database, within which alone an oid means one role
 */
public record RoleIdentity(String history, long oid) {}
