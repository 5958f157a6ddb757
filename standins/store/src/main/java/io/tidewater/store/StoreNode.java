package io.tidewater.store;

import com.google.common.io.Closer;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeReport;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.Secret;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.objects.S3Location;
import io.tidewater.store.blob.BlobHandler;
import io.tidewater.store.blob.Copies;
import io.tidewater.store.blob.Disk;
import io.tidewater.store.blob.Peers;
import io.tidewater.store.blob.Tenure;
import io.tidewater.store.blob.Upkeep;
import io.tidewater.store.namespace.Membership;
import io.tidewater.store.namespace.NamespaceClient;
import io.tidewater.store.s3.Bucket;
import io.tidewater.store.s3.S3Handler;
import io.tidewater.store.s3.Signatures;
import io.tidewater.store.s3.Weather;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.component.LifeCycle;
import org.jspecify.annotations.Nullable;

/** One node of the built-in store. Every node serves S3 and holds bytes; the voters also replicate the namespace. */
public final class StoreNode implements Node {
    private static final Duration HEARTBEAT = Duration.ofSeconds(1);
    /** So few deal with each other all the time, and need not be told who is slow. */
    private static final int FEW_NODES = 8;

    private final NodeSpec self;
    private final int requiredCopies;
    private final Closer resources;
    private final @Nullable Voter voter;
    private final NamespaceClient namespace;
    private final Disk disk;
    private final Peers peers;
    private final Tenure tenure;
    private final Upkeep upkeep;
    private final S3Handler s3;
    private final Server s3Port;
    private final Chore heartbeat;

    private StoreNode(NodeContext context, Closer resources) throws IOException {
        ClusterConfig config = context.config();
        this.self = context.self();
        this.resources = resources;
        this.requiredCopies =
                Math.min(Membership.REQUIRED_COPIES, config.nodes(Role.STORE).size());
        this.voter = NamespaceClient.voters(config).contains(self) ? new Voter(context) : null;
        if (voter != null) {
            resources.register(voter::close);
            resources.register(new Chore("lead", HEARTBEAT, voter::leadIfLeader));
        }
        this.namespace = new NamespaceClient(config);
        resources.register(namespace::close);
        this.disk = new Disk(self.dataDir(), context.get(Settings.STORE_DISK_RESERVE));

        ExecutorService diskThreads = Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name("disk-", 0).factory());
        resources.register(diskThreads::close);
        String token = "Bearer " + config.derivedSecret("store bytes");
        SSLContext tls = ClusterTls.ifRequired(context);
        HttpClient client = stopLater(Http.client(tls));
        this.peers = new Peers(client, ClusterTls.scheme(config), token);
        this.tenure = new Tenure(self, namespace, context.environment(), voter == null ? null : voter::isAdmitted);
        var copies = new Copies(tenure, disk, peers, diskThreads, requiredCopies);
        this.upkeep = new Upkeep(
                tenure, disk, copies, peers, namespace, diskThreads, context.get(Settings.STORE_SCRUB_INTERVAL));
        var bucket = new Bucket(
                S3Location.of(config).bucket(),
                namespace,
                copies,
                peers,
                config.nodes(Role.STORE).stream().collect(Collectors.toMap(NodeSpec::name, NodeSpec::address)),
                context.environment());
        this.s3 = new S3Handler(signatures(context), bucket, new Weather(context));
        context.metrics().watch("store_requests_total", "Requests that this store node received.", s3::requests);
        context.metrics().watch("store_unavailable_total", "Requests that it could not serve.", s3::unavailable);
        context.metrics().watch("store_repairs_total", "Copies of objects that it repaired.", upkeep::repairs);

        LifeCycle.start(stopLater(
                Http.server("blobs", self.host(), self.extraPort(), tls, new BlobHandler(disk, tenure, token))));
        this.s3Port = stopLater(Http.server("s3", self.host(), self.port(), tls, s3));
        this.heartbeat = resources.register(new Chore("heartbeat", HEARTBEAT, this::beat));
        resources.register(new Chore("load report", HEARTBEAT, this::reportLoad));
        resources.register(new Chore("disk probe", Disk.PROBE_PERIOD, disk::probe));
        resources.register(new Chore("upkeep", Upkeep.PERIOD, upkeep::step));
    }

    public static Node start(NodeContext context) {
        Closer resources = Closer.create();
        try {
            return new StoreNode(context, resources);
        } catch (IOException e) {
            close(resources);
            throw new UserError("%s cannot start: %s".formatted(context.self().name(), e.getMessage()), e);
        } catch (RuntimeException e) {
            close(resources);
            throw e;
        }
    }

    private static Signatures signatures(NodeContext context) {
        ClusterConfig config = context.config();
        return new Signatures(
                Map.of(
                        config.secret(Secret.STORE_ACCESS_KEY),
                        new Signatures.Credential(config.secret(Secret.STORE_SECRET_KEY), true),
                        config.secret(Secret.STORE_READER_ACCESS_KEY),
                        new Signatures.Credential(config.secret(Secret.STORE_READER_SECRET_KEY), false)),
                context.environment()::now);
    }

    private <T extends LifeCycle> T stopLater(T component) {
        resources.register(() -> LifeCycle.stop(component));
        return component;
    }

    private void beat() throws IOException {
        peers.update(tenure.renew());
        // Until now a refused connection serves clients better, and spares a cold JVM their retries.
        if (!s3Port.isStarted()
                && tenure.hasJoined()
                && peers.membership().members().size() >= requiredCopies) {
            LifeCycle.start(s3Port);
        }
    }

    private void reportLoad() throws IOException {
        peers.avoid(
                peers.membership().members().size() > FEW_NODES
                        ? namespace
                                .reportUploads(self.name(), disk.uploadsInProgress())
                                .nodes()
                        : Set.of());
    }

    @Override
    public NodeReport report() {
        NodeReport vote = voter == null ? new NodeReport(true, false, List.of()) : voter.report();
        List<String> problems = new ArrayList<>(vote.problems());
        tenure.problem().ifPresent(problems::add);
        boolean connected = heartbeat.failure().isEmpty()
                && s3Port.isStarted()
                && tenure.problem().isEmpty();
        if (vote.serving()) {
            heartbeat.failure().ifPresent(cause -> problems.add("It cannot reach the namespace. " + cause));
        }
        if (vote.serving() && connected && !upkeep.hasAudited()) {
            problems.add("It is comparing its disk with the namespace, and fetching the copies that it lacks.");
        }
        upkeep.problem().ifPresent(problems::add);
        disk.problem().ifPresent(problems::add);
        return new NodeReport(vote.serving() && connected && upkeep.hasAudited(), vote.leader(), problems);
    }

    @Override
    public void close() {
        close(resources);
    }

    private static void close(Closer resources) {
        try {
            resources.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
