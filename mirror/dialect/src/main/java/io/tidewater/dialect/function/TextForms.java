package io.tidewater.dialect.function;

import com.google.common.base.Ascii;
import io.tidewater.dialect.Conventions;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.plan.PrimitiveBody.Same;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.codec.Floats;
import io.tidewater.pgsql.codec.IntervalStyle;
import io.tidewater.pgsql.lexer.Numerals;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.PrintedType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Expressions that read a value from PostgreSQL's text for it, and that print it. */
public final class TextForms {
    /** A value, with the text that it was read from, which a result can then carry untouched. */
    private static final Operation DECODED =
            Operation.sql("decoded", "$0").computedBy(new Same()).with(Trait.LATE);

    private static final Map<String, String> RELATIVE_TIMES = Map.of(
            "now", "now()", "today", "current_date", "tomorrow", "current_date + 1", "yesterday", "current_date - 1");

    private static final Operation STORED_OID = Core.CONVERT.computedBy(a -> Long.valueOf((String) a.value(0)));

    private TextForms() {}

    /** The type in which a scan delivers a column. */
    public static SqlType scanned(SqlType type) {
        if (type.kind().isObjectId()) {
            return SqlType.OID;
        }
        return type.travelsAsText() && !type.engineName().equals("VARCHAR") ? SqlType.TEXT : type;
    }

    /** A column, from the slot in which a scan delivers it. */
    public static Expr fromScan(Functions functions, Slot slot, SqlType type) {
        if (type.is(Kind.OPAQUE) && type.identity() == PgType.OID) {
            return Call.of(STORED_OID, SqlType.OID, slot);
        }
        Optional<Expr> shown =
                type.scalar().is(Kind.OPAQUE) ? OpaqueFunctions.forSession(functions, slot, type) : Optional.empty();
        if (shown.isPresent()) {
            Expr text = shown.get();
            return type.is(Kind.OPAQUE)
                    ? Core.relabel(text, type)
                    : Call.of(DECODED, type, trusted(functions, text, type), text);
        } else if (slot.type().equals(type)) {
            return slot;
        }
        return type.kind().isObjectId()
                ? Core.relabel(slot, type)
                : Call.of(DECODED, type, trusted(functions, slot, type), slot);
    }

    /** A column, as the engine hands it to the server. */
    public static Expr toResult(Functions functions, Expr value) {
        ConventionRules.checkPrinting(functions.conventions(), value.type());
        if (value.isCallOf(DECODED) && !ConventionRules.restyles(functions.conventions(), value.type())) {
            return value.children().getLast();
        }
        // The protocol rounds these itself, since their binary forms stay exact.
        boolean exactly = Floats.within(value.type().scalar().identity()).isPresent();
        return value.type().travelsAsText() ? print(functions, value, exactly) : value;
    }

    /** Throws if a result would carry values of the type otherwise than a table stores them. */
    public static void requireStoredForm(Functions functions, SqlType type) {
        if (ConventionRules.restyles(functions.conventions(), type)) {
            throw PgException.unsupported("storing a value of type " + type + " under this style")
                    .withHint("SET IntervalStyle = postgres.");
        }
    }

    /** A quoted literal. A bad one fails at once, as in PostgreSQL. */
    static Expr literal(Functions functions, String text, SqlType type) {
        String relative = RELATIVE_TIMES.get(Ascii.toLowerCase(text.strip()));
        if (relative != null && type.kind().isDateTime()) {
            return Casts.explicit(functions, functions.inline(relative, List.of()), type);
        }
        SqlType scalar = type.is(Kind.ARRAY) ? type.element() : type;
        Conventions conventions = functions.conventions();
        Conventions.Times times = conventions.literals();
        if (!hasCodec(scalar)) {
            if (!times.equals(conventions.times()) && ConventionRules.styledAs(scalar) == PgType.DATE) {
                throw PgException.unsupported("a literal of type " + type + " that was prepared under other settings");
            }
            return read(functions, Expr.text(text), type);
        }
        ConventionRules.checkReading(conventions, type);
        AbbreviationRules.checkLiteral(functions, text, type);
        UnaryOperator<String> respell = !readsAnyNumeral(functions, scalar) || hasPlainElements(type)
                ? each -> times.style().respell(each, ConventionRules.styledAs(scalar))
                : scalar.is(Kind.OID) ? Numerals::respellOid : Numerals::respell;
        Function<@Nullable String, @Nullable Object> parse =
                each -> each == null ? null : ValueText.parse(respell.apply(each), scalar, times.zone());
        return new Expr.Constant(
                type.is(Kind.ARRAY)
                        ? ValueText.elements(text, type.isVector()).stream()
                                .map(parse)
                                .toList()
                        : parse.apply(text),
                type);
    }

    static Expr read(Functions functions, Expr given, SqlType type) {
        ConventionRules.checkReading(functions.conventions(), type);
        Expr checked = AbbreviationRules.input(functions, given, type);
        Expr text = withPlainNumerals(functions, ConventionRules.respelled(functions, checked, type), type);
        return switch (type.kind()) {
            case TEXT, VARCHAR, BPCHAR -> Core.relabel(text, type);
            case ENUM -> EnumFunctions.read(functions, text, type);
            case REGCLASS, REGTYPE, REGNAMESPACE, REGPROC, REGPROCEDURE, REGROLE ->
                Core.relabel(functions.call("#read_" + type, text), type);
            case ARRAY ->
                elements(
                        functions,
                        text,
                        type,
                        element -> hasPlainElements(type)
                                ? functions.call("#read_int2", element, functions.zone())
                                : read(functions, element, type.element()));
            case OPAQUE, RECORD, UNKNOWN -> {
                if (type.isCitext()) {
                    yield Core.relabel(text, type);
                }
                String name = "#read_" + type.identity().typeName();
                if (!(type.identity() instanceof PrintedType printed)
                        || printed.typeName().startsWith("reg")
                        || FunctionTable.overloads(name).isEmpty()) {
                    throw PgException.unsupported("reading a value of type " + type + " from text");
                }
                yield functions.call(name, text, functions.zone());
            }
            default ->
                readsAnyNumeral(functions, type)
                        ? functions.call("#read_any_" + type.kind().catalogName(), text)
                        : functions.call("#read_" + type.kind().catalogName(), text, functions.zone());
        };
    }

    /** For the types whose input may hold a number. */
    private static Expr withPlainNumerals(Functions functions, Expr text, SqlType type) {
        if (functions.catalog().sourceVersion() < Numerals.SINCE) {
            return text;
        }
        return switch (type.kind()) {
            case REGCLASS, REGTYPE, REGNAMESPACE, REGPROC, REGPROCEDURE, REGROLE -> functions.call("#plain_id", text);
            case OPAQUE ->
                type.identity() instanceof PrintedType printed
                                && printed.bounds()
                                        .filter(Numerals::hasMoreSpellings)
                                        .isPresent()
                        ? functions.call("#plain_range", text)
                        : text;
            default -> text;
        };
    }

    private static boolean readsAnyNumeral(Functions functions, SqlType type) {
        return (type.kind().isInteger() || type.is(Kind.NUMERIC) || type.is(Kind.OID))
                && functions.catalog().sourceVersion() >= Numerals.SINCE;
    }

    /** Every version reads those of an {@code int2vector} as decimal digits alone. */
    private static boolean hasPlainElements(SqlType type) {
        return type.isVector() && type.element().is(Kind.INT2);
    }

    /** Reads what PostgreSQL printed. */
    public static Expr trusted(Functions functions, Expr text, SqlType type) {
        if (type.is(Kind.ARRAY)) {
            return elements(functions, text, type, element -> trusted(functions, element, type.element()));
        }
        return type.engineName().equals("VARCHAR") ? Core.relabel(text, type) : read(functions, text, type);
    }

    private static Expr elements(Functions functions, Expr text, SqlType type, UnaryOperator<Expr> read) {
        Expr texts = type.isVector()
                ? functions.call("#read_vector", text)
                : functions.call("#read_array", text, delimiter(type));
        return Core.relabel(Expr.Each.of(texts, read), type);
    }

    private static Expr delimiter(SqlType array) {
        return Expr.text(String.valueOf(array.element().identity().delimiter()));
    }

    /** What the type's output function gives, as text. */
    public static Expr print(Functions functions, Expr value) {
        return print(functions, value, false);
    }

    private static Expr print(Functions functions, Expr value, boolean exactly) {
        SqlType type = value.type();
        ConventionRules.checkPrinting(functions.conventions(), type);
        if (type.is(Kind.INTERVAL) && ConventionRules.restyles(functions.conventions(), type)) {
            IntervalStyle style = functions.conventions().times().style().intervals();
            return functions.call("#print_interval", value, Expr.text(style.toString()));
        }
        return switch (type.kind()) {
            case NUMERIC -> functions.call("#print", Decimals.free(value));
            case REGCLASS, REGTYPE, REGNAMESPACE, REGPROC, REGPROCEDURE, REGROLE ->
                functions.call("#print_" + type, value);
            case ARRAY -> {
                Optional<Expr> fromZero = ArrayFunctions.startsAtZero(value);
                if (fromZero.isPresent()) {
                    yield Core.when(
                            fromZero.get(),
                            print(functions, ArrayFunctions.startingAt(SqlType.Start.ZERO, value), exactly),
                            print(functions, ArrayFunctions.startingAt(SqlType.Start.ONE, value), exactly));
                }
                Expr texts = Core.relabel(
                        Expr.Each.of(
                                ArrayFunctions.withKnownStart(functions, value),
                                element -> print(functions, element, exactly)),
                        SqlType.TEXT.array());
                if (type.isVector()) {
                    yield functions.call("#print_vector", texts);
                }
                Expr braced = functions.call("#print_array", texts, delimiter(type));
                yield type.start().rebuilt() == SqlType.Start.ZERO
                        ? functions.inline(
                                "coalesce(array_dims($1) || '=', '') || $2",
                                List.of(ArrayFunctions.startingAs(value, value), braced))
                        : braced;
            }
            case RECORD -> {
                List<Expr> texts = Core.fields(value).stream()
                        .map(field -> print(functions, field))
                        .toList();
                Expr printed = functions.call("#print_record", Core.array(SqlType.TEXT, texts));
                yield Core.ifPresent(value, Derivation.of(SqlType.TEXT).mark(printed));
            }
            case TIMESTAMPTZ -> functions.call("#print", value, functions.zone());
            default -> {
                Expr exact = type.engineName().equals("VARCHAR")
                        ? Core.relabel(value, SqlType.TEXT)
                        : functions.call("#print", value);
                yield exactly ? exact : ConventionRules.withFloatDigits(functions, exact, type);
            }
        };
    }

    private static boolean hasCodec(SqlType type) {
        return type.is(Kind.OID) || !(type.kind().isObjectId() || type.is(Kind.OPAQUE) || type.is(Kind.RECORD));
    }
}
