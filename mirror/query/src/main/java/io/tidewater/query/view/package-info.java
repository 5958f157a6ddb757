/** The schemas and views that users create in the mirror: their statements, rules and stored form. */
package io.tidewater.query.view;
