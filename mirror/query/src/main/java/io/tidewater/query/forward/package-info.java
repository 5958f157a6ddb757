/** Passes a run to the query node that holds its data, and computes the runs that peers pass here. */
package io.tidewater.query.forward;
