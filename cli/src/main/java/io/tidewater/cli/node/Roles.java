package io.tidewater.cli.node;

import io.tidewater.base.Node;
import io.tidewater.base.NodeContext;
import io.tidewater.base.UserError;
import io.tidewater.objects.ObjectStore;

/** Starts the code of a node's role. */
final class Roles {
    private Roles() {}

    static Node start(NodeContext context, ObjectStore store) {
        switch (context.self().role()) {
            case STORE -> throw new UserError("This build has no store." + store);
            case SOURCE -> throw new UserError("This build has no source.");
            case CAPTURE -> throw new UserError("This build has no capture.");
            case APPLY -> throw new UserError("This build has no apply.");
            case QUERY -> throw new UserError("This build has no query.");
        }
        throw new IllegalStateException();
    }
}
