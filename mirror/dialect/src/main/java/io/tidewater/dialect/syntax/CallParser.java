package io.tidewater.dialect.syntax;

import com.google.common.base.Ascii;
import io.tidewater.dialect.syntax.Node.Frame;
import io.tidewater.dialect.syntax.Node.FrameBound;
import io.tidewater.dialect.syntax.Node.FrameBound.Side;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Parses the arguments and clauses of calls, and windows. */
final class CallParser {
    private final Parser parser;

    CallParser(Parser parser) {
        this.parser = parser;
    }

    private TokenCursor in() {
        return parser.in;
    }

    /** @param keyword whether the name was written bare, so that SQL's own syntax for it applies */
    Node call(String name, boolean keyword, int offset) {
        return switch (name) {
            case "extract" -> keyword ? parser.inParentheses(() -> extract(offset)) : ordinary(name, offset);
            case "position" -> keyword ? parser.inParentheses(() -> position(offset)) : ordinary(name, offset);
            case "substring" -> parser.inParentheses(() -> substring(offset));
            case "overlay" -> parser.inParentheses(() -> overlay(offset));
            case "normalize",
                    "treat",
                    "xmlelement",
                    "xmlexists",
                    "xmlforest",
                    "xmlparse",
                    "xmlpi",
                    "xmlroot",
                    "xmlserialize",
                    "xmltable" -> throw in().unsupported(Ascii.toUpperCase(name));
            case "json",
                    "json_array",
                    "json_arrayagg",
                    "json_exists",
                    "json_object",
                    "json_objectagg",
                    "json_query",
                    "json_scalar",
                    "json_serialize",
                    "json_table",
                    "json_value" -> sqlJson(name, offset);
            case "trim" -> parser.inParentheses(() -> trim(offset));
            default -> ordinary(name, offset);
        };
    }

    /** From version 16 these have a syntax of their own. Before that, the source may have ordinary functions of their names. */
    private Node sqlJson(String name, int offset) {
        try {
            return ordinary(name, offset);
        } catch (PgException e) {
            throw e.state() == SqlState.SYNTAX_ERROR
                    ? PgException.unsupported(Ascii.toUpperCase(name)).at(offset)
                    : e;
        }
    }

    private Node extract(int offset) {
        String field = in().peek().kind() == Token.Kind.STRING ? in().expectString() : in().expectIdentifier();
        in().expectKeyword("from");
        return Node.Call.of("extract", offset, new Node.Text(field), parser.expression());
    }

    private Node position(int offset) {
        Node needle = parser.operators.atLeast(OperatorParser.Level.OTHER);
        in().expectKeyword("in");
        return Node.Call.of("position", offset, parser.operators.atLeast(OperatorParser.Level.OTHER), needle);
    }

    private Node substring(int offset) {
        List<Node> arguments = parser.expressions();
        int listed = arguments.size();
        if (in().acceptKeyword("similar")) {
            throw in().unsupported("SUBSTRING with SIMILAR");
        }
        Node length = in().acceptKeyword("for") ? parser.expression() : null;
        if (in().acceptKeyword("from")) {
            arguments.add(parser.expression());
        } else if (length != null) {
            arguments.add(new Node.Numeral("1"));
        }
        if (length != null || in().acceptKeyword("for")) {
            arguments.add(length != null ? length : parser.expression());
        }
        // With a keyword it is syntax, which always means the function of pg_catalog.
        var call = new Node.Call("substring", arguments, Node.Clauses.NONE, offset);
        return arguments.size() > listed ? call.asBuiltIn() : call;
    }

    private Node overlay(int offset) {
        List<Node> arguments = parser.expressions();
        for (String keyword : List.of("placing", "from", "for")) {
            if (in().acceptKeyword(keyword)) {
                arguments.add(parser.expression());
            }
        }
        return new Node.Call("overlay", arguments, Node.Clauses.NONE, offset);
    }

    private Node trim(int offset) {
        String name = in().acceptKeyword("leading") ? "ltrim" : in().acceptKeyword("trailing") ? "rtrim" : "btrim";
        in().acceptKeyword("both");
        List<Node> arguments = new ArrayList<>(in().peekKeyword("from") ? List.of() : parser.expressions());
        if (in().acceptKeyword("from")) {
            arguments.addAll(0, parser.expressions());
        }
        return new Node.Call(name, arguments, Node.Clauses.NONE, offset).asBuiltIn();
    }

    private Node ordinary(String name, int offset) {
        in().expectSymbol("(");
        boolean star = in().acceptSymbol("*");
        boolean distinct = !star && !in().acceptKeyword("all") && in().acceptKeyword("distinct");
        List<Node> arguments = new ArrayList<>();
        boolean variadic = false;
        if (!star && !in().peekSymbol(")")) {
            do {
                variadic = in().acceptKeyword("variadic");
                arguments.add(argument());
            } while (!variadic && in().acceptSymbol(","));
        }
        if (variadic
                && name.matches("jsonb?_extract_path(_text)?")
                && arguments.getLast() instanceof Node.ArrayOf path) {
            // That is how PostgreSQL prints a JSON path in a view.
            arguments.removeLast();
            arguments.addAll(path.elements());
            variadic = false;
        }
        List<Query.SortItem> order = parser.queries.orderBy();
        in().expectSymbol(")");
        boolean withinGroup = order.isEmpty() && in().acceptKeywords("within", "group");
        if (withinGroup) {
            order = parser.inParentheses(parser.queries::orderBy);
        }
        Node filter =
                in().peek(1).isSymbol("(") && in().acceptKeyword("filter") ? parser.inParentheses(this::filter) : null;
        Node.Window over = in().acceptKeyword("over") ? over() : null;
        return new Node.Call(
                name,
                List.copyOf(arguments),
                new Node.Clauses(star, distinct, order, withinGroup, filter, over),
                offset,
                null,
                variadic);
    }

    private Node argument() {
        if (in().peek(1).isSymbol("=>") || in().peek(1).isSymbol(":=")) {
            String name = in().expectIdentifier();
            in().next();
            return new Node.NamedArgument(name, parser.expression());
        }
        return parser.expression();
    }

    private Node filter() {
        in().expectKeyword("where");
        return parser.expression();
    }

    private Node.Window over() {
        return in().peekSymbol("(") ? window() : new Node.Window(in().expectName(), false, List.of(), List.of(), null);
    }

    Node.Window window() {
        return parser.inParentheses(() -> {
            boolean named = in().peekName()
                    && Stream.of("partition", "rows", "range", "groups").noneMatch(in()::peekKeyword);
            String base = named ? in().expectName() : null;
            List<Node> partition = in().acceptKeywords("partition", "by") ? parser.expressions() : List.of();
            List<Query.SortItem> order = parser.queries.orderBy();
            return new Node.Window(
                    base,
                    true,
                    partition,
                    order,
                    parser.accept(Frame.Unit.values()).map(this::frame).orElse(null));
        });
    }

    private Frame frame(Frame.Unit unit) {
        boolean between = in().acceptKeyword("between");
        FrameBound start = bound();
        FrameBound end = new FrameBound(Side.CURRENT_ROW, null);
        if (between) {
            in().expectKeyword("and");
            end = bound();
        }
        if (start.side() == Side.UNBOUNDED_FOLLOWING
                || end.side() == Side.UNBOUNDED_PRECEDING
                || start.side().compareTo(end.side()) > 0) {
            throw new PgException(SqlState.WINDOWING_ERROR, "frame cannot start after its end");
        }
        Frame.Exclusion exclusion = in().acceptKeyword("exclude")
                ? parser.accept(Frame.Exclusion.values()).orElseThrow(in()::syntaxError)
                : Frame.Exclusion.NO_OTHERS;
        return new Frame(unit, start, end, exclusion);
    }

    private FrameBound bound() {
        Optional<Side> fixed =
                parser.accept(new Side[] {Side.UNBOUNDED_PRECEDING, Side.CURRENT_ROW, Side.UNBOUNDED_FOLLOWING});
        if (fixed.isPresent()) {
            return new FrameBound(fixed.get(), null);
        }
        Node offset = parser.operators.atLeast(OperatorParser.Level.OTHER);
        return new FrameBound(
                parser.accept(new Side[] {Side.PRECEDING, Side.FOLLOWING}).orElseThrow(in()::syntaxError), offset);
    }
}
