package io.tidewater.store.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.consensus.Group;
import io.tidewater.consensus.GroupClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The namespace as any node sees it. A call that fails may still take effect. */
public final class NamespaceClient implements AutoCloseable {
    /** Long enough to sit out an election. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final GroupClient group;
    private final SharedLookups lookups = new SharedLookups(
            keys -> ask(new Query.Lookup(keys), Query.Found.class).objects(), this::recall);

    public NamespaceClient(ClusterConfig config) {
        group = new GroupClient(new Group(config, voters(config)));
    }

    /** The nodes that the setting names, or else the first five, three or one. */
    public static List<NodeSpec> voters(ClusterConfig config) {
        List<String> named = config.get(Settings.STORE_VOTERS);
        if (!named.isEmpty()) {
            return named.stream().map(config::node).toList();
        }
        List<NodeSpec> nodes = config.nodes(Role.STORE);
        return nodes.subList(0, Math.min(5, nodes.size() - (nodes.size() + 1) % 2));
    }

    public Outcome submit(Command command) throws IOException {
        return Codec.decode(group.command(Codec.encode(command), TIMEOUT), Outcome.class);
    }

    /** @param slack how long it may wait to share a call with other lookups */
    public Optional<StoredObject> lookup(String key, Duration slack) throws IOException {
        return lookups.lookup(key, slack);
    }

    public Query.Listing list(Query.ListKeys request) throws IOException {
        return ask(request, Query.Listing.class);
    }

    public Membership heartbeat(String node, @Nullable Run run) throws IOException {
        return ask(new Query.Heartbeat(node, run), Membership.class);
    }

    public Query.Swamped reportUploads(String node, int count) throws IOException {
        return ask(new Query.Uploads(node, count), Query.Swamped.class);
    }

    public Query.Page moves(String node, BlobId after, int limit) throws IOException {
        return ask(new Query.Moves(node, after, limit), Query.Page.class);
    }

    public Query.Page holdings(String node, BlobId after, int limit) throws IOException {
        return ask(new Query.Holdings(node, after, limit), Query.Page.class);
    }

    public Query.Inspection inspect(List<BlobId> blobs, @Nullable String unlessHeldBy) throws IOException {
        return ask(new Query.Inspect(blobs, unlessHeldBy), Query.Inspection.class);
    }

    public Query.Summary summary() throws IOException {
        return ask(new Query.Describe(), Query.Summary.class);
    }

    private CompletableFuture<StoredObject> recall(String key) {
        return group.recall(key.getBytes(UTF_8), TIMEOUT).thenApply(found -> Codec.decode(found, StoredObject.class));
    }

    private <T> T ask(Query query, Class<T> answer) throws IOException {
        return Codec.decode(group.query(Codec.encode(query), TIMEOUT), answer);
    }

    @Override
    public void close() {
        group.close();
    }
}
