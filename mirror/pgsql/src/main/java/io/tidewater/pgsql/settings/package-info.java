/** The settings and statements that concern a session rather than its data. */
package io.tidewater.pgsql.settings;
