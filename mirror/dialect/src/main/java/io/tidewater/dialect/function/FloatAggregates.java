package io.tidewater.dialect.function;

import com.google.common.base.Splitter;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Moments;
import io.tidewater.pgsql.SqlState;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Aggregates of floats. PostgreSQL rounds after each row, so its answer depends on their order. Where the query fixes
 * that order, or all rows are alike, or a statistic has few enough rows for the roundings to show, its steps are repeated.
 * Other sums are {@linkplain ExactFloatSums exact}.
 */
public final class FloatAggregates {
    /** Not the engine's: a window function of an aggregate's name and its arguments, which the analysis must replace. */
    public static final String FOLD = "fold";
    /** A group of up to so many rows in no given order is taken in ascending order, in bounded memory. */
    private static final int SMALL_GROUP = 1000;

    private static final int MAX_FRAME_OFFSET = 1000;
    private static final int MAX_COLLECTED = 5_000_000;

    private FloatAggregates() {}

    static void define(FunctionTable table) {
        ExactFloatSums.define(table);
        table.aggregate("sum(T)").over("float4 float8").by(FloatAggregates::sum);
        table.aggregate("avg(T)").over("float4 float8").by(site -> {
            if (hasGivenOrder(site) || isFolded(site)) {
                return statistic(site, "regr_avgx");
            }
            Expr value = site.cast(site.at(0), SqlType.FLOAT8);
            // PostgreSQL also sums the squares, and fails if those overflow.
            return site.inline(
                    """
    CASE WHEN $3 <> $4 OR $2 = 1 THEN ($1 + 0) / $2
        WHEN "#fail"('0A000', 'avg of floats beyond 1e140 is not supported' || left($3::text, 0)) = '' THEN $1 END""",
                    site.gather("sum", value),
                    site.gather("count", value),
                    ExactFloatSums.traits(site, value),
                    Expr.integer(ExactFloatSums.HUGE | ExactFloatSums.NOT_MINUS_ZERO));
        });
        for (String names : List.of("var_samp variance", "var_pop", "stddev_samp stddev", "stddev_pop")) {
            table.aggregate(names + "(T)")
                    .over("float4 float8")
                    .by(site -> statistic(site, names.replaceFirst(" .*", "")));
        }
        for (String name : Splitter.on(' ')
                .split(
                        "corr covar_pop covar_samp regr_avgx regr_avgy regr_sxx regr_syy regr_sxy regr_slope regr_intercept regr_r2")) {
            table.aggregate(name + "(float8, float8)").by(site -> statistic(site, name));
        }
        table.aggregate("regr_count(float8, float8)").by(site -> complete(site).gather("count"));

        table.scalar("#sum_float4(text) float4").java((String list) -> Moments.sum(list, true));
        table.scalar("#sum_float8(text) float8").java((String list) -> Moments.sum(list, false));
        table.scalar("#repeated_sum_float4(float4, int8) float4")
                .java((Double term, Long count) -> Moments.repeatedSum(term, count, true));
        table.scalar("#repeated_sum_float8(float8, int8) float8")
                .java((Double term, Long count) -> Moments.repeatedSum(term, count, false));
        table.scalar("#list_text(any) text").sql("CAST($0 AS VARCHAR)");
        table.scalar("#statistic(text, text, bool) float8")
                .java((String name, String list, Boolean pairs) ->
                        Moments.of(list, pairs).statistic(name));
        table.scalar("#statistic_of_sums(text, int8, text) float8")
                .java((String name, Long count, String sums) ->
                        Moments.ofSums(count, sums).statistic(name));
        table.scalar("#times(float8, float8) float8").sql("($0 * $1)");
        table.scalar("#minus(float8, float8) float8").sql("($0 - $1)");
        table.scalar("#over_frames(text, text, text, text) text")
                .java((String name, String ys, String xs, String frames) -> Moments.overFrames(name, ys, xs, frames));
        table.scalar("#doubles(text) float8[]").sql("CAST($0 AS DOUBLE[])");
    }

    private static Expr sum(Site site) {
        Expr value = site.at(0);
        String name = "sum_" + value.type().kind().catalogName();
        if (isFolded(site)) {
            return fold(site, name, value.type());
        } else if (hasGivenOrder(site)) {
            return site.call("#" + name, site.call("#list_text", collected(complete(site), value)));
        } else if (value.isKnownEarly()) {
            return site.call("#repeated_" + name, value, site.inline("nullif($1, 0)", site.gather("count", value)));
        } else if (Choices.isVolatile(value)) {
            // Each of its pieces would come from another draw, and no second reading can be expected to agree.
            return site.cast(
                    AggregateFunctions.total(site, site.cast(value, SqlType.FLOAT8), SqlType.FLOAT8), value.type());
        }
        return ExactFloatSums.sum(site);
    }

    private static Expr statistic(Site call, String name) {
        if (isFolded(call)) {
            return fold(call, name, SqlType.FLOAT8);
        }
        Site site = complete(call);
        if (hasGivenOrder(site)) {
            return inTurn(site, name, collected(site, row(site)));
        }
        Expr y = site.cast(Choices.once(site.at(0)), SqlType.FLOAT8);
        Expr x = site.cast(Choices.once(site.arguments().getLast()), SqlType.FLOAT8);
        Expr count = site.gather("count", y);
        List<Expr> sums = (x.equals(y)
                        ? Stream.of(pieces(site, x), product(site, x, x))
                        : Stream.of(
                                pieces(site, x),
                                product(site, x, x),
                                pieces(site, y),
                                product(site, y, y),
                                product(site, x, y)))
                .flatMap(List::stream)
                .map(piece -> site.aggregate("sum", SqlType.FLOAT8, piece))
                .toList();
        Expr exactly = site.call(
                "#statistic_of_sums",
                Expr.text(name),
                count,
                site.call("#list_text", Core.array(SqlType.FLOAT8, sums)));
        return site.clauses().window() != null
                ? exactly
                : Core.when(
                        site.inline("$1 <= " + SMALL_GROUP, count),
                        inTurn(
                                site,
                                name,
                                site.aggregate("min", row(site).type().list(), row(site), Expr.integer(SMALL_GROUP))),
                        exactly);
    }

    /** Whether it is one of a statistic's sums of pieces, for which one order is as good as another. */
    public static boolean sumsPieces(Aggregate call) {
        return call.function().equals("sum") && call.arguments().getFirst().isCallOf(FunctionTable.operation("#minus"));
    }

    private static Expr row(Site site) {
        List<Expr> values = site.arguments().stream()
                .map(each -> site.cast(Choices.once(each), SqlType.FLOAT8))
                .toList();
        return values.size() == 1 ? values.getFirst() : Core.array(SqlType.FLOAT8, values);
    }

    private static Expr inTurn(Site site, String name, Expr rows) {
        return site.call(
                "#statistic",
                Expr.text(name),
                site.call("#list_text", rows),
                new Expr.Constant(site.arguments().size() == 2, SqlType.BOOL));
    }

    /**
     * The three pieces of 18 bits that a value is the sum of, and the value itself. Where values are close, so that the difference of their
     * sums is all that counts, billions of such pieces add up without rounding.
     */
    private static List<Expr> pieces(Site site, Expr value) {
        Expr high = leading(site, value, 18);
        Expr rest = site.call("#minus", value, high);
        Expr middle = site.call("#minus", leading(site, value, 36), high);
        return List.of(high, middle, site.call("#minus", rest, middle), value);
    }

    /** The pieces of a rounded product, and by Dekker's method the negative of what the rounding lost. */
    private static List<Expr> product(Site site, Expr first, Expr second) {
        Expr product = site.call("#times", first, second);
        Expr excess = product;
        for (Expr left : halves(site, first)) {
            for (Expr right : halves(site, second)) {
                excess = site.call("#minus", excess, site.call("#times", left, right));
            }
        }
        return Stream.concat(pieces(site, product).stream().limit(3), Stream.of(excess))
                .toList();
    }

    private static List<Expr> halves(Site site, Expr value) {
        Expr high = leading(site, value, 26);
        return List.of(high, site.call("#minus", value, high));
    }

    /** The value rounded to so many bits, by Veltkamp's method. */
    private static Expr leading(Site site, Expr value, int bits) {
        Expr scaled = site.call(
                "#times", value, new Expr.Constant(Math.scalb(1.0, Double.PRECISION - bits) + 1, SqlType.FLOAT8));
        return site.call("#minus", scaled, site.call("#minus", scaled, value));
    }

    /** Whether the call is over a window that has an order or a frame. */
    private static boolean isFolded(Site site) {
        Aggregate.Window window = site.clauses().window();
        return window != null
                && !hasGivenOrder(site)
                && !(window.order().isEmpty() && window.frame().isEmpty());
    }

    private static Expr fold(Site site, String name, SqlType type) {
        return new Aggregate(
                FOLD,
                type,
                Stream.concat(Stream.of(Expr.text(name)), site.arguments().stream())
                        .toList(),
                site.clauses());
    }

    /** What a {@link #FOLD} gives, by collecting the frame of each row. */
    public static Expr foldEachFrame(Functions functions, Aggregate fold) {
        String name = String.valueOf(fold.arguments().getFirst().constant());
        Site site = complete(
                new Site(functions, fold.arguments().subList(1, fold.arguments().size()), fold.clauses()));
        return name.startsWith("sum_")
                ? site.call("#" + name, site.call("#list_text", collected(site, site.at(0))))
                : inTurn(site, name, collected(site, row(site)));
    }

    /**
     * The aggregate that gives, as an array, what a {@link #FOLD} gives for each row of a partition.
     *
     * @param values its arguments, which are null in the rows that do not count
     * @param frame the number of the frame's last row, and how many it has
     */
    public static Expr foldPartition(Functions functions, Expr name, List<Expr> values, List<Expr> frame, Expr place) {
        var site = new Site(functions, values, Aggregate.Clauses.NONE.ordered(List.of(SortKey.ascending(place))));
        UnaryOperator<Expr> text = value -> site.call("#list_text", collected(site, value));
        return site.call(
                "#doubles",
                site.call(
                        "#over_frames",
                        name,
                        text.apply(values.getFirst()),
                        values.size() == 1 ? Expr.text("") : text.apply(values.getLast()),
                        text.apply(Core.array(SqlType.INT8, frame))));
    }

    /** The same call on the rows in which no argument is null. */
    private static Site complete(Site site) {
        if (site.arguments().size() == 2) {
            AggregateFunctions.refuseDistinct(site, "double precision");
        }
        return site.where(Core.and(site.arguments().stream()
                .map(each -> Core.not(Core.isNull(each)))
                .toList()));
    }

    /** A frame without bounds would have to be collected again for each of its rows. */
    private static boolean hasGivenOrder(Site site) {
        Aggregate.Window window = site.clauses().window();
        if (window == null) {
            return site.clauses().distinct() || !site.clauses().order().isEmpty();
        }
        return window.frame().startsWith("ROWS")
                && !window.frame().contains("UNBOUNDED")
                && window.offsets().stream()
                        .allMatch(offset -> offset.constant() instanceof Long rows && rows <= MAX_FRAME_OFFSET);
    }

    private static Expr collected(Site site, Expr row) {
        Expr rows = AggregateFunctions.listed(site, row);
        Expr tooMany = site.call(
                "#fail",
                Expr.text(SqlState.PROGRAM_LIMIT_EXCEEDED.code()),
                Expr.text("at most %d floats can be taken in order; leave the order out, or cast them to numeric"
                        .formatted(MAX_COLLECTED)));
        Expr allowed = site.inline(
                "CASE WHEN $1 > " + MAX_COLLECTED + " THEN $2 = '' ELSE $1 > 0 END",
                site.under(site.clauses().plain()).gather("count"),
                tooMany);
        return Core.when(allowed, rows, Expr.nothing(rows.type()));
    }
}
