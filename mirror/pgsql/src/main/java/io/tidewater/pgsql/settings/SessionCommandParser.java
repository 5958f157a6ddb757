package io.tidewater.pgsql.settings;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Interval;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.pgsql.settings.SessionCommand.ModeChange;
import io.tidewater.pgsql.settings.TransactionMode.Isolation;
import io.tidewater.pgsql.type.PgType;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The grammar of {@link SessionCommand}. */
final class SessionCommandParser {
    private static final ImmutableMap<String, Function<SessionCommandParser, SessionCommand>> BY_FIRST_WORD =
            ImmutableMap.<String, Function<SessionCommandParser, SessionCommand>>builder()
                    .put("begin", parser -> parser.begin("BEGIN"))
                    .put("start", parser -> parser.begin("START TRANSACTION"))
                    .put("commit", parser -> parser.end(true))
                    .put("end", parser -> parser.end(true))
                    .put("rollback", parser -> parser.end(false))
                    .put("abort", parser -> parser.end(false))
                    .put("savepoint", parser -> new SessionCommand.Savepoint(parser.tokens.expectName()))
                    .put("release", parser -> new SessionCommand.Release(parser.savepointName()))
                    .put("set", SessionCommandParser::set)
                    .put("reset", SessionCommandParser::reset)
                    .put("show", SessionCommandParser::show)
                    .put("discard", SessionCommandParser::discard)
                    .put("prepare", SessionCommandParser::prepare)
                    .put("execute", SessionCommandParser::execute)
                    .put("deallocate", SessionCommandParser::deallocate)
                    .put("unlisten", SessionCommandParser::unlisten)
                    .buildOrThrow();

    /** The reserved words that SET takes as a value. */
    private static final Set<String> RESERVED_VALUES = Set.of(
            ("on true false authorization binary collation concurrently cross current_schema freeze full ilike inner is"
                            + " isnull join left like natural notnull outer overlaps right similar tablesample verbose")
                    .split(" "));

    /** Drivers send these around every query. */
    private static final Map<String, SessionCommand> USUAL =
            Maps.toMap(List.of("BEGIN", "COMMIT", "ROLLBACK"), sql -> read(sql).orElseThrow());

    private final TokenCursor tokens;

    private SessionCommandParser(String sql) {
        tokens = TokenCursor.of(sql);
        tokens.next();
    }

    static Optional<SessionCommand> parse(String sql) {
        SessionCommand usual = sql.length() <= "ROLLBACK".length() ? USUAL.get(sql) : null;
        return usual != null ? Optional.of(usual) : read(sql);
    }

    private static Optional<SessionCommand> read(String sql) {
        Token first = new Lexer(sql).next();
        var rule = first.kind() == Token.Kind.WORD ? BY_FIRST_WORD.get(first.text()) : null;
        if (rule == null) {
            return Optional.empty();
        }
        var parser = new SessionCommandParser(sql);
        SessionCommand command = rule.apply(parser);
        parser.tokens.expectEnd();
        return Optional.of(command);
    }

    private SessionCommand begin(String tag) {
        if (tag.equals("BEGIN")) {
            skipNoiseWord();
        } else {
            tokens.expectKeyword("transaction");
        }
        return new SessionCommand.Begin(tag, modes());
    }

    private SessionCommand end(boolean commit) {
        if (tokens.peekKeyword("prepared")) {
            throw tokens.unsupported("two-phase commit");
        }
        skipNoiseWord();
        if (!commit && tokens.acceptKeyword("to")) {
            return new SessionCommand.RollbackTo(savepointName());
        }
        tokens.acceptKeywords("and", "no", "chain");
        return new SessionCommand.End(commit, tokens.acceptKeywords("and", "chain"));
    }

    private void skipNoiseWord() {
        if (!tokens.acceptKeyword("work")) {
            tokens.acceptKeyword("transaction");
        }
    }

    private String savepointName() {
        if (tokens.peek(1).isIdentifier()) {
            tokens.expectKeyword("savepoint");
        }
        return tokens.expectName();
    }

    private ModeChange modes() {
        Isolation isolation = null;
        Boolean readOnly = null;
        while (!tokens.atEnd()) {
            if (tokens.acceptKeywords("isolation", "level")) {
                isolation = isolation();
            } else if (tokens.acceptKeywords("read", "only")) {
                readOnly = true;
            } else if (tokens.acceptKeywords("read", "write")) {
                readOnly = false;
            } else if (tokens.peekKeyword("snapshot")) {
                throw tokens.unsupported("SET TRANSACTION SNAPSHOT");
            } else {
                tokens.acceptKeyword("not");
                tokens.expectKeyword("deferrable");
            }
            tokens.acceptSymbol(",");
        }
        return new ModeChange(isolation, readOnly);
    }

    private Isolation isolation() {
        for (Isolation level : Isolation.values()) {
            if (tokens.acceptKeywords(level.sqlName().split(" ", -1))) {
                return level;
            }
        }
        throw tokens.syntaxError();
    }

    private SessionCommand set() {
        if (tokens.acceptKeywords("session", "characteristics", "as", "transaction")) {
            return new SessionCommand.SetDefaultMode(modes());
        }
        if (tokens.acceptKeywords("session", "authorization", "default")) {
            return new SessionCommand.Assign("SET", SessionSettings.ROLE, null, false);
        }
        boolean local =
                tokens.peek(1).isIdentifier() && !tokens.acceptKeyword("session") && tokens.acceptKeyword("local");
        if (tokens.acceptKeyword("transaction")) {
            return new SessionCommand.SetTransaction(modes());
        }
        if (tokens.peekKeyword("role") && namesRole(tokens.peek(1))) {
            tokens.next();
            return new SessionCommand.Assign(
                    "SET", SessionSettings.ROLE, tokens.next().text(), local);
        }
        if (tokens.peekKeyword("authorization") || tokens.peekKeyword("constraints")) {
            throw tokens.unsupported("SET " + Ascii.toUpperCase(tokens.peek().text()));
        }
        String name;
        if (tokens.acceptKeywords("time", "zone")) {
            name = "TimeZone";
            if (tokens.acceptKeyword("local")) {
                return new SessionCommand.Assign("SET", name, null, local);
            } else if (tokens.peekKeyword("interval")) {
                return new SessionCommand.Assign("SET", name, hoursOfInterval(), local);
            }
        } else if (tokens.acceptKeyword("names")) {
            name = "client_encoding";
        } else if (tokens.acceptKeyword("schema")) {
            name = "search_path";
        } else {
            name = name();
            if (tokens.acceptKeywords("from", "current")) {
                return new SessionCommand.KeepCurrent(name, local);
            } else if (!tokens.acceptSymbol("=")) {
                tokens.expectKeyword("to");
            }
        }
        return new SessionCommand.Assign("SET", name, tokens.acceptKeyword("default") ? null : values(name), local);
    }

    private String values(String name) {
        List<String> values = tokens.commaSeparated(this::value);
        if (Ascii.equalsIgnoreCase(name, "search_path")) {
            return values.stream().map(Quoting::identifierIfNeeded).collect(Collectors.joining(", "));
        } else if (values.size() > 1 && !Ascii.equalsIgnoreCase(name, "DateStyle")) {
            throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "SET " + name + " takes only one argument");
        }
        return String.join(", ", values);
    }

    private String hoursOfInterval() {
        tokens.expectKeyword("interval");
        String text = tokens.expectString();
        List<String> fields = TypeName.intervalFields(tokens);
        if (fields.equals(List.of("hour")) && text.matches("[+-]?\\d\\d?")) {
            return text;
        }
        if ((fields.isEmpty() || (fields.equals(List.of("hour", "minute")) && text.contains(":")))
                && Interval.parse(text) instanceof Interval(int months, int days, long micros)
                && months == 0
                && days == 0
                && micros % TimeUnit.MINUTES.toMicros(1) == 0) {
            return String.format(Locale.ROOT, "%.4f", (double) micros / TimeUnit.HOURS.toMicros(1));
        }
        throw PgException.unsupported("this interval as a time zone")
                .withHint("Give hours and minutes, as in '+05:30'.");
    }

    private static boolean namesRole(Token token) {
        return (token.isIdentifier() || token.kind() == Token.Kind.STRING) && !isNoValue(token);
    }

    private static boolean isNoValue(Token word) {
        return word.kind() == Token.Kind.WORD
                && Quoting.isReserved(word.text())
                && !RESERVED_VALUES.contains(word.text());
    }

    /** As in PostgreSQL, an integer of 32 bits stands for its value, and any other number for its spelling. */
    private String value() {
        boolean negative = tokens.acceptSymbol("-");
        boolean signed = negative || tokens.acceptSymbol("+");
        Token token = tokens.peek();
        boolean valid = switch (token.kind()) {
            case INTEGER, DECIMAL -> true;
            case STRING, QUOTED_IDENTIFIER, WORD -> !signed && !isNoValue(token);
            case BIT_STRING, PARAMETER, SYMBOL, END -> false;
        };
        if (!valid) {
            throw tokens.syntaxError();
        }
        tokens.next();
        Integer number = token.kind() == Token.Kind.INTEGER ? Ints.tryParse(token.text()) : null;
        return number != null ? Integer.toString(negative ? -number : number) : (negative ? "-" : "") + token.text();
    }

    private String name() {
        if (tokens.acceptKeywords("time", "zone")) {
            return "TimeZone";
        }
        if (tokens.acceptKeywords("transaction", "isolation", "level")) {
            return "transaction_isolation";
        }
        if (tokens.acceptKeywords("session", "authorization")) {
            return "session_authorization";
        }
        var name = new StringJoiner(".");
        do {
            name.add(tokens.expectIdentifier());
        } while (tokens.acceptSymbol("."));
        return name.toString();
    }

    private SessionCommand reset() {
        if (tokens.acceptKeywords("session", "authorization")) {
            return new SessionCommand.Assign("RESET", SessionSettings.ROLE, null, false);
        }
        return tokens.acceptKeyword("all")
                ? new SessionCommand.ResetAll()
                : new SessionCommand.Assign("RESET", name(), null, false);
    }

    private SessionCommand show() {
        return tokens.acceptKeyword("all") ? new SessionCommand.ShowAll() : new SessionCommand.Show(name());
    }

    private SessionCommand discard() {
        if (tokens.acceptKeyword("temp") || tokens.acceptKeyword("temporary")) {
            return new SessionCommand.DiscardTemporary();
        }
        for (String kind : List.of("plans", "sequences")) {
            if (tokens.acceptKeyword(kind)) {
                return new SessionCommand.NothingToDo("DISCARD " + Ascii.toUpperCase(kind));
            }
        }
        tokens.expectKeyword("all");
        return new SessionCommand.DiscardAll();
    }

    private SessionCommand prepare() {
        if (tokens.peekKeyword("transaction") && tokens.peek(1).kind() == Token.Kind.STRING) {
            throw tokens.unsupported("two-phase commit");
        }
        String name = tokens.expectName();
        List<PgType> types = tokens.peekSymbol("(")
                ? tokens.parenthesized(() -> TypeName.parse(tokens).resolve().base())
                : List.of();
        tokens.expectKeyword("as");
        if (!tokens.peekSymbol("(")
                && Stream.of("select", "with", "values", "table", "insert", "update", "delete")
                        .noneMatch(tokens::peekKeyword)) {
            throw tokens.syntaxError();
        }
        int start = tokens.peek().start();
        tokens.reset(Integer.MAX_VALUE);
        return new SessionCommand.Prepare(
                name, types, " ".repeat(start) + tokens.sql().substring(start));
    }

    private SessionCommand execute() {
        return new SessionCommand.Execute(
                tokens.expectName(), tokens.peekSymbol("(") ? tokens.parenthesized(this::expression) : List.of());
    }

    /** The text up to the next comma or closing parenthesis that is not nested. */
    private String expression() {
        int start = tokens.peek().start();
        int depth = 0;
        do {
            if (tokens.atEnd() || (depth == 0 && (tokens.peekSymbol(",") || tokens.peekSymbol(")")))) {
                throw tokens.syntaxError();
            }
            Token token = tokens.next();
            depth += token.isSymbol("(") || token.isSymbol("[")
                    ? 1
                    : token.isSymbol(")") || token.isSymbol("]") ? -1 : 0;
        } while (depth > 0 || !(tokens.peekSymbol(",") || tokens.peekSymbol(")")));
        return tokens.sql().substring(start, tokens.peek(-1).end());
    }

    private SessionCommand deallocate() {
        tokens.acceptKeyword("prepare");
        return new SessionCommand.Deallocate(tokens.acceptKeyword("all") ? null : tokens.expectName());
    }

    private SessionCommand unlisten() {
        if (!tokens.acceptSymbol("*")) {
            tokens.expectName();
        }
        return new SessionCommand.NothingToDo("UNLISTEN");
    }
}
