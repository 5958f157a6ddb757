/** Chooses how each run of a query is answered, and explains the choice. */
package io.tidewater.query.route;
