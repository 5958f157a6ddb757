/** Expressions that are compiled once, and computed for a batch of rows at a time. */
package io.tidewater.executor.expression;
