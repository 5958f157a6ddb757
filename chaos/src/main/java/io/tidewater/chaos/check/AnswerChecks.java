package io.tidewater.chaos.check;

import io.tidewater.chaos.history.Digest;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Read;
import io.tidewater.chaos.history.Event.SourceState;
import io.tidewater.chaos.history.Probe;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Holds every answer against the model at the position that came with it. */
final class AnswerChecks {
    private AnswerChecks() {}

    static List<String> prefix(Evidence evidence) {
        return wrongAnswers(evidence, probe -> !probe.readsFeed());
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
