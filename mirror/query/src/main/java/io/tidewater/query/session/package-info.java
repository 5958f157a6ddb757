/** One connection: its statements, the read that each belongs to, its cursors and its views. */
package io.tidewater.query.session;
