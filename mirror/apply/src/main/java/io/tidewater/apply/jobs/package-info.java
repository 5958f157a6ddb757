/** How the committer gives work to any apply node, and gets the results back. */
package io.tidewater.apply.jobs;
