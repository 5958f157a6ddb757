/** Lets statements that differ only in their literals share a translation. */
package io.tidewater.dialect.literal;
