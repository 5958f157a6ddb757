/** Keeps the answers of recurring queries current from each batch of commits. */
package io.tidewater.maintained;
