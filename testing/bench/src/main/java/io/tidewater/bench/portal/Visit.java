package io.tidewater.bench.portal;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.tidewater.bench.measure.Spread;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What {@link Visitors} met during one stretch of load.
 *
 * @param answers some of them in full, to be checked
 * @param answeredPerSecond while queries were still being sent
 * @param collapsed whether the server fell so far behind that the load ended early
 */
public record Visit(List<Sample> samples, List<Answer> answers, long answeredPerSecond, boolean collapsed) {
    /**
     * @param waitNanos from when the query was due
     * @param serviceNanos its time on a connection
     */
    public record Sample(Template template, int tenant, long waitNanos, long serviceNanos, Optional<String> failure) {}

    public record Answer(Request request, Reply.Rows rows) {}

    public Spread waits(Predicate<Sample> chosen) {
        return Spread.ofMicros(samples.stream()
                .filter(chosen)
                .mapToLong(
                        sample -> (sample.failure.isPresent() ? Visitors.TIMEOUT.toNanos() : sample.waitNanos) / 1000));
    }

    public long answered() {
        return samples.stream().filter(sample -> sample.failure.isEmpty()).count();
    }

    /** By code. */
    public Map<String, Long> failures() {
        return samples.stream()
                .flatMap(sample -> sample.failure.stream())
                .collect(groupingBy(Function.identity(), TreeMap::new, counting()));
    }

    /** The templates that spent the most time on connections, each with its share. */
    public List<String> costliest(int count) {
        return Template.costliest(samples, sample -> sample.template.name(), Sample::serviceNanos, count);
    }

    /** The kept answers of the one position that has the most. */
    public List<Answer> answersAtOnePosition() {
        return answers.stream()
                .filter(answer -> answer.rows.position().isPresent())
                .collect(groupingBy(answer -> answer.rows.position()))
                .values()
                .stream()
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }
}
