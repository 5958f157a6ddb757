/** Keeps the totals of a large tenant's rows from one run of a grouping to the next. */
package io.tidewater.executor.partial;
