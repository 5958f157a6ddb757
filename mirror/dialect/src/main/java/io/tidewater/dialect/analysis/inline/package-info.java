/** Puts the bodies of the source's functions in place of their calls, so that they fail only where PostgreSQL's do. */
package io.tidewater.dialect.analysis.inline;
