package io.tidewater.dialect.syntax;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The state that the parts of the grammar share while they parse one statement. */
public final class Parser {
    /** Keeps this and every later recursion over the tree far from the end of a thread's stack. */
    static final int MAX_DEPTH = 150;

    final TokenCursor in;
    final QueryParser queries = new QueryParser(this);
    final SourceParser sources = new SourceParser(this);
    final OperatorParser operators = new OperatorParser(this);
    final OperandParser operands = new OperandParser(this);
    final CallParser calls = new CallParser(this);

    /** The names of the tables in the FROM clauses so far. */
    final List<String> tablesRead = new ArrayList<>();

    final boolean trustsOperators;
    private int depth;

    private Parser(String sql, boolean trustsOperators) {
        this.in = TokenCursor.of(sql);
        this.trustsOperators = trustsOperators;
    }

    public static Query query(String sql) {
        var parser = new Parser(sql, false);
        return sql.endsWith(WriteParser.MARK) ? new WriteParser(parser).statement() : query(parser);
    }

    /** For a view whose operators, {@code min} and {@code max} are all known to be PostgreSQL's or citext's, whichever schema has them. */
    public static Query vettedQuery(String sql) {
        return query(new Parser(sql, true));
    }

    /** The query of a function in the language SQL. It is {@code vetted} as for {@link #vettedQuery}. */
    public static Query body(String sql, boolean vetted) {
        return new BodyParser(new Parser(withShortNames(sql), vetted)).body();
    }

    /** The body of a function in PL/pgSQL. */
    public static Procedure procedure(String text) {
        return new ProcedureParser(withShortNames(text)).procedure();
    }

    /** Splitting cuts long names, as it has in a client's statement. It drops a last semicolon too. */
    private static String withShortNames(String sql) {
        return Lexer.split(sql).stream().map(Lexer.Span::sql).collect(Collectors.joining(";"));
    }

    private static Query query(Parser parser) {
        Query query = parser.queries.query();
        parser.in.acceptSymbol(";");
        parser.in.expectEnd();
        return query;
    }

    public static Node expression(String sql) {
        return expression(new Parser(sql, false));
    }

    /** For a policy. See {@link #vettedQuery}. */
    public static Node vettedExpression(String sql) {
        return expression(new Parser(sql, true));
    }

    private static Node expression(Parser parser) {
        Node node = parser.expression();
        parser.in.expectEnd();
        return node;
    }

    Node expression() {
        return operators.expression();
    }

    List<Node> expressions() {
        return in.commaSeparated(this::expression);
    }

    /** Parses one level further down. Left-deep chains grow the tree too, and call {@link #deepen} for each link. */
    <T> T nested(Supplier<T> part) {
        int before = depth;
        deepen();
        T result = part.get();
        depth = before;
        return result;
    }

    void deepen() {
        if (++depth > MAX_DEPTH) {
            throw new PgException(
                    SqlState.STATEMENT_TOO_COMPLEX, "the query is nested more than " + MAX_DEPTH + " levels deep");
        }
    }

    int offset() {
        return in.peek().start();
    }

    /** Whether a query starts at the next token, perhaps in several parentheses. */
    boolean peekQuery() {
        int ahead = 0;
        while (in.peek(ahead).isSymbol("(")) {
            ahead++;
        }
        Token first = in.peek(ahead);
        if (Stream.of("select", "with", "table").noneMatch(first::isKeyword)
                && !(first.isKeyword("values") && in.peek(ahead + 1).isSymbol("("))) {
            return false;
        }
        // In "(SELECT 1) + 1" or "(SELECT 1) AS t JOIN", the query is only the first operand.
        for (int open = ahead, innermost = ahead; innermost > 0; ahead++) {
            Token token = in.peek(ahead);
            if (token.kind() == Token.Kind.END) {
                return true;
            } else if (token.isSymbol("(")) {
                open++;
            } else if (token.isSymbol(")") && --open < innermost) {
                innermost = open;
                if (!continuesQuery(in.peek(ahead + 1))) {
                    return false;
                }
            }
        }
        return true;
    }

    private static boolean continuesQuery(Token token) {
        return token.isSymbol(")")
                || Stream.of("union", "intersect", "except", "order", "limit", "offset", "fetch")
                        .anyMatch(token::isKeyword);
    }

    <T> T inParentheses(Supplier<T> part) {
        in.expectSymbol("(");
        T result = part.get();
        in.expectSymbol(")");
        return result;
    }

    /** The last part of a name that may be qualified by a schema. */
    String unqualifiedName() {
        String name = in.expectIdentifier();
        return in.acceptSymbol(".") ? in.expectIdentifier() : name;
    }

    /** Consumes the words of one of the constants, such as NO OTHERS for NO_OTHERS. */
    <E extends Enum<E>> Optional<E> accept(E[] choices) {
        return Arrays.stream(choices)
                .filter(choice ->
                        in.acceptKeywords(Ascii.toLowerCase(choice.name()).split("_", -1)))
                .findFirst();
    }
}
