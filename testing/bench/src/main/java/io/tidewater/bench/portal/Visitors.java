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
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;

/** Tenants who open pages, and analysts who send single queries, at random times and whether or not the server keeps up. */
public final class Visitors {
    /** A query that takes longer, or fails, counts as taking this long. */
    public static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final int PANELS = 9;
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

    private final Audience audience;
    private final Random random;
    private final Mix panels;
    private final Mix analyses;

    /** The seed also decides which templates are popular. */
    public Visitors(List<Template> templates, Audience audience, long seed) {
        this.audience = audience;
        random = new Random(seed);
        List<Template> ranked = new ArrayList<>(templates);
        Collections.shuffle(ranked, random);
        panels = new Mix(
                ranked.stream().filter(template -> !template.ofAnalyst()).toList(), NOVEL_PANELS);
        analyses = new Mix(ranked.stream().filter(Template::ofAnalyst).toList(), NOVEL_ANALYSES);
    }

    /** @param rate the tenants' queries each second */
    public Visit visit(Pools server, int rate, Duration length) {
        double arrivals = (double) rate / PANELS + audience.analysesPerSecond;
        double seconds = length.toMillis() / 1e3;
        double at = random.nextExponential() / arrivals;
        Queue<Visit.Sample> samples = new ConcurrentLinkedQueue<>();
        Queue<Visit.Answer> answers = new ConcurrentLinkedQueue<>();
        var open = new AtomicInteger();
        long start = System.nanoTime();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (;
                    at < seconds && open.get() < COLLAPSE_SECONDS * (rate + audience.analysesPerSecond);
                    at += random.nextExponential() / arrivals) {
                long due = start + (long) (at * 1e9);
                boolean keeps = Math.abs(at - seconds / 2) < KEPT_SECONDS / 2;
                int tenant = audience.viewer.applyAsInt(random);
                Set<Template> page = random.nextDouble() < audience.analysesPerSecond / arrivals
                        ? analyses.draw(1, random)
                        : panels.draw(PANELS, random);
                while (System.nanoTime() < due) {
                    LockSupport.parkNanos(due - System.nanoTime());
                }
                Instant now = Instant.now();
                for (Template template : page) {
                    var choices = new SplittableRandom(random.nextLong());
                    open.incrementAndGet();
                    threads.execute(() -> {
                        var request = new Request(template, template.fill(tenant, now, choices), tenant, tenant);
                        Pool.Exchange exchange = server.of(template).ask(request, due, keeps);
                        long wait = System.nanoTime() - due;
                        open.decrementAndGet();
                        samples.add(new Visit.Sample(
                                template, tenant, wait, exchange.nanos(), failure(exchange.reply(), wait)));
                        if (keeps && exchange.reply() instanceof Reply.Rows rows) {
                            answers.add(new Visit.Answer(request, rows));
                        }
                    });
                }
            }
        }
        return new Visit(List.copyOf(samples), List.copyOf(answers), at < seconds);
    }

    private static Optional<String> failure(Reply reply, long waitNanos) {
        if (waitNanos > TIMEOUT.toNanos()) {
            return Optional.of(Reply.Failure.TIMEOUT);
        }
        return reply instanceof Reply.Failure failure ? Optional.of(failure.code()) : Optional.empty();
    }
}
