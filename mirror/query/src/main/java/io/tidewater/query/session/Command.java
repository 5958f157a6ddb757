package io.tidewater.query.session;

import static java.util.stream.Collectors.joining;

import io.tidewater.dialect.Translator;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.copy.CopyOptions;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.query.table.TableCommand;
import io.tidewater.query.table.TableCommandParser;
import io.tidewater.query.view.NameReader;
import io.tidewater.query.view.ViewCommand;
import io.tidewater.query.view.ViewCommandParser;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement, parsed only as far as the query inside it, which is left to the translator. */
public sealed interface Command {
    record Select(String query) implements Command {}

    /** @param table empty if it has a query of its own */
    record Copy(String query, Optional<CopiedTable> table, CopyOptions options) implements Command {}

    /** @param columns empty for all */
    record CopiedTable(String name, List<String> columns) {}

    record Explain(String query, boolean analyze, boolean verbose, boolean json) implements Command {}

    record Declare(String cursor, boolean withHold, boolean noScroll, String query) implements Command {}

    /** {@code FETCH}, or {@code MOVE} if it only passes over the rows. A negative count goes backward. */
    record Fetch(String cursor, Way way, long count, boolean move) implements Command {}

    enum Way {
        /** So many rows. */
        FORWARD,
        /** The one row that lies so far on. */
        RELATIVE,
        /** The one row of this number. */
        ABSOLUTE
    }

    /** Closes one cursor, or with null all of them. */
    record Close(@Nullable String cursor) implements Command {}

    /** {@code LOCK} in the mode of a reader. A read's tables cannot change under it, so they only have to exist. */
    record Lock(List<String> tables) implements Command {}

    /** A change to the mirror's own schemas or relations that writes no rows. */
    record Define(ViewCommand change) implements Command {}

    /** @param databases those that its names begin with */
    record Write(TableCommand change, Set<String> databases) implements Command {}

    default Optional<String> queryInside() {
        return switch (this) {
            case Select select -> Optional.of(select.query);
            case Copy copy -> Optional.of(copy.query);
            case Explain explain -> Optional.of(explain.query);
            case Declare declare -> Optional.of(declare.query);
            case Fetch _, Close _, Lock _, Define _, Write _ -> Optional.empty();
        };
    }

    static Command parse(String sql) {
        Token first = new Lexer(sql).next();
        return first.start() == 0 && (first.isKeyword("select") || first.isKeyword("with"))
                ? new Select(sql)
                : new Parser(TokenCursor.of(sql)).command();
    }

    final class Parser {
        private static final Set<String> WRITES = Set.of(
                "insert",
                "update",
                "delete",
                "merge",
                "truncate",
                "create",
                "alter",
                "drop",
                "grant",
                "revoke",
                "comment",
                "refresh",
                "reindex",
                "cluster",
                "vacuum",
                "analyze",
                "import",
                "reassign",
                "security");
        private static final Set<String> UNSUPPORTED =
                Set.of("call", "do", "listen", "unlisten", "notify", "load", "checkpoint", "execute");

        private final TokenCursor tokens;

        private Parser(TokenCursor tokens) {
            this.tokens = tokens;
        }

        private Command command() {
            var names = new NameReader(tokens);
            Optional<Command> change = ViewCommandParser.parse(tokens)
                    .<Command>map(Define::new)
                    .or(() ->
                            TableCommandParser.parse(tokens, names).map(write -> new Write(write, names.databases())));
            if (change.isPresent()) {
                return change.get();
            } else if (tokens.acceptKeyword("copy")) {
                return copy();
            } else if (tokens.acceptKeyword("explain")) {
                return explain();
            } else if (tokens.acceptKeyword("declare")) {
                return declare();
            } else if (tokens.peekKeyword("fetch") || tokens.peekKeyword("move")) {
                return fetch(tokens.next().isKeyword("move"));
            } else if (tokens.acceptKeyword("lock")) {
                return lock();
            } else if (tokens.acceptKeyword("close")) {
                var close = new Close(tokens.acceptKeyword("all") ? null : tokens.expectIdentifier());
                tokens.expectEnd();
                return close;
            }
            return new Select(query(tokens.sql().length()));
        }

        private boolean setsPassword() {
            return (tokens.peek(1).isKeyword("user") || tokens.peek(1).isKeyword("role"))
                    && Lexer.tokenize(tokens.sql()).stream().anyMatch(token -> token.isKeyword("password"));
        }

        /** The text from here to {@code end}, behind spaces so that errors point at the right place. */
        private String query(int end) {
            Token first = tokens.peek();
            if (first.kind() == Token.Kind.WORD && WRITES.contains(first.text())) {
                PgException refusal = PgException.readOnly(first.text().toUpperCase(Locale.ROOT));
                throw setsPassword()
                        ? refusal.withHint(
                                "The mirror keeps its own passwords, and ignores the source's. Set them with `tidewater user`.")
                        : refusal;
            }
            if (first.kind() == Token.Kind.WORD && UNSUPPORTED.contains(first.text())) {
                throw tokens.unsupported(first.text().toUpperCase(Locale.ROOT));
            }
            return " ".repeat(first.start()) + tokens.sql().substring(first.start(), end);
        }

        private Copy copy() {
            if (tokens.acceptSymbol("(")) {
                return copy(parenthesizedQuery(), Optional.empty());
            }
            String table = tableName();
            String name = tokens.peek(-1).text();
            List<String> columns = tokens.peekSymbol("(") ? tokens.parenthesized(tokens::expectName) : List.of();
            if (Set.copyOf(columns).size() < columns.size()) {
                throw new PgException(SqlState.DUPLICATE_COLUMN, "a column is specified more than once");
            }
            return copy(
                    columns.isEmpty()
                            ? Translator.copyOf(table)
                            : columns.stream()
                                    .map(Quoting::identifier)
                                    .collect(joining(", ", "SELECT ", " FROM " + table)),
                    Optional.of(new CopiedTable(name, columns)));
        }

        private Copy copy(String query, Optional<CopiedTable> table) {
            if (tokens.acceptKeyword("from")) {
                throw PgException.readOnly("COPY FROM");
            }
            tokens.expectKeyword("to");
            if (!tokens.acceptKeyword("stdout")) {
                throw new PgException(
                                SqlState.INSUFFICIENT_PRIVILEGE,
                                "COPY cannot write files or run programs on the server")
                        .withHint("Use COPY ... TO STDOUT, or psql's \\copy.");
            }
            CopyOptions options = CopyOptions.parse(tokens, CopyOptions.Direction.OUT);
            tokens.expectEnd();
            return new Copy(query, table, options);
        }

        private String parenthesizedQuery() {
            int start = tokens.mark();
            for (int depth = 1; depth > 0; ) {
                if (tokens.atEnd()) {
                    throw tokens.syntaxError();
                }
                Token token = tokens.next();
                depth += token.isSymbol("(") ? 1 : token.isSymbol(")") ? -1 : 0;
            }
            int after = tokens.mark();
            int end = tokens.peek(-1).start();
            tokens.reset(start);
            String query = query(end);
            tokens.reset(after);
            return query;
        }

        private Lock lock() {
            tokens.acceptKeyword("table");
            List<String> tables = tokens.commaSeparated(() -> {
                tokens.acceptKeyword("only");
                return tableName();
            });
            if (!tokens.acceptKeywords("in", "access", "share", "mode")) {
                throw PgException.readOnly("LOCK TABLE in a mode other than ACCESS SHARE");
            }
            tokens.acceptKeyword("nowait");
            tokens.expectEnd();
            return new Lock(tables);
        }

        private String tableName() {
            String first = Quoting.identifier(tokens.expectName());
            return tokens.acceptSymbol(".") ? first + "." + Quoting.identifier(tokens.expectIdentifier()) : first;
        }

        private Explain explain() {
            boolean analyze = tokens.acceptKeyword("analyze") || tokens.acceptKeyword("analyse");
            boolean verbose = tokens.acceptKeyword("verbose");
            boolean hasOptions = tokens.peekSymbol("(")
                    && tokens.peek(1).kind() == Token.Kind.WORD
                    && !List.of("select", "with", "values", "table")
                            .contains(tokens.peek(1).text());
            boolean json = false;
            if (hasOptions) {
                List<String> enabled = tokens.parenthesized(this::explainOption);
                analyze = enabled.contains("analyze") || enabled.contains("analyse");
                verbose = enabled.contains("verbose");
                json = enabled.contains("format json");
            }
            return new Explain(query(tokens.sql().length()), analyze, verbose, json);
        }

        /** The option's name if it is on, and otherwise nothing. */
        private String explainOption() {
            String name = tokens.expectIdentifier();
            String value = tokens.peekSymbol(",") || tokens.peekSymbol(")")
                    ? "on"
                    : tokens.next().text();
            if (name.equals("format") && value.equalsIgnoreCase("json")) {
                return "format json";
            } else if (name.equals("format") && !value.equalsIgnoreCase("text")) {
                throw PgException.unsupported("EXPLAIN in format " + value);
            }
            return List.of("off", "false", "0").contains(value) ? "" : name;
        }

        private Declare declare() {
            String name = tokens.expectIdentifier();
            boolean noScroll = false;
            while (!tokens.acceptKeyword("cursor")) {
                noScroll |= tokens.peekKeyword("no");
                if (tokens.peekKeyword("binary")) {
                    throw tokens.unsupported("a BINARY cursor");
                }
                if (!tokens.acceptKeywords("no", "scroll")
                        && !tokens.acceptKeyword("scroll")
                        && !tokens.acceptKeyword("insensitive")
                        && !tokens.acceptKeyword("asensitive")) {
                    throw tokens.syntaxError();
                }
            }
            boolean withHold = tokens.acceptKeywords("with", "hold");
            tokens.acceptKeywords("without", "hold");
            tokens.expectKeyword("for");
            return new Declare(name, withHold, noScroll, query(tokens.sql().length()));
        }

        private Fetch fetch(boolean move) {
            Way way = Way.FORWARD;
            long count = 1;
            if (tokens.peek(1).kind() != Token.Kind.END) {
                if (tokens.peekKeyword("first") || tokens.peekKeyword("last")) {
                    way = Way.ABSOLUTE;
                    count = tokens.next().isKeyword("first") ? 1 : -1;
                } else if (tokens.peekKeyword("absolute") || tokens.peekKeyword("relative")) {
                    way = tokens.next().isKeyword("absolute") ? Way.ABSOLUTE : Way.RELATIVE;
                    count = tokens.expectInt();
                } else if (tokens.peekKeyword("next") || tokens.peekKeyword("prior")) {
                    count = tokens.next().isKeyword("next") ? 1 : -1;
                } else {
                    int sign = !tokens.acceptKeyword("forward") && tokens.acceptKeyword("backward") ? -1 : 1;
                    count = sign
                            * (tokens.acceptKeyword("all")
                                    ? Long.MAX_VALUE
                                    : tokens.peek().isIdentifier() ? 1 : tokens.expectInt());
                }
                if (!tokens.acceptKeyword("from")) {
                    tokens.acceptKeyword("in");
                }
            }
            var fetch = new Fetch(tokens.expectIdentifier(), way, count, move);
            tokens.expectEnd();
            return fetch;
        }
    }
}
