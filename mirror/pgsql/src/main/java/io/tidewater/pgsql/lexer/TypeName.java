package io.tidewater.pgsql.lexer;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The name of a type, as in a column definition or a cast.
 *
 * @param schema null for none, and for {@code pg_catalog}
 * @param name as {@code pg_type} has it, whichever of SQL's spellings was written
 * @param fields an interval's, such as day and second in {@code DAY TO SECOND}
 */
public record TypeName(
        @Nullable String schema, String name, List<Integer> modifiers, List<String> fields, boolean array) {
    private static final int MAX_STRING_LENGTH = 10_485_760;
    private static final int MAX_NUMERIC_DIGITS = 1000;
    private static final int FLOAT4_BITS = 24;
    private static final int FLOAT8_BITS = 53;
    private static final int MAX_TIME_DIGITS = 6;
    private static final List<String> INTERVAL_FIELDS = List.of("year", "month", "day", "hour", "minute", "second");

    public static TypeName of(String name, List<String> fields) {
        return new TypeName(null, name, List.of(), fields, false);
    }

    /** Parses a whole string, such as what {@code format_type} returned. */
    public static TypeName parse(String text) {
        TokenCursor tokens = TokenCursor.of(text);
        TypeName type = parse(tokens);
        tokens.expectEnd();
        return type;
    }

    public static TypeName parse(TokenCursor tokens) {
        TypeName type = scalar(tokens);
        boolean array = tokens.acceptKeyword("array");
        while (tokens.acceptSymbol("[")) {
            array = true;
            if (!tokens.peekSymbol("]")) {
                tokens.expectInt();
            }
            tokens.expectSymbol("]");
        }
        return new TypeName(type.schema, type.name, type.modifiers, type.fields, array);
    }

    /** Parses a name up to where brackets could follow. */
    public static TypeName scalar(TokenCursor tokens) {
        String schema = tokens.peek(1).isSymbol(".") ? tokens.expectIdentifier() : null;
        boolean keyword = !tokens.acceptSymbol(".") && tokens.peek().kind() == Token.Kind.WORD;
        String word = tokens.expectIdentifier();
        String name = keyword ? standardName(word, tokens) : word;
        List<String> fields = name.equals("interval") ? intervalFields(tokens) : List.of();
        List<Integer> modifiers = tokens.peekSymbol("(") ? tokens.parenthesized(tokens::expectInt) : List.of();
        if (name.equals("timestamp") || name.equals("time")) {
            boolean zoned =
                    !tokens.acceptKeywords("without", "time", "zone") && tokens.acceptKeywords("with", "time", "zone");
            name += zoned ? "tz" : "";
        } else if (keyword && word.equals("float")) {
            int bits = modifiers.isEmpty()
                    ? FLOAT8_BITS
                    : within(modifiers.getFirst(), 1, FLOAT8_BITS, "precision for type float");
            name = bits <= FLOAT4_BITS ? "float4" : "float8";
            modifiers = List.of();
        } else if (modifiers.isEmpty()
                && keyword
                && !word.equals("bpchar")
                && (name.equals("bpchar") || name.equals("bit"))) {
            modifiers = List.of(1);
        }
        return new TypeName("pg_catalog".equals(schema) ? null : schema, name, modifiers, fields, false);
    }

    private static String standardName(String word, TokenCursor tokens) {
        return switch (word) {
            case "int", "integer" -> "int4";
            case "smallint" -> "int2";
            case "bigint" -> "int8";
            case "real" -> "float4";
            case "boolean" -> "bool";
            case "dec", "decimal" -> "numeric";
            case "double" -> tokens.acceptKeyword("precision") ? "float8" : word;
            case "char", "character", "nchar" -> tokens.acceptKeyword("varying") ? "varchar" : "bpchar";
            case "national" ->
                tokens.acceptKeyword("character") || tokens.acceptKeyword("char")
                        ? standardName("nchar", tokens)
                        : word;
            case "bit" -> tokens.acceptKeyword("varying") ? "varbit" : word;
            default -> word;
        };
    }

    /** Parses the fields of an interval, which in a literal follow its text. */
    public static List<String> intervalFields(TokenCursor tokens) {
        List<String> fields = new ArrayList<>();
        while (INTERVAL_FIELDS.stream().anyMatch(tokens::peekKeyword)) {
            fields.add(tokens.next().text());
            if (fields.size() == 2 || !tokens.acceptKeyword("to")) {
                break;
            }
        }
        return fields;
    }

    /** @throws PgException 0A000 for a type that {@link PgType} lacks, and 22023 for a bad modifier */
    public DataType resolve() {
        PgType base = PgType.byName(name)
                .filter(_ -> schema == null && fields.isEmpty())
                .orElseThrow(this::unsupported);
        DataType type = modifiers.isEmpty() ? DataType.of(base) : modified(base);
        return array ? new DataType(base.array().orElseThrow(this::unsupported), type.typmod()) : type;
    }

    public PgException unsupported() {
        return PgException.unsupported("type \"" + name + "\"");
    }

    private DataType modified(PgType base) {
        if (modifiers.size() > (base == PgType.NUMERIC ? 2 : 1)) {
            throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "invalid type modifier");
        }
        int first = modifiers.getFirst();
        return switch (base) {
            case NUMERIC ->
                DataType.numeric(
                        within(first, 1, MAX_NUMERIC_DIGITS, "NUMERIC precision"),
                        modifiers.size() == 1
                                ? 0
                                : within(
                                        modifiers.getLast(), -MAX_NUMERIC_DIGITS, MAX_NUMERIC_DIGITS, "NUMERIC scale"));
            case VARCHAR -> DataType.varchar(within(first, 1, MAX_STRING_LENGTH, "length for type varchar"));
            case BPCHAR -> DataType.bpchar(within(first, 1, MAX_STRING_LENGTH, "length for type char"));
            case TIME, TIMESTAMP, TIMESTAMPTZ ->
                new DataType(base, within(Math.min(first, MAX_TIME_DIGITS), 0, MAX_TIME_DIGITS, "precision"));
            default -> throw PgException.unsupported("a modifier for type \"" + name + "\"");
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
