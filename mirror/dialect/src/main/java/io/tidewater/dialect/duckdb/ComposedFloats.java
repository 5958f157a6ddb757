package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.ExactFloatSums;
import io.tidewater.dialect.function.FloatAggregates;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.function.Site;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.plan.WindowFrame;
import io.tidewater.dialect.syntax.Node.Frame.Unit;
import io.tidewater.dialect.syntax.Node.FrameBound.Side;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.SqlState;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Has DuckDB compute the {@linkplain FloatAggregates aggregates of floats}, whose own would round by the order of its threads. */
final class ComposedFloats {
    private static final int MAX_FRAME_OFFSET = 1000;
    private static final int MAX_COLLECTED = 5_000_000;

    private ComposedFloats() {}

    /** Over a window, floats that are taken in turn are collected again for each row. */
    static Expr of(Site site, Aggregate call) {
        boolean sums = call.function() == AggregateFunction.FLOAT_SUM;
        if (call.takesFloatsInTurn()) {
            Site complete = FloatAggregates.complete(site);
            return sums
                    ? site.call(
                            "#" + FloatAggregates.nameInMoments(call),
                            site.call("#list_text", collected(complete, site.at(0))))
                    : inTurn(site, FloatAggregates.nameInMoments(call), collected(complete, row(site)));
        } else if (call.function() == AggregateFunction.FLOAT_AVG) {
            return FloatAggregates.quotient(site, sum(site), ExactFloatSums.hasHugeValue(site));
        }
        return sums ? sum(site) : statistic(FloatAggregates.complete(site), FloatAggregates.nameInMoments(call));
    }

    private static Expr sum(Site site) {
        Expr value = site.at(0);
        // Each piece of a volatile value would come from another draw, and no second reading can be expected to agree.
        return Choices.isVolatile(value)
                ? site.cast(
                        ComposedAggregates.total(site, site.cast(value, SqlType.FLOAT8), SqlType.FLOAT8), value.type())
                : ExactFloatSums.sum(site);
    }

    private static Expr statistic(Site site, String name) {
        Expr y = site.cast(Choices.once(site.at(0)), SqlType.FLOAT8);
        Expr x = site.cast(Choices.once(site.arguments().getLast()), SqlType.FLOAT8);
        Expr count = site.gather("count", y);
        List<Expr> sums = (site.arguments().size() == 1
                        ? Stream.of(List.of(x), product(site, x, x))
                        : Stream.of(
                                List.of(x), product(site, x, x), List.of(y), product(site, y, y), product(site, x, y)))
                .flatMap(List::stream)
                .map(term -> ExactFloatSums.unrounded(new Site(site.functions(), List.of(term), site.clauses())))
                .toList();
        Expr exactly = site.call("#statistic_of_sums", Expr.text(name), count, Core.array(SqlType.TEXT, sums));
        return site.clauses().window() != null
                ? exactly
                : Core.when(
                        site.inline("$1 <= " + FloatAggregates.SMALL_GROUP, count),
                        inTurn(
                                site,
                                name,
                                site.aggregate(
                                        AggregateFunction.MIN,
                                        row(site).type().list(),
                                        row(site),
                                        Expr.integer(FloatAggregates.SMALL_GROUP))),
                        exactly);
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

    /** A rounded product, and by Dekker's method what that has too much. */
    private static List<Expr> product(Site site, Expr first, Expr second) {
        Expr product = site.call("#times", first, second);
        Expr excess = product;
        for (Expr left : halves(site, first)) {
            for (Expr right : halves(site, second)) {
                excess = site.call("#minus", excess, site.call("#times", left, right));
            }
        }
        return List.of(product, excess);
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

    /** Whether its frames are too long to be collected for each row. See {@link WindowFolds}. */
    static boolean isFolded(Aggregate call) {
        Aggregate.Window window = call.clauses().window();
        return window != null && call.takesFloatsInTurn() && !isShort(window.frame());
    }

    private static boolean isShort(WindowFrame frame) {
        return frame.unit() == Unit.ROWS
                && frame.start().side() != Side.UNBOUNDED_PRECEDING
                && frame.end().side() != Side.UNBOUNDED_FOLLOWING
                && frame.offsets().stream()
                        .allMatch(offset -> offset.constant() instanceof Long rows && rows <= MAX_FRAME_OFFSET);
    }

    /**
     * The aggregate that gives, as an array, what a {@linkplain #isFolded folded} call gives for each row of a partition.
     *
     * @param values its arguments, which are null in the rows that do not count
     * @param frame the number of the frame's last row, and how many it has
     */
    static Expr foldPartition(Functions functions, Expr name, List<Expr> values, List<Expr> frame, Expr place) {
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

    private static Expr collected(Site site, Expr row) {
        Expr rows = ComposedAggregates.listed(site, row);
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
