/** PostgreSQL's errors. The packages below hold its types, lexer and settings. */
package io.tidewater.pgsql;
