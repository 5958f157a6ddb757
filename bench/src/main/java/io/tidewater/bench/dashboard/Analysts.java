package io.tidewater.bench.dashboard;

import io.tidewater.bench.Cluster;
import io.tidewater.bench.Sql;
import io.tidewater.bench.Threads;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.kestrel.Population;
import io.tidewater.bench.kestrel.Workload;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each analyst has one connection and refreshes five panels every five seconds, one each second, whether or not answers keep up. */
public final class Analysts {
    /** Answers kept for the model to check, for each panel. */
    private static final int SAMPLES_PER_PANEL = 120;

    private static final int ATTEMPTS = 4;

    /** A query that no node answered has no position. */
    public record Read(int panel, long due, long ended, OptionalLong position) {}

    public record Answer(Question question, long position, List<List<Object>> rows) {}

    private final Cluster cluster;
    private final Workload workload;
    private final Facts facts;
    private final Population population;
    private final Consumer<String> violations;
    private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
    private final List<Reservoir> samples =
            Stream.generate(Reservoir::new).limit(Question.PANELS).toList();
    private final AtomicLong highestPosition = new AtomicLong();
    private final Set<String> errorsShown = ConcurrentHashMap.newKeySet();
    private final List<Threads> threads = new ArrayList<>();
    private int count;
    private volatile boolean stopped;

    public Analysts(
            Cluster cluster,
            Workload workload,
            Facts facts,
            Population population,
            long start,
            Consumer<String> violations) {
        this.cluster = cluster;
        this.workload = workload;
        this.facts = facts;
        this.population = population;
        this.violations = violations;
        growTo(workload.analysts(), start);
    }

    /** The new analysts connect now, and refresh from {@code start}. */
    public void growTo(int total, long start) {
        int first = count;
        count = total;
        threads.add(Threads.start("analyst", total - first, index -> new Analyst(first + index).refreshFrom(start)));
    }

    public List<Read> reads() {
        return List.copyOf(reads);
    }

    public List<Answer> sampledAnswers() {
        return samples.stream().flatMap(sample -> sample.kept.stream()).toList();
    }

    public long highestPosition() {
        return highestPosition.get();
    }

    public void stop() {
        stopped = true;
        threads.forEach(Threads::join);
    }

    private final class Analyst {
        private final int index;
        private final RandomGenerator random;
        private int preferredNode;
        private @Nullable Connection live;

        Analyst(int index) {
            this.index = index;
            random = new SplittableRandom(workload.seed() - index - 1).split();
            preferredNode = index;
        }

        void refreshFrom(long start) throws SQLException {
            connection();
            long due = start + random.nextLong(Micros.SECOND);
            for (int turn = random.nextInt(Question.PANELS); !stopped; turn++, due += Micros.SECOND) {
                Micros.sleepUntil(due);
                int panel = turn % Question.PANELS + 1;
                Optional<Answer> answer = ask(Question.draw(panel, due, population, random));
                reads.add(new Read(
                        panel,
                        due,
                        Micros.now(),
                        answer.stream().mapToLong(Answer::position).findFirst()));
                answer.ifPresent(given -> samples.get(panel - 1).offer(given, random));
            }
            Sql.abandon(live);
        }

        private Optional<Answer> ask(Question question) {
            for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
                long floor = highestPosition.get();
                try {
                    List<List<Object>> rows = Sql.rows(
                            connection(),
                            question.sql(),
                            question.parameters(facts).toArray());
                    long position = Sql.position(connection());
                    if (position < floor) {
                        violations.accept("Analyst %d read position %d after a read of %d had finished."
                                .formatted(index, position, floor));
                    }
                    highestPosition.accumulateAndGet(position, Math::max);
                    return Optional.of(new Answer(question, position, rows));
                } catch (SQLException e) {
                    if (errorsShown.add(String.valueOf(e.getSQLState()))) {
                        System.out.println("An analyst got " + e.getSQLState() + ": " + e.getMessage());
                    }
                    Sql.abandon(live);
                    live = null;
                    preferredNode++;
                }
            }
            return Optional.empty();
        }

        private Connection connection() throws SQLException {
            if (live == null) {
                live = cluster.mirror(
                        "live", preferredNode, Sql.impatient(workload.patience().multipliedBy(2)));
            }
            return live;
        }
    }

    /** An even sample of all that it is offered. */
    private static final class Reservoir {
        final List<Answer> kept = new ArrayList<>();
        private int offered;

        synchronized void offer(Answer answer, RandomGenerator random) {
            int place = random.nextInt(++offered);
            if (kept.size() < SAMPLES_PER_PANEL) {
                kept.add(answer);
            } else if (place < SAMPLES_PER_PANEL) {
                kept.set(place, answer);
            }
        }
    }
}
