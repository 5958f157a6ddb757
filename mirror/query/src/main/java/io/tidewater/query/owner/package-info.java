/**
 * Divides the tenants among the query nodes, so that their caches add up. Nodes need not agree on who owns a tenant: any of them
 * gives the same answer.
 */
package io.tidewater.query.owner;
