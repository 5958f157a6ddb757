/** The child process that runs heavy queries, and what the node and it say to each other. */
package io.tidewater.engine.worker;
