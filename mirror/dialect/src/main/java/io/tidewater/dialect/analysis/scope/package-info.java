/** What names mean at each place in a query, and the rows that they stand for. */
package io.tidewater.dialect.analysis.scope;
