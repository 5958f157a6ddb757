package io.tidewater.bench.portal;

import io.tidewater.bench.dashboard.Analysts.Read;
import io.tidewater.bench.kestrel.Micros;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** What the portal's visitors have met: every query, and a sample of the answers. */
public final class PortalRecord {
    /** How far out of order the queries of several machines may be recorded. */
    private static final long DISORDER = Micros.SECOND;

    private final Deque<PortalQuery> queries = new ConcurrentLinkedDeque<>();
    private final List<Visit.Answer> answers = new CopyOnWriteArrayList<>();

    public void add(PortalQuery query) {
        queries.add(query);
    }

    public void keep(List<Visit.Answer> sampled) {
        answers.addAll(sampled);
    }

    public List<Visit.Answer> sampledAnswers() {
        return List.copyOf(answers);
    }

    /** Returns the queries so far, and forgets them. */
    public List<PortalQuery> takeQueries() {
        List<PortalQuery> taken = new ArrayList<>();
        for (PortalQuery query = queries.poll(); query != null; query = queries.poll()) {
            taken.add(query);
        }
        return taken;
    }

    /** The queries that count as dashboards: those of the tenants outside the 100 largest. */
    public Stream<Read> dashboards() {
        return queries.stream()
                .filter(query -> query.sender() == PortalQuery.Sender.TENANT)
                .map(PortalQuery::asRead);
    }

    /** A header, and a line for each query. */
    public Iterable<String> csv(long start) {
        return () -> Stream.concat(
                        Stream.of(PortalQuery.CSV_HEADER), queries.stream().map(query -> query.asCsv(start)))
                .iterator();
    }

    public PortalFigures figures(long from, long to) {
        return PortalFigures.of(
                queries.stream()
                        .filter(query -> query.due() >= from && query.due() < to)
                        .toList(),
                from,
                to);
    }

    /** One line on the queries that have just ended. */
    public String progress(Duration last) {
        long since = Micros.now() - Micros.of(last);
        return PortalFigures.of(
                        queries.reversed().stream()
                                .takeWhile(query -> query.ended() >= since - DISORDER)
                                .filter(query -> query.ended() >= since)
                                .toList(),
                        since,
                        since + Micros.of(last))
                .summary();
    }
}
