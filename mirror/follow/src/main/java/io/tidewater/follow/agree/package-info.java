/** Orders reads among query nodes, so that none waits for the store. */
package io.tidewater.follow.agree;
