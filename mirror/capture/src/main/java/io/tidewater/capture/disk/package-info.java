/** What capture keeps on its own disk. Losing it costs time only. */
package io.tidewater.capture.disk;
