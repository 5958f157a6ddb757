/** Keeps the strays of child tables' indexes, so that a tenant's query need not search links. */
package io.tidewater.apply.strays;
