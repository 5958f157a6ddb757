/** Passes from plan to plan, between analysis and whatever runs the plan. {@link io.tidewater.dialect.rewrite.Rewrites} lists them. */
package io.tidewater.dialect.rewrite;
