package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Ranges;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.PgRange;
import io.tidewater.pgsql.type.PrintedType;
import java.util.List;
import java.util.function.Function;

/** Making ranges, reading their bounds, and testing what they contain. */
final class RangeFunctions {
    private RangeFunctions() {}

    static void define(FunctionTable table) {
        table.scalar("#range_text(text, text, text, bool) text")
                .java((String lower, String upper, String flags, Boolean noFlags) -> {
                    if (noFlags) {
                        throw new PgException(
                                SqlState.DATA_EXCEPTION, "range constructor flags argument must not be null");
                    } else if (!flags.matches("[\\[(][])]")) {
                        throw new PgException(SqlState.SYNTAX_ERROR, "invalid range bound flags");
                    }
                    return flags.charAt(0) + lower + "," + upper + flags.charAt(1);
                });
        for (PrintedType type : PrintedType.values()) {
            type.bounds().ifPresent(bounds -> define(table, type.typeName(), bounds.typeName()));
        }
    }

    /** Unlike a cast to text, this depends on no setting. */
    private static Expr storedLike(Site site, String pattern) {
        return site.call("~~", Core.relabel(site.at(0), SqlType.TEXT), Expr.text(pattern));
    }

    private static void define(FunctionTable table, String range, String bound) {
        var ranges = new Ranges(SqlType.parse(bound));
        Function<String, Definition> scalar =
                signature -> table.scalar(signature.replace("R", range).replace("B", bound));
        scalar.apply("#read_R(text, text) R")
                .java((String text, String zone) -> ranges.read(text, Timestamps.zone(zone)));
        scalar.apply("R(B, B)").as(range + "($1, $2, '[)')");
        scalar.apply("R(B, B, text)")
                .as("\"#range_text\"(concat($1), concat($2), coalesce($3, ''), $3 IS NULL)::" + range);
        scalar.apply("#lower(R) text").java((String text) -> PgRange.parse(text).lower());
        scalar.apply("#upper(R) text").java((String text) -> PgRange.parse(text).upper());
        scalar.apply("isempty(R)").by(site -> storedLike(site, "empty"));
        scalar.apply("lower_inc(R)").by(site -> storedLike(site, "[%"));
        scalar.apply("upper_inc(R)").by(site -> storedLike(site, "%]"));
        for (String end : List.of("lower", "upper")) {
            scalar.apply(end + "(R)").as("\"#" + end + "\"($1)::" + bound);
            scalar.apply(end + "_inf(R)")
                    .as("CASE WHEN $1 IS NOT NULL THEN NOT isempty($1) AND \"#" + end + "\"($1) IS NULL END");
        }
        scalar.apply("@>(R, R) bool").java((String text, String other) -> ranges.covers(text, other));
        scalar.apply("@>(R, B) bool").java((String text, Object value) -> ranges.holds(text, value));
        scalar.apply("<@(R, R)").as("$2 @> $1");
        scalar.apply("<@(B, R)").as("$2 @> $1");
        scalar.apply("&&(R, R) bool").java((String text, String other) -> ranges.overlap(text, other));
    }
}
