package io.tidewater.dialect.function;

import io.tidewater.dialect.Conventions;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.QuotedNames;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.codec.DateStyle;
import io.tidewater.pgsql.codec.Floats;
import io.tidewater.pgsql.codec.InputStyle;
import io.tidewater.pgsql.codec.Interval;
import io.tidewater.pgsql.codec.IntervalStyle;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.PrintedType;
import io.tidewater.pgsql.type.UserType;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Which parts of a query depend on which {@link Convention}. */
public final class ConventionRules {
    private static final Pattern DATED_RANGE = Pattern.compile("(date|ts|tstz)(multi)?range");

    /** The types of extensions that are known to print alike under all settings. */
    private static final Set<String> PLAIN_TEXTS = Set.of("citext", "hstore", "ltree", "lquery", "ltxtquery");

    private ConventionRules() {}

    static void define(FunctionTable table) {
        table.scalar("#quotes_all()")
                .by(site -> new Expr.Constant(quotesAll(site.functions().conventions()), SqlType.BOOL));
        table.scalar("#as_printed(text)")
                .by(site ->
                        quotesAll(site.functions().conventions()) ? site.call("#quote_all", site.at(0)) : site.at(0));
        table.scalar("#quote_all(text) text").java((String sql) -> QuotedNames.in(sql));
        table.scalar("#print_interval(interval, text) text")
                .java((Interval span, String style) ->
                        IntervalStyle.named(style).print(span));
        table.scalar("#round_floats(text, int4, text) text")
                .java((String text, Long extra, String type) ->
                        Floats.rounded(PgType.valueOf(type), text, extra.intValue()));
        table.scalar("#unrounded(text, int4, text) text")
                .java((String text, Long extra, String type) -> unrounded(text, extra.intValue(), type));
        table.scalar("#respell_dates(text, text) text")
                .java((String text, String order) -> new InputStyle(
                                DateStyle.Order.valueOf(order), IntervalStyle.POSTGRES)
                        .respell(text, PgType.DATE));
        table.scalar("#respell_interval(text) text")
                .java((String text) ->
                        new InputStyle(DateStyle.Order.MDY, IntervalStyle.SQL_STANDARD).respell(text, PgType.INTERVAL));
    }

    public static void checkStatement(Conventions conventions, String sql) {
        conventions.dependOn(Convention.TIME_ZONE);
        conventions.dependOn(Convention.ZONE_ABBREVIATIONS);
        conventions.requireKnown(Convention.DATE_STYLE);
        checkText(conventions, sql);
    }

    /** The settings that change how SQL is parsed. */
    public static void checkText(Conventions conventions, String sql) {
        if (sql.contains("\\")) {
            conventions.dependOn(Convention.CONFORMING_STRINGS);
        }
        if (conventions.unfollowed().containsKey(Convention.NULL_EQUALS) && comparesWithNull(sql)) {
            conventions.dependOn(Convention.NULL_EQUALS);
        }
    }

    /** {@code CASE x WHEN NULL} is such a comparison too. */
    private static boolean comparesWithNull(String sql) {
        List<Token> tokens = Lexer.tokenize(sql).stream()
                .filter(token -> !token.isSymbol("(") && !token.isSymbol(")"))
                .toList();
        for (int i = 1; i < tokens.size(); i++) {
            Token left = tokens.get(i - 1);
            Token right = tokens.get(i);
            if ((left.isKeyword("null") && right.isSymbol("="))
                    || (right.isKeyword("null") && (left.isSymbol("=") || left.isKeyword("when")))) {
                return true;
            }
        }
        return false;
    }

    static void checkCall(Conventions conventions, String name, List<Expr> arguments) {
        if (conventions.unfollowed().isEmpty() || arguments.isEmpty()) {
            return;
        }
        switch (name) {
            case "to_char", "to_number", "to_date", "to_timestamp" -> checkPattern(conventions, name, arguments);
            case "#numeric_to_money", "#money_to_numeric" -> checkMoney(conventions);
            default -> {}
        }
    }

    private static void checkPattern(Conventions conventions, String name, List<Expr> arguments) {
        Expr pattern = arguments.getLast();
        if (name.equals("to_number") || arguments.getFirst().type().kind().isNumber()) {
            if (arguments.size() > 1 && mayHold(pattern, "(?<!p)l")) {
                conventions.dependOn(Convention.MONEY_LOCALE);
            }
            if (arguments.size() > 1 && mayHold(pattern, "[dg]")) {
                conventions.dependOn(Convention.NUMBER_LOCALE);
            }
        } else if (mayHold(pattern, "tm")) {
            conventions.dependOn(Convention.TIME_LOCALE);
        }
    }

    private static boolean mayHold(Expr pattern, String code) {
        return !(pattern.constant() instanceof String text)
                || Pattern.compile(code, Pattern.CASE_INSENSITIVE).matcher(text).find();
    }

    /** The United States write money as the C locale does. */
    private static void checkMoney(Conventions conventions) {
        if (!conventions.unfollowed().getOrDefault(Convention.MONEY_LOCALE, "").startsWith("en_US")) {
            conventions.dependOn(Convention.MONEY_LOCALE);
        }
    }

    static void checkPrinting(Conventions conventions, SqlType type) {
        SqlType scalar = type.scalar();
        switch (scalar.kind()) {
            case DATE, TIMESTAMP, TIMESTAMPTZ -> conventions.dependOn(Convention.DATE_STYLE);
            case INTERVAL -> conventions.dependOn(Convention.INTERVAL_STYLE);
            case FLOAT4, FLOAT8 -> conventions.requireKnown(Convention.FLOAT_DIGITS);
            case BYTEA -> conventions.dependOn(Convention.BYTEA_OUTPUT);
            case OPAQUE -> checkStoredText(conventions, scalar);
            default -> {}
        }
    }

    /** Capture printed it under the usual settings, and the parts of a composite are not known. */
    private static void checkStoredText(Conventions conventions, SqlType type) {
        String name = type.identity().typeName();
        if (type.identity() == PrintedType.MONEY) {
            checkMoney(conventions);
        } else if (DATED_RANGE.matcher(name).matches()) {
            conventions.dependOn(Convention.DATE_STYLE);
        } else if (Floats.within(type.identity()).isPresent()) {
            conventions.requireKnown(Convention.FLOAT_DIGITS);
        } else if (hasUnknownParts(type)) {
            conventions.dependOn(Convention.DATE_STYLE);
            conventions.requireKnown(Convention.FLOAT_DIGITS);
            conventions.dependOn(Convention.BYTEA_OUTPUT);
            if (conventions.times().style().intervals() != IntervalStyle.POSTGRES) {
                throw PgException.unsupported("showing a value of type " + type + " under this IntervalStyle")
                        .withHint("SET IntervalStyle = postgres.");
            }
        }
    }

    private static boolean hasUnknownParts(SqlType type) {
        return type.is(Kind.OPAQUE)
                && type.identity() instanceof UserType user
                && !PLAIN_TEXTS.contains(user.typeName());
    }

    /** The exact text of a value that is neither an array nor a row, as the session's {@code extra_float_digits} has it. */
    static Expr withFloatDigits(Functions functions, Expr text, SqlType type) {
        int extra = functions.conventions().extraFloatDigits();
        if (extra >= Floats.EXACT) {
            return text;
        } else if (hasUnknownParts(type)) {
            return functions.call(
                    "#unrounded",
                    text,
                    Expr.integer(extra),
                    Expr.text(type.identity().typeName()));
        }
        return Floats.within(type.identity())
                .map(floats -> functions.call("#round_floats", text, Expr.integer(extra), Expr.text(floats.name())))
                .orElse(text);
    }

    /** Which of its numbers are floats is not known. pgvector's types print exactly under all settings, and never as a row does. */
    private static String unrounded(String text, int extraDigits, String type) {
        if ((text.startsWith("(") || !type.matches("vector|halfvec|sparsevec")) && Floats.mayRound(text, extraDigits)) {
            throw PgException.unsupported("rounding the floats inside a value of type " + type)
                    .withHint("SET extra_float_digits = 1.");
        }
        return text;
    }

    static boolean quotesAll(Conventions conventions) {
        conventions.requireKnown(Convention.QUOTE_ALL);
        return conventions.unfollowed().containsKey(Convention.QUOTE_ALL);
    }

    /** Whether the stored text of a value is not what the session should see. */
    static boolean restyles(Conventions conventions, SqlType type) {
        return type.scalar().is(Kind.INTERVAL)
                ? conventions.times().style().intervals() != IntervalStyle.POSTGRES
                : hasUnknownParts(type.scalar()) && conventions.extraFloatDigits() < Floats.EXACT;
    }

    static void checkReading(Conventions conventions, SqlType type) {
        if (type.is(Kind.ARRAY)) {
            conventions.dependOn(Convention.ARRAY_NULLS);
        } else if (type.is(Kind.INTERVAL)) {
            conventions.dependOn(Convention.INTERVAL_STYLE);
        } else if (type.identity() == PrintedType.MONEY) {
            checkMoney(conventions);
        }
    }

    /** The type by which an {@link InputStyle} knows text for this one. */
    static PgType styledAs(SqlType type) {
        return type.is(Kind.OPAQUE)
                        && DATED_RANGE.matcher(type.identity().typeName()).matches()
                ? PgType.DATE
                : type.identity() instanceof PgType known ? known : PgType.TEXT;
    }

    /** The text of a value that is no array, as the usual styles would have it. */
    static Expr respelled(Functions functions, Expr text, SqlType type) {
        InputStyle style = functions.conventions().times().style();
        if (type.is(Kind.ARRAY) || !style.affects(styledAs(type))) {
            return text;
        }
        return type.is(Kind.INTERVAL)
                ? functions.call("#respell_interval", text)
                : functions.call("#respell_dates", text, Expr.text(style.order().name()));
    }
}
