package io.tidewater.cluster.portal;

import static com.google.common.base.Preconditions.checkState;

import io.tidewater.base.Environment;
import io.tidewater.bench.portal.Pool;
import io.tidewater.bench.portal.Pools;
import io.tidewater.bench.portal.Reply;
import io.tidewater.bench.portal.Request;
import io.tidewater.bench.portal.Template;
import io.tidewater.bench.portal.Visit;
import io.tidewater.bench.portal.Visitors;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Sends visitors to one server, and measures it meanwhile. */
final class Meter implements AutoCloseable {
    private static final int ANALYSTS = 32;
    private static final int LARGEST = 100;
    private static final Duration BETWEEN_PROBES = Duration.ofMillis(200);

    private record Reading(long nanos, long transactions, double serverSeconds, double otherSeconds) {}

    private final Primary primary;
    private final Server server;
    private final Visitors visitors;
    private final Consumer<Visit> witness;
    private final Pools pools;
    private final Pool probe;

    /** @param witness sees each measured visit */
    Meter(Primary primary, Server server, Address address, int connections, Visitors visitors, Consumer<Visit> witness)
            throws SQLException {
        this.primary = primary;
        this.server = server;
        this.visitors = visitors;
        this.witness = witness;
        pools = address.connect(connections, ANALYSTS, Visitors.TIMEOUT);
        probe = new Pool(address.owner(), 1, Visitors.TIMEOUT);
    }

    /** It begins again if the server collapses. */
    void warmUp(int rate, Duration length) {
        long end = System.nanoTime() + length.toNanos();
        for (Duration left = length; left.toSeconds() > 0; left = Duration.ofNanos(end - System.nanoTime())) {
            var _ = visitors.visit(pools, rate, left);
        }
    }

    Step step(String name, int rate, Duration length) {
        Reading before = read();
        CompletableFuture<Double> lag = CompletableFuture.supplyAsync(() -> worstLag(length), Environment.SYSTEM.io());
        Visit visit = visitors.visit(pools, rate, length);
        Reading after = read();
        witness.accept(visit);
        double seconds = (after.nanos - before.nanos) / 1e9;
        double cpu = after.serverSeconds - before.serverSeconds;
        Predicate<Visit.Sample> ofTenant = sample -> !sample.template().ofAnalyst();
        return new Step(
                name,
                rate,
                visit.collapsed(),
                visit.answeredPerSecond(),
                visit.failures(),
                rounded(1000 * cpu / (double) Math.max(1, visit.answered())),
                rounded(cpu / seconds),
                rounded((after.otherSeconds - before.otherSeconds) / seconds),
                Math.round((double) (after.transactions - before.transactions) / seconds),
                rounded(lag.join()),
                Cores.megabytesUsedBy(server.process()),
                visit.waits(ofTenant),
                visit.waits(ofTenant.and(sample -> sample.failure().isEmpty())),
                visit.waits(ofTenant.and(sample -> sample.tenant() <= LARGEST)),
                visit.waits(ofTenant.and(sample -> sample.template().isNovel())),
                visit.waits(ofTenant.negate()),
                visit.costliest(8));
    }

    void awaitCaughtUp() {
        Duration patience = Duration.ofMinutes(10);
        checkState(lag(patience) < (double) patience.toSeconds(), "The server does not catch up.");
    }

    private double worstLag(Duration length) {
        long start = System.nanoTime();
        double worst = 0;
        while (System.nanoTime() - start < length.toNanos()) {
            worst = Math.max(worst, lag(length));
            Environment.SYSTEM.sleep(BETWEEN_PROBES);
        }
        return worst;
    }

    /** The seconds until the server shows a commit that is made now, or until patience ends. */
    private double lag(Duration patience) {
        String sql = primary.mark();
        var request = new Request(new Template("mark", true, false, sql), sql, 0, 0);
        long start = System.nanoTime();
        while (!(probe.ask(request) instanceof Reply.Rows found && !found.rows().isEmpty())
                && System.nanoTime() - start < patience.toNanos()) {
            Environment.SYSTEM.sleep(Duration.ofMillis(50));
        }
        return (System.nanoTime() - start) / 1e9;
    }

    private Reading read() {
        return new Reading(
                System.nanoTime(),
                primary.transactions(),
                Cores.secondsUsedBy(server.process()),
                server.supporters().stream().mapToDouble(Cores::secondsUsedBy).sum());
    }

    private static double rounded(double value) {
        return Math.round(value * 100) / 100.0;
    }

    @Override
    public void close() {
        pools.close();
        probe.close();
    }
}
