/** Works out which of the source's objects a statement may mean, and the DDL that makes them in the companion. */
package io.tidewater.companion.schema;
