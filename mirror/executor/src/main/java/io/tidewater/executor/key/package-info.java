/** Grouping, matching and sorting rows by the vectors of their keys. */
package io.tidewater.executor.key;
