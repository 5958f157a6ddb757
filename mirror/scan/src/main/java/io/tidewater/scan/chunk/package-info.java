/** Rows that have been gathered from many files into memory. */
package io.tidewater.scan.chunk;
