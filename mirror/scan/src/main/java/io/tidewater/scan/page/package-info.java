/** Reads the live rows of a covering index from its pages as they are stored, and from its table's tail. */
package io.tidewater.scan.page;
