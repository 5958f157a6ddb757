package io.tidewater.testkit.fuzz;

import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Answer.Failure;
import io.tidewater.testkit.corpus.Answer.Table;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.corpus.Verdicts;
import io.tidewater.testkit.fuzz.Phrase.Drawn;
import io.tidewater.testkit.fuzz.Verdict.Outcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Asks both databases, and compares their answers exactly. */
record Judge(Connection postgres, Connection tidewater, Function<Probe, Answer> laterPostgres) {
    /** Version 15 returns rows that fail HAVING when two grouping sets name one column of a subquery under two names. */
    private static final Pattern KNOWN_FAULT = Pattern.compile("(GROUPING SETS|ROLLUP|CUBE) \\([ab(), ]+ HAVING [ab] ");

    private static final Set<String> REFUSALS = Set.of("0A000", "54000", "54001");
    private static final String TIMEOUT = "57014";
    private static final Pattern LITERAL_OR_MARK = Pattern.compile("(\\$?)'((?:[^']|'')*)'|\\?");

    void set(String settings) throws SQLException {
        Corpus.execute(postgres, settings);
        Corpus.execute(tidewater, settings);
    }

    Verdict judge(Drawn query) {
        return judge(query, expected(query), false);
    }

    Answer expected(Drawn query) {
        return Answer.of(postgres, probe(query.text()));
    }

    /** @param inCompanion whether the mirror is known to refuse the query, so that an error is the companion's */
    Verdict judge(Drawn query, Answer theirs, boolean inCompanion) {
        Probe probe = probe(query.text());
        if (theirs instanceof Failure failure && failure.sqlState().equals(TIMEOUT)) {
            return Verdict.of(Outcome.TOO_SLOW, "");
        }
        Answer ours = Answer.of(tidewater, probe);
        var errors = new OpenErrors(postgres, query);
        if (ours instanceof Failure failure) {
            return judgeFailure(theirs, failure, errors, inCompanion);
        } else if (theirs instanceof Failure failure) {
            return errors.decideNothing(failure, (Table) ours)
                    ? Verdict.of(Outcome.ONE_SKIPPED_AN_ERROR, "Tidewater skipped " + failure.sqlState())
                    : new Verdict(Outcome.DIFFERENT, "answered despite " + failure.sqlState(), failure.message());
        }
        return judgeRows(query.text(), (Table) theirs, (Table) ours);
    }

    Verdict judgeRows(String sql, Table theirs, Table ours) {
        Probe probe = probe(sql);
        String difference = Verdicts.difference(theirs, ours, probe.isOrdered(), 0);
        if (difference.isEmpty()) {
            return Verdict.of(Outcome.EQUAL, "");
        } else if (!theirs.columns().equals(ours.columns())) {
            return new Verdict(Outcome.DIFFERENT, "other columns", difference);
        } else if (KNOWN_FAULT.matcher(sql).find() && agree(laterPostgres.apply(probe), ours, probe)) {
            return new Verdict(Outcome.MENDED_IN_LATER_POSTGRES, "HAVING over grouping sets", difference);
        } else if (StaleOuterColumn.showsIn(postgres, sql)
                && agree(Answer.of(postgres, probe(StaleOuterColumn.avoidedIn(sql))), ours, probe)) {
            return new Verdict(Outcome.POSTGRES_CONTRADICTS_ITSELF, "a stale outer column", difference);
        }
        return new Verdict(Outcome.DIFFERENT, "other rows", difference);
    }

    private static boolean agree(Answer theirs, Table ours, Probe probe) {
        return theirs instanceof Table table
                && Verdicts.difference(table, ours, probe.isOrdered(), 0).isEmpty();
    }

    private static Verdict judgeFailure(Answer theirs, Failure ours, OpenErrors errors, boolean inCompanion) {
        String state = ours.sqlState();
        if (theirs instanceof Failure failure && failure.sqlState().equals(state) && !state.startsWith("XX")) {
            return Verdict.of(Outcome.BOTH_FAILED, state);
        } else if (REFUSALS.contains(state)) {
            return Verdict.of(
                    Outcome.REFUSED,
                    ours.message().lines().findFirst().orElse("").replaceAll("\".*\"|\\d+", "_"));
        } else if (theirs instanceof Failure failure) {
            return errors.hides(ours)
                    ? Verdict.of(Outcome.BOTH_FAILED, "each on another part")
                    : new Verdict(
                            Outcome.DIFFERENT,
                            state + " for " + failure.sqlState(),
                            "expected " + failure.message() + "\n     but got " + ours.message());
        }
        return errors.canRaise(ours) || (inCompanion && errors.sumOverflowsInOrderOfKey(ours))
                ? Verdict.of(Outcome.ONE_SKIPPED_AN_ERROR, "PostgreSQL skipped " + state)
                : new Verdict(Outcome.DIFFERENT, "failed with " + state, ours.message());
    }

    /** Sends each {@code $'text'} as a parameter. */
    static Probe probe(String sql) {
        List<String> parameters = new ArrayList<>();
        String marked = LITERAL_OR_MARK.matcher(sql).replaceAll(found -> {
            if ("$".equals(found.group(1))) {
                parameters.add(found.group(2).replace("''", "'"));
                return "?";
            }
            return found.group(1) == null ? "??" : Matcher.quoteReplacement(found.group());
        });
        return parameters.isEmpty() ? Probe.of(sql) : new Probe(marked, parameters);
    }

    static String withoutParameters(String sql) {
        return LITERAL_OR_MARK
                .matcher(sql)
                .replaceAll(found -> Matcher.quoteReplacement(found.group().replaceFirst("^\\$", "")));
    }
}
