/** PostgreSQL's text and binary forms of values. {@link io.tidewater.pgsql.codec.Codecs} is the way in. */
package io.tidewater.pgsql.codec;
