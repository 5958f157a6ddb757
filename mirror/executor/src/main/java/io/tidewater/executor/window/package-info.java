/** Window functions: partitions, peers and frames, and what is computed over them. */
package io.tidewater.executor.window;
