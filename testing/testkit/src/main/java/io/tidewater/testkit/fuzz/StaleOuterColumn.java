package io.tidewater.testkit.fuzz;

import io.tidewater.testkit.corpus.Answer;
import java.sql.Connection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A fault of PostgreSQL 15 and 18: it can compute {@code (SELECT x.col)} for the first outer row only, if the test that
 * holds it moves into another subquery.
 */
final class StaleOuterColumn {
    private static final Pattern BARE_COLUMN = Pattern.compile("(?<!ANY |ALL |IN |EXISTS )\\(SELECT (\\w+\\.\\w+)\\)");
    private static final Pattern LOOPS = Pattern.compile("\\(actual rows=\\S+ loops=(\\d+)\\)$");
    private static final Pattern COLUMN_OUTPUT = Pattern.compile("^ *Output: .*[a-z\"]\\w*\\.[a-z]");

    private StaleOuterColumn() {}

    /** Whether the plan computes such a subquery less often than a step around it runs. */
    static boolean showsIn(Connection postgres, String sql) {
        if (!BARE_COLUMN.matcher(sql).find()
                || !(Answer.of(postgres, Judge.probe("EXPLAIN (ANALYZE, VERBOSE, COSTS OFF, TIMING OFF) " + sql))
                        instanceof Answer.Table plan)) {
            return false;
        }
        List<String> lines = plan.rows().stream().map(List::getFirst).toList();
        return IntStream.range(1, lines.size() - 1)
                .anyMatch(at -> lines.get(at - 1).strip().startsWith("InitPlan ")
                        && lines.get(at).strip().startsWith("->  Result (actual")
                        && COLUMN_OUTPUT.matcher(lines.get(at + 1)).find()
                        && loops(lines.get(at)) < mostLoopsAround(lines, at));
    }

    /** The query with {@code x.col} in place of each such subquery. */
    static String avoidedIn(String sql) {
        return BARE_COLUMN.matcher(sql).replaceAll("($1)");
    }

    private static long mostLoopsAround(List<String> lines, int at) {
        long most = 0;
        int indent = indent(lines.get(at));
        for (String line : lines.subList(0, at).reversed()) {
            if (indent(line) < indent) {
                indent = indent(line);
                most = Math.max(most, loops(line));
            }
        }
        return most;
    }

    private static int indent(String line) {
        return line.length() - line.stripLeading().length();
    }

    private static long loops(String line) {
        Matcher found = LOOPS.matcher(line);
        return found.find() ? Long.parseLong(found.group(1)) : 0;
    }
}
