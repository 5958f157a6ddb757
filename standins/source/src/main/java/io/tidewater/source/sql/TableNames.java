package io.tidewater.source.sql;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.lexer.TokenCursor;

/** Parses the names of one statement's tables. */
final class TableNames {
    private final TokenCursor tokens;
    private boolean anyBare;

    TableNames(TokenCursor tokens) {
        this.tokens = tokens;
    }

    String next() {
        tokens.acceptKeyword("only");
        String name = tokens.expectName();
        if (!tokens.acceptSymbol(".")) {
            anyBare = true;
            return name;
        }
        if (!name.equals("public")) {
            throw PgException.unsupported("schema \"" + name + "\"").withHint("The source's tables are all in public.");
        }
        return tokens.expectIdentifier();
    }

    /** Whether one so far has had no schema. */
    boolean anyBare() {
        return anyBare;
    }
}
