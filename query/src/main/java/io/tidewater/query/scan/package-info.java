/** Finds the rows that a query needs: pruning, filters, indexes, top-N and semi-joins. */
package io.tidewater.query.scan;
