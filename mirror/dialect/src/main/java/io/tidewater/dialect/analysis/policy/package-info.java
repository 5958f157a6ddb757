/** Puts the source's row-level policies between a table's scan and its readers. */
package io.tidewater.dialect.analysis.policy;
