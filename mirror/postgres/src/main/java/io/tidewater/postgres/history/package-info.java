/** Whether the log continues what the mirror holds: positions, timelines, failovers and restores. */
package io.tidewater.postgres.history;
