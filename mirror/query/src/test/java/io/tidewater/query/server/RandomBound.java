package io.tidewater.query.server;

import io.tidewater.follow.LapsedFeed;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Draws a query for the ids of a {@link LapsedFeed}'s entries, each of which must pass a lower bound. The query has {@code
 * FEED} in the feed's place, and {@code PREFIX} ahead of the names of the readers' tables.
 *
 * <p>In a form, {@code <name>} stands for a form of that rule. The entry is {@code f}, a subscriber {@code s}, and a
 * reader {@code r}. A form that begins with {@code !} is no plain bound, or may lie behind what is kept.
 */
final class RandomBound {
    private static final Pattern RULE = Pattern.compile("<([a-z]+)(?::([a-z]*))?>");

    /** From here on, each rule takes one of its first few forms, so that the query ends. */
    private static final int MAX_DEPTH = 4;

    private static final int FINAL_FORMS = 2;

    /** After a colon come the aliases that a value may use. A rule without them passes its own on. */
    private static final Map<String, String> RULES = Map.of(
            "query", """
            SELECT f.id FROM <feed> f WHERE <test:>
            SELECT f.id FROM <feed> f WHERE <test:> AND <other>
            SELECT f.id FROM <feed> f, <subscribers> s WHERE <test:> AND <whose>
            SELECT f.id FROM <feed> f WHERE <test:> UNION SELECT f.id FROM <feed> f WHERE <test:> AND <other>
            SELECT f.id FROM <feed> f, <subscribers> s WHERE <test:> AND <whose> AND f.COLUMN - UNIT >= s.START
            !SELECT f.id FROM <feed> f, <subscribers> s WHERE <whose> GROUP BY f.id HAVING max(greatest(f.COLUMN, <value:s>)) > <extreme>(<value:s>)
            !SELECT f.id FROM <feed> f, <subscribers> s WHERE <test:s> AND <whose>
            !SELECT f.id FROM <subscribers> s JOIN <feed> f ON <test:s> WHERE <whose>
            !SELECT f.id FROM <subscribers> s LEFT JOIN <feed> f ON <test:s> AND <whose>
            !SELECT f.id FROM <feed> f RIGHT JOIN <subscribers> s ON <test:s> WHERE <whose>
            !SELECT f.id FROM <subscribers> s, LATERAL (SELECT id FROM <feed> f WHERE <test:s> LIMIT 99) f WHERE <whose>
            !SELECT f.id FROM <feed> f WHERE EXISTS (SELECT FROM <subscribers> s WHERE <whose> AND <test:s>)
            !SELECT f.id FROM <subscribers> s <reader> JOIN <feed> f ON <test:sr> WHERE <whose>
            !SELECT f.id FROM <subscribers> s <reader>, <feed> f WHERE <test:sr> AND <whose>
            !SELECT f.id FROM <subscribers> s <reader> CROSS JOIN LATERAL (SELECT id FROM <feed> f WHERE <test:sr>) f WHERE <whose>
            !SELECT (SELECT min(f.id) FROM <feed> f WHERE <test:s>) FROM <subscribers> s WHERE <whose>
            !SELECT f.id FROM <feed> f LEFT JOIN <readers> r ON r.name = <name> WHERE <test:r>
            !SELECT f.id FROM <feed> f JOIN <readers> r ON <test:r> AND r.name = <name>
            !SELECT f.id FROM (SELECT <value:s> AS start, <value:s> AS since, name FROM <subscribers> s) s JOIN <feed> f ON f.COLUMN > s.START WHERE <whose>
            !WITH s AS <kept> (SELECT s.name, <value:sr> AS START FROM <subscribers> s <reader>) SELECT f.id FROM s, <feed> f WHERE f.COLUMN > s.START AND <whose>
            !WITH f AS <kept> (SELECT * FROM <feed> f) SELECT f.id FROM f, <subscribers> s WHERE <test:s> AND <whose>
            !SELECT f.id FROM <feed> f WHERE <test:> UNION SELECT f.id FROM <feed> f, <subscribers> s WHERE <test:s> AND <whose>
            !SELECT f.id FROM <feed> f LEFT JOIN LATERAL (SELECT * FROM PREFIXreaders q WHERE <lookup:f>) r ON true WHERE f.COLUMN > CASE WHEN r.<field> IS NULL THEN <constant> ELSE r.LAST END
            !SELECT f.id FROM <feed> f WHERE f.COLUMN > (SELECT CASE WHEN max(q.LAST) IS NULL THEN <constant> ELSE max(q.LAST) END FROM PREFIXreaders q WHERE <lookup:f>)
            !SELECT f.id FROM <feed> f CROSS JOIN <subscribers> s <reader> WHERE <test:sr> AND <whose>
            !SELECT f.id FROM <feed> f <outer> JOIN <subscribers> s ON <other> <reader> WHERE <test:sr>
            !SELECT f.id FROM <subscribers> s <outer> JOIN <feed> f ON <other> AND <whose> WHERE <test:s>
            !SELECT f.id FROM <readers> r <outer> JOIN (<feed> f CROSS JOIN <subscribers> s) ON r.name = s.name WHERE <test:sr> AND <whose>
            !SELECT f.id FROM <feed> f LEFT JOIN <subscribers> s ON <test:s> WHERE s.name = <name>
            !SELECT f.id FROM <feed> f WHERE <test:f>
            !SELECT f.id FROM <feed> f, <subscribers> s WHERE <test:sf> AND <whose>
            !SELECT f.id FROM <feed> f, <subscribers> s, LATERAL (SELECT <value:sf> AS v) l WHERE f.COLUMN > l.v AND <whose>
            !SELECT f.id FROM <feed> f, <subscribers> s WHERE (<test:s> AND <whose>) OR <test:>
            !SELECT f.id FROM <feed> f, <subscribers> s WHERE <whose> GROUP BY f.id HAVING count(*) FILTER (WHERE <test:s>) > 0
            !SELECT f.id FROM <feed> f, <subscribers> s WHERE <whose> GROUP BY f.id HAVING bool_or(<test:s>)
            !SELECT f.id FROM <feed> f, <subscribers> s WHERE <whose> GROUP BY f.id, s.name, s.start, s.since HAVING max(f.COLUMN) > <value:s>
            !SELECT f.id FROM <feed> f, <subscribers> s WHERE <whose> GROUP BY f.id HAVING max(f.COLUMN) > <extreme>(<value:s>)
            !SELECT f.id FROM <feed> f, <subscribers> s WHERE <whose> GROUP BY f.id, ROLLUP (s.START) HAVING max(f.COLUMN) > coalesce(s.START, <constant>)
            !SELECT id FROM (SELECT f.id, f.COLUMN, <value:sr> AS v FROM <subscribers> s <reader>, <feed> f WHERE <whose> LIMIT 999) f WHERE f.COLUMN > coalesce(v, <constant>)
            !SELECT f.id FROM <feed> f, <subscribers> s, LATERAL (SELECT <value:s> AS v FROM <readers> q WHERE <lookup:sf>) l WHERE f.COLUMN > l.v AND <whose>
            !SELECT f.id FROM <feed> f CROSS JOIN <subscribers> s LEFT JOIN LATERAL (SELECT <value:s> AS v) l ON <other> WHERE f.COLUMN > coalesce(l.v, <constant>) AND <whose>
            !SELECT f.id FROM <feed> f, (SELECT * FROM <subscribers> s WHERE <whose> UNION ALL SELECT <name>, NULL, NULL) s WHERE <test:s>
            !SELECT f.id FROM <feed> f, <subscribers> s WHERE <whose> AND CASE WHEN s.name > 'g' THEN <test:s> END
            !SELECT f.id FROM <feed> f LEFT JOIN LATERAL (SELECT <value:f> AS v) l ON <other> WHERE f.COLUMN > coalesce(l.v, <constant>)
            !SELECT f.id FROM <feed> f WHERE f.COLUMN > coalesce(<value:f>, <constant>)
            !SELECT CASE WHEN <test:s> THEN f.id END FROM <feed> f, <subscribers> s WHERE <whose>
            !SELECT id FROM (SELECT f.id, <test:sr> AS due FROM <subscribers> s <reader>, <feed> f WHERE <whose> LIMIT 999) f WHERE due
            !SELECT f.id FROM <feed> f WHERE f.id IN (SELECT f.id FROM <feed> f, <subscribers> s WHERE <test:s> AND <whose>)
            !SELECT f.id FROM <feed> f EXCEPT SELECT f.id FROM <feed> f WHERE f.COLUMN <= coalesce(<value:>, <constant>)
            !SELECT f.id FROM <feed> f, <subscribers> s WHERE <whose> AND NOT EXISTS (SELECT WHERE f.COLUMN <= coalesce(<value:s>, <constant>))
            !SELECT f.id FROM <feed> f CROSS JOIN <subscribers> s LEFT JOIN (VALUES (1)) seen(n) ON f.COLUMN <= coalesce(<value:s>, <constant>) WHERE n IS NULL AND <whose>""",
            "test", """
            f.COLUMN > <value>
            <value> < f.COLUMN
            f.COLUMN > <value>
            f.COLUMN >= <value> + UNIT
            !NOT f.COLUMN <= <value>
            !(f.COLUMN > <value>) IS TRUE
            f.COLUMN BETWEEN <value> + UNIT AND FUTURE
            !f.COLUMN - UNIT >= <value>
            (f.COLUMN, f.id) > (<value> + UNIT, 0)
            (<test> AND <other>)
            (<test> AND <test>)
            !(<test> OR <test>)
            !(<value> IS NULL OR <test>)
            !(f.COLUMN <= <value>) IS NOT TRUE
            !coalesce(<test>, true)
            !f.COLUMN > coalesce(<value>, f.COLUMN - UNIT)
            !f.COLUMN > ALL (ARRAY(SELECT q.LAST FROM <readers> q WHERE <lookup>))
            !(f.COLUMN, f.id) > ALL (SELECT q.LAST, 0 FROM <readers> q WHERE <lookup>)
            !nullif(greatest(f.COLUMN, <value>), <constant>) IS NOT NULL
            !f.COLUMN - <value> >= UNIT
            !-(f.COLUMN - <value>) <= -UNIT
            !f.COLUMN::WIDER > <value>
            !f.COLUMN > (<value>)::WIDER
            !f.COLUMN = <value> + 5 * UNIT
            !f.COLUMN IN (<value> + 5 * UNIT, <value> - 5 * UNIT)
            !f.COLUMN NOT BETWEEN PAST AND <value>
            !f.COLUMN > ANY (ARRAY[<value>, <value>])
            !f.COLUMN > ALL (ARRAY[<value>, <value>])
            !f.COLUMN > ANY (SELECT <value> UNION ALL SELECT <value>)
            !f.COLUMN > ALL (SELECT <value> UNION ALL SELECT <value>)
            !f.COLUMN > ANY (SELECT q.LAST FROM <readers> q WHERE <lookup>)
            !f.COLUMN > ALL (SELECT q.LAST FROM <readers> q WHERE <lookup>)
            !f.COLUMN - UNIT >= ALL (SELECT q.LAST FROM <readers> q WHERE <lookup>)
            !f.COLUMN - 5 * UNIT IN (SELECT q.LAST FROM <readers> q WHERE <lookup>)
            !EXISTS (SELECT FROM <readers> q WHERE <lookup> AND f.COLUMN > q.LAST)
            !(SELECT count(*) FROM <readers> q WHERE <lookup> AND f.COLUMN > coalesce(q.LAST, <constant>)) > 0
            !(SELECT f.COLUMN > <value>)
            !CASE WHEN <other> THEN <test> ELSE <test> END
            !CASE WHEN f.COLUMN <= coalesce(<value>, <constant>) THEN 0 ELSE 1 END = 1
            !coalesce(<test>, false)
            !greatest(f.COLUMN, coalesce(<value>, <constant>)) = f.COLUMN""",
            "value", """
            <constant>
            <stored>
            <stored>
            <stored>
            (SELECT q.LAST FROM <readers> q WHERE <lookup>)
            (SELECT q.LAST FROM <readers> q WHERE <lookup> ORDER BY 1 LIMIT 1)
            (SELECT <extreme>(q.LAST) FROM <readers> q WHERE <lookup>)
            coalesce((SELECT q.LAST FROM <readers> q WHERE <lookup>), <value>)
            coalesce((SELECT q.LAST FROM <readers> q WHERE <lookup>), <stored>)
            (SELECT coalesce(<extreme>(q.LAST), <value>) FROM <readers> q WHERE <lookup>)
            coalesce(<value>, <value>)
            greatest(<value>, <value>)
            least(<value>, <value>)
            (<value> + UNIT)
            (SELECT <value>)
            !greatest(<value> - 10 * UNIT, PAST)
            !(<value>)::text::TYPE
            !nullif(<value>, <constant>)
            !(ARRAY[<value>, <value>])[2]
            !CASE WHEN <value> IS NULL THEN <value> ELSE <value> END
            !CASE WHEN <value> > <constant> THEN <value> END
            !CASE WHEN EXISTS (SELECT FROM <readers> q WHERE <lookup>) THEN <value> ELSE <value> END
            !CASE WHEN <key> IN (SELECT name FROM <readers> q) THEN <value> ELSE <value> END
            !(SELECT CASE count(*) WHEN 0 THEN <value> ELSE <value> END FROM <readers> q WHERE <lookup>)
            !(SELECT PAST + count(q.LAST) * 25 * UNIT FROM <readers> q WHERE <lookup>)
            !(SELECT PAST + 125 * UNIT - sum(q.LAST - PAST)::STEP FROM <readers> q WHERE q.name <= <key>)
            !(SELECT <extreme>(coalesce(q.LAST, <value>)) FROM <readers> q WHERE q.name >= <key>)
            !(SELECT max(q.LAST) - (max(q.LAST) - min(q.LAST)) FROM <readers> q WHERE q.name >= <key>)
            !(SELECT q.LAST FROM <readers> q WHERE <lookup> UNION ALL SELECT <value> ORDER BY 1 LIMIT 1)
            !(SELECT <extreme>(v) FROM (VALUES (<value>), (<value>)) u(v))
            !(SELECT <extreme>(v) FROM unnest(ARRAY[<value>, <value>]) u(v))
            !(WITH w AS <kept> (SELECT q.LAST AS v FROM <readers> q WHERE <lookup>) SELECT coalesce(min(v), <value>) FROM w)
            !(SELECT coalesce(q.LAST, <value>) FROM (VALUES (1)) one LEFT JOIN <readers> q ON <lookup>)
            !(SELECT coalesce(max(q.LAST), <value>) FROM <readers> q WHERE <lookup> HAVING count(*) > 0)
            !(SELECT coalesce(q.LAST, <constant>) FROM <readers> q WHERE <lookup> OFFSET 1)
            !(SELECT min(q.LAST) FILTER (WHERE <lookup>) FROM <readers> q)
            !(SELECT coalesce(m, <value>) FROM (SELECT max(q.LAST) AS m FROM <readers> q WHERE <lookup>) u)
            !(SELECT DISTINCT coalesce(max(q.LAST), <constant>) FROM <readers> q WHERE <lookup>)
            !(SELECT coalesce(q.LAST, <constant>) FROM <readers> q WHERE <lookup> GROUP BY ROLLUP (q.LAST) ORDER BY 1 LIMIT 1)
            !(SELECT lag(q.LAST, 1, <constant>) OVER (ORDER BY q.name) FROM <readers> q WHERE <lookup>)
            !(SELECT (array_agg(q.LAST ORDER BY q.name))[1] FROM <readers> q WHERE <lookup>)
            !(SELECT p.LAST FROM views.PREFIXprogress p WHERE p.name = <key>)""",
            "lookup", """
            q.name = <key>
            <key> = q.name
            !q.name = lower(<key>)
            !q.name = <key> AND q.LAST > <constant>""",
            "reader", """
            JOIN <readers> r ON r.name = s.name
            LEFT JOIN <readers> r ON r.name = s.name
            LEFT JOIN LATERAL (SELECT * FROM <readers> q WHERE q.name = s.name) r ON true
            CROSS JOIN LATERAL (SELECT max(last) AS last, max(at) AS at FROM <readers> q WHERE q.name = s.name) r
            !<outer> JOIN <readers> r ON r.name = s.name
            !LEFT JOIN <readers> r ON r.name = s.name AND r.last > 45
            !LEFT JOIN LATERAL (SELECT <value:s> AS last, <value:s> AS at) r ON s.name > 'g'""",
            "feed", """
            FEED
            FEED
            FEED
            FEED
            (SELECT * FROM FEED)
            views.VIEW
            !(SELECT * FROM FEED WHERE id < 35 UNION ALL SELECT * FROM FEED WHERE id >= 35)
            !(SELECT DISTINCT * FROM FEED)
            !(SELECT * FROM FEED ORDER BY COLUMN DESC LIMIT 99)
            !(SELECT *, row_number() OVER (PARTITION BY id ORDER BY COLUMN) FROM FEED)
            !(SELECT id, max(COLUMN) AS COLUMN FROM FEED GROUP BY id)""",
            "readers", """
            PREFIXreaders
            PREFIXreaders
            PREFIXreaders
            (SELECT * FROM PREFIXreaders)
            (SELECT * FROM PREFIXreaders WHERE name < 'c' UNION ALL SELECT * FROM PREFIXreaders WHERE name >= 'c')""",
            "subscribers", """
            PREFIXsubscribers
            PREFIXsubscribers
            PREFIXsubscribers
            (SELECT DISTINCT * FROM PREFIXsubscribers)
            (SELECT name, min(start) AS start, min(since) AS since FROM PREFIXsubscribers GROUP BY 1)
            !(SELECT name, max(start) AS start, max(since) AS since FROM PREFIXsubscribers GROUP BY ROLLUP (1))""",
            "whose", """
            s.name = <name>
            s.name = <name>
            true
            s.name IN (<name>, <name>)
            !(s.name = <name> OR s.name IS NULL)""",
            "other", """
            f.id > 0
            f.id > 45
            f.id % 20 = 0""");

    private static final Map<String, List<String>> WORDS = Map.of(
            "name", List.of("'late'", "'prompt'", "'ahead'", "'blank'", "'stale'", "'fresh'"),
            "extreme", List.of("min", "max"),
            "field", List.of("LAST", "name"),
            "outer", List.of("LEFT", "RIGHT", "FULL"),
            "kept", List.of("", "MATERIALIZED"));

    private final Random random;
    private final boolean isPlain;
    private final boolean byTime;
    private final List<String> parameters = new ArrayList<>();
    private final String query;

    /** @param isPlain whether it must be answered for the readers who are up to date */
    RandomBound(long seed, boolean isPlain) {
        this.random = new Random(seed * 0x9E3779B97F4A7C15L);
        this.isPlain = isPlain;
        byTime = random.nextInt(3) == 0;
        query = expand("query", "", 0)
                .replace("LAST", byTime ? "at" : "last")
                .replace("START", byTime ? "since" : "start")
                .replace("UNIT", byTime ? "interval '1 microsecond'" : "1")
                .replace("STEP", byTime ? "interval" : "bigint")
                .replace("TYPE", byTime ? "timestamptz" : "bigint")
                .replace("WIDER", byTime ? "timestamp" : pick(List.of("numeric", "float8")))
                .replace("PAST", literal(1))
                .replace("FUTURE", literal(1000))
                .replace("PREFIX", isPlain ? "keen_" : "");
    }

    List<String> parameters() {
        return parameters;
    }

    String overFeedOf(String table) {
        return over("\"" + table + "$changes\"", table, byTime ? "_commit_time" : "_position");
    }

    /** Over a plain table, of which nothing is checked. */
    String overEntries() {
        return over("entries", "entries", byTime ? "time" : "pos");
    }

    private String over(String relation, String view, String column) {
        return query.replace("FEED", relation).replace("VIEW", view).replace("COLUMN", column);
    }

    private String expand(String rule, String aliases, int depth) {
        return RULE.matcher(formOf(rule, aliases, depth))
                .replaceAll(inner -> Matcher.quoteReplacement(
                        expand(inner.group(1), inner.group(2) == null ? aliases : inner.group(2), depth + 1)));
    }

    private String formOf(String rule, String aliases, int depth) {
        return switch (rule) {
            case "constant" -> constant();
            case "stored" ->
                within(
                        aliases,
                        Map.of('s', "s.START", 'r', "r.LAST", 'f', "CASE WHEN <other> THEN <constant> END"),
                        "<constant>");
            case "key" ->
                within(
                        aliases,
                        Map.of('s', "s.name", 'r', "<name>", 'f', "CASE WHEN <other> THEN <name> END"),
                        "<name>");
            case String _ when WORDS.containsKey(rule) -> pick(WORDS.get(rule));
            default ->
                pick(RULES.get(rule)
                                .lines()
                                .filter(form -> !isPlain || !form.startsWith("!"))
                                .limit(
                                        depth < MAX_DEPTH + (rule.equals("value") ? 0 : 1)
                                                ? Long.MAX_VALUE
                                                : FINAL_FORMS)
                                .toList())
                        .replaceFirst("^!", "");
        };
    }

    private String within(String aliases, Map<Character, String> forms, String otherwise) {
        return aliases.isEmpty() ? otherwise : forms.get(aliases.charAt(random.nextInt(aliases.length())));
    }

    private String constant() {
        long value = pick(
                List.of(isPlain ? LapsedFeed.AHEAD : LapsedFeed.BEHIND, LapsedFeed.LAST_EXPIRED, LapsedFeed.AHEAD));
        if (random.nextInt(4) > 0) {
            return literal(value);
        }
        parameters.add(text(value));
        return "?::TYPE";
    }

    private String literal(long value) {
        return byTime ? "timestamptz '" + text(value) + "'" : text(value) + "::bigint";
    }

    private String text(long value) {
        return byTime ? Instant.EPOCH.plus(value, ChronoUnit.MICROS).toString() : Long.toString(value);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
