/** Keeps the mirror's record of the source's roles, privileges and policies up to date. */
package io.tidewater.postgres.access;
