/** Recognises the requests of a statement that are for a few tenants' rows, reads them from their indexes, and asks for those. */
package io.tidewater.scan.tenant;
