/** What dividing a statement among query nodes needs to know of its tables, without reading their rows. */
package io.tidewater.scan.share;
