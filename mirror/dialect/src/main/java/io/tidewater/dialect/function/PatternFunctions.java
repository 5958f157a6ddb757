package io.tidewater.dialect.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.PrimitiveBody.TextMeasure;
import io.tidewater.dialect.plan.PrimitiveBody.TextRewrite;
import io.tidewater.dialect.plan.PrimitiveBody.TextTest;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.LikePatterns;
import io.tidewater.dialect.value.Regex;
import io.tidewater.dialect.value.Utf8Spans;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.PgArray;
import java.util.List;

/** LIKE, SIMILAR TO and regular expressions. */
final class PatternFunctions {
    /** A character value is matched with its padding. */
    private static final String SUBJECTS = "text bpchar";

    private static final TextMeasure LIKE = new TextMeasure(a -> LikePatterns.matcher(a.text(1)), true);

    private PatternFunctions() {}

    static void define(FunctionTable table) {
        table.scalar("~~(T, text)").over(SUBJECTS).by(site -> like(site, subject(site), site.at(1)));
        table.scalar("~~*(T, text)")
                .over(SUBJECTS)
                .by(site -> like(site, lowered(site, subject(site)), lowered(site, site.at(1))));
        table.scalar("~(T, text)").over(SUBJECTS).by(site -> site.call("regexp_like", subject(site), site.at(1)));
        table.scalar("~*(T, text)")
                .over(SUBJECTS)
                .by(site -> site.call("regexp_like", subject(site), site.at(1), Expr.text("i")));
        for (String operator : List.of("~~", "~~*", "~", "~*")) {
            table.scalar("!" + operator + "(T, text)")
                    .over(SUBJECTS)
                    .by(site -> Core.not(site.call(operator, site.at(0), site.at(1))));
        }
        table.scalar("#like(text, text) bool").both("($0 LIKE $1)", LIKE);
        table.scalar("like(T, text)").over("text name").as("$1 LIKE $2");
        table.scalar("notlike(T, text)").over("text name").as("$1 NOT LIKE $2");
        table.scalar("#like_escaped(text, text) bool").both("($0 LIKE $1 ESCAPE '\\')", LIKE);
        table.scalar("#like_deep(text, text) bool").javaOfAll(LIKE);
        table.scalar("#is_shallow(text) bool").java((String pattern) -> LikePatterns.isShallow(pattern));
        table.scalar("#complete_pattern(text) text").java((String pattern) -> LikePatterns.complete(pattern));
        table.scalar("#like_prefix(text) text").java((String pattern) -> LikePatterns.prefix(pattern));
        table.scalar("like_escape(text, text) text")
                .java((String pattern, String escape) -> LikePatterns.withBackslash(pattern, escape));
        table.scalar("similar_to_escape(text, text) text")
                .java((String pattern, String escape) -> LikePatterns.similarToRegex(pattern, escape));
        table.scalar("similar_to_escape(text)").as("similar_to_escape($1, '\\')");
        regularExpressions(table);
    }

    private static void regularExpressions(FunctionTable table) {
        for (String name : List.of(
                "regexp_like", "regexp_match", "regexp_matches", "regexp_split_to_array", "regexp_split_to_table")) {
            table.scalar(name + "(text, text)").as(name + "($1, $2, '')");
        }
        table.scalar("regexp_like(text, text, text) bool").javaOfAll(new TextTest(a -> {
            Regex regex = single(a.text(1), a.text(2));
            return (data, from, to) -> regex.isFoundIn(new String(data, from, to - from, UTF_8)) ? 1 : 0;
        }));
        table.scalar("regexp_match(text, text, text) text[]")
                .java((String s, String regex, String flags) ->
                        Iterables.getFirst(single(regex, flags).captures(s), null));
        table.scalar("regexp_matches(text, text, text)").as("unnest(\"#matches\"($1, $2, $3))::text[]");
        table.scalar("#matches(text, text, text) text[]")
                .java((String s, String regex, String flags) -> Regex.of(regex, flags).captures(s).stream()
                        .map(groups -> PgArray.of(groups).toString())
                        .toList());
        table.scalar("substring(text, text)").as("\"#regexp_capture\"($1, $2)");
        table.scalar("#regexp_capture(text, text) text")
                .javaOfAll(new TextRewrite(a -> Utf8Spans.byString(Regex.of(a.text(1), "")::firstCapture)));
        table.scalar("regexp_count(text, text) int4")
                .java((String s, String regex) -> Regex.of(regex, "").count(s));
        for (String name : List.of("regexp_substr", "regexp_instr")) {
            table.scalar(name + "(text, text)").as(name + "($1, $2, 1, 1)");
            table.scalar(name + "(text, text, int4)").as(name + "($1, $2, $3, 1)");
        }
        table.scalar("regexp_substr(text, text, int4, int4) text")
                .java((String s, String regex, Long start, Long n) -> Regex.of(regex, "")
                        .match(s, start, n)
                        .map(match -> match.group(0))
                        .orElse(null));
        table.scalar("regexp_instr(text, text, int4, int4) int4")
                .java((String s, String regex, Long start, Long n) -> Regex.of(regex, "")
                        .match(s, start, n)
                        .map(match -> 1 + s.codePointCount(0, match.start(0)))
                        .orElse(0));
        table.scalar("regexp_replace(text, text, text)").as("regexp_replace($1, $2, $3, '')");
        table.scalar("regexp_replace(text, text, text, text) text")
                .javaOfAll(new TextRewrite(
                        a -> Utf8Spans.byString(Regex.of(a.text(1), a.text(3)).replacing(a.text(2)))));
        table.scalar("regexp_split_to_array(text, text, text) text[]")
                .java((String s, String regex, String flags) ->
                        single(regex, flags).split(s));
        table.scalar("regexp_split_to_table(text, text, text)").as("unnest(regexp_split_to_array($1, $2, $3))");
    }

    private static Expr lowered(Site site, Expr text) {
        return CollatedFunctions.lower(site.functions(), text, CollatedFunctions.collation(site));
    }

    private static Expr subject(Site site) {
        return Core.relabel(site.at(0), SqlType.TEXT);
    }

    /** Says a pattern's literal beginning separately, because a scan can prune by it. */
    private static Expr like(Site site, Expr subject, Expr pattern) {
        Expr prefix = site.call("#like_prefix", pattern);
        if (pattern.constant() instanceof String text) {
            if (prefix.equals(Expr.text(text))) {
                return Comparison.EQUAL.apply(subject, pattern);
            } else if (text.equals(prefix.constant() + "%")) {
                return site.call("starts_with", subject, prefix);
            }
        }
        boolean plain = pattern.constant() instanceof String text && !text.contains("\\");
        Expr complete = plain ? pattern : site.call("#complete_pattern", pattern);
        Expr inEngine = site.call(plain ? "#like" : "#like_escaped", subject, complete);
        // The engine searches for the parts of a constant one after the other, unless it has a wildcard for one
        // character.
        Expr shallow = plain && pattern.constant() instanceof String text && !text.contains("_")
                ? Core.TRUE
                : site.call("#is_shallow", pattern);
        Expr matches;
        if (shallow.equals(Core.TRUE)) {
            matches = inEngine;
        } else {
            Expr inJava = site.call("#like_deep", subject, complete);
            matches = shallow instanceof Expr.Constant || !pattern.isRepeatable()
                    ? inJava
                    : Core.when(shallow, inEngine, inJava);
        }
        boolean prunes = pattern.isKnownEarly() && !prefix.equals(Expr.text("")) && subject.isRepeatable();
        return prunes ? Core.and(List.of(site.call("starts_with", subject, prefix), matches)) : matches;
    }

    private static Regex single(String regex, String flags) {
        if (flags.contains("g")) {
            throw new PgException(
                    SqlState.INVALID_PARAMETER_VALUE, "this function does not support the \"global\" option");
        }
        return Regex.of(regex, flags);
    }
}
