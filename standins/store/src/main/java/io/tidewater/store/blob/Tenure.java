package io.tidewater.store.blob;

import io.tidewater.base.Environment;
import io.tidewater.base.NodeSpec;
import io.tidewater.store.namespace.Command;
import io.tidewater.store.namespace.Member;
import io.tidewater.store.namespace.Membership;
import io.tidewater.store.namespace.NamespaceClient;
import io.tidewater.store.namespace.Run;
import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This process's hold on its node's name, without which it takes no copies. Whoever joined last has the name. That is safe
 * in any order, and the rules here only keep two processes from taking it from each other for ever.
 */
public final class Tenure {
    private final NodeSpec self;
    private final NamespaceClient namespace;
    private final Environment environment;
    private final @Nullable BooleanSupplier admitted;
    private @Nullable Run claimed;
    private volatile @Nullable Run run;
    private volatile @Nullable Member rival;
    private volatile boolean joined;

    /** @param admitted for a voter, whether the others count this process as the one of its name */
    public Tenure(
            NodeSpec self, NamespaceClient namespace, Environment environment, @Nullable BooleanSupplier admitted) {
        this.self = self;
        this.namespace = namespace;
        this.environment = environment;
        this.admitted = admitted;
    }

    String name() {
        return self.name();
    }

    /** Present while the name is this process's, as far as it knows. The namespace has the last word. */
    Optional<Run> run() {
        return Optional.ofNullable(run);
    }

    public boolean hasJoined() {
        return joined;
    }

    public Optional<String> problem() {
        return Optional.ofNullable(rival)
                .map(other ->
                        "Another process, on %s, has taken its name, so this one takes no copies. Stop one of them."
                                .formatted(other.host()));
    }

    /** Tells the namespace that this process is up, and joins if that is due. One thread calls it. */
    public Membership renew() throws IOException {
        Membership membership = heartbeat();
        Optional<Member> listed = membership.member(self.name());
        if (!isJoinDue(listed)) {
            return membership;
        }
        if (run == null) {
            claimed = new Run(listed.map(Member::run).map(Run::number).orElse(0L) + 1, environment.newId());
        }
        namespace.submit(new Command.Join(self.name(), self.host(), self.extraPort(), claimed));
        return heartbeat();
    }

    private Membership heartbeat() throws IOException {
        Membership membership = namespace.heartbeat(self.name(), claimed);
        if (claimed != null && membership.isRunOf(self.name(), claimed)) {
            run = claimed;
            rival = null;
            joined = true;
        } else {
            run = null;
            rival = joined ? membership.member(self.name()).orElse(null) : null;
        }
        return membership;
    }

    /** A node that was removed stays out. One that is no voter takes its name back only from a process that fell silent. */
    private boolean isJoinDue(Optional<Member> listed) {
        boolean absent =
                listed.filter(member -> member.state() == Member.State.ABSENT).isPresent();
        if (run != null || (joined && listed.isEmpty())) {
            return absent;
        }
        return admitted == null ? !joined || absent : admitted.getAsBoolean();
    }
}
