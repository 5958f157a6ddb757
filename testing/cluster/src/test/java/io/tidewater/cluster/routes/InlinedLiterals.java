package io.tidewater.cluster.routes;

import io.tidewater.testkit.corpus.Probe;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs of statements over the tables of {@link LookupQueries} that differ only in their literals, good and bad. */
final class InlinedLiterals {
    private static final int RUN = 6;

    /** {@code #} and a letter is a hole for a literal. */
    private static final List<String> STATEMENTS = List.of(
            "SELECT n2, count(*), sum(nd) FROM pairs WHERE n4 = #n AND dz > #d GROUP BY 1",
            "SELECT count(*) FROM pairs WHERE nd BETWEEN #n AND #n OR nr = #n OR nn < #n",
            "SELECT n4, n2 FROM pairs WHERE nw >= #n AND nf <> #n AND n8 > -#n",
            "SELECT n4, n2 FROM pairs WHERE n8 IN (#n, #n) OR nd NOT IN (#n, #n) AND nr IN (#n, #n)",
            "SELECT n4, n2 FROM pairs WHERE tv IN (#t, #t) OR tc = #t OR ii < #t OR ee >= #t",
            "SELECT n4, n2 FROM pairs WHERE dt >= timestamp #d AND dz < timestamp with time zone #d OR dd = date #d",
            "SELECT n4, n2 FROM pairs WHERE dz >= (#d::timestamptz) AND dd < CAST(#d AS date) + 1",
            "SELECT count(*) FROM pairs WHERE dz >= to_timestamp(#d, 'YYYY-MM-DD HH24:MI') OR dd = to_date(#d, 'YYYY-MM-DD')",
            "SELECT count(*) FROM pairs WHERE false AND n4 = #n AND dd = #d",
            "SELECT count(*) FROM pairs WHERE n4 > 100 AND n8 = #n / 0",
            "SELECT count(*) FROM pairs WHERE n4 < #n - 1 AND n2 = #n + n4",
            "SELECT count(*) FROM pairs WHERE 1 = #n AND CASE WHEN 2 = #n THEN 1 / 0 ELSE n4 END > 1",
            "SELECT count(*) FILTER (WHERE n4 > #n), count(*) FILTER (WHERE n4 > #n) FROM pairs",
            "SELECT count(*) FROM pairs WHERE tt = #t::varchar(1) OR nd = #n::numeric(2, 0) OR vv > #n::interval",
            "SELECT count(*) FROM pairs WHERE (n4, tt) > (#n, 'a') OR (n2, n4) IN ((#n, 1), (2, 2))",
            "SELECT p.n2, w.tt FROM pairs p LEFT JOIN words w ON w.tt = p.tv AND w.n4 <= #n WHERE p.tt <> #t",
            "WITH unused AS (SELECT 1 FROM longs WHERE dd = #d) SELECT n8 FROM longs WHERE n8 < #n",
            "SELECT n8 FROM longs l WHERE EXISTS (SELECT FROM pairs WHERE n4 = l.n8 AND l.tt = #t AND n2 > #n)",
            "SELECT DISTINCT (SELECT max(n4) FROM pairs WHERE n2 = #n) AS m FROM longs WHERE bb = (n4 < #n) ORDER BY 1");

    private static final List<String> NUMBERS = List.of("0", "1", "2", "3", "1.1", "1.50", "2e0", "'2'", "(2)");
    private static final List<String> ODD_NUMBERS =
            List.of("2147483647", "2147483648", "99999999999999999999", "1e400", "'x'", "'1.5'", "'NaN'", "NULL");
    private static final List<String> TEXTS = List.of("'a'", "'b'", "'B'", "'ok'", "'sad'", "'glad'", "'mad'");
    private static final List<String> ODD_TEXTS = List.of("''", "'a '", "'it''s'", "'é'", "$$a$$", "'a'\n'b'", "1");
    private static final List<String> TIMES =
            List.of("'2026-03-01 05:00'", "'2026-03-02 00:00'", "'2026-03-03'", "'2026-03-01 09:00+09'");
    private static final List<String> ODD_TIMES =
            List.of("'03/04/2026'", "'2026-02-30'", "'today'", "'infinity'", "'epoch'", "''");

    private static final Pattern HOLE = Pattern.compile("#([ntd])");

    private InlinedLiterals() {}

    static List<Probe> of(Random random) {
        return STATEMENTS.stream()
                .flatMap(statement ->
                        Stream.generate(() -> fill(statement, random)).limit(RUN))
                .toList();
    }

    /** The same statement with a backslash in a comment, which keeps its literals in their places. */
    static Probe asWritten(Probe probe) {
        return Probe.of(probe.sql().replaceFirst(" ", Matcher.quoteReplacement(" /* \\ */ ")));
    }

    private static Probe fill(String statement, Random random) {
        return Probe.of(HOLE.matcher(statement).replaceAll(hole -> {
            boolean odd = random.nextInt(8) == 0;
            List<String> choices = switch (hole.group(1)) {
                case "n" -> odd ? ODD_NUMBERS : NUMBERS;
                case "t" -> odd ? ODD_TEXTS : TEXTS;
                default -> odd ? ODD_TIMES : TIMES;
            };
            return Matcher.quoteReplacement(choices.get(random.nextInt(choices.size())));
        }));
    }
}
