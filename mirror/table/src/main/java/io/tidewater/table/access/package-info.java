/** Who may read what: the mirror's users and their grants, and the source's roles, privileges and policies. */
package io.tidewater.table.access;
