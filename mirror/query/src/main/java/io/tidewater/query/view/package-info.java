/** The schemas, views and tables that users create in the mirror, and the record that holds them. */
package io.tidewater.query.view;
