package io.tidewater.pgsql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.ClientEncoding;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.type.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The options of a COPY statement. The lists name columns, and {@code "*"} stands for all.
 *
 * @param encoding empty for the client's
 */
public record CopyOptions(
        Format format,
        Optional<ClientEncoding> encoding,
        byte delimiter,
        String nullText,
        Header header,
        byte quote,
        byte escape,
        List<String> forceQuote,
        List<String> forceNotNull,
        List<String> forceNull) {
    public static final CopyOptions TEXT = parse(TokenCursor.of(""), Direction.OUT);

    public enum Direction {
        IN,
        OUT
    }

    public enum Format {
        TEXT,
        CSV,
        BINARY
    }

    public enum Header {
        NONE,
        PRESENT,
        MATCH
    }

    public boolean csv() {
        return format == Format.CSV;
    }

    /** Parses what follows STDIN or STDOUT, in the parenthesized syntax or the older one. */
    public static CopyOptions parse(TokenCursor tokens, Direction direction) {
        Map<String, List<String>> given = new HashMap<>();
        tokens.acceptKeyword("with");
        boolean parenthesized = tokens.acceptSymbol("(");
        if (parenthesized) {
            do {
                String name = tokens.expectIdentifier();
                put(given, name, name.startsWith("force_") ? columns(tokens) : value(tokens));
            } while (tokens.acceptSymbol(","));
            tokens.expectSymbol(")");
        }
        while (!parenthesized && tokens.peek().kind() == Token.Kind.WORD && !tokens.peekKeyword("where")) {
            parseOlderOption(tokens, given);
        }
        CopyOptions options = of(given);
        options.unheeded(direction).ifPresent(option -> {
            throw PgException.unsupported("%s in COPY %s".formatted(option, direction == Direction.IN ? "FROM" : "TO"));
        });
        return options;
    }

    private Optional<String> unheeded(Direction direction) {
        boolean in = direction == Direction.IN;
        if (in && !forceQuote.isEmpty()) {
            return Optional.of("FORCE_QUOTE");
        } else if (in) {
            return Optional.empty();
        } else if (!forceNull.isEmpty() || !forceNotNull.isEmpty()) {
            return Optional.of("FORCE_NULL or FORCE_NOT_NULL");
        }
        return header == Header.MATCH ? Optional.of("HEADER MATCH") : Optional.empty();
    }

    private static void parseOlderOption(TokenCursor tokens, Map<String, List<String>> given) {
        if (tokens.acceptKeywords("force", "not", "null")) {
            put(given, "force_not_null", columns(tokens));
            return;
        }
        String name = tokens.expectIdentifier();
        switch (name) {
            case "csv", "binary" -> put(given, "format", List.of(name));
            case "header", "freeze" -> put(given, name, List.of("true"));
            case "force" -> put(given, "force_" + tokens.expectIdentifier(), columns(tokens));
            default -> {
                tokens.acceptKeyword("as");
                put(given, name, List.of(tokens.expectString()));
            }
        }
    }

    private static List<String> value(TokenCursor tokens) {
        return List.of(
                tokens.peekSymbol(",") || tokens.peekSymbol(")")
                        ? "true"
                        : tokens.next().text());
    }

    private static List<String> columns(TokenCursor tokens) {
        if (tokens.acceptSymbol("*")) {
            return List.of("*");
        }
        return tokens.peekSymbol("(")
                ? tokens.parenthesized(tokens::expectIdentifier)
                : tokens.commaSeparated(tokens::expectIdentifier);
    }

    private static void put(Map<String, List<String>> given, String name, List<String> value) {
        if (given.put(name, value) != null) {
            throw new PgException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
        }
    }

    private static CopyOptions of(Map<String, List<String>> given) {
        String format = take(given, "format", "text").toLowerCase(Locale.ROOT);
        if (!List.of("text", "csv", "binary").contains(format)) {
            throw PgException.unsupported("COPY format \"" + format + "\"");
        }
        if (format.equals("binary") && Stream.of("delimiter", "null", "header").anyMatch(given::containsKey)) {
            throw new PgException(SqlState.SYNTAX_ERROR, "cannot specify DELIMITER, NULL or HEADER in BINARY mode");
        }
        Optional<ClientEncoding> encoding =
                Optional.ofNullable(given.remove("encoding")).map(name -> encoding(name.getFirst()));
        given.remove("freeze"); // A hint about vacuuming.
        boolean csv = format.equals("csv");
        for (String name : List.of("quote", "escape", "force_quote", "force_not_null", "force_null")) {
            if (!csv && given.containsKey(name)) {
                throw new PgException(SqlState.FEATURE_NOT_SUPPORTED, "COPY " + name + " available only in CSV mode");
            }
        }
        byte quote = oneByte(given, "quote", '"');
        var options = new CopyOptions(
                Format.valueOf(format.toUpperCase(Locale.ROOT)),
                encoding,
                oneByte(given, "delimiter", csv ? ',' : '\t'),
                take(given, "null", csv ? "" : "\\N"),
                header(take(given, "header", "false")),
                quote,
                oneByte(given, "escape", (char) quote),
                Objects.requireNonNullElse(given.remove("force_quote"), List.of()),
                Objects.requireNonNullElse(given.remove("force_not_null"), List.of()),
                Objects.requireNonNullElse(given.remove("force_null"), List.of()));
        if (!given.isEmpty()) {
            throw PgException.unsupported(
                    "COPY option \"" + given.keySet().iterator().next() + "\"");
        }
        options.checkUnambiguous();
        return options;
    }

    private void checkUnambiguous() {
        String reserved = csv() ? "\r\n" + (char) quote : "\r\n\\.abcdefghijklmnopqrstuvwxyz0123456789";
        if (reserved.indexOf(delimiter) >= 0) {
            throw new PgException(
                    SqlState.INVALID_PARAMETER_VALUE, "COPY delimiter cannot be \"" + (char) delimiter + "\"");
        }
        if (nullText.chars().anyMatch(c -> c == delimiter || c == '\r' || c == '\n' || (csv() && c == quote))) {
            throw new PgException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "COPY null representation cannot contain the delimiter, the quote or a line break");
        }
    }

    private static Header header(String value) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "true", "on", "1" -> Header.PRESENT;
            case "false", "off", "0" -> Header.NONE;
            case "match" -> Header.MATCH;
            default -> throw new PgException(SqlState.SYNTAX_ERROR, "header requires a Boolean value or \"match\"");
        };
    }

    /** {@code SQL_ASCII} asks for the source's own bytes, which need not be UTF-8. */
    private static ClientEncoding encoding(String name) {
        if (Ascii.toLowerCase(name).contains("ascii")) {
            throw PgException.unsupported("COPY encoding \"" + name + "\"");
        }
        return ClientEncoding.named(name);
    }

    private static String take(Map<String, List<String>> given, String name, String fallback) {
        List<String> value = given.remove(name);
        return value == null ? fallback : value.getFirst();
    }

    private static byte oneByte(Map<String, List<String>> given, String name, char fallback) {
        byte[] value = take(given, name, String.valueOf(fallback)).getBytes(UTF_8);
        if (value.length != 1) {
            throw new PgException(
                    SqlState.FEATURE_NOT_SUPPORTED, "COPY " + name + " must be a single one-byte character");
        }
        return value[0];
    }

    /** For each field, whether one of the {@code force} lists names it. */
    static boolean[] selected(List<String> names, List<Field> fields) {
        for (String name : names) {
            if (!name.equals("*")
                    && fields.stream().noneMatch(field -> field.name().equals(name))) {
                throw new PgException(
                        SqlState.INVALID_COLUMN_REFERENCE, "column \"" + name + "\" not referenced by COPY");
            }
        }
        boolean[] selected = new boolean[fields.size()];
        for (int i = 0; i < selected.length; i++) {
            selected[i] = names.contains("*") || names.contains(fields.get(i).name());
        }
        return selected;
    }
}
