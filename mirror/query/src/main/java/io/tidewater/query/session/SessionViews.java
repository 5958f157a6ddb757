package io.tidewater.query.session;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.objects.StoreException;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.access.Users;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.view.Draft;
import io.tidewater.query.view.OwnObjects;
import io.tidewater.table.access.Grants;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The mirror's own schemas and views as one session sees them. A transaction's changes are its own until it commits, and are then
 * made again on the newest objects and stored at once. So writers take no lock, and fail only if their changes no longer fit.
 */
final class SessionViews {
    private static final int BYTES_OF_A_CHANGE = 2048;

    private record Change(Grants writer, Consumer<Draft> edit) {}

    private record Pending(OwnObjects base, List<Change> changes, OwnObjects result) {
        Pending(OwnObjects base) {
            this(base, List.of(), base);
        }

        Pending plus(Change change) {
            var draft = new Draft(base, result, change.writer);
            change.edit.accept(draft);
            return new Pending(
                    base,
                    ImmutableList.<Change>builder().addAll(changes).add(change).build(),
                    draft.result());
        }

        Pending on(OwnObjects newest) {
            if (newest.equals(base)) {
                return this;
            }
            var again = new Pending(newest);
            for (Change change : changes) {
                again = again.plus(change);
            }
            return again;
        }
    }

    private final Users users;
    private final SessionReads reads;
    private final Client client;
    /** Each gives back what a change, or a savepoint's copy of the lists, has been charged. */
    private final List<Runnable> releases = new ArrayList<>();

    private @Nullable Pending pending;

    /** Whether the store has been asked, and has answered, since the client's last message. */
    private boolean isConfirmed;

    SessionViews(Users users, SessionReads reads, Client client) {
        this.client = client;
        this.users = users;
        this.reads = reads;
    }

    OwnObjects seen() {
        return pending != null ? pending.result : users.views().current();
    }

    void noteMessage() {
        isConfirmed = false;
    }

    /** One who may write may just have done so on another node. Returns whether the plan has proved outdated. */
    @CanIgnoreReturnValue
    boolean catchUpFor(QueryPlan plan, Grants reader) {
        if (!(plan.readsOwnView() || plan.listsViews())
                || !(reader.owner()
                        || seen().schemas().stream().anyMatch(schema -> seen().isGiven(schema.name(), reader)))) {
            return false;
        } else if (plan.readsOwnView() && !reads.mayBeCutOff()) {
            requireNewest();
        } else {
            lookIfPossible();
        }
        return !plan.namespace().own().areOf(seen());
    }

    /** Runs a step again if it fails over a name, and the store turns out to have newer views. So a new view works at once. */
    <T> T patiently(Supplier<T> step) {
        OwnObjects before = seen();
        try {
            return step.get();
        } catch (PgException e) {
            if (!e.state().code().startsWith("42") || e.state() == SqlState.SYNTAX_ERROR) {
                throw e;
            }
            lookIfPossible();
            if (seen().equals(before)) {
                throw e;
            }
            return step.get();
        }
    }

    private void lookIfPossible() {
        if (users.hearsStore() || !seen().equals(OwnObjects.NONE)) {
            look();
        }
    }

    private void look() {
        isConfirmed = isConfirmed || users.refreshViews();
        if (pending != null) {
            pending = pending.on(users.views().current());
        }
    }

    void requireNewest() {
        look();
        if (!isConfirmed) {
            throw new PgException(
                            SqlState.CANNOT_CONNECT_NOW, "this node cannot read the mirror's own views from the store")
                    .withHint("Try another query node.");
        }
    }

    void change(Grants writer, Consumer<Draft> edit) {
        Pending changed = (pending != null ? pending : new Pending(seen())).plus(new Change(writer, edit));
        releases.add(client.keep("this change of a view", BYTES_OF_A_CHANGE));
        pending = changed.result.equals(changed.base) ? null : changed;
    }

    Runnable savepoint() {
        Pending saved = pending;
        if (saved != null) {
            long entries = (long) saved.changes.size()
                    + saved.result.views().size()
                    + saved.result.schemas().size();
            releases.add(client.keep("another savepoint", Integer.BYTES * entries));
        }
        int charges = releases.size();
        return () -> {
            pending = saved;
            releaseFrom(charges);
        };
    }

    private void releaseFrom(int index) {
        while (releases.size() > index) {
            releases.removeLast().run();
        }
    }

    boolean haveChanged() {
        return pending != null;
    }

    void commit() {
        Pending changes = pending;
        if (changes == null) {
            return;
        }
        try {
            users.views().update(newest -> changes.on(newest).result);
        } catch (StoreException e) {
            throw new PgException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "the store did not answer, so the changes to views may or may not have been committed",
                    e);
        }
    }

    void endTransaction() {
        pending = null;
        releaseFrom(0);
    }
}
