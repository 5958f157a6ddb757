package io.tidewater.query.system;

import io.tidewater.pgwire.sql.Lexer;
import io.tidewater.pgwire.sql.Token;
import java.util.List;
import java.util.stream.Stream;

/** The schemas in which a bare name is looked for. */
public record SearchPath(List<String> schemas) {
    /**
     * Reads the {@code search_path} setting. {@code $user} is left out: users have no schemas here, and the owner's name
     * would put {@code tidewater.status} ahead of a mirrored table called {@code status}.
     */
    public static SearchPath parse(String setting) {
        return new SearchPath(Lexer.tokenize(setting.replace("\"$user\"", "").replace("$user", "")).stream()
                .filter(token -> token.isIdentifier() || token.kind() == Token.Kind.STRING)
                .map(Token::text)
                .toList());
    }

    /** With {@code pg_catalog} first, unless the path gives it another place. */
    public List<String> withImplicit() {
        return schemas.contains(SystemSchema.PG_CATALOG)
                ? schemas
                : Stream.concat(Stream.of(SystemSchema.PG_CATALOG), schemas.stream())
                        .toList();
    }
}
