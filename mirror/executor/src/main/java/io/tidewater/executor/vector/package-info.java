/** Columns of values in primitive arrays, and how their rows are gathered, hashed and compared. */
package io.tidewater.executor.vector;
