/** Drawn policies, roles and queries, for comparing row security with PostgreSQL's. */
package io.tidewater.testkit.tenants;
