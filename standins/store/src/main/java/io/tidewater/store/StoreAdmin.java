package io.tidewater.store;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.RetryPolicy;
import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.store.namespace.Command;
import io.tidewater.store.namespace.Member;
import io.tidewater.store.namespace.Membership;
import io.tidewater.store.namespace.NamespaceClient;
import io.tidewater.store.namespace.Query;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What an operator can ask of the built-in store. */
public final class StoreAdmin implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(500);

    /** A command's first call pays for loading TLS and gRPC, which on a busy machine can outlast it. */
    private static final RetryPolicy ASKING = RetryPolicy.every(POLL).atMost(4);

    private final List<String> voters;
    private final NamespaceClient namespace;

    public StoreAdmin(ClusterConfig config) {
        if (config.nodes(Role.STORE).isEmpty()) {
            throw new UserError("This cluster uses an outside S3 service, and has no store nodes.");
        }
        voters = voterNames(config);
        namespace = new NamespaceClient(config);
    }

    /** The same cluster with its voters named, so that more store nodes do not change who they are. */
    public static ClusterConfig withFixedVoters(ClusterConfig config) {
        return config.withSettings(Map.of(Settings.STORE_VOTERS.name(), String.join(",", voterNames(config))));
    }

    private static List<String> voterNames(ClusterConfig config) {
        return NamespaceClient.voters(config).stream().map(NodeSpec::name).toList();
    }

    public boolean isVoter(String node) {
        return voters.contains(node);
    }

    public Query.Summary summary() {
        return ASKING.call(Environment.SYSTEM, this::askForSummary, UserError.class, _ -> true);
    }

    private Query.Summary askForSummary() {
        try {
            return namespace.summary();
        } catch (IOException e) {
            throw unreachable(e);
        }
    }

    /**
     * Has a node, up or down, give up its copies, and returns once no object depends on it. A voter then stays as a
     * voter. Any other node is forgotten, and can be switched off. Draining goes on if this call is interrupted.
     */
    public void drain(String node, Consumer<Query.Summary> progress) {
        requireMember(node);
        if (!submit(new Command.Drain(node))) {
            throw new UserError("Without %s the store would have fewer than %d active nodes. Add one first."
                    .formatted(node, Membership.COPIES));
        }
        var _ = RetryPolicy.every(POLL).poll(Environment.SYSTEM, () -> finishDraining(node, progress), done -> done);
    }

    private boolean finishDraining(String node, Consumer<Query.Summary> progress) {
        Query.Summary summary = summary();
        if (summary.load(node)
                .filter(load -> load.member().state() != Member.State.DRAINING)
                .isPresent()) {
            throw new UserError("Draining %s was cancelled.".formatted(node));
        }
        boolean empty = summary.load(node).map(load -> load.copies() == 0).orElse(true);
        if (isVoter(node) ? empty : submit(new Command.Forget(node))) {
            return true;
        }
        progress.accept(summary);
        return false;
    }

    /** Lets a draining node hold copies again. */
    public void cancelDrain(String node) {
        requireMember(node);
        submit(new Command.CancelDrain(node));
    }

    private void requireMember(String node) {
        if (summary().load(node).isEmpty()) {
            throw new UserError("The store has no node '%s'. `tidewater store nodes` lists them.".formatted(node));
        }
    }

    private boolean submit(Command command) {
        try {
            return namespace.submit(command).isDone();
        } catch (IOException e) {
            throw unreachable(e);
        }
    }

    private static UserError unreachable(IOException cause) {
        return new UserError("The store cannot be reached. " + cause.getMessage(), cause);
    }

    @Override
    public void close() {
        namespace.close();
    }
}
