package io.tidewater.bench.measure;

import com.google.common.collect.Lists;
import io.tidewater.base.ClusterStatus;
import io.tidewater.base.Gauges;
import io.tidewater.base.Role;
import io.tidewater.bench.dashboard.Analysts.Read;
import io.tidewater.bench.dashboard.Historians.Asked;
import io.tidewater.bench.dashboard.HistoryQuery;
import io.tidewater.bench.dashboard.Question;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Ledger;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.measure.Timeline.Sample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Works out a finished run's figures from what its clients recorded. */
public final class Figures {
    private final Ledger ledger;
    private final Facts facts;
    /** In the order in which they were due. */
    private final List<Read> reads;

    private final List<Asked> history;
    private final Timeline timeline;
    /** When each position was first seen in a finished read. */
    private final NavigableMap<Long, Long> firstSeen = new TreeMap<>();

    private final long end = Micros.now();
    private final long[] acknowledgements;

    public Figures(Ledger ledger, Facts facts, List<Read> reads, List<Asked> history, Timeline timeline) {
        this.history = history;
        this.ledger = ledger;
        this.facts = facts;
        this.reads = reads.parallelStream()
                .sorted(Comparator.comparingLong(Read::due))
                .toList();
        this.timeline = timeline;
        acknowledgements = IntStream.range(0, ledger.size())
                .filter(ledger::acknowledged)
                .mapToLong(ledger::acknowledgedAt)
                .sorted()
                .toArray();
        reads.parallelStream()
                .sorted(Comparator.comparingLong(Read::ended))
                .forEachOrdered(read -> read.position().ifPresent(position -> {
                    if (firstSeen.isEmpty() || position > firstSeen.lastKey()) {
                        firstSeen.put(position, read.ended());
                    }
                }));
    }

    public Phase of(String name, long from, long to) {
        double seconds = (to - from) / (double) Micros.SECOND;
        int offered = ledger.ticketAt(to) - ledger.ticketAt(from);
        int[] acknowledged = acknowledged(from, to);
        // An overloaded source may still be at work on commits that were due before the phase.
        int[] completed = IntStream.range(0, Math.min(ledger.size(), ledger.ticketAt(to)))
                .filter(ticket -> ledger.acknowledgedAt(ticket) >= from && ledger.acknowledgedAt(ticket) < to)
                .toArray();
        int[] timed = acknowledged.length > 0 ? acknowledged : completed;
        long rows = IntStream.of(completed)
                .mapToLong(ticket -> facts.lines(ledger.commit(ticket).shipment()) + 2L)
                .sum();
        List<Read> due = due(from, to);
        List<Sample> window = timeline.between(from, to);
        double sampledSeconds =
                Math.max(1, window.getLast().time() - window.getFirst().time()) / (double) Micros.SECOND;
        double sampledMillionRows = (rows == 0 ? Double.POSITIVE_INFINITY : rows / 1e6) * sampledSeconds / seconds;
        Map<String, Double> cores = Timeline.cpuSeconds(window);
        cores.replaceAll((_, cpu) -> rounded(cpu / sampledSeconds));
        return new Phase(
                name,
                rounded(seconds),
                Math.round(completed.length / seconds),
                Math.round(rows / seconds),
                offered == 0 ? 1 : acknowledged.length / (double) offered,
                commitTimes(timed),
                longestGap(from, to) / 1000,
                due.size(),
                due.stream().filter(read -> read.position().isEmpty()).count(),
                waits(due.stream()),
                IntStream.rangeClosed(1, Question.PANELS)
                        .mapToObj(panel -> waits(due.stream().filter(read -> read.panel() == panel)))
                        .toList(),
                // A scan of everything may take longer than the warm-up, or than the phase.
                HistoryFigures.of(history.stream()
                        .filter(asked -> (asked.query() == HistoryQuery.H5 ? asked.ended() : asked.due()) >= from
                                && asked.due() < to)),
                staleness(timed),
                cores,
                rounded(Timeline.growth(window, Gauges.OBJECTS_CREATED, Role.values()) / sampledSeconds),
                Math.round(Timeline.growth(window, Gauges.STORE_REQUESTS, Role.values()) / sampledMillionRows),
                Math.round(Timeline.growth(window, Gauges.BYTES_CREATED, Role.values()) / sampledMillionRows),
                Timeline.peak(window, ClusterStatus::sourceBacklogBytes),
                Timeline.peak(window, ClusterStatus::pendingRows),
                Timeline.peak(window, ClusterStatus::storeObjects),
                Timeline.peak(window, ClusterStatus::storeBytes),
                Timeline.peakMegabytes(window));
    }

    /** One line for each second. */
    public List<String> csv(long from, long to) {
        List<String> lines = new ArrayList<>(
                List.of(
                        "second,commits,staleness_p99_ms,dashboard_p50_ms,dashboard_p99_ms,pending_rows,store_objects,commit_p99_ms,longest_without_commit_ms,dashboard_max_ms,moved_dashboard_max_ms"));
        for (long start = from; start + Micros.SECOND <= to; start += Micros.SECOND) {
            long stop = start + Micros.SECOND;
            Spread waits = waits(due(start, stop).stream());
            List<Sample> window = timeline.between(start, stop);
            lines.add(Stream.of(
                            (start - from) / Micros.SECOND,
                            acknowledgementsBefore(stop) - acknowledgementsBefore(start),
                            staleness(acknowledged(start, stop)).p99(),
                            waits.p50(),
                            waits.p99(),
                            Timeline.peak(window, ClusterStatus::pendingRows),
                            Timeline.peak(window, ClusterStatus::storeObjects),
                            commitTimes(acknowledged(start, stop)).p99(),
                            longestGap(lastAcknowledgementBefore(start), stop) / 1000,
                            waits(due(start, stop).stream().filter(read -> !read.moved()))
                                    .max(),
                            waits(due(start, stop).stream().filter(Read::moved)).max())
                    .map(String::valueOf)
                    .collect(Collectors.joining(",")));
        }
        return lines;
    }

    public static double rounded(double value) {
        return Math.round(value * 100) / 100.0;
    }

    private int[] acknowledged(long from, long to) {
        return IntStream.range(ledger.ticketAt(from), Math.min(ledger.size(), ledger.ticketAt(to)))
                .filter(ledger::acknowledged)
                .toArray();
    }

    private List<Read> due(long from, long to) {
        return reads.subList(readsBefore(from), readsBefore(to));
    }

    private int readsBefore(long time) {
        // No read compares as equal, so this finds the first that is not earlier.
        return -Collections.binarySearch(Lists.transform(reads, Read::due), time, (due, at) -> due < at ? -1 : 1) - 1;
    }

    private Spread commitTimes(int[] tickets) {
        return Spread.ofMicros(
                IntStream.of(tickets).mapToLong(ticket -> ledger.acknowledgedAt(ticket) - ledger.due(ticket)));
    }

    /** A commit that no read held counts as stale until the end of the run. */
    private Spread staleness(int[] tickets) {
        return Spread.ofMicros(IntStream.of(tickets).mapToLong(ticket -> {
            Map.Entry<Long, Long> seen = firstSeen.ceilingEntry(ledger.position(ticket));
            return (seen == null ? end : seen.getValue()) - ledger.acknowledgedAt(ticket);
        }));
    }

    private long longestGap(long from, long to) {
        long longest = 0;
        long previous = from;
        for (int i = acknowledgementsBefore(from), stop = acknowledgementsBefore(to); i < stop; i++) {
            longest = Math.max(longest, acknowledgements[i] - previous);
            previous = acknowledgements[i];
        }
        return Math.max(longest, to - previous);
    }

    private long lastAcknowledgementBefore(long time) {
        int count = acknowledgementsBefore(time);
        return count == 0 ? time : acknowledgements[count - 1];
    }

    private int acknowledgementsBefore(long time) {
        int found = Arrays.binarySearch(acknowledgements, time);
        return found >= 0 ? found : -found - 1;
    }

    public static Spread waits(Stream<Read> reads) {
        return Spread.ofMicros(reads.mapToLong(read -> read.ended() - read.due()));
    }
}
