/** COPY's text and CSV formats. */
package io.tidewater.pgsql.copy;
