package io.tidewater.postgres;

import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.table.schema.SourceServer;

/** How a database encodes and compares text by default. One query may read all of a mirror's sources, so they must agree. */
public record TextRules(String encoding, String provider, String collate, String ctype, String locale) {
    public static TextRules of(SourceConnection link) {
        return link.one(
                """
                SELECT pg_encoding_to_char(encoding), datlocprovider::text, datcollate, datctype,
                  coalesce(fields ->> 'datlocale', fields ->> 'daticulocale', '')
                FROM pg_database d, to_jsonb(d) fields WHERE datname = current_database()""",
                row -> new TextRules(
                        row.getString(1), row.getString(2), row.getString(3), row.getString(4), row.getString(5)));
    }

    static TextRules of(SourceServer server) {
        return new TextRules(server.encoding(), server.provider(), server.collate(), server.ctype(), server.locale());
    }

    /** @param source the name of the further source whose rules these are */
    public void requireLike(TextRules first, String source) {
        if (!encoding.equals(first.encoding)) {
            throw new UserError(
                    "The source %s has the encoding %s, and the first source has %s. One mirror needs the same in all."
                            .formatted(source, encoding, first.encoding));
        } else if (!equals(first)) {
            throw new UserError(
                    "The source %s sorts and folds text by %s, and the first source by %s. One mirror needs the same default collation in all."
                            .formatted(source, collation(), first.collation()));
        }
    }

    private String collation() {
        return "LC_COLLATE %s and LC_CTYPE %s%s"
                .formatted(collate, ctype, locale.isEmpty() ? "" : " with the locale " + locale);
    }
}
