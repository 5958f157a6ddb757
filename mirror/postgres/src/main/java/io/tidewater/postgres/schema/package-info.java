/** PostgreSQL's tables in the mirror's terms, and how the mirror follows their DDL. */
package io.tidewater.postgres.schema;
