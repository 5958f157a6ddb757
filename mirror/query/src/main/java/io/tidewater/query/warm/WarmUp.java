package io.tidewater.query.warm;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Threads;
import io.tidewater.base.peer.PeerAddress;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.follow.agree.PeerPort;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgwire.server.Backend;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a busy peer's recent queries over and over, until they are about as fast here. That fills the caches, compiles the
 * code and builds the maintained shapes. A node whose peers are quiet or down serves at once, and runs its own queries
 * from before its restart until clients keep it busy.
 */
public final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final int GREETING = 0x81;
    private static final int PEERS_ASKED = 3;

    /** From when the node can answer. */
    private static final Duration LIMIT = Duration.ofSeconds(15);
    /** The same while over a tenth of a busy peer's queries are slow here. Its clients would overload it. */
    private static final Duration LIMIT_WHILE_SLOW = Duration.ofSeconds(30);
    /** Building the tails of a busy mirror takes a while. */
    private static final Duration LIMIT_UNTIL_ABLE = Duration.ofSeconds(60);

    private static final int CORES = Runtime.getRuntime().availableProcessors();
    /** They spend most of their first round waiting for the store and for shapes. */
    private static final int SESSIONS = Math.clamp(2L * CORES, 4, 16);

    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(20);

    /** Repeated queries are answered from caches until the position moves, so a pace counts only if it holds for so long. */
    private static final Duration STEADY = Duration.ofSeconds(2);

    private static final long SLACK_NANOS = Duration.ofMillis(10).toNanos();

    private final NodeContext context;
    private final Environment environment;
    private final Backend backend;
    private final QueryPeers others;
    private final long startNanos;
    private final Thread thread;
    private final Workload own;
    /** After their first round, the sessions leave half of the cores to the compiler. */
    private final Semaphore laterTurns = new Semaphore(Math.max(2, CORES / 2), true);

    private final SavedWorkload saved;
    private final ScheduledExecutorService saver = Threads.scheduler("workload", 1);
    private volatile long deadlineNanos;
    /** About the share of the last few hundred runs that were slow. */
    private volatile double slowShare = 1;

    private volatile boolean isAble;
    private volatile boolean alone;
    private volatile boolean hasBusyPeer;
    private volatile boolean ended;

    /** Offers this node's workload to its peers, and begins with theirs once the node can answer. */
    @SuppressWarnings("FutureReturnValueIgnored") // It runs until the node closes.
    public WarmUp(
            NodeContext context,
            Backend backend,
            Workload own,
            PeerPort port,
            QueryPeers others,
            ThreadFactory threads,
            BooleanSupplier canAnswer) {
        this.context = context;
        this.backend = backend;
        this.others = others;
        environment = context.environment();
        startNanos = environment.nanoTime();
        deadlineNanos = startNanos + LIMIT.toNanos();
        this.own = own;
        saved = new SavedWorkload(context.self().dataDir().resolve("workload.json"));
        saver.scheduleWithFixedDelay(
                () -> saved.save(own.remembered()),
                SAVE_INTERVAL.toSeconds(),
                SAVE_INTERVAL.toSeconds(),
                TimeUnit.SECONDS);
        port.offer(GREETING, (_, out) -> {
            out.write(Json.bytes(own.recent()));
            out.close();
        });
        thread = threads.newThread(() -> {
            try {
                warm(canAnswer, threads);
            } finally {
                ended = true;
            }
        });
        thread.start();
    }

    /** Whether clients are better off with a peer for now. */
    public boolean holdsClientsBack() {
        return !alone && !isOver();
    }

    public boolean rehearsesForBusyPeer() {
        return hasBusyPeer && !isOver();
    }

    public boolean hasBusyPeer() {
        return hasBusyPeer;
    }

    private boolean isOver() {
        long late = environment.nanoTime() - deadlineNanos;
        if (late
                > (isAble && hasBusyPeer && slowShare > 0.1
                        ? LIMIT_WHILE_SLOW.minus(LIMIT).toNanos()
                        : 0)) {
            ended = true;
        }
        return ended;
    }

    /** Returns once no query of the warm-up runs, so that the engine can be closed. */
    @Override
    public void close() {
        saver.shutdownNow();
        ended = true;
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void warm(BooleanSupplier canAnswer, ThreadFactory threads) {
        List<Sample> ofPeer = peersSamples();
        alone = ofPeer.size() < Workload.MIN_SAMPLES;
        hasBusyPeer = !alone;
        List<Sample> samples = alone ? saved.load() : ofPeer;
        if (samples.isEmpty() || isOver()) {
            return;
        }
        deadlineNanos = startNanos + LIMIT_UNTIL_ABLE.toNanos();
        while (!canAnswer.getAsBoolean() && !isOver()) {
            environment.sleep(Duration.ofMillis(20));
        }
        if (isOver()) {
            return;
        }
        deadlineNanos = environment.nanoTime() + LIMIT.toNanos();
        isAble = true;
        var runs = new LongAdder();
        List<Thread> rehearsing = Lists.partition(samples, Math.ceilDiv(samples.size(), SESSIONS)).stream()
                .map(share -> threads.newThread(() -> rehearse(share, runs)))
                .toList();
        rehearsing.forEach(Thread::start);
        rehearsing.forEach(Uninterruptibles::joinUninterruptibly);
        LOG.info(
                "Warmed up with {} runs of {} queries, in {} ms.",
                runs.sum(),
                alone ? "its earlier" : "a peer's",
                Duration.ofNanos(environment.nanoTime() - startNanos).toMillis());
    }

    private void rehearse(List<Sample> samples, LongAdder runs) {
        Map<Sample.Login, Rehearser> sessions = new HashMap<>();
        try {
            long fastSince = environment.nanoTime();
            for (Semaphore turns = new Semaphore(1);
                    !isOver() && environment.nanoTime() - fastSince < STEADY.toNanos();
                    turns = laterTurns) {
                int slow = 0;
                for (int i = 0; i < samples.size() && !isOver(); i++) {
                    turns.acquireUninterruptibly();
                    try {
                        slow += isSlow(samples.get(i), sessions) ? 1 : 0;
                    } finally {
                        turns.release();
                    }
                    runs.increment();
                }
                if (alone && !own.recent().isEmpty()) {
                    return;
                } else if (slow > samples.size() / 100) {
                    fastSince = environment.nanoTime();
                }
            }
        } finally {
            sessions.values().forEach(Rehearser::close);
        }
    }

    private boolean isSlow(Sample sample, Map<Sample.Login, Rehearser> sessions) {
        long before = environment.nanoTime();
        try {
            sessions.computeIfAbsent(sample.login(), login -> new Rehearser(backend, login, this::isOver))
                    .run(sample);
        } catch (PgException e) {
            LOG.debug("A peer's query fails here", e);
        }
        boolean isSlow = environment.nanoTime() - before > 2 * sample.nanos() + SLACK_NANOS;
        notePace(isSlow);
        return isSlow;
    }

    private synchronized void notePace(boolean isSlow) {
        slowShare = slowShare + ((isSlow ? 1 : 0) - slowShare) / 256;
    }

    private List<Sample> peersSamples() {
        List<String> serving = others.serving().stream().map(QueryPeer::name).toList();
        List<PeerAddress> peers = others.known().stream()
                .sorted(Comparator.comparing(peer -> !serving.contains(peer.name())))
                .limit(PEERS_ASKED)
                .toList();
        if (peers.isEmpty()) {
            return List.of();
        }
        SSLContext tls = ClusterTls.forClient(context.config()).context();
        return environment.inParallel(peers, peer -> ask(peer, tls)).stream()
                .max(Comparator.comparingInt(List::size))
                .orElseThrow();
    }

    private static List<Sample> ask(PeerAddress peer, SSLContext tls) {
        try (Socket socket = PeerPort.connect(peer, tls)) {
            socket.getOutputStream().write(GREETING);
            return List.of(Json.MAPPER.readValue(socket.getInputStream(), Sample[].class));
        } catch (IOException e) {
            LOG.debug("{} gives no queries to warm up with", peer.name(), e);
            return List.of();
        }
    }
}
