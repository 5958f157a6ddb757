/** A query's rows: held, cached, streamed, and written to the client. */
package io.tidewater.engine.result;
