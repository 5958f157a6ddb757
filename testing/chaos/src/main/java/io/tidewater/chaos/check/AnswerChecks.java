package io.tidewater.chaos.check;

import io.tidewater.chaos.history.Digest;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.FailedRead;
import io.tidewater.chaos.history.Event.Read;
import io.tidewater.chaos.history.Event.Shown;
import io.tidewater.chaos.history.Event.SourceState;
import io.tidewater.chaos.history.Probe;
import io.tidewater.chaos.history.Times;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Holds every answer against the model at the position that came with it. */
final class AnswerChecks {
    /** Lost connections, limits, too stale, timed out, cut off and expired. */
    private static final Pattern MAY_FAIL_WITH = Pattern.compile("08...|53...|55000|57014|57P0[123]|72000|HTTP 503");

    private AnswerChecks() {}

    static List<String> prefix(Evidence evidence) {
        Stream<String> wrongPanels = evidence.history().all(Shown.class).stream()
                .filter(shown -> shown.read().position() <= evidence.knownThrough())
                .filter(shown -> !shown.digest().equals(evidence.expected(shown)))
                .map(shown -> "In %s, %s gave %s, not %s."
                        .formatted(shown.read().describe(), shown.panel(), shown.digest(), evidence.expected(shown)));
        return Stream.concat(wrongAnswers(evidence, probe -> !probe.readsFeed()).stream(), wrongPanels)
                .toList();
    }

    static List<String> feed(Evidence evidence) {
        return wrongAnswers(evidence, Probe::readsFeed);
    }

    static List<String> source(Evidence evidence) {
        return evidence.history().all(SourceState.class).stream()
                .flatMap(state -> state.answers().stream())
                .flatMap(answer -> difference(evidence, "the source", answer, evidence.knownThrough()))
                .toList();
    }

    /** Once a database has shown the tables, "no such table" is as wrong as a wrong row. */
    static List<String> errors(Evidence evidence) {
        Map<String, Long> firstAnswered = evidence.history().all(Read.class).stream()
                .collect(Collectors.toMap(read -> read.session().database(), Read::end, Math::min));
        return evidence.history().all(FailedRead.class).stream()
                .filter(read -> read.start() > firstAnswered.getOrDefault(read.database(), Long.MAX_VALUE))
                .filter(read -> !MAY_FAIL_WITH.matcher(read.sqlState()).matches())
                .map(read -> "The read of %s on %s at %s got %s: %s"
                        .formatted(
                                read.database(),
                                read.node(),
                                Times.text(read.start()),
                                read.sqlState(),
                                read.message()))
                .toList();
    }

    private static List<String> wrongAnswers(Evidence evidence, Predicate<Probe> wanted) {
        return evidence.history().all(Read.class).stream()
                .filter(read -> read.position() <= evidence.knownThrough())
                .flatMap(read -> read.answers().stream()
                        .filter(answer -> wanted.test(answer.probe()))
                        .flatMap(answer -> difference(evidence, read.describe(), answer, read.position())))
                .toList();
    }

    private static Stream<String> difference(Evidence evidence, String where, Answer answer, long position) {
        Digest expected = evidence.model().answer(answer.probe(), position);
        return expected.equals(answer.digest())
                ? Stream.empty()
                : Stream.of("In %s, %s gave %s, not %s.".formatted(where, answer.probe(), answer.digest(), expected));
    }
}
