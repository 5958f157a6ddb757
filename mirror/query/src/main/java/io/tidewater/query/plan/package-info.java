/** Translations that sessions share, tied to tables and bound to values at one position. */
package io.tidewater.query.plan;
