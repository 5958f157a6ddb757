/** Divides a plan into a part that each query node runs on its share of the rows, and the rest, which merges their results. */
package io.tidewater.dialect.divide;
