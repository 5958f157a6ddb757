package io.tidewater.bench.portal;

import io.tidewater.bench.Cluster;
import io.tidewater.bench.Threads;
import io.tidewater.bench.dashboard.Readings;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.kestrel.RowClock;
import java.time.Instant;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Kestrel's tenants, drawn evenly, and its analysts, on all of a cluster's query nodes. */
public final class PortalCrowd {
    /** Connections for queries that take this long. */
    private static final double USUAL_SECONDS = 0.1;

    private final PortalOptions options;
    private final Readings readings;
    private final Balancer nodes;
    private final Visitors visitors;
    private final SampledPages sample = new SampledPages();
    private final PortalRecord record;
    private final Set<String> errorsShown = ConcurrentHashMap.newKeySet();
    private Optional<Threads> arrivals = Optional.empty();
    private volatile boolean stopped;

    /** Returns once it has connected. */
    public PortalCrowd(Cluster cluster, PortalOptions options, Readings readings, PortalRecord record) {
        this.record = record;
        this.options = options;
        this.readings = readings;
        double share = 1.0 / cluster.queryNodes();
        nodes = new Balancer(
                cluster,
                Math.clamp(Math.round(options.highestRate() * USUAL_SECONDS * share), 32, 128),
                Math.clamp(Math.round(2 * options.analyses() * (double) Visitors.TIMEOUT.toSeconds() * share), 1, 32));
        visitors = new Visitors(
                KestrelPortal.templates(),
                new Visitors.Audience(options.tenants()::drawEvenly, options.analyses()),
                options.seed(),
                ThreadLocalRandom.current().nextLong());
    }

    /** A second call does nothing. */
    public void begin(long start, RowClock clock) {
        if (arrivals.isPresent()) {
            return;
        }
        Visitors.Site site = new Visitors.Site() {
            @Override
            public double rate(double seconds) {
                return options.rateAt(seconds);
            }

            @Override
            public boolean isOpen(double seconds, int unanswered) {
                return !stopped;
            }

            @Override
            public Instant now() {
                return Micros.time(clock.at(Micros.now())).toInstant();
            }

            @Override
            public Consumer<Request> open(Visitors.Page page) {
                int node = nodes.anyNode();
                Optional<Queue<Visit.Answer>> kept = sample.offer(page);
                return request -> ask(node, request, page.due(), kept);
            }
        };
        arrivals = Optional.of(Threads.start("portal", 1, _ -> {
            Micros.sleepUntil(start);
            var _ = visitors.visit(site);
        }));
    }

    /** Returns when all queries are recorded. It may be called again. */
    public void stop() {
        if (!stopped) {
            stopped = true;
            arrivals.ifPresent(Threads::join);
            nodes.close();
            record.keep(sample.answers());
        }
    }

    private void ask(int node, Request request, long due, Optional<Queue<Visit.Answer>> kept) {
        long floor = readings.highestPosition();
        Pool.Exchange exchange = nodes.ask(node, request, due, kept.isPresent());
        long nanos = System.nanoTime() - due;
        long ended = Micros.now();
        long position = 0;
        switch (exchange.reply()) {
            case Reply.Rows rows -> {
                position = rows.position().orElseThrow();
                readings.finished(request.template().name(), position, floor);
                kept.ifPresent(page -> page.add(new Visit.Answer(request, rows)));
            }
            case Reply.Failure(String code, String message) -> {
                if (errorsShown.add(code)) {
                    System.out.printf(
                            "%s of tenant %d got %s: %s%n", request.template().name(), request.viewer(), code, message);
                }
            }
        }
        record.add(new PortalQuery(
                request.template().name(),
                PortalQuery.Sender.of(request),
                request.viewer(),
                node,
                ended - nanos / 1000,
                ended,
                (int) (exchange.nanos() / 1000),
                position,
                Visitors.failure(exchange.reply(), nanos)));
    }
}
