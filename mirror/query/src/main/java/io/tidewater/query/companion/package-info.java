/** Sends a session's statements to the companion, and answers the companion's reads of the mirror. */
package io.tidewater.query.companion;
