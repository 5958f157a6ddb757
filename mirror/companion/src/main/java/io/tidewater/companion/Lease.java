package io.tidewater.companion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.tidewater.companion.schema.ObjectName;
import io.tidewater.companion.server.Link;
import io.tidewater.companion.server.ServerLost;
import io.tidewater.companion.server.Workspace;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One session's use of a workspace, in step with that session's transactions.
 *
 * <pre>
 * NONE -a statement-> BORROWED -its end-> NONE
 * BORROWED or HELD -a write-> WRITING -COMMIT or ROLLBACK-> HELD if temporary tables remain, and otherwise NONE
 * any -the connection ends-> NONE, and if it held anything, LOST until the client has been told
 * </pre>
 *
 * A read is always rolled back, so it leaves nothing behind.
 */
final class Lease {
    /** Stands for all of the client's savepoints between two writes. It is made only when the second comes. */
    private static final class Mark {
        @Nullable
        String name;
    }

    private static final String STATEMENT =
            "SAVEPOINT statement; LOCK %s.news IN ACCESS SHARE MODE; ROLLBACK TO statement;"
                    .formatted(ObjectName.OWN_SCHEMA);
    private static final String UNDO_STATEMENT = "ROLLBACK TO statement; RELEASE statement";

    private final Companion companion;
    private final Set<ObjectName> bound = new LinkedHashSet<>();
    private final Set<String> owners = new HashSet<>();
    private final Map<Long, String> creators = new HashMap<>();
    private String writer = "";
    private @Nullable Workspace workspace;
    private @Nullable Runnable endHold;
    private @Nullable Mark pending;
    private Set<String> names = Set.of();
    private Set<String> namesAtBegin = Set.of();
    private List<TemporaryRelation> relations = List.of();
    private boolean writing;

    /** Whether the open transaction holds more than the statement under way, which could be run again. */
    private boolean hasEarlierSteps;

    private boolean lost;
    private boolean emptiesAtCommit;
    private long marks;

    Lease(Companion companion) {
        this.companion = companion;
    }

    /** Of the session's temporary tables, views and indexes. */
    Set<String> names() {
        return names;
    }

    List<TemporaryRelation> relations() {
        return names.isEmpty() ? List.of() : relations;
    }

    /** The source's objects that temporary ones may be bound to. They must stay current, though no statement names them. */
    Set<ObjectName> bound() {
        return bound;
    }

    /** Whether declaring a table anew would break a temporary view, or wait for the open transaction. */
    boolean dependsOnDeclarations() {
        return hasEarlierSteps || !bound.isEmpty();
    }

    /** Runs a step in the session's workspace, or in one that is borrowed for it. */
    <T> T use(Workspace.Key key, Runnable check, Function<Workspace, T> step) {
        reportLoss();
        Workspace used = workspace != null ? workspace : companion.borrow(key, check);
        workspace = used;
        try {
            return step.apply(used);
        } catch (ServerLost e) {
            abandon();
            reportLoss();
            throw e;
        } finally {
            if (used.link().isClosed()) {
                abandon();
            } else if (endHold == null) {
                release();
            }
        }
    }

    /** The key of the workspace that the session holds. */
    Optional<Workspace.Key> held() {
        return Optional.ofNullable(workspace).map(Workspace::key);
    }

    <T> T read(Link link, String setup, Supplier<T> statement) {
        try {
            link.run((writing ? STATEMENT + "SET LOCAL transaction_read_only = on;" : "BEGIN READ ONLY;") + setup);
            return statement.get();
        } finally {
            undo(link, writing ? UNDO_STATEMENT : "ROLLBACK");
        }
    }

    /** @param defines false if it changes only rows */
    <T> T write(Link link, String setup, boolean defines, Supplier<T> statement) {
        endHold = endHold != null ? endHold : companion.hold();
        String begin = writing ? "" : "BEGIN;";
        namesAtBegin = writing ? namesAtBegin : names;
        writing = true;
        if (pending != null) {
            pending.name = "mark_" + ++marks;
            begin += "SAVEPOINT " + pending.name + ";";
            pending = null;
            hasEarlierSteps = true;
        }
        link.run(begin + STATEMENT);
        T result;
        try {
            link.run(setup);
            result = statement.get();
        } catch (RuntimeException e) {
            undo(link, UNDO_STATEMENT);
            throw e;
        }
        runAndList(link, "RELEASE statement", defines);
        hasEarlierSteps = true;
        return result;
    }

    private static void undo(Link link, String command) {
        if (!link.isClosed()) {
            link.run(command);
        }
    }

    /** It describes the relations at once, since the catalog may be read while the link is in the middle of a statement. */
    private void runAndList(Link link, String command, boolean mayBeRedefined) {
        Set<String> before = names;
        names = Set.copyOf(link.column("%s; SELECT %s.temporary_names()".formatted(command, ObjectName.OWN_SCHEMA)));
        if (!names.isEmpty() && (mayBeRedefined || !names.equals(before))) {
            relations = TemporaryRelation.allIn(requireNonNull(workspace));
            relations.stream().filter(it -> it.kind() == 'v').forEach(view -> creators.putIfAbsent(view.oid(), writer));
        }
    }

    /** The roles that may own a temporary table. */
    Set<String> owners() {
        return owners;
    }

    boolean hasCreated(String role, TemporaryRelation view) {
        return role.equals(creators.getOrDefault(view.oid(), role));
    }

    void noteWrite(String role, boolean mayEmptyAtCommit) {
        owners.add(role);
        writer = role;
        emptiesAtCommit |= mayEmptyAtCommit;
    }

    /** Returns what undoes the writes from now on. */
    Runnable savepoint() {
        Mark mark = pending != null ? pending : new Mark();
        pending = mark;
        return () -> {
            if (mark.name != null && writing) {
                unlessLost(link -> runAndList(link, "ROLLBACK TO " + mark.name, true));
            }
        };
    }

    void endTransaction(boolean commit) {
        pending = null;
        if (!writing) {
            return;
        }
        boolean committed = false;
        try {
            unlessLost(link -> link.run(commit ? "COMMIT" : "ROLLBACK"));
            if (commit) {
                reportLoss();
                committed = true;
            }
        } finally {
            afterTransaction(!committed);
        }
    }

    void checkDeferred(Runnable checkWanted) {
        if (writing) {
            unlessLost(link -> {
                link.checkWith(checkWanted);
                try {
                    link.run("SET CONSTRAINTS ALL IMMEDIATE");
                } finally {
                    link.stopChecking();
                }
            });
        }
    }

    /** Should the companion end after the decision, the session's next use of a temporary table tells it so. */
    void commitAfter(Runnable decision) {
        if (writing) {
            unlessLost(link -> {
                // PostgreSQL checks these only as it commits.
                if (emptiesAtCommit
                        && !link.run("SELECT %s.temporary_foreign_keys()".formatted(ObjectName.OWN_SCHEMA))
                                .isEmpty()) {
                    throw PgException.unsupported(
                            "changing own views together with temporary tables that have foreign keys and ON COMMIT DELETE ROWS");
                }
            });
            reportLoss();
        }
        decision.run();
        if (writing) {
            try {
                unlessLost(link -> link.run("COMMIT"));
            } catch (PgException _) {
                abandon();
            }
            afterTransaction(false);
        }
    }

    private void afterTransaction(boolean undone) {
        writing = false;
        unlessLost(link -> runAndList(link, "", undone));
        hasEarlierSteps = false;
        if (names.isEmpty() && !lost) {
            release();
        }
    }

    void dropTemporaryTables() {
        unlessLost(link -> write(link, "", true, () -> link.run("DISCARD TEMP")));
        if (lost && !writing) {
            release();
        }
    }

    private void unlessLost(Consumer<Link> step) {
        try {
            if (workspace != null) {
                step.accept(workspace.link());
            }
        } catch (ServerLost _) {
            abandon();
        }
    }

    /** A transaction that has lost its writes can only be rolled back. */
    private void reportLoss() {
        if (lost || (writing && workspace == null)) {
            lost = false;
            names = Set.of();
            throw new PgException(
                            SqlState.IO_ERROR,
                            "this session's temporary tables are gone, since the companion that held them has ended")
                    .withHint("Create them again.");
        }
    }

    private void abandon() {
        if (workspace != null) {
            names = writing ? Sets.union(names, namesAtBegin).immutableCopy() : names;
            lost = hasEarlierSteps || !names.isEmpty();
            writing &= lost;
            workspace.close();
            forgetWorkspace();
        }
    }

    /** Ends all temporary tables. No transaction may be open. */
    void release() {
        unlessLost(link -> link.run("DISCARD ALL"));
        if (workspace != null && workspace.isWorn(endHold != null)) {
            workspace.close();
        } else if (workspace != null) {
            companion.giveBack(workspace);
        }
        forgetWorkspace();
        names = Set.of();
        lost = false;
    }

    private void forgetWorkspace() {
        workspace = null;
        bound.clear();
        owners.clear();
        creators.clear();
        emptiesAtCommit = false;
        if (endHold != null) {
            endHold.run();
            endHold = null;
        }
    }
}
