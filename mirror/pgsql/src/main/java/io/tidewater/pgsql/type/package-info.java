/** PostgreSQL's types, and the fields and values of a row. */
package io.tidewater.pgsql.type;
