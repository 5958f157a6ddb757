/** Who may connect, and what each session may read at each moment. */
package io.tidewater.query.access;
