package io.tidewater.dialect.function;

import com.google.common.base.CharMatcher;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.InputForms;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Inet;
import io.tidewater.pgsql.codec.PgArray;
import io.tidewater.pgsql.type.PrintedType;
import io.tidewater.pgsql.type.TypeIdentity;
import io.tidewater.pgsql.type.UserType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** What can be done with the types that are held as their text, other than ranges. */
final class OpaqueFunctions {
    /** An instant, as the mirror stores it inside another value. */
    private static final Pattern INSTANT =
            Pattern.compile("(?<!\\d)\\d{4,}+-\\d\\d-\\d\\d \\d\\d:\\d\\d:\\d\\d(\\.\\d+)?\\+00( BC)?");

    /** Equal values of these types have one text. */
    private static final Set<TypeIdentity> EQUAL_AS_TEXT = Set.of(
            PrintedType.MONEY,
            PrintedType.INT4RANGE,
            PrintedType.INT8RANGE,
            PrintedType.DATERANGE,
            PrintedType.TSRANGE,
            PrintedType.TSTZRANGE);

    private static final Set<TypeIdentity> ORDERED_AS_TEXT =
            Set.of(PrintedType.MACADDR, PrintedType.MACADDR8, PrintedType.BIT, PrintedType.VARBIT);

    private OpaqueFunctions() {}

    static void define(FunctionTable table) {
        table.scalar("#rezone(text, text) text")
                .java((String text, String zone) -> INSTANT.matcher(text)
                        .replaceAll(found -> ValueText.print(
                                ValueText.parse(found.group(), SqlType.TIMESTAMPTZ, ZoneOffset.UTC),
                                SqlType.TIMESTAMPTZ,
                                Timestamps.zone(zone))));
        table.scalar("#zoneless(text, text) text").java((String text, String type) -> {
            if (INSTANT.matcher(text).find()) {
                throw PgException.unsupported("showing a timestamp inside a value of type " + type + " outside UTC")
                        .withHint("SET TimeZone = 'UTC'.");
            }
            return text;
        });
        table.scalar("#plain_money(text, bool) text")
                .java((String text, Boolean array) -> each(text, array, money -> printMoney(readMoney(money))));
        table.scalar("#money_to_numeric(money) numeric").java((String text) -> readMoney(text));
        table.scalar("#numeric_to_money(numeric) money").java((Number amount) -> {
            BigDecimal cents = Numerics.finite(amount).movePointRight(2).setScale(0, RoundingMode.HALF_UP);
            return printMoney(BigDecimal.valueOf(cents.longValueExact(), 2));
        });
        table.scalar("#T_to_money(T)").over("int4 int8").as("$1::numeric::money");
        table.scalar("#bits_to_int4(text, int4) int4")
                .java((String text, Long length) -> (int) bits(text, length, Integer.SIZE));
        table.scalar("#bits_to_int8(text, int4) int8")
                .java((String text, Long length) -> bits(text, length, Long.SIZE));
        networks(table);
        LogAddresses.define(table);
    }

    private static void networks(FunctionTable table) {
        table.scalar("#read_inet(text, text) inet")
                .java((String text, String _) -> readInet(text).toString());
        table.scalar("#read_cidr(text, text) cidr").java((String text, String _) -> {
            Inet inet = readInet(text);
            if (!inet.equals(inet.network())) {
                throw new PgException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid cidr value: \"" + text + "\"");
            }
            return withPrefix(inet);
        });
        table.scalar("#cidr_to_inet(cidr) inet")
                .java((String text) -> Inet.parse(text).toString());
        table.scalar("network #inet_to_cidr(inet) cidr")
                .java((String text) -> withPrefix(Inet.parse(text).network()));
        table.scalar("#inet_to_text(inet) text").java((String text) -> withPrefix(Inet.parse(text)));
        table.scalar("#inet_key(inet) text")
                .java((String text) -> Inet.parse(text).key());
        table.scalar("host(inet) text").java((String text) -> Inet.parse(text).host());
        table.scalar("masklen(inet) int4")
                .java((String text) -> Inet.parse(text).prefix());
        table.scalar("family(inet) int4").java((String text) -> Inet.parse(text).family());
        table.scalar(">>=(inet, inet) bool")
                .java((String net, String other) -> Inet.parse(net).covers(Inet.parse(other)));
        table.scalar(">>(inet, inet)").as("$1 >>= $2 AND masklen($1) < masklen($2)");
        table.scalar("<<=(inet, inet)").as("$2 >>= $1");
        table.scalar("<<(inet, inet)").as("$2 >> $1");
        table.scalar("&&(inet, inet)").as("$1 >>= $2 OR $2 >>= $1");
    }

    static Expr key(Functions functions, Expr value, boolean ordered) {
        TypeIdentity type = value.type().identity();
        if (type == PrintedType.INET || type == PrintedType.CIDR) {
            return functions.call("#inet_key", value);

        } else if (type == PrintedType.PG_LSN) {
            return functions.call("#pg_lsn_key", value);
        } else if (ORDERED_AS_TEXT.contains(type) || (!ordered && EQUAL_AS_TEXT.contains(type))) {
            return value;
        }
        throw PgException.unsupported((ordered ? "ordering" : "comparing") + " values of type " + value.type());
    }

    /** Whether {@code value || 'literal'} may mean an operator of the type's own, and not that of text. */
    static boolean mayConcatenate(SqlType type) {
        return type.is(Kind.OPAQUE)
                && !type.isCitext()
                && (type.identity() instanceof UserType
                        || Set.<TypeIdentity>of(
                                        PrintedType.BIT, PrintedType.VARBIT, PrintedType.TSVECTOR, PrintedType.TSQUERY)
                                .contains(type.identity()));
    }

    /** The text that this session should see of a stored value or array, where that may differ from what capture saw. */
    static Optional<Expr> forSession(Functions functions, Expr stored, SqlType type) {
        SqlType scalar = type.scalar();
        Expr text = Core.relabel(stored, SqlType.TEXT);
        Expr isArray = new Expr.Constant(type.is(Kind.ARRAY), SqlType.BOOL);
        if (scalar.identity() instanceof PrintedType printed
                && printed.typeName().startsWith("reg")) {
            // Formats up to 3 stored these, with names that may be stale.
            return Optional.of(Core.ifPresent(
                    text,
                    functions.call(
                            "#fail",
                            Expr.text(SqlState.FEATURE_NOT_SUPPORTED.code()),
                            Expr.text("reading a stored " + scalar + " is not supported"))));
        } else if (scalar.identity() == PrintedType.MONEY) {
            return Optional.of(functions.call("#plain_money", text, isArray));
        }
        return dependsOnZone(functions, scalar)
                ? Optional.of(inSessionZone(functions, text, scalar))
                : Optional.empty();
    }

    private static String each(String text, boolean array, UnaryOperator<String> change) {
        return array ? PgArray.parse(text).map(change).toString() : change.apply(text);
    }

    /** Money is an integer, all of whose digits every {@code lc_monetary} prints. The C locale takes it for cents. */
    private static BigDecimal readMoney(String text) {
        var amount = new BigDecimal(new BigInteger(CharMatcher.inRange('0', '9').retainFrom(text)), 2);
        return CharMatcher.anyOf("-(\u2212").matchesAnyOf(text) ? amount.negate() : amount;
    }

    private static String printMoney(BigDecimal amount) {
        return String.format(Locale.US, "%s$%,.2f", amount.signum() < 0 ? "-" : "", amount.abs());
    }

    /** Whether the stored text, which shows instants in UTC, may not be what this session should see. */
    private static boolean dependsOnZone(Functions functions, SqlType type) {
        boolean mayHoldInstants = type.identity() instanceof UserType user
                ? !Set.of("citext", "hstore").contains(user.typeName())
                : type.identity() == PrintedType.TSTZRANGE || type.identity() == PrintedType.TSTZMULTIRANGE;
        return mayHoldInstants && !TimeOperators.isUtc(functions.zone());
    }

    /** The parts of a composite are not mirrored, so an instant in one cannot be told from a text that looks like it. */
    private static Expr inSessionZone(Functions functions, Expr text, SqlType type) {
        return type.identity() instanceof UserType
                ? functions.call("#zoneless", text, Expr.text(type.toString()))
                : functions.call("#rezone", text, functions.zone());
    }

    /** The cast to a string, which for two types is not their output. */
    static Expr toText(Functions functions, Expr value) {
        if (value.type().identity() == PrintedType.XML) {
            throw PgException.unsupported("a cast from xml, whose XML declaration may not have been mirrored,")
                    .withHint("concat(value) gives the text that selecting the value shows.");
        }
        return value.type().identity() == PrintedType.INET
                ? functions.call("#inet_to_text", value)
                : TextForms.print(functions, value);
    }

    private static String withPrefix(Inet inet) {
        return inet.host() + "/" + inet.prefix();
    }

    /** The number in a bit string's text, once that is cut or padded to a length. */
    private static long bits(String text, long length, int most) {
        if (!text.matches("[xX]\\p{XDigit}+") || length < 1 || length > most) {
            throw PgException.unsupported("reading \"" + text + "\" as bit(" + length + ")");
        }
        return new BigInteger(text.substring(1), 16)
                .shiftLeft((int) length - 4 * (text.length() - 1))
                .longValue();
    }

    private static Inet readInet(String text) {
        try {
            return Inet.parse(text);
        } catch (PgException e) {
            throw InputForms.rejection(e, text, SqlType.opaque(PrintedType.INET));
        }
    }
}
