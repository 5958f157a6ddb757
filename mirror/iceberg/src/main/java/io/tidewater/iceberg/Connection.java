package io.tidewater.iceberg;

import io.tidewater.base.Environment;
import io.tidewater.table.state.MirrorState;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The version at which one client sees all tables, and when it moves.
 *
 * <p>The protocol does not say where a query begins. But a client that asks to move loads all of a query's tables before it plans a scan of
 * any, and planning reads manifests from here. So one rule keeps a query at one position: {@link #plan} refuses a table that
 * differs from what the connection's version holds. All the rest only guesses when a move is wanted and disturbs no query.
 * A wrong guess costs an error or a moment's delay, never a mixed answer.
 */
final class Connection {
    /** One query's loads are closer together than this. */
    private static final Duration PAUSE = Duration.ofSeconds(2);
    /** Spark keeps an unused table for so long, so after this it holds nothing that a move would spoil. */
    private static final Duration SILENCE = Duration.ofSeconds(30);

    private static final Duration LONGEST_STAY = Duration.ofMinutes(5);
    private static final long NOWHERE = -1;

    /** Where versions come from. */
    interface History {
        MirrorState newest();

        /** Empty once it has expired. */
        Optional<MirrorState> find(long version);
    }

    /** When a table was loaded, and how many scans had been planned by then. */
    private record Load(long nanos, long plans) {}

    private final History history;
    private final Environment environment;
    /** The version at which each relation was last loaded. */
    private final Map<Relation, Long> loaded = new HashMap<>();

    private final Set<Relation> loadedSinceMove = new HashSet<>();
    /** The tables of the query that is being prepared. */
    private final Map<Relation, Load> unplanned = new HashMap<>();
    /** Those for whose sake a move was put off. If one is never scanned, the next move is not. */
    private final Set<Relation> waitedFor = new HashSet<>();
    /** Loading one of these again only catches up. Moving on would leave the query's other tables behind in turn. */
    private final Set<Relation> refused = new HashSet<>();

    private long version = NOWHERE;
    private long plans;
    private long movedNanos;
    private long loadedNanos;
    private volatile long heardNanos;

    Connection(History history, Environment environment) {
        this.history = history;
        this.environment = environment;
    }

    /**
     * The state in which to look the name up. Asking for a table again is how a client asks for a newer position.
     *
     * @param engine whether the client runs whole queries. A script may instead load and read one table after another.
     */
    synchronized MirrorState load(String namespace, String name, boolean engine) {
        MirrorState newest = history.newest();
        if (hasPassed(PAUSE, loadedNanos)) {
            endQuery();
        }
        // The client only looked at these, and has gone on to scan others.
        unplanned.values().removeIf(load -> load.plans() < plans && hasPassed(PAUSE, load.nanos()));
        boolean idle = unplanned.isEmpty() && (hasPassed(SILENCE, heardNanos) || hasPassed(LONGEST_STAY, movedNanos));
        Optional<MirrorState> held = version == NOWHERE || idle ? Optional.empty() : history.find(version);
        Optional<Relation> known = held.flatMap(state -> Relation.named(state, namespace, name));
        if (known.isEmpty() && Relation.named(newest, namespace, name).isEmpty()) {
            return newest;
        }
        boolean stays = known.isPresent()
                && !held.orElseThrow().table(known.get().tableId()).copying()
                && !asksForNewer(known.get(), engine);
        MirrorState state = stays ? held.orElseThrow() : moveTo(newest);
        Relation.named(state, namespace, name).ifPresent(relation -> {
            loaded.put(relation, version);
            loadedSinceMove.add(relation);
            unplanned.put(relation, new Load(environment.nanoTime(), plans));
            refused.remove(relation);
        });
        loadedNanos = environment.nanoTime();
        heard();
        return state;
    }

    private boolean asksForNewer(Relation relation, boolean engine) {
        if (unplanned.containsKey(relation)) {
            // An engine loads each table several times for one query.
            return !engine || hasPassed(PAUSE, movedNanos);
        }
        boolean again = !refused.contains(relation)
                && (engine ? loaded.containsKey(relation) : loadedSinceMove.contains(relation));
        if (again && !unplanned.isEmpty() && unplanned.keySet().containsAll(waitedFor)) {
            waitedFor.addAll(unplanned.keySet());
            return false;
        }
        return again;
    }

    private void endQuery() {
        unplanned.clear();
        waitedFor.clear();
    }

    private MirrorState moveTo(MirrorState state) {
        version = state.version().value();
        movedNanos = environment.nanoTime();
        loadedSinceMove.clear();
        endQuery();
        return state;
    }

    /**
     * Admits the planning of a scan. Scans that are planned already run to their end.
     *
     * @param neverJoins whether the client's scans each read one table, so that it can hold two positions of one only on purpose
     */
    synchronized void plan(Relation relation, MirrorState from, boolean neverJoins) {
        if (version == NOWHERE) {
            // This node has restarted, and any table that the client holds may be at the newest position.
            var _ = moveTo(history.newest());
        }
        unplanned.remove(relation);
        waitedFor.remove(relation);
        plans++;
        long wanted = from.version().value();
        if (wanted == version || (neverJoins && isOnlyOneLoadedAfter(relation, wanted))) {
            return;
        }
        MirrorState current = history.find(version).orElseGet(() -> moveTo(history.newest()));
        if (!from.applied().position().equals(current.applied().position())
                && !from.table(relation.tableId()).equals(current.tables().get(relation.tableId()))) {
            refused.add(relation);
            endQuery();
            throw new Refusal(
                    HttpURLConnection.HTTP_BAD_REQUEST,
                    "PositionMoved",
                    "%s was loaded at position %d, and this catalog has moved on to %d. A query must not mix them. %s"
                            .formatted(
                                    relation.name(from),
                                    from.applied().position().value(),
                                    current.applied().position().value(),
                                    Versions.LOAD_AGAIN));
        }
    }

    private boolean isOnlyOneLoadedAfter(Relation relation, long wanted) {
        return loaded.containsKey(relation)
                && loaded.entrySet().stream().allMatch(it -> it.getKey().equals(relation) || it.getValue() <= wanted);
    }

    /** The client is at work. */
    void heard() {
        heardNanos = environment.nanoTime();
    }

    private boolean hasPassed(Duration duration, long sinceNanos) {
        return environment.nanoTime() - sinceNanos >= duration.toNanos();
    }
}
