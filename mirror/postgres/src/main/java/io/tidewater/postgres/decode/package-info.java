/** Turns the messages of PostgreSQL's {@code pgoutput} plugin into changes of the mirror. */
package io.tidewater.postgres.decode;
