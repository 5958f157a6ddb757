package io.tidewater.bench.dashboard;

import io.tidewater.bench.Sql;
import io.tidewater.bench.dashboard.Analysts.Answer;
import io.tidewater.bench.dashboard.Analysts.Read;
import io.tidewater.bench.kestrel.Facts;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What one process's readers have seen: every dashboard's wait, a sample of the answers, and the highest position. */
public final class Readings {
    private final Facts facts;
    private final int samples;
    private final Consumer<String> violations;
    private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
    private final Map<Object, Reservoir> reservoirs = new ConcurrentHashMap<>();
    private final Queue<Answer> sampledElsewhere = new ConcurrentLinkedQueue<>();
    private final AtomicLong highestPosition = new AtomicLong();

    /** @param samples how many answers of each kind to keep */
    public Readings(Facts facts, int samples, Consumer<String> violations) {
        this.facts = facts;
        this.samples = samples;
        this.violations = violations;
    }

    /** Asks, checks that the position has not gone back, and returns it. The answer may join its kind's sample. */
    long ask(Connection live, Question question, Object kind) throws SQLException {
        long floor = highestPosition.get();
        List<List<Object>> rows =
                Sql.rows(live, question.sql(), question.parameters(facts).toArray());
        long position = Sql.position(live);
        finished(question, position, floor);
        reservoirs.computeIfAbsent(kind, _ -> new Reservoir()).offer(new Answer(question, position, rows));
        return position;
    }

    /** @param floor the {@link #highestPosition} before the read began */
    public void finished(Object read, long position, long floor) {
        if (position < floor) {
            violation("%s read position %d after a read of %d had finished.".formatted(read, position, floor));
        }
        reached(position);
    }

    /** A read of this position has finished. */
    public void reached(long position) {
        if (position > highestPosition.get()) {
            highestPosition.accumulateAndGet(position, Math::max);
        }
    }

    public long highestPosition() {
        return highestPosition.get();
    }

    public void record(Read read) {
        reads.add(read);
    }

    public void keep(Answer answer) {
        sampledElsewhere.add(answer);
    }

    public void violation(String what) {
        violations.accept(what);
    }

    public List<Read> reads() {
        return List.copyOf(reads);
    }

    /** Returns the reads so far, and forgets them. */
    public List<Read> takeReads() {
        List<Read> taken = new ArrayList<>();
        for (Read read = reads.poll(); read != null; read = reads.poll()) {
            taken.add(read);
        }
        return taken;
    }

    public List<Answer> sampledAnswers() {
        return Stream.concat(
                        reservoirs.values().stream().flatMap(reservoir -> reservoir.kept().stream()),
                        sampledElsewhere.stream())
                .toList();
    }

    /** An even sample of all that it is offered. */
    private final class Reservoir {
        private final List<Answer> kept = new ArrayList<>();
        private int offered;

        synchronized void offer(Answer answer) {
            int place = ThreadLocalRandom.current().nextInt(++offered);
            if (kept.size() < samples) {
                kept.add(answer);
            } else if (place < samples) {
                kept.set(place, answer);
            }
        }

        synchronized List<Answer> kept() {
            return List.copyOf(kept);
        }
    }
}
