package io.tidewater.query.view;

import io.tidewater.dialect.Relation.Name;
import io.tidewater.pgsql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses a {@link ViewCommand}. */
public final class ViewCommandParser {
    private final TokenCursor tokens;
    private final Set<String> databases = new HashSet<>();

    private ViewCommandParser(TokenCursor tokens) {
        this.tokens = tokens;
    }

    /** Empty, with the cursor where it was, for any other statement. */
    public static Optional<ViewCommand> parse(TokenCursor tokens) {
        int start = tokens.mark();
        var parser = new ViewCommandParser(tokens);
        ViewCommand command = parser.command();
        if (command == null) {
            tokens.reset(start);
            return Optional.empty();
        }
        tokens.expectEnd();
        for (String database : parser.databases) {
            command = new ViewCommand.InDatabase(command.tag(), database, command);
        }
        return Optional.of(command);
    }

    private @Nullable ViewCommand command() {
        if (tokens.acceptKeywords("create", "schema")) {
            return createSchema();
        } else if (tokens.acceptKeywords("create", "view")) {
            return createView(false);
        } else if (tokens.acceptKeywords("create", "or", "replace", "view")) {
            return createView(true);
        } else if (tokens.acceptKeywords("drop", "schema")) {
            boolean ifExists = ifExists();
            return new ViewCommand.DropSchemas(
                    "DROP SCHEMA", tokens.commaSeparated(tokens::expectName), ifExists, cascades());
        } else if (tokens.acceptKeywords("drop", "view")) {
            boolean ifExists = ifExists();
            return new ViewCommand.DropViews(
                    "DROP VIEW", tokens.commaSeparated(() -> name(parts())), ifExists, cascades());
        } else if (tokens.acceptKeywords("alter", "schema")) {
            String name = tokens.expectName();
            return tokens.acceptKeywords("rename", "to")
                    ? new ViewCommand.RenameSchema("ALTER SCHEMA", name, tokens.expectName())
                    : null;
        } else if (tokens.acceptKeywords("alter", "view")) {
            return rename("ALTER VIEW");
        } else if (tokens.acceptKeywords("alter", "table")) {
            return rename("ALTER TABLE");
        }
        return tokens.acceptKeywords("comment", "on") ? comment() : null;
    }

    private ViewCommand createSchema() {
        boolean ifNotExists = tokens.acceptKeywords("if", "not", "exists");
        String name = tokens.peekKeyword("authorization") ? tokens.peek(1).text() : tokens.expectName();
        Optional<String> user =
                tokens.acceptKeyword("authorization") ? Optional.of(tokens.expectIdentifier()) : Optional.empty();
        return new ViewCommand.CreateSchema("CREATE SCHEMA", name, user, ifNotExists);
    }

    private @Nullable ViewCommand createView(boolean orReplace) {
        Name name = name(parts());
        if (name.schema().equals("pg_temp")) {
            return null;
        }
        List<String> columns = tokens.peekSymbol("(") ? tokens.parenthesized(tokens::expectName) : List.of();
        Map<String, String> options = new HashMap<>();
        if (tokens.acceptKeyword("with")) {
            tokens.parenthesized(() -> Map.entry(
                            tokens.expectIdentifier(),
                            tokens.acceptSymbol("=") ? tokens.next().text() : "on"))
                    .forEach(option -> options.put(option.getKey(), option.getValue()));
        }
        tokens.expectKeyword("as");
        int start = tokens.peek().start();
        int end = start;
        while (!tokens.atEnd() && !tokens.peekSymbol(";")) {
            end = tokens.next().end();
        }
        return new ViewCommand.CreateView(
                "CREATE VIEW",
                name,
                orReplace,
                columns,
                options,
                " ".repeat(start) + tokens.sql().substring(start, end));
    }

    private @Nullable ViewCommand rename(String tag) {
        boolean ifExists = ifExists();
        tokens.acceptKeyword("only");
        if (!tokens.peekName()) {
            return null;
        }
        Name name = name(parts());
        if (tokens.acceptKeywords("rename", "to")) {
            return new ViewCommand.RenameView(tag, name, ifExists, new Name("", tokens.expectName()));
        }
        return tokens.acceptKeywords("set", "schema")
                ? new ViewCommand.RenameView(tag, name, ifExists, new Name(tokens.expectName(), ""))
                : null;
    }

    private @Nullable ViewCommand comment() {
        if (tokens.acceptKeyword("schema")) {
            return new ViewCommand.CommentOnSchema("COMMENT", tokens.expectName(), commentText());
        } else if (tokens.acceptKeyword("view")) {
            return new ViewCommand.CommentOnView("COMMENT", name(parts()), Optional.empty(), commentText());
        } else if (!tokens.acceptKeyword("column")) {
            return null;
        }
        List<String> parts = parts();
        String column = parts.removeLast();
        return new ViewCommand.CommentOnView("COMMENT", name(parts), Optional.of(column), commentText());
    }

    private Optional<String> commentText() {
        tokens.expectKeyword("is");
        return tokens.acceptKeyword("null")
                ? Optional.empty()
                : Optional.of(tokens.expectString()).filter(text -> !text.isEmpty());
    }

    private boolean ifExists() {
        return tokens.acceptKeywords("if", "exists");
    }

    private boolean cascades() {
        return !tokens.acceptKeyword("restrict") && tokens.acceptKeyword("cascade");
    }

    private List<String> parts() {
        List<String> parts = new ArrayList<>(List.of(tokens.expectName()));
        while (tokens.acceptSymbol(".")) {
            parts.add(tokens.expectIdentifier());
        }
        return parts;
    }

    private Name name(List<String> parts) {
        if (parts.isEmpty() || parts.size() > 3) {
            throw tokens.syntaxError();
        } else if (parts.size() == 3) {
            databases.add(parts.getFirst());
        }
        return new Name(parts.size() == 1 ? "" : parts.get(parts.size() - 2), parts.getLast());
    }
}
