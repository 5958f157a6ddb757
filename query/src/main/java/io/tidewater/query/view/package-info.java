/** One table at one position: its files, their cached columns, and the masks that hide replaced rows. */
package io.tidewater.query.view;
