package io.tidewater.query.setting;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Result;
import io.tidewater.pgwire.server.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@code SELECT} of nothing but calls of {@code set_config} and {@code current_setting} on literals and parameters, as a pool
 * sends before each tenant's query. It needs no translation, and a read only to fix the position of a block. Any other form is left to the translator, which gives the same answers.
 */
public final class SettingCalls implements Statement {
    private static final Set<PgType> TEXTS = Set.of(PgType.TEXT, PgType.VARCHAR);
    private static final Set<PgType> CAST_TO_TEXT =
            Set.of(PgType.TEXT, PgType.VARCHAR, PgType.INT2, PgType.INT4, PgType.INT8, PgType.UUID);

    private interface Argument extends Function<Values, @Nullable String> {}

    private record Literal(String text) implements Argument {
        @Override
        public String apply(Values parameters) {
            return text;
        }
    }

    private sealed interface Call {
        /** @param local gives {@code t} for true */
        record SetConfig(Argument name, Argument value, Argument local) implements Call {}

        record CurrentSetting(String name, boolean missingOk) implements Call {}
    }

    private record Item(Field field, Call call) {}

    private final SessionSettings settings;
    private final Runnable settleDefaults;
    private final Consumer<String> requireBuiltIn;
    private final Runnable fixPosition;
    private final List<Item> items;
    private final List<Field> fields;
    private final List<PgType> parameterTypes;

    private SettingCalls(
            SessionSettings settings,
            Runnable settleDefaults,
            Consumer<String> requireBuiltIn,
            Runnable fixPosition,
            List<Item> items,
            List<PgType> parameterTypes) {
        this.settings = settings;
        this.settleDefaults = settleDefaults;
        this.requireBuiltIn = requireBuiltIn;
        this.fixPosition = fixPosition;
        this.items = items;
        fields = List.copyOf(Lists.transform(items, Item::field));
        this.parameterTypes = parameterTypes;
    }

    /**
     * @param settleDefaults makes sure that the settings have the source's defaults
     * @param fixPosition runs after the calls, since they may say what the position must include
     */
    public static Optional<Statement> prepare(
            String sql,
            List<PgType> declaredTypes,
            SessionSettings settings,
            Runnable settleDefaults,
            Consumer<String> requireBuiltIn,
            Runnable fixPosition) {
        var start = new Lexer(sql);
        if (!start.next().isKeyword("select")) {
            return Optional.empty();
        }
        Token first = start.next();
        if (!first.isKeyword("set_config") && !first.isKeyword("current_setting") && !first.isKeyword("pg_catalog")) {
            return Optional.empty();
        }
        var parser = new Parser(TokenCursor.of(sql), new ArrayList<>(declaredTypes));
        return parser.items()
                .filter(_ -> !parser.types.contains(PgType.UNKNOWN))
                .map(items -> new SettingCalls(
                        settings, settleDefaults, requireBuiltIn, fixPosition, items, List.copyOf(parser.types)));
    }

    @Override
    public List<PgType> parameterTypes() {
        return parameterTypes;
    }

    @Override
    public List<Field> fields() {
        return fields;
    }

    @Override
    public Result execute(Values parameters) {
        List<@Nullable String> row = new ArrayList<>();
        for (Item item : items) {
            requireBuiltIn.accept(item.call instanceof Call.SetConfig ? "set_config" : "current_setting");
            row.add(
                    switch (item.call) {
                        case Call.SetConfig call -> set(call, parameters);
                        case Call.CurrentSetting(String name, boolean missingOk) -> {
                            settleDefaults.run();
                            yield settings.known(name, missingOk);
                        }
                    });
        }
        fixPosition.run();
        return Result.Rows.ofText(List.of(row));
    }

    private String set(Call.SetConfig call, Values parameters) {
        String name = call.name.apply(parameters);
        if (name == null) {
            throw new PgException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
        }
        String value = call.value.apply(parameters);
        // The answer is the default, or has half of it.
        if (value == null || Convention.of(name).orElse(null) == Convention.DATE_STYLE) {
            settleDefaults.run();
        }
        settings.set(name, value, "t".equals(call.local.apply(parameters)));
        return settings.known(name);
    }

    /** Each method gives nothing if the text has another form. */
    private record Parser(TokenCursor tokens, List<PgType> types) {
        Optional<List<Item>> items() {
            tokens.expectKeyword("select");
            List<Item> items = new ArrayList<>();
            do {
                Optional<Item> item = item();
                if (item.isEmpty()) {
                    return Optional.empty();
                }
                items.add(item.get());
            } while (tokens.acceptSymbol(","));
            return Optional.of(items)
                    .filter(_ -> tokens.atEnd() && items.stream().noneMatch(item -> mayNeedRead(item.call, items)))
                    .map(List::copyOf);
        }

        /** The role, the application's own settings, and one that is read to be put back later, are the session's alone. */
        private static boolean mayNeedRead(Call call, List<Item> all) {
            return call instanceof Call.CurrentSetting(String name, var _)
                    && !SessionSettings.isCustom(name)
                    && !name.equals(SessionSettings.ROLE)
                    && all.stream().noneMatch(other -> changes(other.call, name));
        }

        private static boolean changes(Call call, String name) {
            return call instanceof Call.SetConfig(Literal(String changed), var _, var _)
                    && Ascii.equalsIgnoreCase(changed, name);
        }

        private Optional<Item> item() {
            if (tokens.acceptKeyword("pg_catalog") && !tokens.acceptSymbol(".")) {
                return Optional.empty();
            }
            Token function = tokens.next();
            if (function.kind() != Token.Kind.WORD || !tokens.acceptSymbol("(")) {
                return Optional.empty();
            }
            Optional<Call> call = switch (function.text()) {
                case "set_config" -> setConfig();
                case "current_setting" -> currentSetting();
                default -> Optional.empty();
            };
            return before(")", call)
                    .flatMap(found ->
                            alias(function.text()).map(alias -> new Item(Field.of(alias, PgType.TEXT), found)));
        }

        private Optional<Call> setConfig() {
            return before(",", text())
                    .flatMap(name -> before(",", text())
                            .flatMap(value -> truth().map(local -> new Call.SetConfig(name, value, local))));
        }

        private Optional<Call> currentSetting() {
            Token name = tokens.next();
            if (name.kind() != Token.Kind.STRING) {
                return Optional.empty();
            }
            boolean missingOk = tokens.acceptSymbol(",");
            return missingOk && !tokens.acceptKeyword("true")
                    ? Optional.empty()
                    : Optional.of(new Call.CurrentSetting(name.text(), missingOk));
        }

        private <T> Optional<T> before(String symbol, Optional<T> part) {
            return part.filter(_ -> tokens.acceptSymbol(symbol));
        }

        private Optional<String> alias(String otherwise) {
            return tokens.acceptKeyword("as")
                    ? Optional.of(tokens.next()).filter(Token::isIdentifier).map(Token::text)
                    : Optional.of(otherwise);
        }

        private Optional<Argument> text() {
            Token token = tokens.next();
            boolean cast = tokens.acceptSymbol("::");
            if (cast && !tokens.acceptKeyword("text")) {
                return Optional.empty();
            }
            return switch (token.kind()) {
                case STRING -> Optional.of(new Literal(token.text()));
                case PARAMETER -> parameter(token, PgType.TEXT, cast ? CAST_TO_TEXT : TEXTS);
                default -> token.isKeyword("null") ? Optional.of(_ -> null) : Optional.empty();
            };
        }

        private Optional<Argument> truth() {
            Token token = tokens.next();
            if (token.kind() == Token.Kind.PARAMETER) {
                return parameter(token, PgType.BOOL, Set.of(PgType.BOOL));
            }
            return token.isKeyword("true") || token.isKeyword("false")
                    ? Optional.of(_ -> token.isKeyword("true") ? "t" : "f")
                    : Optional.empty();
        }

        /** Each may be new only if it is the next, so that no number sizes the list. */
        private Optional<Argument> parameter(Token token, PgType inferred, Set<PgType> accepted) {
            int index = token.text().length() > 4 ? -1 : Integer.parseInt(token.text()) - 1;
            if (index < 0 || index > types.size()) {
                return Optional.empty();
            } else if (index == types.size()) {
                types.add(inferred);
            } else if (types.get(index) == PgType.UNKNOWN) {
                types.set(index, inferred);
            }
            return accepted.contains(types.get(index)) ? Optional.of(values -> values.text(index)) : Optional.empty();
        }
    }
}
