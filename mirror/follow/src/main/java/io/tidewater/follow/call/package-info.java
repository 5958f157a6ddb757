/** Carries the calls by which query nodes give each other work, over lasting connections between their peer ports. */
package io.tidewater.follow.call;
