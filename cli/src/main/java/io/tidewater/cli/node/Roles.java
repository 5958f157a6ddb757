package io.tidewater.cli.node;

import io.tidewater.apply.ApplyNode;
import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Tls;
import io.tidewater.catalog.CatalogServer;
import io.tidewater.objects.ObjectStore;
import io.tidewater.postgres.PostgresCaptureNode;
import io.tidewater.query.QueryNode;
import io.tidewater.source.SourceNode;
import io.tidewater.store.StoreNode;

/** Starts the code of a node's role. */
final class Roles {
    private Roles() {}

    static Node start(NodeContext context, ObjectStore store) {
        return switch (context.self().role()) {
            case STORE -> StoreNode.start(context);
            case SOURCE -> SourceNode.start(context, store);
            case CAPTURE -> PostgresCaptureNode.start(context, store);
            case APPLY -> ApplyNode.start(context, store);
            case QUERY -> {
                CatalogServer.start(
                        HttpPorts.bind(context.self(), context.self().extraPort(), Tls.forUsers(context)),
                        context,
                        store);
                yield QueryNode.start(context, store);
            }
        };
    }
}
