package io.tidewater.query.table;

import com.google.common.base.Ascii;
import io.tidewater.dialect.Relation.Name;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.copy.CopyOptions;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.query.view.NameReader;
import io.tidewater.query.view.StoredTable;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses a {@link TableCommand}, as far as the query inside it. */
public final class TableCommandParser {
    private static final Set<String> TABLE_CONSTRAINTS =
            Set.of("constraint", "primary", "unique", "check", "foreign", "like");

    private final TokenCursor tokens;
    private final NameReader names;

    private TableCommandParser(TokenCursor tokens, NameReader names) {
        this.tokens = tokens;
        this.names = names;
    }

    /** Empty, with the cursor where it was, for any other statement. */
    public static Optional<TableCommand> parse(TokenCursor tokens, NameReader names) {
        int start = tokens.mark();
        TableCommand command = new TableCommandParser(tokens, names).command();
        if (command == null) {
            tokens.reset(start);
        }
        return Optional.ofNullable(command);
    }

    /** The refusal of a write within another statement, such as {@code WITH} or {@code EXPLAIN}. */
    public static Optional<TableCommand> nestedIn(String sql) {
        TokenCursor tokens = TokenCursor.of(sql);
        for (tokens.next(); !tokens.atEnd(); tokens.next()) {
            String tag = Ascii.toUpperCase(tokens.peek().text());
            if ((tokens.acceptKeywords("insert", "into") || tokens.acceptKeywords("delete", "from"))
                    && tokens.peekName()) {
                return Optional.of(new TableCommand.Refused(
                        tag,
                        new NameReader(tokens).next(),
                        false,
                        PgException.unsupported(tag + " within another statement")));
            }
        }
        return Optional.empty();
    }

    private @Nullable TableCommand command() {
        if (tokens.acceptKeywords("create", "table") || tokens.acceptKeywords("create", "unlogged", "table")) {
            return create("CREATE TABLE", false, false);
        } else if (tokens.acceptKeywords("create", "temp", "table")
                || tokens.acceptKeywords("create", "temporary", "table")) {
            return create("CREATE TABLE", false, true);
        } else if (tokens.acceptKeyword("analyze")) {
            return analyze();
        } else if (tokens.acceptKeywords("create", "materialized", "view")) {
            return create("CREATE MATERIALIZED VIEW", true, false);
        } else if (tokens.acceptKeywords("refresh", "materialized", "view")) {
            tokens.acceptKeyword("concurrently");
            return of(
                    "REFRESH MATERIALIZED VIEW", (tag, name) -> ended(new TableCommand.Refresh(tag, name, withData())));
        } else if (tokens.acceptKeywords("insert", "into")) {
            return of("INSERT", this::insert);
        } else if (tokens.acceptKeywords("delete", "from")) {
            return of("DELETE", (tag, name) -> new TableCommand.Delete(tag, name, tokens.sql()));
        } else if (tokens.acceptKeyword("truncate")) {
            return truncate();
        } else if (tokens.acceptKeyword("copy")) {
            return tokens.peekName() ? copy() : null;
        } else if (tokens.acceptKeyword("update")) {
            return unsupported("UPDATE", "UPDATE", "Use DELETE and INSERT in one transaction.");
        } else if (tokens.acceptKeywords("merge", "into")) {
            return unsupported("MERGE", "MERGE", "Use DELETE and INSERT in one transaction.");
        } else if (tokens.acceptKeywords("alter", "table")) {
            tokens.acceptKeywords("if", "exists");
            return unsupported(
                    "ALTER TABLE", "this form of ALTER TABLE", "Create the table anew with CREATE TABLE AS.");
        } else if (tokens.acceptKeywords("create", "index") || tokens.acceptKeywords("create", "unique", "index")) {
            while (!tokens.atEnd() && !tokens.acceptKeyword("on")) {
                tokens.next();
            }
            return unsupported(
                    "CREATE INDEX", "an index", "Fill the table with ORDER BY, so that filters can skip rows.");
        }
        return null;
    }

    private TableCommand unsupported(String tag, String feature, String hint) {
        return of(tag, (_, _) -> {
            throw PgException.unsupported(feature + " on a table of the mirror's own")
                    .withHint(hint);
        });
    }

    /** Reads the name of a table, and then the rest. */
    private TableCommand of(String tag, BiFunction<String, Name, TableCommand> rest) {
        tokens.acceptKeyword("only");
        Name name = names.next();
        return orRefused(tag, name, false, () -> rest.apply(tag, name));
    }

    private static TableCommand orRefused(String tag, Name name, boolean creates, Supplier<TableCommand> rest) {
        try {
            return rest.get();
        } catch (PgException e) {
            return new TableCommand.Refused(tag, name, creates, e);
        }
    }

    private TableCommand ended(TableCommand command) {
        tokens.expectEnd();
        return command;
    }

    private @Nullable TableCommand create(String tag, boolean materialized, boolean temporary) {
        boolean ifNotExists = tokens.acceptKeywords("if", "not", "exists");
        Name written = names.next();
        Name name = temporary && written.schema().isEmpty() ? new Name(StoredTable.TEMPORARY, written.name()) : written;
        if (name.schema().equals(StoredTable.TEMPORARY) ? materialized : temporary) {
            return null;
        }
        return orRefused(tag, name, true, () -> {
            boolean listsNames = (tokens.peek(2).isSymbol(",") || tokens.peek(2).isSymbol(")"));
            if (tokens.peekSymbol("(") && !listsNames && !materialized) {
                return listed(tag, name, ifNotExists);
            }
            List<String> columns = columnNames();
            if (!tokens.acceptKeyword("as")) {
                throw unknownClause();
            }
            int start = tokens.peek().start();
            int end = start;
            while (!tokens.atEnd() && !atDataClause()) {
                end = tokens.next().end();
            }
            String query = " ".repeat(start) + tokens.sql().substring(start, end);
            Token first = new Lexer(query).next();
            if (Stream.of("insert", "delete", "execute").anyMatch(first::isKeyword)) {
                throw PgException.unsupported(Ascii.toUpperCase(first.text()) + " in " + tag);
            }
            return new TableCommand.Create(
                    materialized ? tag : tag + " AS",
                    name,
                    ifNotExists,
                    materialized,
                    columns,
                    Set.of(),
                    query,
                    withData());
        });
    }

    private boolean atDataClause() {
        int last = tokens.peek(1).isKeyword("no") ? 2 : 1;
        return tokens.peekKeyword("with")
                && tokens.peek(last).isKeyword("data")
                && tokens.peek(last + 1).kind() == Token.Kind.END;
    }

    private boolean withData() {
        return tokens.acceptKeywords("with", "data") || !tokens.acceptKeywords("with", "no", "data");
    }

    private TableCommand listed(String tag, Name name, boolean ifNotExists) {
        if (tokens.peek(1).isSymbol(")")) {
            throw tokens.unsupported("a table without columns");
        }
        Set<String> notNull = new HashSet<>();
        String query = "SELECT " + String.join(", ", tokens.parenthesized(() -> column(notNull)));
        if (!tokens.atEnd()) {
            throw unknownClause();
        }
        return new TableCommand.Create(tag, name, ifNotExists, false, List.of(), notNull, query, false);
    }

    /** An expression with the column's name, type and collation. */
    private String column(Set<String> notNull) {
        if (TABLE_CONSTRAINTS.stream().anyMatch(tokens::peekKeyword)) {
            throw unknownClause();
        }
        String name = tokens.expectName();
        int start = tokens.peek().start();
        TypeName type = TypeName.parse(tokens);
        if (SqlTypes.find(type).isEmpty()) {
            throw type.unsupported().at(start);
        }
        var value = new StringBuilder("CAST(NULL AS %s)".formatted(textFrom(start)));
        while (!tokens.peekSymbol(",") && !tokens.peekSymbol(")")) {
            if (tokens.acceptKeywords("not", "null")) {
                notNull.add(name);
            } else if (tokens.acceptKeyword("collate")) {
                int from = tokens.peek().start();
                var _ = names.next();
                value.append(" COLLATE ").append(textFrom(from));
            } else if (!tokens.acceptKeyword("null")) {
                throw unknownClause();
            }
        }
        return value + " AS " + Quoting.identifier(name);
    }

    private String textFrom(int start) {
        return tokens.sql().substring(start, tokens.peek(-1).end());
    }

    private PgException unknownClause() {
        return tokens.peek().kind() != Token.Kind.WORD
                ? tokens.syntaxError()
                : tokens.unsupported(Ascii.toUpperCase(tokens.peek().text()) + " in a table of the mirror's own")
                        .withHint("Its columns have a type, and may have NOT NULL and COLLATE.");
    }

    private List<String> columnNames() {
        List<String> columns = tokens.peekSymbol("(") ? tokens.parenthesized(tokens::expectName) : List.of();
        if (Set.copyOf(columns).size() < columns.size()) {
            throw new PgException(SqlState.DUPLICATE_COLUMN, "a column is specified more than once");
        }
        return columns;
    }

    private TableCommand insert(String tag, Name name) {
        if (tokens.acceptKeyword("as")) {
            tokens.expectName();
        }
        boolean lists = tokens.peek(1).isIdentifier()
                && (tokens.peek(2).isSymbol(",") || tokens.peek(2).isSymbol(")"));
        List<String> columns = lists ? columnNames() : List.of();
        int rest = tokens.mark();
        Optional<Constants> constants = Constants.parse(tokens);
        tokens.reset(rest);
        // No column has a default.
        var statement = new StringBuilder(tokens.sql());
        while (!tokens.atEnd()) {
            Token token = tokens.next();
            if (token.isKeyword("default")
                    && (tokens.peek(-2).isSymbol("(") || tokens.peek(-2).isSymbol(","))) {
                statement.replace(token.start(), token.end(), "NULL   ");
            }
        }
        return new TableCommand.Insert(tag, name, columns, statement.toString(), constants);
    }

    private @Nullable TableCommand analyze() {
        List<Name> tables = tokens.peekName() ? tokens.commaSeparated(names::next) : List.of();
        return tokens.atEnd() && !tables.isEmpty() ? new TableCommand.Analyze("ANALYZE", tables) : null;
    }

    private TableCommand truncate() {
        tokens.acceptKeyword("table");
        List<Name> tables = tokens.commaSeparated(() -> {
            tokens.acceptKeyword("only");
            return names.next();
        });
        // There are no sequences and no foreign keys.
        var _ = tokens.acceptKeywords("restart", "identity") || tokens.acceptKeywords("continue", "identity");
        var _ = tokens.acceptKeyword("cascade") || tokens.acceptKeyword("restrict");
        return ended(new TableCommand.Truncate("TRUNCATE TABLE", tables));
    }

    private @Nullable TableCommand copy() {
        Name name = names.next();
        List<String> columns = columnNames();
        if (!tokens.acceptKeyword("from")) {
            return null;
        }
        return orRefused("COPY FROM", name, false, () -> {
            if (!tokens.acceptKeyword("stdin")) {
                throw new PgException(
                                SqlState.INSUFFICIENT_PRIVILEGE, "COPY cannot read files or run programs on the server")
                        .withHint("Use COPY ... FROM STDIN, or psql's \\copy.");
            }
            CopyOptions options = CopyOptions.parse(tokens, CopyOptions.Direction.IN);
            if (tokens.peekKeyword("where") || options.format() == CopyOptions.Format.BINARY) {
                throw PgException.unsupported("COPY FROM with WHERE or in the binary format");
            }
            return ended(new TableCommand.CopyIn("COPY FROM", name, columns, options));
        });
    }
}
