package io.tidewater.query.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.objects.StoreException;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.access.Users;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.table.TableFiles;
import io.tidewater.query.view.Draft;
import io.tidewater.query.view.OwnObjects;
import io.tidewater.query.view.OwnState;
import io.tidewater.table.access.Grants;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * The mirror's own schemas, views and tables as one session sees them. A transaction's changes are its own until it commits, and are then
 * made again on the newest objects and stored at once. So writers take no lock, and fail only if their changes no longer fit.
 */
final class SessionViews {
    private static final int BYTES_OF_A_CHANGE = 2048;

    private record Change(Grants writer, Consumer<Draft> edit) {}

    private record Pending(OwnState base, PVector<Change> changes, OwnState result) {
        Pending(OwnState base) {
            this(base, TreePVector.empty(), base);
        }

        Pending plus(Change change) {
            var draft = new Draft(base.objects(), result, change.writer);
            change.edit.accept(draft);
            return new Pending(base, changes.plus(change), draft.result().sharingWith(result));
        }

        Pending on(OwnState newest) {
            if (newest.equals(base)) {
                return this;
            }
            try {
                Grants writer = changes.getFirst().writer;
                var draft = new Draft(newest.objects(), newest, writer);
                for (Change change : changes) {
                    if (!change.writer.equals(writer)) {
                        writer = change.writer;
                        draft = new Draft(newest.objects(), draft.result(), writer);
                    }
                    change.edit.accept(draft);
                }
                return new Pending(newest, changes, draft.result().sharingWith(result));
            } catch (PgException e) {
                boolean writesTables =
                        !result.objects().tables().equals(base.objects().tables())
                                || !result.files().equals(base.files());
                throw !writesTables || e.state() == SqlState.SERIALIZATION_FAILURE
                        ? e
                        : new PgException(
                                        SqlState.SERIALIZATION_FAILURE,
                                        "could not serialize access due to a concurrent change: " + e.getMessage(),
                                        e)
                                .withHint("Run the transaction again.");
            }
        }
    }

    private final Users users;
    private final TableFiles tables;
    private final TemporaryTables temporaries;
    private final SessionReads reads;
    private final Client client;
    /** Each gives back what a change, or a savepoint's copy of the lists, has been charged. */
    private final List<Runnable> releases = new ArrayList<>();

    private @Nullable Pending pending;

    /** Whether the store has been asked, and has answered, since the client's last message. */
    private boolean isConfirmed;

    /** What a statement, or a transaction that is one read, goes by whatever others commit. */
    private @Nullable OwnState held;

    private boolean isChanging;

    SessionViews(Shared shared, SessionReads reads, Client client, TemporaryTables temporaries) {
        this.temporaries = temporaries;
        this.client = client;
        users = shared.users();
        tables = shared.tables();
        this.reads = reads;
    }

    OwnObjects seen() {
        return state().objects();
    }

    /** With the session's temporary tables. */
    OwnState state() {
        return temporaries.addedTo(lasting());
    }

    private OwnState lasting() {
        return pending != null
                ? pending.result
                : held != null ? held : users.views().state();
    }

    TemporaryTables temporaries() {
        return temporaries;
    }

    /** For a read of tables, which must show every commit that ended before it began. */
    OwnState stateForRead() {
        if (held == null) {
            confirm();
            if (reads.isOneRead()) {
                hold();
            }
        }
        return state();
    }

    private void hold() {
        held = pending != null ? pending.base : users.views().state();
    }

    /** After a statement that is made of several reads. */
    void endStatement() {
        if (!isChanging && !reads.isOneRead()) {
            held = null;
        }
    }

    /** Runs a statement that makes changes, on one state that is the newest. */
    <T> T changing(String tag, Supplier<T> statement) {
        if (client.isReadOnly() || reads.readsPast()) {
            throw new PgException(
                    SqlState.READ_ONLY_SQL_TRANSACTION,
                    "cannot execute %s %s"
                            .formatted(
                                    tag,
                                    client.isReadOnly() ? "in a read-only transaction" : "under " + PastRules.AS_OF));
        }
        if (held == null) {
            requireNewest();
            hold();
        }
        isChanging = true;
        try {
            return statement.get();
        } finally {
            isChanging = false;
            endStatement();
        }
    }

    void noteMessage() {
        isConfirmed = false;
    }

    /** One who may write may just have done so on another node. Returns whether the plan has proved outdated. */
    @CanIgnoreReturnValue
    boolean catchUpFor(QueryPlan plan, Grants reader) {
        boolean readsOwn = plan.readsLastingTable() || plan.readsOwnView();
        if (!(readsOwn || plan.listsViews())
                || !(plan.readsLastingTable()
                        || reader.owner()
                        || seen().schemas().stream().anyMatch(schema -> seen().isGiven(schema.name(), reader)))) {
            return false;
        } else if (!readsOwn) {
            lookIfPossible();
            return false;
        }
        confirm();
        return !plan.namespace().own().areOf(seen());
    }

    private void confirm() {
        if (reads.mayBeCutOff()) {
            lookIfPossible();
        } else if (held == null) {
            requireNewest();
        }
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
        if (held != null) {
            return;
        }
        isConfirmed = isConfirmed || users.refreshViews();
        if (pending != null) {
            pending = pending.on(users.views().state());
        }
    }

    private void requireNewest() {
        look();
        if (!isConfirmed) {
            throw new PgException(
                            SqlState.CANNOT_CONNECT_NOW,
                            "this node cannot read the mirror's own views and tables from the store")
                    .withHint("Try another query node.");
        }
    }

    void change(Grants writer, Consumer<Draft> edit) {
        Pending changed = (pending != null ? pending : new Pending(lasting())).plus(new Change(writer, edit));
        releases.add(client.keep("this change of a view or table", BYTES_OF_A_CHANGE));
        pending = changed;
    }

    Runnable savepoint() {
        Pending saved = pending;
        if (saved != null) {
            long entries = (long) saved.changes.size()
                    + saved.result.objects().relations().count()
                    + saved.result.objects().schemas().size();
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
        return pending != null && !pending.result.equals(pending.base);
    }

    void commit() {
        Pending changes = pending;
        if (changes == null) {
            return;
        }
        try {
            tables.commit(newest -> changes.on(newest).result);
        } catch (StoreException e) {
            throw new PgException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "the store did not answer, so the changes may or may not have been committed",
                    e);
        }
    }

    void endTransaction() {
        pending = null;
        held = null;
        releaseFrom(0);
    }
}
