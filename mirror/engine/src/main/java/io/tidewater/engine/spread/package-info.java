/** Totals of scans too large for one node, worked out in shares by all query nodes. */
package io.tidewater.engine.spread;
