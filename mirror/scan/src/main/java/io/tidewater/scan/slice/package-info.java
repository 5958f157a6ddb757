/** Each tenant's rows of a table, kept in memory and brought forward batch by batch, so that its queries meet no other rows. */
package io.tidewater.scan.slice;
