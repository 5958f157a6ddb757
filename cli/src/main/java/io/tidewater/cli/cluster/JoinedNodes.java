package io.tidewater.cli.cluster;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.tidewater.base.AdminClient;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterStatus.NodeStatus;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.S3Location;
import io.tidewater.objects.S3ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes that have joined with no line in the file. Each keeps an entry in the store, and renews it while it runs. The list is
 * only a hint of whom to call, so it may lag.
 *
 * <p>A copy of the bucket has the original's entries. So an entry counts only if its node reaches the store as this one does and
 * its time is recent, or else if it has been seen to be renewed here, which also makes up for a wrong clock.
 */
public final class JoinedNodes {
    public static final Duration RENEWAL = Duration.ofSeconds(10);

    /** For a process's first request to the store. */
    public static final Duration COLD_PATIENCE = Duration.ofSeconds(8);

    static final Duration LIFE = Duration.ofSeconds(45);
    static final Duration LOOK_PERIOD = Duration.ofSeconds(3);

    private static final Logger LOG = LoggerFactory.getLogger(JoinedNodes.class);
    private static final String PREFIX = "pins/nodes/";
    private static final Pattern KEY = Pattern.compile(PREFIX + "(\\d{15})-(.+)");
    private static final int MOST_ENTRIES = 10_000;

    /** An entry of this age is deleted by the next node that joins. */
    private static final Duration ABANDONED = Duration.ofHours(1);

    @JsonIgnoreProperties(ignoreUnknown = true)
    record Entry(Role role, String host, int port, String folder, List<String> store) {}

    private record Name(String key, long millis, String node) {}

    /**
     * @param lookedAt entries do not age while the store is away, since no node can renew its own
     * @param renewedAt when a new entry was last seen to follow another
     */
    private record Seen(Name name, Entry entry, Instant lookedAt, Optional<Instant> renewedAt) {}

    private final Environment environment;
    private final ObjectStore store;
    private final List<String> ways;
    private volatile Map<String, Seen> seen = Map.of();
    private CompletableFuture<Void> look = CompletableFuture.completedFuture(null);
    private long dueNanos;
    private Optional<String> ownKey = Optional.empty();
    private boolean hasLeft;

    public JoinedNodes(Environment environment, ObjectStore store, ClusterConfig config) {
        this.environment = environment;
        this.store = store;
        ways = S3Location.digestsOfAddresses(config);
        dueNanos = environment.nanoTime();
    }

    /** For a command. Asking a listed node spares it the second that a client of the store takes to start. */
    public static List<NodeSpec> read(ClusterConfig config) {
        List<NodeSpec> listed = Stream.of(Role.QUERY, Role.APPLY)
                .flatMap(role -> config.nodes(role).stream())
                .toList();
        return new AdminClient(config).askJoined(listed).orElseGet(() -> {
            try (S3ObjectStore store = S3ObjectStore.open(config)) {
                return new JoinedNodes(Environment.SYSTEM, store, config).awaitJoined(COLD_PATIENCE);
            }
        });
    }

    /** For commands that call query nodes or print their addresses: those that answer come first, the joined ones among them. */
    public static ClusterConfig withLiveQueryNodes(ClusterConfig config) {
        List<NodeSpec> all = config.withOthers(read(config)).nodes(Role.QUERY);
        if (all.equals(config.nodes(Role.QUERY)) && all.size() < 2) {
            return config;
        }
        List<NodeStatus> answers = new AdminClient(config).ask(all);
        return config.withNodes(IntStream.range(0, all.size())
                        .filter(at -> answers.get(at).up())
                        .mapToObj(all::get)
                        .toList())
                .withOthers(config.nodes());
    }

    /** By name, as of the last look. It answers at once, and begins another look if one is due. */
    public List<NodeSpec> joined() {
        var _ = lookIfDue();
        return seen.values().stream()
                .filter(this::counts)
                .map(it -> new NodeSpec(
                        it.name.node, it.entry.role, it.entry.host, it.entry.port, Path.of(it.entry.folder)))
                .toList();
    }

    /** The same, after waiting so long at most for that look. */
    public List<NodeSpec> awaitJoined(Duration patience) {
        var _ = environment.await(lookIfDue(), patience);
        return joined();
    }

    /** Writes the node's entry, and deletes its last. For one thread, every {@link #RENEWAL}. */
    public void renew(NodeSpec node) {
        long now = environment.now().toEpochMilli();
        String key = "%s%015d-%s".formatted(PREFIX, now, node.name());
        var entry =
                new Entry(node.role(), node.host(), node.port(), node.dataDir().toString(), ways);
        var _ = store.create(key, Json.bytes(entry)).definite();
        boolean isFirst;
        Optional<String> obsolete;
        synchronized (this) {
            isFirst = ownKey.isEmpty();
            obsolete = hasLeft ? Optional.of(key) : ownKey.filter(last -> !last.equals(key));
            ownKey = Optional.of(key);
        }
        obsolete.ifPresent(store::delete);
        if (isFirst) {
            list().stream()
                    .filter(it -> it.millis < now - (it.node.equals(node.name()) ? 0 : ABANDONED.toMillis()))
                    .forEach(it -> store.delete(it.key));
        }
    }

    /** Deletes this node's entry. */
    public void leave() {
        Optional<String> last;
        synchronized (this) {
            hasLeft = true;
            last = ownKey;
        }
        last.ifPresent(store::delete);
    }

    private boolean counts(Seen node) {
        long age = node.lookedAt.toEpochMilli() - node.name.millis;
        return (!Collections.disjoint(ways, node.entry.store) && Math.abs(age) < LIFE.toMillis())
                || node.renewedAt
                        .filter(at -> Duration.between(at, node.lookedAt).compareTo(LIFE) < 0)
                        .isPresent();
    }

    private synchronized CompletableFuture<Void> lookIfDue() {
        if (look.isDone() && environment.nanoTime() - dueNanos >= 0) {
            dueNanos = environment.nanoTime() + LOOK_PERIOD.toNanos();
            look = CompletableFuture.runAsync(this::look, environment.io());
        }
        return look;
    }

    private void look() {
        try {
            Map<String, Name> newest = new HashMap<>();
            list().forEach(name -> newest.put(name.node, name));
            Map<String, Seen> now = new TreeMap<>();
            environment
                    .inParallel(List.copyOf(newest.values()), this::see)
                    .forEach(found -> found.ifPresent(it -> now.put(it.name.node, it)));
            seen = now;
        } catch (RuntimeException e) {
            LOG.debug("Cannot list the nodes that have joined", e);
        }
    }

    private Optional<Seen> see(Name name) {
        Optional<Seen> before = Optional.ofNullable(seen.get(name.node));
        if (before.filter(it -> it.name.equals(name)).isPresent()) {
            return before.map(it -> new Seen(name, it.entry, environment.now(), it.renewedAt));
        }
        Optional<byte[]> bytes = store.get(name.key);
        if (bytes.isEmpty()) {
            // It has been renewed since the listing, or its node has left.
            return list().stream()
                    .filter(it -> it.node.equals(name.node) && it.millis > name.millis)
                    .reduce((_, later) -> later)
                    .flatMap(this::see);
        }
        return Optional.of(new Seen(
                name, Json.parse(bytes.get(), Entry.class), environment.now(), before.map(_ -> environment.now())));
    }

    /** Oldest first. */
    private List<Name> list() {
        return store.list(PREFIX, "", MOST_ENTRIES).stream()
                .map(ObjectInfo::key)
                .map(KEY::matcher)
                .filter(Matcher::matches)
                .map(key -> new Name(key.group(), Long.parseLong(key.group(1)), key.group(2)))
                .toList();
    }
}
