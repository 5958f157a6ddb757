package io.tidewater.dialect.syntax;

import com.google.common.base.Ascii;
import io.tidewater.dialect.syntax.Procedure.Step;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.lexer.TypeName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Parses a {@link Procedure}. As in PostgreSQL, it finds where each expression or query ends, and has that text parsed as SQL. */
final class ProcedureParser {
    private static final Set<String> NOTICES = Set.of("debug", "log", "info", "notice", "warning");

    private final TokenCursor in;
    private int depth;

    ProcedureParser(String body) {
        in = TokenCursor.of(body);
    }

    Procedure procedure() {
        Procedure.Precedence precedence = precedence();
        List<Procedure.Variable> variables = new ArrayList<>();
        while (!in.acceptKeyword("begin")) {
            if (!in.acceptKeyword("declare")) {
                variables.add(variable());
            }
        }
        Procedure.Block block = block();
        in.acceptSymbol(";");
        in.expectEnd();
        return new Procedure(precedence, variables, block);
    }

    private Procedure.Precedence precedence() {
        if (!in.acceptSymbol("#")) {
            return Procedure.Precedence.ERROR;
        }
        in.expectKeyword("variable_conflict");
        return Arrays.stream(Procedure.Precedence.values())
                .filter(choice -> in.acceptKeyword(Ascii.toLowerCase(choice.name())))
                .findFirst()
                .orElseThrow(in::syntaxError);
    }

    private Procedure.Variable variable() {
        String name = in.expectIdentifier();
        in.acceptKeyword("constant");
        int start = in.mark();
        String type = textBefore(token -> token.isSymbol(";") || assigns(token) || token.isKeyword("default"));
        boolean isPlain = tokensSince(start)
                .noneMatch(token -> token.isSymbol("%")
                        || Stream.of("not", "collate", "for").anyMatch(token::isKeyword));
        if (!isPlain || !(Parser.expression("NULL::" + type) instanceof Node.Cast(Node.Text _, TypeName declared))) {
            throw refusal("it declares " + name + " as " + type);
        }
        return new Procedure.Variable(name, declared, in.next().isSymbol(";") ? Node.NULL : lastExpression());
    }

    /** From after its BEGIN. */
    private Procedure.Block block() {
        List<Step> steps = steps();
        List<Procedure.Handler> handlers = new ArrayList<>();
        if (in.acceptKeyword("exception")) {
            while (in.acceptKeyword("when")) {
                Set<String> codes = new HashSet<>();
                do {
                    codes.add(caught());
                } while (in.acceptKeyword("or"));
                in.expectKeyword("then");
                handlers.add(new Procedure.Handler(codes, steps()));
            }
        }
        in.expectKeyword("end");
        return new Procedure.Block(steps, handlers);
    }

    private String caught() {
        if (in.acceptKeyword("others")) {
            return "";
        }
        String code = in.acceptKeyword("sqlstate")
                ? in.expectString()
                : state(in.expectIdentifier()).code();
        return code.endsWith("000") ? code.substring(0, 2) : code;
    }

    /** By its code or its name. */
    private static SqlState state(String condition) {
        return Arrays.stream(SqlState.values())
                .filter(state -> state.code().equals(condition) || Ascii.equalsIgnoreCase(state.name(), condition))
                .findFirst()
                .orElseThrow(() -> refusal("it names the error " + condition));
    }

    private List<Step> steps() {
        if (++depth > Parser.MAX_DEPTH) {
            throw refusal("it is nested too deeply");
        }
        List<Step> steps = new ArrayList<>();
        while (Stream.of("end", "else", "elsif", "elseif", "exception", "when").noneMatch(in::peekKeyword)) {
            if (in.acceptKeyword("raise")) {
                steps.addAll(raise());
            } else if (in.acceptKeyword("null")) {
                in.expectSymbol(";");
            } else {
                steps.add(step());
            }
        }
        depth--;
        return steps;
    }

    private Step step() {
        if (in.peek().isIdentifier() && assigns(in.peek(1))) {
            String target = in.next().text();
            var _ = in.next();
            return new Procedure.Assign(target, lastExpression());
        } else if (in.acceptKeyword("begin")) {
            Step block = block();
            in.expectSymbol(";");
            return block;
        } else if (in.acceptKeyword("if")) {
            Step choice = choice();
            in.expectKeywords("end", "if");
            in.expectSymbol(";");
            return choice;
        } else if (in.acceptKeyword("case")) {
            Step choice = arms(textBefore(token -> token.isKeyword("when")));
            in.expectKeywords("end", "case");
            in.expectSymbol(";");
            return choice;
        } else if (in.acceptKeywords("return", "query")) {
            return new Procedure.ReturnQuery(Parser.query(restOfStatement()));
        } else if (in.acceptKeyword("return")) {
            return in.acceptSymbol(";") ? new Procedure.Leave() : new Procedure.Return(lastExpression());
        } else if (in.acceptKeyword("perform")) {
            return new Procedure.Fetch(Parser.query("SELECT " + restOfStatement()), List.of());
        } else if (in.peekKeyword("select") || in.peekKeyword("with")) {
            return selectInto();
        }
        throw refusal("it runs " + Ascii.toUpperCase(in.peek().text()));
    }

    private Step choice() {
        Node condition = Parser.expression(textBefore(token -> token.isKeyword("then")));
        in.expectKeyword("then");
        List<Step> then = steps();
        if (in.acceptKeyword("elsif") || in.acceptKeyword("elseif")) {
            return new Procedure.If(condition, then, List.of(choice()));
        }
        return new Procedure.If(condition, then, in.acceptKeyword("else") ? steps() : List.of());
    }

    /** @param subject what a CASE statement compares, or empty if its arms have conditions */
    private Step arms(String subject) {
        in.expectKeyword("when");
        String test = textBefore(token -> token.isKeyword("then"));
        Node condition = Parser.expression(subject.isEmpty() ? test : "(%s) IN (%s)".formatted(subject, test));
        in.expectKeyword("then");
        List<Step> then = steps();
        if (in.peekKeyword("when")) {
            return new Procedure.If(condition, then, List.of(arms(subject)));
        }
        return new Procedure.If(
                condition,
                then,
                in.acceptKeyword("else")
                        ? steps()
                        : List.of(new Procedure.Raise(SqlState.CASE_NOT_FOUND, "case not found")));
    }

    /** The message keeps its placeholders, so it quotes no row. */
    private List<Step> raise() {
        boolean fails = NOTICES.stream().noneMatch(in::acceptKeyword);
        in.acceptKeyword("exception");
        String message = in.expectString();
        List<Step> steps = new ArrayList<>();
        while (in.acceptSymbol(",")) {
            steps.add(new Procedure.Compute(argument()));
        }
        SqlState state = SqlState.RAISE_EXCEPTION;
        for (boolean more = in.acceptKeyword("using"); more; more = in.acceptSymbol(",")) {
            boolean isCode = in.next().isKeyword("errcode");
            var _ = in.next();
            if (isCode) {
                state = state(in.expectString());
            } else {
                var absent =
                        new Procedure.Raise(SqlState.NULL_VALUE_NOT_ALLOWED, "RAISE statement option cannot be null");
                steps.add(new Procedure.If(new Node.IsNull(argument(), false), List.of(absent), List.of()));
            }
        }
        in.expectSymbol(";");
        if (fails) {
            steps.add(new Procedure.Raise(state, message));
        }
        return steps;
    }

    private Node argument() {
        return Parser.expression(
                textBefore(token -> token.isSymbol(",") || token.isSymbol(";") || token.isKeyword("using")));
    }

    private Step selectInto() {
        String before = textBefore(token -> token.isSymbol(";") || token.isKeyword("into"));
        in.expectKeyword("into");
        if (in.peekKeyword("strict")) {
            throw refusal("it uses INTO STRICT");
        }
        List<String> targets = in.commaSeparated(in::expectIdentifier);
        return new Procedure.Fetch(Parser.query(before + " " + restOfStatement()), targets);
    }

    private Node lastExpression() {
        return Parser.expression(restOfStatement());
    }

    private String restOfStatement() {
        String text = textBefore(token -> token.isSymbol(";"));
        in.expectSymbol(";");
        return text;
    }

    /** Moves on to the first such token outside parentheses. */
    private String textBefore(Predicate<Token> ends) {
        int start = in.peek().start();
        int end = start;
        for (int open = 0; open > 0 || !ends.test(in.peek()); end = in.next().end()) {
            if (in.atEnd()) {
                throw in.syntaxError();
            }
            open += in.peekSymbol("(") || in.peekSymbol("[") ? 1 : in.peekSymbol(")") || in.peekSymbol("]") ? -1 : 0;
        }
        return in.sql().substring(start, end);
    }

    private Stream<Token> tokensSince(int mark) {
        int count = in.mark() - mark;
        in.reset(mark);
        return Stream.generate(in::next).limit(count).toList().stream();
    }

    private static boolean assigns(Token token) {
        return token.isSymbol(":=") || token.isSymbol("=");
    }

    private static PgException refusal(String reason) {
        return new PgException(SqlState.FEATURE_NOT_SUPPORTED, reason);
    }
}
