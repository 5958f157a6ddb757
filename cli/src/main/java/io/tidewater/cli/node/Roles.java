package io.tidewater.cli.node;

import com.sun.net.httpserver.HttpServer;
import io.tidewater.apply.ApplyNode;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Tls;
import io.tidewater.capture.Rehearsal;
import io.tidewater.cli.cluster.PostgresMirror;
import io.tidewater.history.HistoryName;
import io.tidewater.history.KestrelBaseRows;
import io.tidewater.iceberg.CatalogServer;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.postgres.LogWatch;
import io.tidewater.postgres.PostgresCaptureNode;
import io.tidewater.query.QueryNode;
import io.tidewater.source.SourceNode;
import io.tidewater.source.storage.BaseRows;
import io.tidewater.store.StoreNode;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the code of a node's role. */
final class Roles {
    private static final Logger LOG = LoggerFactory.getLogger(Roles.class);
    /** Just after a node's start the rest of the cluster may be recovering too, and needs the cores more. */
    private static final Duration UNTIL_SETTLED = Duration.ofSeconds(10);

    private Roles() {}

    static Node start(NodeContext context, S3ObjectStore store) {
        return switch (context.self().role()) {
            case STORE -> StoreNode.start(context);
            case SOURCE -> {
                Node source = SourceNode.start(
                        context,
                        store,
                        HistoryName.of(context.config())
                                .<BaseRows>map(KestrelBaseRows::new)
                                .orElse(BaseRows.NONE));
                Thread.ofPlatform().daemon().name("rehearsal").start(() -> rehearseCapture(context, store, source));
                yield source;
            }
            case CAPTURE -> PostgresCaptureNode.start(context, store);
            case APPLY -> {
                Node apply = ApplyNode.start(context, store);
                yield PostgresMirror.isUsedBy(context.config()) ? LogWatch.around(context, apply) : apply;
            }
            case QUERY -> {
                HttpServer port = HttpPorts.bind(context.self(), context.self().extraPort(), Tls.forUsers(context));
                QueryNode query = QueryNode.start(context, store);
                CatalogServer.start(port, context, store, query::applied, query.access());
                yield query;
            }
        };
    }

    private static void rehearseCapture(NodeContext context, ObjectStore store, Node source) {
        do {
            context.environment().sleep(Duration.ofSeconds(1));
        } while (!source.report().serving());
        context.environment().sleep(UNTIL_SETTLED);
        try {
            if (!source.report().leader()) {
                Rehearsal.run(context.environment(), store, context.config().id());
            }
        } catch (RuntimeException e) {
            LOG.debug("Capture's rehearsal ended early", e);
        }
    }
}
