package io.tidewater.testkit.fuzz;

import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Answer.Failure;
import io.tidewater.testkit.corpus.Answer.Table;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.corpus.Verdicts;
import io.tidewater.testkit.fuzz.Phrase.Drawn;
import java.sql.Connection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * SQL leaves open in which order expressions are evaluated, and whether those are that decide nothing. So two right plans
 * may fail differently. Such a difference is excused only on evidence from PostgreSQL, which is asked about each
 * subexpression on each row of {@code samples} that its guards let through.
 */
final class OpenErrors {
    private static final int STAND_INS = 6;
    private static final Set<String> OVERFLOWS = Set.of("22003", "22008");
    private static final Pattern SUM = Pattern.compile("\\b(sum|avg)\\(");

    private final Connection postgres;
    private final Drawn query;
    private final Map<Probe, Map<String, String>> asked = new HashMap<>();

    OpenErrors(Connection postgres, Drawn query) {
        this.postgres = postgres;
        this.query = query;
    }

    private static boolean arisesFromData(Failure failure) {
        return failure.sqlState().matches("2[12]...|0A000|54000");
    }

    /** Whether PostgreSQL raises this error for a part of the query. */
    boolean canRaise(Failure failure) {
        return arisesFromData(failure)
                && query.drawn().anyMatch(part -> failures(part, failure).containsValue(failure.sqlState()));
    }

    /** Whether it is an overflow in a query with a sum, which PostgreSQL raises too once it meets the rows in the companion's order. */
    boolean sumOverflowsInOrderOfKey(Failure failure) {
        String sorted = "WITH samples AS (TABLE samples ORDER BY id) SELECT * FROM (%s) q".formatted(query.text());
        return OVERFLOWS.contains(failure.sqlState())
                && SUM.matcher(query.text()).find()
                && Answer.of(postgres, Judge.probe(sorted)) instanceof Failure theirs
                && theirs.sqlState().equals(failure.sqlState())
                && failure.message().contains(theirs.message());
    }

    /** Whether a query that fails in PostgreSQL has this fault too, which shows on some row or once the others are mended. */
    boolean hides(Failure failure) {
        return query.body().drawn().anyMatch(part -> failures(part, "").containsValue(failure.sqlState()))
                || canRaise(failure)
                || Stream.concat(Stream.of(query), mended(failure)).anyMatch(each -> {
                    ask("SELECT * FROM failures_by_row(?)", each.text());
                    // Mending has asked about the parts around those that it mended.
                    return asked.values().stream().anyMatch(states -> states.containsValue(failure.sqlState()))
                            || (Answer.of(postgres, Judge.probe(each.text())) instanceof Failure theirs
                                    && theirs.sqlState().equals(failure.sqlState()));
                });
    }

    /** Whether PostgreSQL gives this answer whichever values stand in for those that it cannot compute. */
    boolean decideNothing(Failure failure, Table answer) {
        if (!arisesFromData(failure)) {
            return false;
        }
        int agreed = 0;
        for (Drawn mended : mended(failure).toList()) {
            Probe probe = Judge.probe(mended.text());
            if (Answer.of(postgres, probe) instanceof Table theirs) {
                if (!Verdicts.difference(new Table(answer.columns(), theirs.rows()), answer, probe.isOrdered(), 0)
                        .isEmpty()) {
                    return false;
                }
                agreed++;
            }
        }
        return agreed >= STAND_INS / 2;
    }

    private Stream<Drawn> mended(Failure sought) {
        return IntStream.range(0, STAND_INS)
                .mapToObj(seed ->
                        query.map(part -> mended(part, sought, new Generator((long) part.id() * STAND_INS + seed))));
    }

    private Drawn mended(Drawn part, Failure sought, Generator generator) {
        Map<String, String> failures = failures(part, sought);
        if (failures.isEmpty()) {
            return part;
        }
        String standIn = Stream.generate(() -> generator.simple(part).text())
                .filter(each -> !overflowsAsFallback(part, each))
                .findFirst()
                .orElseThrow();
        String ids = String.join(", ", failures.keySet());
        return part.replace(
                part,
                new Phrase.Words(
                        failures.containsKey("0")
                                ? standIn
                                : "CASE WHEN %s.id IN (%s) THEN %s ELSE %s END"
                                        .formatted(row(part), ids, standIn, part.text())));
    }

    /** A constant that COALESCE cannot cast to real would fail in its turn, and so take the place of the good values too. */
    private boolean overflowsAsFallback(Drawn part, String standIn) {
        return part.kind().equals("numeric")
                && !part.guards().isEmpty()
                && part.guards().getLast().text().endsWith(" IS NULL")
                && ask("SELECT * FROM failures(?, ?, ?)", standIn + "::float4", "false", row(part))
                        .containsKey("0");
    }

    /** The SQLSTATE for each row's id, and for 0 if it fails without a row. None if the part is no expression. */
    private Map<String, String> failures(Drawn part, Failure sought) {
        if (part.kind().equals("numeric")
                && sought.message().matches("(?s).*is out of range for type (real|double).*")) {
            // The grammar does not write this cast where PostgreSQL makes it unasked.
            return failures(part, sought.message().contains("type real") ? "::float4" : "::float8");
        }
        return part.form() == null ? Map.of() : failures(part, "");
    }

    private Map<String, String> failures(Drawn part, String cast) {
        String guard = "true";
        for (Phrase outer : part.guards().reversed()) {
            guard = "CASE WHEN " + outer.text() + " THEN " + guard + " END";
        }
        return ask("SELECT * FROM failures(?, ?, ?)", part.text() + cast, guard, row(part));
    }

    private Map<String, String> ask(String sql, String... arguments) {
        return asked.computeIfAbsent(
                new Probe(
                        sql, Stream.of(arguments).map(Judge::withoutParameters).toList()),
                probe -> Answer.of(postgres, probe) instanceof Table table
                        ? table.rows().stream().collect(Collectors.toMap(List::getFirst, List::getLast))
                        : Map.of());
    }

    private static String row(Drawn part) {
        return Objects.requireNonNull(part.variables().get(Generator.ROW)).text();
    }
}
