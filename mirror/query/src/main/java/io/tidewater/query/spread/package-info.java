/** Divides one large query among the query nodes. */
package io.tidewater.query.spread;
