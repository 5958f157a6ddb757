package io.tidewater.dialect;

import java.util.Optional;
import java.util.Set;

/** PostgreSQL's catalogs of roles list the mirror's own users. A policy means the source's roles, which other relations have. */
public final class RoleCatalogs {
    public static final String SCHEMA = "pg_catalog";

    private static final Set<String> NAMES = Set.of("pg_roles", "pg_user", "pg_auth_members");

    private RoleCatalogs() {}

    /** What a policy reads in this relation's place, if it is such a catalog. */
    public static Optional<Relation.Name> ofSource(String schema, String name) {
        return schema.equals(SCHEMA) && NAMES.contains(name)
                ? Optional.of(new Relation.Name(SCHEMA, "tidewater_source_" + name))
                : Optional.empty();
    }
}
