/** Follows both logs and gives each read an immutable view of all tables at one position. */
package io.tidewater.follow;
