package io.tidewater.dialect;

import io.tidewater.dialect.type.SqlType;
import java.util.List;
import java.util.Set;

/** A function that the server defines. Overloads differ in their number of parameters. */
public sealed interface CatalogFunction {
    /** The hosted functions that do something besides giving a value. */
    Set<String> ACTING =
            Set.of("set_config", "pg_sleep", "pg_cancel_backend", "pg_terminate_backend", "pg_stat_statements_reset");

    Set<String> CURRENT_USER = Set.of("current_user", "current_role", "user");

    /** The hosted functions that tell who is asking. They mean what they do at the source, and need no read. */
    Set<String> IDENTIFYING = Set.of("current_user", "current_role", "user", "session_user", "current_setting");

    List<SqlType> parameters();

    SqlType result();

    /** An expression in PostgreSQL's dialect over {@code $1}, {@code $2} and so on. It may hold subqueries. */
    record Inline(List<SqlType> parameters, SqlType result, String expression) implements CatalogFunction {}

    /** Computed by {@link Execution#call} before the query runs, so its arguments cannot come from rows. */
    record Hosted(List<SqlType> parameters, SqlType result) implements CatalogFunction {}
}
