package io.tidewater.follow.call;

import static com.google.common.base.Preconditions.checkState;

import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.Threads;
import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.CallKind.Traffic;
import io.tidewater.base.peer.IncomingCall;
import io.tidewater.base.peer.PeerAddress;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import io.tidewater.follow.agree.PeerPort;
import io.tidewater.follow.agree.PeerTls;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node connected to each query node that its file lists, that has joined, that calls it, or that a peer names. A node of a release
 * that takes no such calls hangs up, and so counts as absent.
 */
public final class LinkedPeers implements QueryPeers, AutoCloseable {
    /** The first byte of a connection. It changes with the form of frames. */
    static final int GREETING = 0xa0;

    private static final Logger LOG = LoggerFactory.getLogger(LinkedPeers.class);
    private static final Duration WATCH_PERIOD = Duration.ofMillis(250);

    /** A node that starts calls its peers, which then do not wait for this. */
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(2);

    /** A node that the file does not list is forgotten after so many attempts in a row. */
    private static final int ATTEMPTS_IF_UNLISTED = 30;

    /** An answer to a probe may take so many round trips to the nearest peer, within the bounds below. */
    private static final int PATIENCE_IN_ROUND_TRIPS = 6;

    private static final long LEAST_PATIENCE_NANOS = Duration.ofMillis(40).toNanos();
    private static final long MOST_PATIENCE_NANOS = Duration.ofMillis(100).toNanos();

    private final PeerAddress self;
    private final PeerTls tls;
    private final Supplier<List<NodeSpec>> joined;
    private final Environment environment;
    private final Map<String, Dialler> diallers = new ConcurrentSkipListMap<>();
    private final Map<Integer, AnsweringEnd.Offer> offers = new ConcurrentHashMap<>();
    private final Map<Caller, AnsweringEnd> callers = new ConcurrentHashMap<>();
    private final ScheduledExecutorService watch = Threads.scheduler("watch-peers", 1);
    private volatile List<QueryPeer> connected = List.of();
    private volatile Supplier<Standing> standing = () -> Standing.ABSENT;
    private volatile long patienceNanos = MOST_PATIENCE_NANOS;
    private volatile boolean closed;

    private record Caller(PeerAddress address, Traffic traffic) {}

    @SuppressWarnings("FutureReturnValueIgnored") // It runs until the node closes.
    public LinkedPeers(NodeContext context, PeerPort port) {
        self = PeerAddress.of(context.self());
        tls = port.tls();
        joined = context.joined();
        environment = context.environment();
        port.offer(GREETING, (in, out) -> answer(new DataInputStream(in), new DataOutputStream(out)));
        context.config().nodes(Role.QUERY).forEach(node -> learnOf(PeerAddress.of(node), true));
        watch.scheduleWithFixedDelay(this::watch, 0, WATCH_PERIOD.toMillis(), TimeUnit.MILLISECONDS);
        context.metrics()
                .watch(
                        "peers_serving",
                        "Other query nodes that take work.",
                        () -> serving().size());
    }

    /** @param own is asked at each probe, so it must answer at once. Until this call the node is {@link Standing#ABSENT}. */
    public void announce(Supplier<Standing> own) {
        standing = own;
    }

    @Override
    public List<QueryPeer> connected() {
        return connected;
    }

    @Override
    public List<PeerAddress> known() {
        return diallers.values().stream()
                .filter(dialler -> dialler.peer != null || !(dialler.readsOtherBucket || dialler.hasLeft))
                .map(dialler -> dialler.address)
                .toList();
    }

    @Override
    public void offer(CallKind kind, Executor threads, Function<IncomingCall, byte[]> handler) {
        checkState(
                offers.putIfAbsent(kind.code(), new AnsweringEnd.Offer(threads, handler)) == null,
                "Two kinds of call have the code %s",
                kind.code());
    }

    /** The peers' connections to this node end with its port. */
    @Override
    public void close() {
        closed = true;
        watch.shutdownNow();
        diallers.values().forEach(Dialler::wake);
        linked().forEach(LinkedPeer::hangUp);
    }

    private List<LinkedPeer> linked() {
        return diallers.values().stream()
                .map(dialler -> dialler.peer)
                .filter(Objects::nonNull)
                .toList();
    }

    private synchronized void listConnected() {
        connected = List.copyOf(linked());
    }

    private void watch() {
        Set<String> present = new HashSet<>();
        for (NodeSpec node : joined.get()) {
            if (node.role() == Role.QUERY) {
                learnOf(PeerAddress.of(node), false);
                present.add(node.name());
            }
        }
        diallers.forEach((name, dialler) -> dialler.noteEntry(present.contains(name)));
        List<LinkedPeer> peers = linked();
        peers.forEach(LinkedPeer::hangUpIfLongSilent);
        long nearest = peers.stream()
                .mapToLong(peer -> peer.roundTrip().toNanos())
                .min()
                .orElse(0);
        patienceNanos = Math.clamp(PATIENCE_IN_ROUND_TRIPS * nearest, LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS);
    }

    private void learnOf(PeerAddress node, boolean listed) {
        var dialler = new Dialler(node, listed);
        if (!node.name().equals(self.name()) && diallers.putIfAbsent(node.name(), dialler) == null) {
            Thread.ofPlatform().name("read-from-" + node.name()).daemon().start(dialler::stayConnected);
        }
    }

    private Introduction introduction(Traffic traffic) {
        List<PeerAddress> others =
                callers.keySet().stream().map(Caller::address).distinct().toList();
        return new Introduction(self, traffic, standing.get(), others);
    }

    private void meet(Introduction peer) {
        learnOf(peer.self(), false);
        peer.others().forEach(other -> learnOf(other, false));
    }

    private void answer(DataInputStream in, DataOutputStream out) throws IOException {
        Introduction peer = Introduction.read(in);
        meet(peer);
        Dialler back = diallers.get(peer.self().name());
        if (back != null) {
            back.address = peer.self();
            back.wake();
        }
        var caller = new Caller(peer.self(), peer.traffic());
        var writer = new FrameWriter(out, peer.self().name());
        var end = new AnsweringEnd(in, writer);
        AnsweringEnd earlier = callers.put(caller, end);
        if (earlier != null) {
            Thread.startVirtualThread(earlier::hangUp);
        }
        try (writer) {
            // Of two that arrive at once, at least one learns of the other.
            introduction(peer.traffic()).write(out);
            end.answer(offers, () -> standing.get());
        } finally {
            callers.remove(caller, end);
        }
    }

    /** Connects to one node, again and again. */
    private final class Dialler {
        private final boolean listed;
        private volatile PeerAddress address;
        private volatile boolean readsOtherBucket;
        private volatile boolean hasLeft;
        private boolean hadEntry;
        private volatile @Nullable LinkedPeer peer;
        private volatile CompletableFuture<Void> woken = new CompletableFuture<>();

        Dialler(PeerAddress address, boolean listed) {
            this.address = address;
            this.listed = listed;
        }

        /** Whether it is among the nodes that have joined. */
        void noteEntry(boolean hasEntry) {
            hadEntry |= hasEntry;
            hasLeft = hadEntry && !hasEntry && !listed;
        }

        void wake() {
            woken.complete(null);
        }

        void stayConnected() {
            for (int failures = 0; !closed && (listed || failures < ATTEMPTS_IF_UNLISTED); ) {
                woken = new CompletableFuture<>();
                try (var brief = new CallingEnd(address, tls, introduction(Traffic.BRIEF));
                        var bulk = new CallingEnd(address, tls, introduction(Traffic.BULK))) {
                    failures = 0;
                    readsOtherBucket = false;
                    meet(brief.peer());
                    use(new LinkedPeer(brief, bulk, environment, () -> patienceNanos));
                } catch (IOException e) {
                    LOG.debug("Cannot connect to {}", address, e);
                    failures++;
                    readsOtherBucket |= e instanceof PeerTls.OtherBucket;
                    environment.await(woken, RETRY_PAUSE);
                }
            }
            diallers.remove(address.name(), this);
        }

        private void use(LinkedPeer made) {
            peer = made;
            listConnected();
            if (!closed) {
                made.readReplies();
            }
            peer = null;
            listConnected();
        }
    }
}
