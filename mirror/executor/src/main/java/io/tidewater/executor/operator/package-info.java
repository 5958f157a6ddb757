/**
 * Runs a plan in Java. Start reading at {@link io.tidewater.executor.operator.CompiledQuery}.
 *
 * <p>An operator takes all the rows of its inputs at once, and works a column at a time. It only chooses rows: a column is
 * gathered or computed when something reads it, and for those rows alone.
 *
 * <p>A correlated step runs once for all its outer rows, which join it as one more table. Each of its rows then has an
 * <em>owner</em> among those, within which it is grouped, numbered and limited.
 */
package io.tidewater.executor.operator;
