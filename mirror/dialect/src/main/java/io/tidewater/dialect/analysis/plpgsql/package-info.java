/** Turns a body in PL/pgSQL into one expression or query. */
package io.tidewater.dialect.analysis.plpgsql;
