package io.tidewater.bench.portal;

import io.tidewater.bench.Zipf;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;

/** Tenants who open pages, and analysts who send single queries, at random times and whether or not the server keeps up. */
public final class Visitors {
    /** A query that takes longer, or fails, counts as taking this long. */
    public static final Duration TIMEOUT = Duration.ofSeconds(10);

    static final int PANELS = 9;
    private static final double NOVEL_PANELS = 0.02;
    private static final double NOVEL_ANALYSES = 0.07;
    private static final double VIEWERS_BY_SIZE = 0.05;

    /** A server that is so many seconds of queries behind is offered no more. */
    private static final int COLLAPSE_SECONDS = 5;

    /** The answers of this long a time in the middle of a visit are kept. */
    private static final double KEPT_SECONDS = 1;

    /** @param viewer draws a page's tenant */
    public record Audience(ToIntFunction<RandomGenerator> viewer, double analysesPerSecond) {
        public static Audience everyone(int tenants) {
            var sizes = new Zipf(tenants, 1.1);
            return new Audience(
                    random -> 1
                            + (random.nextDouble() < VIEWERS_BY_SIZE
                                    ? sizes.rank(random.nextLong())
                                    : random.nextInt(tenants)),
                    5);
        }

        public static Audience tenants(int first, int last) {
            return new Audience(random -> random.nextInt(first, last + 1), 0);
        }
    }

    /**
     * @param seconds into the visit
     * @param due by {@link System#nanoTime}
     */
    record Page(int tenant, boolean ofAnalyst, double seconds, long due) {}

    /** What is visited. */
    interface Site {
        /** The tenants' queries each second, so far into the visit. */
        double rate(double seconds);

        boolean isOpen(double seconds, int unanswered);

        Instant now();

        /** Returns what asks the page's queries, each on a thread of its own. */
        Consumer<Request> open(Page page);
    }

    private final Audience audience;
    private final Random random;
    private final Mix panels;
    private final Mix analyses;

    /** @param ranksSeed decides which templates are popular */
    public Visitors(List<Template> templates, Audience audience, long ranksSeed, long visitsSeed) {
        this.audience = audience;
        random = new Random(visitsSeed);
        List<Template> ranked = new ArrayList<>(templates);
        Collections.shuffle(ranked, new Random(ranksSeed));
        panels = new Mix(
                ranked.stream().filter(template -> !template.ofAnalyst()).toList(), NOVEL_PANELS);
        analyses = new Mix(ranked.stream().filter(Template::ofAnalyst).toList(), NOVEL_ANALYSES);
    }

    /** @param rate the tenants' queries each second */
    public Visit visit(Pools server, int rate, Duration length) {
        double end = length.toMillis() / 1e3;
        Queue<Visit.Sample> samples = new ConcurrentLinkedQueue<>();
        Queue<Visit.Answer> answers = new ConcurrentLinkedQueue<>();
        var answered = new AtomicInteger();
        var answeredInTime = new AtomicInteger();
        double ended = visit(new Site() {
            @Override
            public double rate(double seconds) {
                return rate;
            }

            @Override
            public boolean isOpen(double seconds, int unanswered) {
                answeredInTime.set(answered.get());
                return seconds < end && unanswered < COLLAPSE_SECONDS * (rate + audience.analysesPerSecond);
            }

            @Override
            public Instant now() {
                return Instant.now();
            }

            @Override
            public Consumer<Request> open(Page page) {
                boolean keeps = Math.abs(page.seconds - end / 2) < KEPT_SECONDS / 2;
                return request -> {
                    Pool.Exchange exchange = server.of(request.template()).ask(request, page.due, keeps);
                    long wait = System.nanoTime() - page.due;
                    samples.add(new Visit.Sample(
                            request.template(), page.tenant, wait, exchange.nanos(), failure(exchange.reply(), wait)));
                    if (exchange.reply() instanceof Reply.Rows rows) {
                        answered.incrementAndGet();
                        if (keeps) {
                            answers.add(new Visit.Answer(request, rows));
                        }
                    }
                };
            }
        });
        return new Visit(
                List.copyOf(samples), List.copyOf(answers), Math.round(answeredInTime.get() / ended), ended < end);
    }

    /** Returns, once all queries have ended, after how many seconds the site closed. */
    double visit(Site site) {
        var open = new AtomicInteger();
        long start = System.nanoTime();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (double at = 0; ; ) {
                double arrivals = site.rate(at) / PANELS + audience.analysesPerSecond;
                at += random.nextExponential() / arrivals;
                if (!site.isOpen(at, open.get())) {
                    return at;
                }
                var page = new Page(
                        audience.viewer.applyAsInt(random),
                        random.nextDouble() < audience.analysesPerSecond / arrivals,
                        at,
                        start + (long) (at * 1e9));
                Set<Template> templates = page.ofAnalyst ? analyses.draw(1, random) : panels.draw(PANELS, random);
                while (System.nanoTime() < page.due) {
                    LockSupport.parkNanos(page.due - System.nanoTime());
                }
                Instant now = site.now();
                Consumer<Request> asker = site.open(page);
                for (Template template : templates) {
                    var choices = new SplittableRandom(random.nextLong());
                    open.incrementAndGet();
                    threads.execute(() -> {
                        asker.accept(new Request(
                                template, template.fill(page.tenant, now, choices), page.tenant, page.tenant));
                        open.decrementAndGet();
                    });
                }
            }
        }
    }

    static Optional<String> failure(Reply reply, long waitNanos) {
        if (waitNanos > TIMEOUT.toNanos()) {
            return Optional.of(Reply.Failure.TIMEOUT);
        }
        return reply instanceof Reply.Failure failure ? Optional.of(failure.code()) : Optional.empty();
    }
}
