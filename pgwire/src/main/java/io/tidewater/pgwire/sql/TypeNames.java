package io.tidewater.pgwire.sql;

import io.tidewater.pgwire.DataType;
import io.tidewater.pgwire.PgException;
import io.tidewater.pgwire.PgType;
import io.tidewater.pgwire.SqlState;
import java.util.List;

/** Parses the name of a type, as in a column definition or a cast. */
public final class TypeNames {
    private static final int MAX_STRING_LENGTH = 10_485_760;

    private TypeNames() {}

    /** @throws PgException 0A000 for a type that {@link PgType} lacks */
    public static DataType parse(TokenCursor tokens) {
        Token first = tokens.peek();
        String name = tokens.expectIdentifier();
        if (name.equals("pg_catalog") && tokens.acceptSymbol(".")) {
            name = tokens.expectIdentifier();
        }
        if ((name.equals("double") && tokens.peekKeyword("precision")) || tokens.peekKeyword("varying")) {
            name += " " + tokens.next().text();
        }
        List<Integer> modifiers = tokens.peekSymbol("(") ? tokens.parenthesized(tokens::expectInt) : List.of();
        if (tokens.acceptKeywords("with", "time", "zone")) {
            name += " with time zone";
        } else if (tokens.acceptKeywords("without", "time", "zone")) {
            name += " without time zone";
        }
        DataType type = resolve(name, modifiers, first);
        while (tokens.acceptSymbol("[")) {
            if (!tokens.peekSymbol("]")) {
                tokens.expectInt();
            }
            tokens.expectSymbol("]");
            type = new DataType(type.base().array().orElseThrow(tokens::syntaxError), type.typmod());
        }
        return type;
    }

    /** Parses a whole string, such as what {@code format_type} returned. */
    public static DataType parse(String name) {
        TokenCursor tokens = TokenCursor.of(name);
        DataType type = parse(tokens);
        tokens.expectEnd();
        return type;
    }

    private static DataType resolve(String name, List<Integer> modifiers, Token place) {
        if (name.equals("char") && place.kind() == Token.Kind.QUOTED_IDENTIFIER) {
            return DataType.of(PgType.CHAR);
        }
        PgType base = PgType.byName(name)
                .orElseThrow(
                        () -> PgException.unsupported("type \"" + name + "\"").at(place.start()));
        if (modifiers.isEmpty()) {
            return base == PgType.BPCHAR && !name.equals("bpchar") ? DataType.bpchar(1) : DataType.of(base);
        }
        int first = modifiers.getFirst();
        if (modifiers.size() > (base == PgType.NUMERIC ? 2 : 1)) {
            throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "invalid type modifier").at(place.start());
        }
        if (name.equals("float")) {
            return DataType.of(within(first, 1, 53, "precision for type float") <= 24 ? PgType.FLOAT4 : PgType.FLOAT8);
        }
        return switch (base) {
            case NUMERIC ->
                DataType.numeric(
                        within(first, 1, 1000, "NUMERIC precision"),
                        modifiers.size() == 1 ? 0 : within(modifiers.getLast(), -1000, 1000, "NUMERIC scale"));
            case VARCHAR -> DataType.varchar(within(first, 1, MAX_STRING_LENGTH, "length for type varchar"));
            case BPCHAR -> DataType.bpchar(within(first, 1, MAX_STRING_LENGTH, "length for type char"));
            case TIME, TIMESTAMP, TIMESTAMPTZ -> new DataType(base, within(Math.min(first, 6), 0, 6, "precision"));
            default ->
                throw PgException.unsupported("a modifier for type \"" + name + "\"")
                        .at(place.start());
        };
    }

    private static int within(int value, int min, int max, String what) {
        if (value < min || value > max) {
            throw new PgException(
                    SqlState.INVALID_PARAMETER_VALUE, "%s must be between %d and %d".formatted(what, min, max));
        }
        return value;
    }
}
