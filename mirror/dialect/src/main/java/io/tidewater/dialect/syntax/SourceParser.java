package io.tidewater.dialect.syntax;

import io.tidewater.dialect.syntax.Source.JoinType;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.lexer.TypeName;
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
            return new Source.Using(
                    in().parenthesized(in()::expectName), in().acceptKeyword("as") ? in().expectName() : null);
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
        boolean isCall = (in().peek(1).isSymbol("(") && !in().peekKeyword("only"))
                || (in().peek(1).isSymbol(".") && in().peek(3).isSymbol("("));
        if (isCall || OperandParser.BARE_FUNCTIONS.stream().anyMatch(in()::peekKeyword)) {
            Node call = parser.operands.operand();
            boolean ordinality = in().acceptKeywords("with", "ordinality");
            boolean unnamed = call instanceof Node.Call && in().peek(1).isSymbol("(") && in().acceptKeyword("as");
            return new Source.Function(call, ordinality, unnamed ? definitions(((Node.Call) call).name()) : alias());
        }
        return table();
    }

    private Source table() {
        boolean only = in().acceptKeyword("only");
        boolean bracketed = only && in().acceptSymbol("(");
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
        if (bracketed) {
            in().expectSymbol(")");
        } else if (!only) {
            in().acceptSymbol("*");
        }
        parser.tablesRead.add(name);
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
        return withColumns(in().expectName());
    }

    private Source.Alias definitions(String function) {
        Source.Alias alias = withColumns(function);
        if (alias.types().isEmpty()) {
            throw in().syntaxError();
        }
        return alias;
    }

    private Source.Alias withColumns(String name) {
        List<TypeName> types = new ArrayList<>();
        List<String> columns = !in().peekSymbol("(")
                ? List.of()
                : in().parenthesized(() -> {
                    String column = in().expectName();
                    if (in().peek().isIdentifier()) {
                        types.add(TypeName.parse(in()));
                        if (in().peekKeyword("collate")) {
                            throw in().unsupported("COLLATE in a column definition list");
                        }
                    }
                    return column;
                });
        if (!types.isEmpty() && types.size() != columns.size()) {
            throw in().syntaxError();
        }
        return new Source.Alias(name, columns, types);
    }
}
