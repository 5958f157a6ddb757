package io.tidewater.query.session;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Description;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Holds a session's queries back until the source's {@link Description} gives them their meaning. */
final class DescriptionGate {
    /** Enough for capture to examine a collation or two, and for a round of apply. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** Enough for a node to load its first snapshot, and short enough for one who wants to learn why it cannot. */
    private static final Duration LOGIN_PATIENCE = Duration.ofSeconds(3);

    private static final Duration POLL = Duration.ofMillis(50);

    /** What pools, load balancers and upgrade scripts ask. Nearly all else has a name, a text or a time in it. */
    private static final Pattern PROBE = Pattern.compile(
            "\\s*select\\s+(\\d+|version\\(\\)|tidewater_position\\(\\))[\\s;]*", Pattern.CASE_INSENSITIVE);

    private final Environment environment;
    private final Predicate<Attributes> isAwaited;
    private final SessionReads reads;

    DescriptionGate(NodeContext context, SessionReads reads) {
        this.environment = context.environment();
        this.isAwaited = Description.isAwaited(context.config());
        this.reads = reads;
    }

    boolean holdsBack(Snapshot snapshot, String query) {
        return isAwaited.test(snapshot.database()) && !PROBE.matcher(query).matches();
    }

    /**
     * Lets a starting node learn the source's defaults, since a pool keeps what its first connection is told. A login waits and
     * fails as a query would. Only the owner gets in without them, to ask why the node cannot start.
     */
    void awaitFirstSnapshot(String user) {
        long start = environment.nanoTime();
        while (lacksDefaults() && environment.nanoTime() - start < LOGIN_PATIENCE.toNanos()) {
            environment.sleep(POLL);
        }
        if (lacksDefaults() && !user.equals(ClusterConfig.OWNER)) {
            var _ = reads.probe();
        }
    }

    private boolean lacksDefaults() {
        return isAwaited.test(Attributes.NONE) && reads.latest().isEmpty();
    }

    /** A snapshot at which the query has a meaning. */
    Snapshot await(String query) {
        long start = environment.nanoTime();
        Snapshot snapshot = reads.probe();
        while (holdsBack(snapshot, query) && !reads.isPinned() && environment.nanoTime() - start < PATIENCE.toNanos()) {
            reads.checkWanted();
            environment.sleep(POLL);
            snapshot = reads.probe();
        }
        check(snapshot, query);
        return snapshot;
    }

    void check(Snapshot snapshot, String query) {
        if (holdsBack(snapshot, query)) {
            throw new PgException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, Description.LACKING)
                    .withHint(Description.REMEDY
                            + (reads.isPinned() ? " This transaction keeps its position, so start a new one." : ""));
        }
    }
}
