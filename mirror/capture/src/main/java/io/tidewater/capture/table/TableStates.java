package io.tidewater.capture.table;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.tidewater.base.Environment;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;

/**
 * The {@link Phase} of every table, by id, and why it is in it. It belongs to capture's thread.
 *
 * <p>A table that is not live can also be <em>refused</em>: its work has failed for a reason that only the operator can
 * remove. It keeps its phase, is tried again now and then, and nothing waits for it.
 */
public final class TableStates {
    private static final Duration SHORT_REST = Duration.ofMillis(200);
    private static final Duration REST_AFTER_REFUSAL = Duration.ofSeconds(5);

    private static final class State {
        Phase phase;
        Optional<String> cause = Optional.empty();
        Optional<String> refusal = Optional.empty();
        OptionalLong restsUntilNanos = OptionalLong.empty();

        State(Phase phase) {
            this.phase = phase;
        }
    }

    private final Environment environment;
    private final Map<Integer, State> states = new HashMap<>();
    private final NavigableSet<Integer> unfinished = new TreeSet<>();

    public TableStates(Environment environment) {
        this.environment = environment;
    }

    /** Takes a new table, or one as it was stored. */
    public void add(int id, Phase phase) {
        checkState(states.putIfAbsent(id, new State(phase)) == null, "Table %s is there already", id);
        if (phase != Phase.LIVE) {
            unfinished.add(id);
        }
    }

    /** Does nothing if the table is in that phase already. */
    public void move(int id, Phase next) {
        Phase phase = of(id).phase;
        if (phase != next) {
            checkState(phase.mayBecome(next), "Table %s cannot go from %s to %s", id, phase, next);
            remove(id);
            add(id, next);
        }
    }

    /** Says why a table is not live. The first cause stays, since later ones often only follow from it. */
    public void explain(int id, String cause) {
        State state = of(id);
        if (state.phase != Phase.LIVE && state.cause.isEmpty()) {
            state.cause = Optional.of(cause);
        }
    }

    /** Removes a table that another has replaced. What kept the one from being copied will hinder the other too. */
    public void passOn(int id, int successorId) {
        State earlier = of(id);
        State successor = of(successorId);
        if (successor.phase != Phase.LIVE) {
            successor.cause = earlier.phase == Phase.COPYING ? earlier.cause : Optional.empty();
            successor.refusal = earlier.refusal;
            successor.restsUntilNanos = earlier.restsUntilNanos;
        }
        remove(id);
    }

    public void remove(int id) {
        states.remove(id);
        unfinished.remove(id);
    }

    /** Puts the table's work off for a moment, as when another transaction has locked it. */
    public void postpone(int id) {
        rest(id, SHORT_REST);
    }

    /** @param reason sentences that name the table, and say what the operator must do */
    public void refuse(int id, String reason) {
        rest(id, REST_AFTER_REFUSAL);
        of(id).refusal = Optional.of(reason);
    }

    private void rest(int id, Duration time) {
        checkState(unfinished.contains(id), "Table %s has no work to put off", id);
        of(id).restsUntilNanos = OptionalLong.of(environment.nanoTime() + time.toNanos());
    }

    public boolean isResting(int id) {
        OptionalLong until = of(id).restsUntilNanos;
        return until.isPresent() && environment.nanoTime() - until.getAsLong() < 0;
    }

    /** False for a table that is not there. */
    public boolean is(int id, Phase phase) {
        State state = states.get(id);
        return state != null && state.phase == phase;
    }

    /** False for a table that is not there. */
    public boolean isClosed(int id) {
        return unfinished.contains(id) && of(id).phase.isClosed();
    }

    public Optional<String> cause(int id) {
        return of(id).cause;
    }

    /** It lasts until the table is live. */
    public Optional<String> refusal(int id) {
        return of(id).refusal;
    }

    public int count() {
        return states.size();
    }

    /** A view of the ids of the tables that are not live. */
    public NavigableSet<Integer> unfinished() {
        return Collections.unmodifiableNavigableSet(unfinished);
    }

    private State of(int id) {
        return requireNonNull(states.get(id));
    }
}
