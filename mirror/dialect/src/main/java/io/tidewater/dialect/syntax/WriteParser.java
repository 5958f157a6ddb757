package io.tidewater.dialect.syntax;

import com.google.common.collect.Iterables;
import io.tidewater.pgsql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.List;

/** Parses a statement that writes a table, or the query that fills one. See {@link Query.Written}. */
public record WriteParser(Parser parser) {
    /** No client can send this comment, since a zero byte ends its text. */
    public static final String MARK = "\n--\0";

    private TokenCursor in() {
        return parser.in;
    }

    Query statement() {
        Query.Written written = in().acceptKeywords("insert", "into")
                ? insert()
                : in().acceptKeywords("delete", "from") ? delete() : new Query.Kept(parser.queries.query());
        if (in().peekKeyword("returning")) {
            throw in().unsupported("RETURNING");
        }
        in().expectEnd();
        return Query.of(written);
    }

    private Query.Inserted insert() {
        Source.Table table = table(false);
        List<String> columns =
                in().peekSymbol("(") && !parser.peekQuery() ? in().parenthesized(in()::expectName) : List.of();
        if (in().peekKeyword("overriding")) {
            throw in().unsupported("OVERRIDING");
        }
        Query rows = columns.isEmpty() && in().acceptKeywords("default", "values")
                ? Query.of(new Query.Values(List.of(List.of(Node.NULL))))
                : parser.queries.query();
        if (in().peekKeyword("on") && in().peek(1).isKeyword("conflict")) {
            throw in().unsupported("ON CONFLICT");
        }
        return new Query.Inserted(table, columns, rows);
    }

    private Query.Deleted delete() {
        in().acceptKeyword("only");
        Source.Table table = table(true);
        List<Source> using = in().acceptKeyword("using") ? parser.sources.list() : List.of();
        if (in().peek(1).isKeyword("current") && in().peek(2).isKeyword("of")) {
            throw in().unsupported("WHERE CURRENT OF");
        }
        return new Query.Deleted(table, using, in().acceptKeyword("where") ? parser.expression() : null);
    }

    private Source.Table table(boolean takesBareAlias) {
        int offset = parser.offset();
        List<String> parts = new ArrayList<>(List.of(in().expectName()));
        while (parts.size() < 3 && in().acceptSymbol(".")) {
            parts.addFirst(in().expectIdentifier());
        }
        boolean isAliased = in().acceptKeyword("as") || (takesBareAlias && in().peekName());
        return new Source.Table(
                Iterables.get(parts, 2, null),
                Iterables.get(parts, 1, null),
                parts.getFirst(),
                false,
                isAliased ? new Source.Alias(in().expectName(), List.of(), List.of()) : null,
                offset);
    }
}
