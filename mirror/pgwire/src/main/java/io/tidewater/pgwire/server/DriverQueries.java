package io.tidewater.pgwire.server;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.NameRules;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.settings.SettingValues;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The table-less queries with which drivers and pools probe a connection, such as {@code SELECT 1} and {@code SELECT
 * version()}, for a backend that has no expressions of its own.
 */
public final class DriverQueries {
    private record Item(Field field, Supplier<String> value) {}

    private final TokenCursor tokens;
    private final Client client;
    private final Session session;

    private DriverQueries(String sql, Client client, Session session) {
        this.tokens = TokenCursor.of(sql);
        this.client = client;
        this.session = session;
    }

    /** What {@code version()} returns. */
    public static String version(Client client) {
        return "PostgreSQL " + client.settings().get("server_version");
    }

    /** The statement, if it is such a query. */
    public static Optional<Statement> prepare(String sql, Client client, Session session) {
        return new Lexer(sql).next().isKeyword("select")
                ? new DriverQueries(sql, client, session).select()
                : Optional.empty();
    }

    private Optional<Statement> select() {
        tokens.next();
        List<Optional<Item>> parsed = tokens.commaSeparated(this::item);
        if (!tokens.atEnd() || parsed.contains(Optional.<Item>empty())) {
            return Optional.empty();
        }
        List<Item> items = parsed.stream().map(Optional::orElseThrow).toList();
        return Optional.of(new Statement() {
            @Override
            public List<PgType> parameterTypes() {
                return List.of();
            }

            @Override
            public List<Field> fields() {
                return items.stream().map(Item::field).toList();
            }

            @Override
            public Result execute(Values parameters) {
                List<@Nullable String> row = new ArrayList<>();
                items.forEach(item -> row.add(item.value().get()));
                return Result.Rows.ofText(List.of(row));
            }
        });
    }

    private Optional<Item> item() {
        Token token = tokens.next();
        Optional<Item> item = switch (token.kind()) {
            case INTEGER -> token.text().length() <= 9 ? of("?column?", PgType.INT4, token::text) : Optional.empty();
            case STRING -> of("?column?", PgType.TEXT, token::text);
            case WORD -> function(token.isKeyword("pg_catalog") && tokens.acceptSymbol(".") ? tokens.next() : token);
            default -> Optional.empty();
        };
        if (item.isPresent() && tokens.acceptKeyword("as")) {
            return of(
                    tokens.expectIdentifier(),
                    item.get().field().type().base(),
                    item.get().value());
        }
        return item;
    }

    private Optional<Item> function(Token token) {
        String name = token.text();
        List<Token> arguments = new ArrayList<>();
        if (tokens.acceptSymbol("(") && !tokens.acceptSymbol(")")) {
            arguments.addAll(tokens.commaSeparated(tokens::next));
            if (!tokens.acceptSymbol(")")) {
                return Optional.empty();
            }
        }
        if (!arguments.isEmpty() && arguments.getFirst().kind() != Token.Kind.STRING) {
            return Optional.empty();
        }
        return switch (name + "/" + arguments.size()) {
            case "version/0" -> of(name, PgType.TEXT, () -> version(client));
            case "current_schema/0" -> of(name, PgType.NAME, this::currentSchema);
            case "current_database/0", "current_catalog/0" -> of(name, PgType.NAME, client::database);
            case "current_user/0", "session_user/0" -> of(name, PgType.NAME, client::user);
            case "pg_backend_pid/0" -> of(name, PgType.INT4, () -> Integer.toString(client.processId()));
            case "pg_is_in_recovery/0" -> of(name, PgType.BOOL, () -> Boolean.toString(session.isStandby()));
            case "current_setting/1" ->
                of(
                        name,
                        PgType.TEXT,
                        () -> client.settings().get(arguments.getFirst().text()));
            case "set_config/3" -> setConfig(arguments.getFirst().text(), arguments.get(1), arguments.getLast());
            default -> Optional.empty();
        };
    }

    private String currentSchema() {
        String path = client.settings().get("search_path");
        if (!SettingValues.parseNames(path, NameRules.UTF8).contains("public")) {
            throw PgException.unsupported("current_schema under the search_path " + path);
        }
        return "public";
    }

    private Optional<Item> setConfig(String setting, Token value, Token local) {
        boolean resets = value.isKeyword("null");
        if (!(resets || value.kind() == Token.Kind.STRING) || !(local.isKeyword("true") || local.isKeyword("false"))) {
            return Optional.empty();
        }
        return of("set_config", PgType.TEXT, () -> {
            client.settings().set(setting, resets ? null : value.text(), local.isKeyword("true"));
            return client.settings().find(setting).orElse("");
        });
    }

    private static Optional<Item> of(String name, PgType type, Supplier<String> value) {
        return Optional.of(new Item(Field.of(name, type), value));
    }
}
