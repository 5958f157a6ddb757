/** A session's settings: what they mean to its queries, and how statements read and change them. */
package io.tidewater.query.setting;
