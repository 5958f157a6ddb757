package io.tidewater.source.sql;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.source.sql.Expression.Arithmetic;
import io.tidewater.source.sql.Expression.Cast;
import io.tidewater.source.sql.Expression.ColumnName;
import io.tidewater.source.sql.Expression.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Parses values and WHERE clauses. */
final class ExpressionParser {
    /** Bounds the depth of an expression's tree, and so of every recursion over it. */
    private static final int MAX_DEPTH = 200;

    private static final int MAX_PARAMETERS = 65_535;

    private final TokenCursor tokens;
    private int depth;

    ExpressionParser(TokenCursor tokens) {
        this.tokens = tokens;
    }

    Expression valueOrDefault() {
        return tokens.acceptKeyword("default") ? new Expression.Default() : value();
    }

    Expression value() {
        return nested(this::sum);
    }

    List<Comparison> optionalWhere() {
        List<Comparison> terms = new ArrayList<>();
        if (tokens.acceptKeyword("where")) {
            conjunction(terms);
        }
        return terms;
    }

    ColumnName columnName() {
        String first = tokens.expectName();
        return tokens.acceptSymbol(".")
                ? new ColumnName(first, tokens.expectIdentifier())
                : new ColumnName(null, first);
    }

    private List<Comparison> conjunction(List<Comparison> terms) {
        do {
            if (tokens.peekSymbol("(") && parenthesesHoldCondition()) {
                tokens.next();
                nested(() -> conjunction(terms));
                Syntax.expectSymbol(tokens, ")", "in WHERE");
            } else if (!tokens.acceptKeyword("true")) {
                comparison(terms);
            }
        } while (tokens.acceptKeyword("and"));
        return terms;
    }

    private boolean parenthesesHoldCondition() {
        int open = 0;
        for (int ahead = 0; tokens.peek(ahead).kind() != Token.Kind.END; ahead++) {
            Token token = tokens.peek(ahead);
            open += token.isSymbol("(") ? 1 : token.isSymbol(")") ? -1 : 0;
            if (open == 0) {
                return false;
            }
            if (token.isKeyword("between") || operator(token).isPresent()) {
                return true;
            }
        }
        return false;
    }

    private void comparison(List<Comparison> terms) {
        Expression left = value();
        if (tokens.acceptKeyword("between")) {
            terms.add(compare(left, Comparison.Operator.GREATER_OR_EQUAL, value()));
            tokens.expectKeyword("and");
            terms.add(compare(left, Comparison.Operator.LESS_OR_EQUAL, value()));
            return;
        }
        Comparison.Operator operator = operator(tokens.peek())
                .orElseThrow(() -> tokens.atEnd() || tokens.peekSymbol(",")
                        ? tokens.unsupported("a condition other than a comparison")
                        : Syntax.unexpected(tokens, "in WHERE"));
        tokens.next();
        terms.add(compare(left, operator, value()));
    }

    private static Comparison compare(Expression left, Comparison.Operator operator, Expression right) {
        if (left instanceof ColumnName column) {
            return new Comparison(column, operator, right);
        }
        if (right instanceof ColumnName column) {
            return new Comparison(column, operator.mirrored(), left);
        }
        throw PgException.unsupported("a comparison that is not of a column with a value");
    }

    private static Optional<Comparison.Operator> operator(Token token) {
        for (Comparison.Operator operator : Comparison.Operator.values()) {
            if (token.isSymbol(operator.symbol())) {
                return Optional.of(operator);
            }
        }
        return Optional.empty();
    }

    private Expression sum() {
        Expression left = product();
        while (tokens.peekSymbol("+") || tokens.peekSymbol("-")) {
            deepen();
            var operator = tokens.next().isSymbol("+") ? Expression.Operator.ADD : Expression.Operator.SUBTRACT;
            left = new Arithmetic(operator, left, product());
        }
        return left;
    }

    private Expression product() {
        Expression left = signed();
        while (tokens.acceptSymbol("*")) {
            deepen();
            left = new Arithmetic(Expression.Operator.MULTIPLY, left, signed());
        }
        return left;
    }

    private Expression signed() {
        if (tokens.peekSymbol("-") || tokens.peekSymbol("+")) {
            boolean minus = tokens.next().isSymbol("-");
            Expression operand = nested(this::signed);
            // The sign is part of a number, so that -2147483648 is an integer.
            if (operand instanceof Literal(String text, PgType type) && text != null && type.isNumber()) {
                return !minus ? operand : number(text.startsWith("-") ? text.substring(1) : "-" + text);
            }
            if (!minus) {
                throw tokens.unsupported("unary plus");
            }
            return new Expression.Negation(operand);
        }
        Expression value = primary();
        while (tokens.acceptSymbol("::")) {
            deepen();
            value = new Cast(value, TypeName.parse(tokens).resolve());
        }
        return value;
    }

    private Expression primary() {
        Token token = tokens.peek();
        return switch (token.kind()) {
            case STRING -> new Literal(tokens.next().text(), PgType.UNKNOWN);
            case INTEGER, DECIMAL -> number(tokens.next().text());
            case PARAMETER -> parameter(tokens.next().text());
            case BIT_STRING -> throw tokens.unsupported("a bit string");
            case WORD, QUOTED_IDENTIFIER -> word();
            case SYMBOL, END -> {
                tokens.expectSymbol("(");
                Expression inner = value();
                if (tokens.peekSymbol(",")) {
                    throw tokens.unsupported("a row of values");
                }
                Syntax.expectSymbol(tokens, ")", "in an expression");
                yield inner;
            }
        };
    }

    private Expression word() {
        if (tokens.acceptKeyword("null")) {
            return new Literal(null, PgType.UNKNOWN);
        }
        if (tokens.peekKeyword("true") || tokens.peekKeyword("false")) {
            return new Literal(tokens.next().text(), PgType.BOOL);
        }
        if (tokens.acceptKeyword("current_timestamp") || acceptCall("now") || acceptCall("transaction_timestamp")) {
            return new Expression.Now();
        }
        if (tokens.peekKeyword("current_date") || tokens.peekKeyword("localtimestamp")) {
            PgType type = tokens.next().isKeyword("current_date") ? PgType.DATE : PgType.TIMESTAMP;
            return new Cast(new Expression.Now(), DataType.of(type));
        }
        if (tokens.acceptKeyword("cast")) {
            tokens.expectSymbol("(");
            Expression operand = value();
            tokens.expectKeyword("as");
            Cast cast = new Cast(operand, TypeName.parse(tokens).resolve());
            tokens.expectSymbol(")");
            return cast;
        }
        return typedLiteral().orElseGet(this::column);
    }

    private Optional<Expression> typedLiteral() {
        Token second = tokens.peek(1);
        boolean typeName = second.kind() == Token.Kind.STRING
                || (tokens.peekKeyword("timestamp") && (second.isKeyword("with") || second.isKeyword("without")))
                || (tokens.peekKeyword("double") && second.isKeyword("precision"));
        if (!typeName || !tokens.peekName()) {
            return Optional.empty();
        }
        DataType type = TypeName.parse(tokens).resolve();
        return Optional.of(new Cast(new Literal(tokens.expectString(), PgType.UNKNOWN), type));
    }

    private Expression column() {
        if (tokens.peekKeyword("select")) {
            throw tokens.unsupported("a subquery");
        }
        if (!tokens.peekName() && !tokens.peek(1).isSymbol("(")) {
            boolean missing = List.of("from", "where", "and", "on", "order", "limit")
                    .contains(tokens.peek().text());
            throw missing ? tokens.syntaxError() : Syntax.unexpected(tokens, "in an expression");
        }
        ColumnName name = tokens.peekName()
                ? columnName()
                : new ColumnName(null, tokens.next().text());
        if (tokens.peekSymbol("(")) {
            throw tokens.unsupported("function " + name.name() + "()");
        }
        return name;
    }

    /** Consumes a call with no arguments. */
    boolean acceptCall(String function) {
        boolean matches = tokens.peekKeyword(function)
                && tokens.peek(1).isSymbol("(")
                && tokens.peek(2).isSymbol(")");
        if (matches) {
            tokens.reset(tokens.mark() + 3);
        }
        return matches;
    }

    private static Literal number(String text) {
        Long whole = Longs.tryParse(text);
        return new Literal(
                text, whole == null ? PgType.NUMERIC : whole == whole.intValue() ? PgType.INT4 : PgType.INT8);
    }

    private static Expression parameter(String digits) {
        Integer number = Ints.tryParse(digits);
        if (number == null || number < 1 || number > MAX_PARAMETERS) {
            throw new PgException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + digits);
        }
        return new Expression.Parameter(number - 1);
    }

    private <T> T nested(Supplier<T> inner) {
        int before = depth;
        deepen();
        T result = inner.get();
        depth = before;
        return result;
    }

    private void deepen() {
        if (++depth > MAX_DEPTH) {
            throw new PgException(SqlState.STATEMENT_TOO_COMPLEX, "an expression may nest " + MAX_DEPTH + " deep");
        }
    }
}
