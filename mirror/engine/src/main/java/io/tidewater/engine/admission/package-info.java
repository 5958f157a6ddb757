/** Shares the node between queries: which may run, which wait, and which are refused or stopped. */
package io.tidewater.engine.admission;
