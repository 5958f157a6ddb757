package io.tidewater.dialect.syntax;

import io.tidewater.dialect.syntax.Source.JoinType;
import io.tidewater.pgwire.sql.TokenCursor;
import io.tidewater.pgwire.sql.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Parses the items of a FROM clause. */
final class SourceParser {
    private final Parser parser;

    SourceParser(Parser parser) {
        this.parser = parser;
    }

    private TokenCursor in() {
        return parser.in;
    }

    List<Source> list() {
        return parser.nested(() -> in().commaSeparated(() -> {
            parser.deepen();
            return source();
        }));
    }

    Source source() {
        return parser.nested(this::joins);
    }

    private Source joins() {
        Source left = primary();
        while (true) {
            if (in().acceptKeywords("cross", "join")) {
                left = new Source.Join(JoinType.INNER, left, primary(), new Source.On(new Node.Truth(true)));
            } else if (in().acceptKeyword("natural")) {
                left = new Source.Join(
                        joinType().orElseThrow(in()::syntaxError), left, primary(), new Source.Natural());
            } else {
                Optional<JoinType> type = joinType();
                if (type.isEmpty()) {
                    return left;
                }
                // In "a JOIN b JOIN c ON x ON y", the right side takes every join that comes before this one's ON.
                left = new Source.Join(type.get(), left, source(), condition());
            }
            parser.deepen();
        }
    }

    private Optional<JoinType> joinType() {
        if (in().acceptKeyword("join")) {
            return Optional.of(JoinType.INNER);
        }
        Optional<JoinType> type = parser.accept(JoinType.values());
        if (type.isPresent()) {
            in().acceptKeyword("outer");
            in().expectKeyword("join");
        }
        return type;
    }

    private Source.Condition condition() {
        if (in().acceptKeyword("using")) {
            return new Source.Using(in().parenthesized(in()::expectName));
        }
        in().expectKeyword("on");
        return new Source.On(parser.expression());
    }

    private Source primary() {
        boolean lateral = in().acceptKeyword("lateral");
        if (in().acceptSymbol("(")) {
            if (parser.peekQuery()) {
                Query query = parser.queries.query();
                in().expectSymbol(")");
                return new Source.Derived(query, lateral, alias());
            }
            Source joins = source();
            in().expectSymbol(")");
            Source.Alias alias = alias();
            return alias == null ? joins : new Source.Renamed(joins, alias);
        }
        if (in().peekKeyword("rows") && in().peek(1).isKeyword("from")) {
            throw in().unsupported("ROWS FROM");
        }
        boolean isCall = in().peek(1).isSymbol("(")
                || (in().peek(1).isSymbol(".") && in().peek(3).isSymbol("("));
        if (isCall || in().peekKeyword("current_user") || in().peekKeyword("current_schema")) {
            return new Source.Function(parser.operands.operand(), in().acceptKeywords("with", "ordinality"), alias());
        }
        return table();
    }

    private Source table() {
        boolean only = in().acceptKeyword("only");
        int offset = parser.offset();
        String schema = null;
        String name = in().expectName();
        if (in().acceptSymbol(".")) {
            schema = name;
            name = in().expectIdentifier();
        }
        String database = null;
        if (in().acceptSymbol(".")) {
            database = schema;
            schema = name;
            name = in().expectIdentifier();
        }
        var table = new Source.Table(database, schema, name, only, alias(), offset);
        if (!in().acceptKeyword("tablesample")) {
            return table;
        }
        if (!in().acceptKeyword("bernoulli") && !in().acceptKeyword("system")) {
            throw in().unsupported("this method of TABLESAMPLE");
        }
        Node percent = parser.inParentheses(parser::expression);
        if (in().peekKeyword("repeatable")) {
            throw in().unsupported("TABLESAMPLE with REPEATABLE");
        }
        return new Source.Sampled(table, percent);
    }

    private Source.@Nullable Alias alias() {
        if (!in().acceptKeyword("as") && !in().peekName()) {
            return null;
        }
        String name = in().expectName();
        List<TypeName> types = new ArrayList<>();
        List<String> columns = !in().peekSymbol("(")
                ? List.of()
                : in().parenthesized(() -> {
                    String column = in().expectName();
                    if (in().peek().isIdentifier()) {
                        types.add(TypeName.parse(in()));
                    }
                    return column;
                });
        if (!types.isEmpty() && types.size() != columns.size()) {
            throw in().syntaxError();
        }
        return new Source.Alias(name, columns, types);
    }
}
