package io.tidewater.testkit.fuzz;

import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.fuzz.Phrase.Drawn;
import io.tidewater.testkit.fuzz.Verdict.Outcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Compares each executor's answers to the queries of consecutive seeds.
 *
 * @param kind the grammar's name for what to draw, such as {@code query}
 * @param withoutCompanion an earlier run with the companion off. Only the queries that got no equal rows there are asked.
 */
public record Campaign(String kind, long firstSeed, long queries, int threads, Optional<Report> withoutCompanion) {
    /** So many seeds in a row share a session's settings. */
    private static final int BLOCK = 64;

    /** Shrinking costs hundreds of queries, so a campaign that finds this many differences only counts the rest. */
    private static final int MAX_SHRUNK = 1500;

    public Campaign(String kind, long firstSeed, long queries, int threads) {
        this(kind, firstSeed, queries, threads, Optional.empty());
    }

    public Campaign restOf(Report withoutCompanion) {
        return new Campaign(kind, firstSeed, queries, threads, Optional.of(withoutCompanion));
    }

    /** @param laterPostgres asked only about a known fault of the first, whose answer does not depend on settings */
    public Report run(
            Callable<Connection> postgres, Callable<Connection> tidewater, Function<Probe, Answer> laterPostgres)
            throws InterruptedException, ExecutionException {
        var report = new Report();
        var blocks = new AtomicLong(firstSeed / BLOCK);
        Callable<Void> worker = () -> {
            try (Connection theirs = postgres.call();
                    Connection ours = tidewater.call()) {
                work(new Judge(theirs, ours, laterPostgres), blocks, report);
            }
            return null;
        };
        try (var pool = Executors.newFixedThreadPool(threads)) {
            for (Future<Void> done : pool.invokeAll(Collections.nCopies(threads, worker))) {
                done.get();
            }
        }
        return report;
    }

    private void work(Judge judge, AtomicLong blocks, Report report) throws SQLException {
        long end = firstSeed + queries;
        judge.set("SET statement_timeout = '60s'");
        for (long block = blocks.getAndIncrement(); block * BLOCK < end; block = blocks.getAndIncrement()) {
            String settings = new Generator(block).draw("settings").text();
            judge.set(settings);
            for (long seed = Math.max(block * BLOCK, firstSeed); seed < Math.min((block + 1) * BLOCK, end); seed++) {
                ask(judge, seed, settings, report);
            }
        }
    }

    private void ask(Judge judge, long seed, String settings, Report report) {
        Optional<Map<QueryExecutor, Outcome>> earlier = withoutCompanion.map(run -> run.unequalOutcomes(seed));
        if (earlier.filter(Map::isEmpty).isPresent()) {
            return;
        }
        Drawn query = new Generator(seed).draw(kind);
        Answer expected = judge.expected(query);
        for (QueryExecutor executor : QueryExecutor.values()) {
            executor.chosenIn(judge.tidewater());
            boolean inCompanion = earlier.filter(outcomes -> outcomes.get(executor) == Outcome.REFUSED)
                    .isPresent();
            Verdict verdict = judge.judge(query, expected, inCompanion);
            report.note(seed, executor, verdict.outcome());
            add(judge, query, verdict, "seed " + seed + " in " + executor + "; " + settings, report);
        }
    }

    private static void add(Judge judge, Drawn query, Verdict verdict, String origin, Report report) {
        if (verdict.outcome() != Outcome.DIFFERENT || report.count(Outcome.DIFFERENT) >= MAX_SHRUNK) {
            report.add(verdict.outcome(), verdict.cause(), example(origin, query, verdict));
            return;
        }
        Drawn small = Shrinker.shrink(query, each -> judge.judge(each).cause().equals(verdict.cause()));
        String forms =
                Shrinker.branches(small).map(Drawn::form).distinct().limit(2).collect(Collectors.joining("  of  "));
        report.add(
                Outcome.DIFFERENT,
                verdict.cause() + " in " + (forms.isEmpty() ? small.text() : forms),
                example(origin, small, small.equals(query) ? verdict : judge.judge(small)));
    }

    private static String example(String origin, Drawn query, Verdict verdict) {
        return (origin + "\n    " + query.text() + "\n    " + verdict.detail()).stripTrailing();
    }
}
