/** Who is running what on the query nodes, what each statement has cost, and the log of both. */
package io.tidewater.query.activity;
