/** The backend that a query node serves over the wire: it builds what sessions share, and opens them. */
package io.tidewater.query.server;
