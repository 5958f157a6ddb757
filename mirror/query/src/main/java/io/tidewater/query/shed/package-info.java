/** Sends a node's clients to its peers while it is slow and they are not. */
package io.tidewater.query.shed;
