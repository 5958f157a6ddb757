package io.tidewater.dialect.syntax;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.List;

/** Parses the body of a function in the language SQL, if it is one query. */
final class BodyParser {
    private final Parser parser;

    BodyParser(Parser parser) {
        this.parser = parser;
    }

    Query body() {
        boolean atomic = parser.in.acceptKeywords("begin", "atomic");
        Query query = statement();
        if (parser.in.acceptSymbol(";") && !(atomic && parser.in.acceptKeyword("end"))) {
            throw new PgException(SqlState.FEATURE_NOT_SUPPORTED, "it has several statements");
        }
        parser.in.expectEnd();
        return query;
    }

    private Query statement() {
        if (parser.in.acceptKeyword("return")) {
            List<Query.Target> value = List.of(new Query.Target(parser.expression(), null));
            return Query.of(Query.Select.of(value, List.of()));
        } else if (!parser.peekQuery()) {
            throw new PgException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    parser.in.atEnd() || parser.in.peekKeyword("end")
                            ? "its body is empty"
                            : "it runs " + Ascii.toUpperCase(parser.in.peek().text()));
        }
        return parser.queries.query();
    }
}
