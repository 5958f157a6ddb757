/** Work that is too large for one query node, done in parts by several. */
package io.tidewater.engine.spread;
