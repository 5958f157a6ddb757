package io.tidewater.dialect;

import io.tidewater.dialect.type.SqlType;

/**
 * A column of the answer, as PostgreSQL describes it. The engine delivers it in the natural type for {@code type}, with
 * {@code timestamptz} as TIMESTAMP in UTC, or else as a VARCHAR that holds PostgreSQL's text for the value.
 *
 * @param modifier PostgreSQL's {@code atttypmod}, or -1
 */
public record ResultColumn(String name, SqlType type, int modifier) {}
