/** The read-only Iceberg REST catalog. */
package io.tidewater.iceberg;
