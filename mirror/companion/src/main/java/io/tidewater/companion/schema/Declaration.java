package io.tidewater.companion.schema;

import java.util.Set;

/**
 * The DDL that gives a name its meaning in the companion.
 *
 * @param needs the names that it is bound to
 */
public record Declaration(String sql, Set<ObjectName> needs) {}
