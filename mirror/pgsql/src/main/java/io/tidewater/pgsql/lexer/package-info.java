/** PostgreSQL's lexical rules, for the parsers of the source and the query nodes. */
package io.tidewater.pgsql.lexer;
