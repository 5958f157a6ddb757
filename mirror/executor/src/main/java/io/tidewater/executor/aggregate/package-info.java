/** Aggregates of rows that are already numbered by their groups. */
package io.tidewater.executor.aggregate;
