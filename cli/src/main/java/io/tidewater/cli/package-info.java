/** Commands, the local cluster and the status page. */
package io.tidewater.cli;
