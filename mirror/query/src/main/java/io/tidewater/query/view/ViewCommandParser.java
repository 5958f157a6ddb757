package io.tidewater.query.view;

import com.google.common.base.Ascii;
import io.tidewater.dialect.Relation.Name;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.query.view.OwnRelation.Sort;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses a {@link ViewCommand}. */
public final class ViewCommandParser {
    private final TokenCursor tokens;
    private final NameReader names;

    private ViewCommandParser(TokenCursor tokens) {
        this.tokens = tokens;
        names = new NameReader(tokens);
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
        for (String database : parser.names.databases()) {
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
        } else if (tokens.acceptKeyword("drop")) {
            return sort().map(this::drop).orElse(null);
        } else if (tokens.acceptKeywords("alter", "schema")) {
            String name = tokens.expectName();
            return tokens.acceptKeywords("rename", "to")
                    ? new ViewCommand.RenameSchema("ALTER SCHEMA", name, tokens.expectName())
                    : null;
        } else if (tokens.acceptKeyword("alter")) {
            return sort().map(this::rename).orElse(null);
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
        Name name = names.next();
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

    private Optional<Sort> sort() {
        return Stream.of(Sort.values())
                .filter(sort -> tokens.acceptKeywords(sort.toString().split(" ", -1)))
                .findFirst();
    }

    private ViewCommand drop(Sort sort) {
        boolean ifExists = ifExists();
        return new ViewCommand.Drop(
                Ascii.toUpperCase("drop " + sort), sort, tokens.commaSeparated(names::next), ifExists, cascades());
    }

    private @Nullable ViewCommand rename(Sort sort) {
        String tag = Ascii.toUpperCase("alter " + sort);
        boolean ifExists = ifExists();
        tokens.acceptKeyword("only");
        if (!tokens.peekName()) {
            return null;
        }
        Name name = names.next();
        if (tokens.acceptKeywords("rename", "to")) {
            return new ViewCommand.Rename(tag, sort, name, ifExists, new Name("", tokens.expectName()));
        } else if (tokens.acceptKeyword("rename") && !tokens.peekKeyword("constraint")) {
            tokens.acceptKeyword("column");
            String column = tokens.expectName();
            tokens.expectKeyword("to");
            return new ViewCommand.RenameColumn(tag, name, ifExists, column, tokens.expectName());
        }
        return tokens.acceptKeywords("set", "schema")
                ? new ViewCommand.Rename(tag, sort, name, ifExists, new Name(tokens.expectName(), ""))
                : null;
    }

    private @Nullable ViewCommand comment() {
        if (tokens.acceptKeyword("schema")) {
            return new ViewCommand.CommentOnSchema("COMMENT", tokens.expectName(), commentText());
        } else if (sort().isPresent()) {
            return new ViewCommand.Comment("COMMENT", names.next(), Optional.empty(), commentText());
        } else if (!tokens.acceptKeyword("column")) {
            return null;
        }
        List<String> parts = names.parts();
        String column = parts.removeLast();
        return new ViewCommand.Comment("COMMENT", names.name(parts), Optional.of(column), commentText());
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
}
