/** Each indexed table's latest changes, in memory, by key and by the columns that its indexes search. */
package io.tidewater.scan.tail;
