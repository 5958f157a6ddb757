package io.tidewater.dialect.function;

import com.google.common.primitives.Longs;
import io.tidewater.base.Work;
import io.tidewater.dialect.duckdb.EngineErrors;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.plan.PrimitiveBody.Same;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlType.Start;
import io.tidewater.dialect.value.ArrayValues;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.dialect.value.Intervals;
import io.tidewater.dialect.value.Numerics;
import io.tidewater.dialect.value.Texts;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Interval;
import io.tidewater.pgsql.codec.WallClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Functions on arrays of one dimension, and those that return sets. */
public final class ArrayFunctions {
    /** A series is built whole, outside the engine's memory limit, unless it is of integers and stands in FROM. */
    private static final int MAX_SERIES = 2_000_000;

    private static final Operation ELEMENT = Operation.sql(
                    "element", "CAST(list_extract($0, CASE WHEN $1 > 0 THEN $1 END) AS $T)")
            .computedBy(a -> ArrayValues.element(a.list(0), a.whole(1)))
            .with(Trait.LATE);

    /** An array whose type does not tell where it starts, with the test that it starts at 0. Only printing uses that. */
    private static final Operation WITH_START =
            Operation.sql("with_start", "$0").computedBy(new Same()).with(Trait.LATE);

    private ArrayFunctions() {}

    /** The result of a COALESCE of arrays, which remembers where the chosen one starts. */
    static Expr firstOf(List<Expr> values, Expr chosen) {
        if (chosen.type().start() != Start.EITHER
                || values.stream()
                        .anyMatch(value -> !value.isRepeatable() || value.type().start() == Start.EITHER)) {
            return chosen;
        }
        Expr fromZero = Expr.bool(false);
        for (Expr value : values.reversed()) {
            if (!value.type().is(Kind.UNKNOWN)) {
                fromZero = Core.when(
                        Core.isNull(value), fromZero, Expr.bool(value.type().start() != Start.ONE));
            } else if (!value.isNull()) {
                return chosen;
            }
        }
        return Call.of(WITH_START, chosen.type(), chosen, fromZero);
    }

    /** The test that an array starts at 0, if its type does not tell and it remembers. */
    static Optional<Expr> startsAtZero(Expr array) {
        return array.isCallOf(WITH_START) ? Optional.of(array.children().getLast()) : Optional.empty();
    }

    /** The element at a position that counts from 1, even in a vector. */
    static Expr element(Expr array, Expr position) {
        return Call.of(ELEMENT, array.type().element(), array, Choices.once(position));
    }

    /** An array that was made from the elements of another, with that one's first subscript. */
    public static Expr startingAs(Expr source, Expr array) {
        return startingAt(source.type().start().rebuilt(), array);
    }

    /** The same for a cast, which leaves a vector as it is unless it converts the elements. */
    static Expr castFrom(Expr source, Expr array) {
        if (hasDimension(source.type())
                && source.type().element().equals(array.type().element())) {
            return startingAt(Start.VECTOR, array);
        }
        Expr cast = startingAs(source, array);
        return startsAtZero(source)
                .<Expr>map(test -> Call.of(WITH_START, cast.type(), cast, test))
                .orElse(cast);
    }

    /** Unlike an array, an empty vector has a dimension. */
    static boolean hasDimension(SqlType type) {
        return type.isVector() || type.start() == Start.VECTOR;
    }

    /** The same array, for a use that would forget whether an empty one has a dimension. That is refused. */
    static Expr forgettingDimension(Functions functions, Expr array) {
        return hasDimension(array.type()) ? unlessEmpty(functions, array) : array;
    }

    /** The same array, for a use in which it counts whether an empty one has a dimension. That is refused if it is not known. */
    static Expr withKnownDimension(Functions functions, Expr array) {
        return array.type().start() == Start.EITHER ? unlessEmpty(functions, array) : array;
    }

    private static Expr unlessEmpty(Functions functions, Expr array) {
        return Core.when(
                functions.inline("\"#not_empty\"(cardinality($1))", List.of(array)), array, Expr.nothing(array.type()));
    }

    static Expr startingAt(Start start, Expr array) {
        return Core.relabel(array, array.type().startingAt(start));
    }

    /** The same array, for a use in which its first subscript counts. That is refused if it is not known. */
    static Expr withKnownStart(Functions functions, Expr array) {
        return array.type().start() == Start.EITHER
                ? functions.inline(
                        "CASE WHEN \"#first\"($1) = 1 THEN $2 END", List.of(array, startingAt(Start.ONE, array)))
                : array;
    }

    static void define(FunctionTable table) {
        table.scalar("#subscript(E[], int4)").by(site -> element(site.at(0), fromOne(site, 1)));
        table.scalar("#first(E[])").by(site -> switch (site.at(0).type().start()) {
            case ONE -> Expr.integer(1);
            case ZERO, VECTOR -> Expr.integer(0);
            case EITHER -> site.inline("\"#unknown_first\"(cardinality($1))");
        });
        table.scalar("#unknown_first(int4) int4").java((Long length) -> {
            if (length > 0) {
                throw PgException.unsupported("showing, comparing or subscripting an array that may start at 0 or at 1")
                        .withHint(
                                "An array that is cast from an oidvector or int2vector starts at 0. ARRAY(SELECT unnest(v)) starts at 1.");
            }
            return 1L;
        });
        table.scalar("#not_empty(int4) bool").java((Long length) -> {
            if (length == 0) {
                throw PgException.unsupported(
                                "this use of an empty array that may come from an oidvector or int2vector")
                        .withHint("ARRAY(SELECT unnest(v)) is an ordinary array.");
            }
            return true;
        });
        table.scalar("#slice(E[], int4, int4)")
                .by(site -> site.call("#between", site.at(0), fromOne(site, 1), fromOne(site, 2)));
        table.scalar("#between(E[], int8, int8) E[]")
                .both(
                        "list_slice($0, CASE WHEN $1 < 1 THEN 1 ELSE $1 END, CASE WHEN $2 < 0 THEN 0 ELSE $2 END)",
                        a -> ArrayValues.between(a.list(0), a.whole(1), a.whole(2)),
                        Trait.LATE);
        table.scalar("cardinality(E[]) int4").fast("CAST(len($0) AS INTEGER)").java((List<?> array) -> array.size());
        // The array is read for any dimension, since that is what refuses one that has several.
        table.scalar("array_length(E[], int4)")
                .by(site -> site.inline(
                        hasDimension(site.at(0).type())
                                ? "CASE WHEN $2 = 1 THEN cardinality($1) END"
                                : "nullif(cardinality($1) * ($2 = 1)::int4, 0)",
                        withKnownDimension(site.functions(), site.at(0)),
                        site.at(1)));
        table.scalar("array_lower(E[], int4)").as("array_length($1, $2) * 0 + \"#first\"($1)");
        table.scalar("array_upper(E[], int4)").as("array_length($1, $2) - 1 + \"#first\"($1)");
        table.scalar("array_ndims(E[])").as("array_length($1, 1) * 0 + 1");
        table.scalar("|| array_cat(E[], E[])").by(site -> {
            Expr both = site.call("#concatenated", site.at(0), site.at(1));
            // It starts as the first of them that has elements.
            return site.arguments().stream().allMatch(each -> each.type().start() == Start.ONE)
                    ? both
                    : startingAt(Start.EITHER, both);
        });
        table.scalar("#concatenated(E[], E[]) E[]")
                .both(
                        "CASE WHEN $0 IS NOT NULL OR $1 IS NOT NULL THEN list_concat($0, $1) END",
                        a -> ArrayValues.concatenate((List<?>) a.get(0), (List<?>) a.get(1)),
                        Trait.LATE,
                        Trait.LENIENT);
        table.scalar("|| array_append(E[], E)").as("$1 || ARRAY[$2]");
        table.scalar("|| array_prepend(E, E[])").as("ARRAY[$1] || $2");
        table.scalar("array_position(E[], E)")
                .by(site -> site.inline(
                        "\"#position\"($1, $2) - 1 + \"#first\"($3)", key(site, 0), keyOfElement(site), site.at(0)));
        table.scalar("#position(any, any) int4")
                .both(
                        "list_position($0, $1)",
                        a -> a.get(0) instanceof List<?> array ? ArrayValues.position(array, a.get(1)) : null,
                        Trait.LATE,
                        Trait.LENIENT);
        table.scalar("array_remove(E[], E)")
                .by(site -> startingAs(
                        site.at(0),
                        site.call(
                                "#where",
                                forgettingDimension(site.functions(), site.at(0)),
                                Expr.Each.of(
                                        site.at(0),
                                        each -> Comparisons.isDistinct(site.functions(), each, site.at(1))))));
        table.scalar("array_replace(E[], E, E)")
                .by(site -> startingAs(
                        site.at(0),
                        Expr.Each.of(
                                forgettingDimension(site.functions(), site.at(0)),
                                each -> Core.when(
                                        Comparisons.isDistinct(site.functions(), each, site.at(1)),
                                        each,
                                        site.at(2)))));
        table.scalar("array_positions(E[], E)")
                .by(site -> site.call(
                        "#places",
                        Expr.Each.of(
                                site.at(0),
                                each -> Core.not(Comparisons.isDistinct(site.functions(), each, site.at(1)))),
                        site.call("#first", site.at(0))));
        table.scalar("#places(bool[], int4) int4[]")
                .both(
                        "CAST(%s AS INTEGER[])".formatted(where("range($1, $1 + len($0))", "$0")),
                        a -> ArrayValues.places(a.list(0), a.whole(1)),
                        Trait.LATE);
        table.scalar("array_dims(E[])").as("'[' || array_lower($1, 1) || ':' || array_upper($1, 1) || ']'");
        table.scalar("#where(E[], bool[]) E[]")
                .both(where("$0", "$1"), a -> ArrayValues.where(a.list(0), a.list(1)), Trait.LATE);
        table.scalar("@>(E[], E[])").by(site -> site.call("#has_all", key(site, 0), key(site, 1)));
        table.scalar("<@(E[], E[])").as("$2 @> $1");
        table.scalar("&&(E[], E[])").by(site -> site.call("#has_any", key(site, 0), key(site, 1)));
        table.scalar("#has_all(any, any) bool")
                .both(
                        "CASE WHEN $0 IS NOT NULL THEN list_has_all($0, $1) AND list_count($1) = len($1) END",
                        a -> ArrayValues.hasAll(a.list(0), a.list(1)),
                        Trait.LATE);
        table.scalar("#has_any(any, any) bool")
                .both("list_has_any($0, $1)", a -> ArrayValues.hasAny(a.list(0), a.list(1)), Trait.LATE);
        table.scalar("array_to_string(E[], text)")
                .by(site -> site.call("#join", printed(site, UnaryOperator.identity()), site.at(1)));
        table.scalar("array_to_string(E[], text, text)")
                .by(site -> site.call(
                        "#join", printed(site, text -> site.inline("coalesce($1, $2)", text, site.at(2))), site.at(1)));
        table.scalar("string_to_array(text, text)")
                .as("CASE WHEN $2 IS NULL THEN \"#characters\"($1) ELSE \"#split\"($1, $2) END");
        table.scalar("string_to_array(text, text, text)")
                .by(site -> Expr.Each.of(
                        site.inline("string_to_array($1, $2)"),
                        each -> Choices.nullIf(site.functions(), each, site.at(2))));
        table.scalar("#split(text, text) text[]").java((String text, String separator) -> Texts.split(text, separator));
        table.scalar("#characters(text) text[]").java((String text) -> Texts.characters(text));
        sets(table);
    }

    private static void sets(FunctionTable table) {
        table.scalar("unnest(E[])").by(site -> Core.unnest(site.at(0)));
        table.scalar("string_to_table(text, text)").as("unnest(string_to_array($1, $2))");
        table.scalar("generate_subscripts(E[], int4)").as("generate_series(array_lower($1, $2), array_upper($1, $2))");
        table.scalar("_pg_expandarray(E[])")
                .by(site -> Core.row(
                        List.of("x", "n"),
                        List.of(Core.unnest(site.at(0)), site.inline("generate_series(1, cardinality($1))"))));
        table.scalar("generate_series(T, T)").over("int4 int8 numeric").as("generate_series($1, $2, 1)");
        table.scalar("generate_series(T, T, T)").over("int4 int8").by(site -> {
            Expr step = site.at(2).constant() instanceof Long fixed && fixed != 0
                    ? site.at(2)
                    : Core.ifPresent(site.at(0), Core.ifPresent(site.at(1), site.at(2)));
            Expr series = site.call("#integers", site.at(0), site.at(1), site.call("#step", step));
            return site.cast(Core.unnest(series), site.at(0).type());
        });
        table.scalar("#step(int8) int8").java((Long step) -> checkedStep(step));
        table.scalar("#integers(int8, int8, int8) int8[]")
                .both(
                        "generate_series($0, CASE WHEN ($1 - $0) // $2 > " + MAX_SERIES + " THEN "
                                + EngineErrors.raise(tooLong()) + " ELSE $1 END, $2)",
                        a -> integers(a.whole(0), a.whole(1), a.whole(2)),
                        Trait.LATE);
        table.scalar("generate_series(numeric, numeric, numeric)").as("unnest(\"#numerics\"($1, $2, $3))::numeric");
        table.scalar("#numerics(numeric, numeric, numeric) text[]").java((Number first, Number last, Number step) -> {
            long direction = checkedStep(Numerics.finite(step).signum());
            return series(Stream.iterate(
                            Numerics.finite(first),
                            at -> at.compareTo(Numerics.finite(last)) != direction,
                            at -> at.add(Numerics.finite(step)))
                    .map(Numerics::print));
        });
        table.scalar("generate_series(timestamp, timestamp, interval)").by(site -> moments(site, Expr.text("UTC")));
        table.scalar("generate_series(timestamptz, timestamptz, interval)")
                .by(site -> moments(site, site.functions().zone()));
        table.scalar("#moments(timestamptz, timestamptz, interval, text) text[]")
                .javaOfAll(a -> {
                    var step = (Interval) a.value(2);
                    var last = (Long) a.value(1);
                    WallClock clock = Timestamps.clock(a.text(3));
                    long direction = Long.signum(checkedStep(Intervals.span(step)));
                    return series(Stream.iterate(
                                    (Long) a.value(0),
                                    at -> at.compareTo(last) != direction,
                                    at -> Timestamps.plus(at, step, clock))
                            .map(String::valueOf));
                });
        table.scalar("#of_micros(text) timestamp")
                .both("make_timestamp(CAST($0 AS BIGINT))", a -> Long.valueOf(a.text(0)), Trait.LATE);
    }

    /** The first, last and step of a call of {@code generate_series} on integers; empty for any other expression. */
    public static List<Expr> integerSeries(Expr set) {
        Expr bare = set.isCallOf(Core.CONVERT) ? set.children().getFirst() : set;
        boolean series =
                bare.isCallOf(Core.UNNEST) && bare.children().getFirst().isCallOf(FunctionTable.operation("#integers"));
        return series ? bare.children().getFirst().children() : List.of();
    }

    private static Expr moments(Site site, Expr zone) {
        Expr micros = site.call(
                "#moments",
                Core.relabel(site.at(0), SqlType.TIMESTAMPTZ),
                Core.relabel(site.at(1), SqlType.TIMESTAMPTZ),
                site.at(2),
                zone);
        return Core.relabel(
                site.call("#of_micros", Core.unnest(micros)), site.at(0).type());
    }

    private static List<Long> integers(long first, long last, long step) {
        if (Long.compare(first, last) == Long.signum(step)) {
            return List.of();
        }
        long steps = Long.divideUnsigned(step > 0 ? last - first : first - last, Math.abs(step));
        if (Long.compareUnsigned(steps, MAX_SERIES) > 0) {
            throw tooLong();
        }
        Work.charge(Long.BYTES * steps);
        return Longs.asList(
                LongStream.rangeClosed(0, steps).map(i -> first + i * step).toArray());
    }

    private static List<String> series(Stream<String> values) {
        List<String> all = new ArrayList<>();
        values.limit(MAX_SERIES + 1).forEach(value -> {
            Work.charge(Footprint.of(value));
            all.add(value);
        });
        if (all.size() > MAX_SERIES) {
            throw tooLong();
        }
        return all;
    }

    private static PgException tooLong() {
        return new PgException(
                SqlState.PROGRAM_LIMIT_EXCEEDED, "generate_series is limited to " + MAX_SERIES + " values here");
    }

    private static long checkedStep(long step) {
        if (step == 0) {
            throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
        }
        return step;
    }

    private static Expr key(Site site, int index) {
        Expr value = site.at(index);
        return Comparisons.key(
                site.functions(),
                value.type().start() == Start.ONE ? value : startingAt(Start.ONE, value),
                false,
                Derivation.of(site.arguments()));
    }

    /** The key of the second argument, in the form that the keys of an array's elements have. */
    private static Expr keyOfElement(Site site) {
        Expr element = site.at(1);
        return element.type().isFree() ? site.call("#numeric_key", element) : key(site, 1);
    }

    private static Expr printed(Site site, UnaryOperator<Expr> then) {
        return Core.relabel(
                Expr.Each.of(site.at(0), each -> then.apply(TextForms.print(site.functions(), each))),
                SqlType.TEXT.array());
    }

    /** An argument that is a subscript of the first, as a position that counts from 1. */
    private static Expr fromOne(Site site, int index) {
        return site.at(0).type().start() == Start.ONE
                ? site.at(index)
                : site.inline("$1::int8 + 1 - \"#first\"($2)", site.at(index), site.at(0));
    }

    /** The engine's own list_where breaks on an empty constant. */
    private static String where(String list, String flags) {
        return "CASE WHEN $0 IS NOT NULL THEN list_transform(list_filter(list_zip(%s, %s), lambda p: p[2]), lambda p: p[1]) END"
                .formatted(list, flags);
    }
}
