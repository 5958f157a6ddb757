package io.tidewater.bench.portal;

/**
 * One query to send.
 *
 * @param subject the tenant whose rows the text asks for
 * @param viewer the tenant who asks. Under row security it gets none of another's rows.
 */
public record Request(Template template, String sql, int subject, int viewer) {}
