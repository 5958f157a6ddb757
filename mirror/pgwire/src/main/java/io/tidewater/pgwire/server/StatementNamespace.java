package io.tidewater.pgwire.server;

import static io.tidewater.pgwire.server.MemoryBudget.noRoomToKeep;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** A connection's prepared statements and portals by name. The empty name is replaced whenever it is used. */
final class StatementNamespace {
    private static final int MAX_STATEMENTS = 20_000;
    private static final int MAX_PORTALS = 1000;
    /** A short text can return every column of a wide table. */
    private static final int BYTES_OF_A_FIELD = 150;

    /** A statement stays charged for as long as its name or a named portal holds it. */
    private final class Kept {
        final Prepared statement;
        final long bytes;
        int holders;

        Kept(Prepared statement, long bytes) {
            this.statement = statement;
            this.bytes = bytes;
        }

        boolean tryHold() {
            boolean held = holders > 0 || memory.tryKeep(bytes);
            holders += held ? 1 : 0;
            return held;
        }

        void letGo() {
            if (--holders == 0) {
                memory.letGo(bytes);
            }
        }
    }

    private final Map<String, Kept> statements = new HashMap<>();
    private final Map<String, Portal> portals = new HashMap<>();
    private final Map<String, Runnable> portalReleases = new HashMap<>();
    private final Map<String, Long> portalNumbers = new HashMap<>();
    private final Portal unnamed = new Portal();
    private final MemoryBudget.Account memory;
    private long portalsMade;
    private long nextTextBytes;
    private long nextPlanBytes;
    private Unnamed unnamedStatement = Unnamed.KEPT;

    /** An unnamed statement that there is no room to keep may run once, on the memory that it was parsed with. */
    private enum Unnamed {
        KEPT,
        TO_RUN_ONCE,
        RUNNING_ONCE,
        DROPPED
    }

    StatementNamespace(MemoryBudget.Account memory) {
        this.memory = memory;
    }

    void weighNextStatement(long textBytes, long planBytes) {
        nextTextBytes = textBytes;
        nextPlanBytes = planBytes;
    }

    void addStatement(String name, Prepared statement) {
        if (name.isEmpty()) {
            closeStatement(name);
        } else if (statements.containsKey(name)) {
            throw new PgException(
                    SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"" + name + "\" already exists");
        }
        checkRoom(statements, MAX_STATEMENTS, "prepared statements");
        var kept = new Kept(statement, weigh(statement));
        if (!kept.tryHold()) {
            if (!name.isEmpty()) {
                throw noRoomToKeep("this prepared statement");
            }
            unnamedStatement = Unnamed.TO_RUN_ONCE;
        }
        statements.put(name, kept);
    }

    private long weigh(Prepared statement) {
        long types = (long) Integer.BYTES * statement.parameterTypes().size()
                + (long) BYTES_OF_A_FIELD * statement.fields().size();
        return types
                + switch (statement) {
                    case Prepared.Empty _ -> 0;
                    case Prepared.OfSession it when it.statement().sharesPlan() -> nextTextBytes;
                    case Prepared.OfSession _, Prepared.Command _ -> nextPlanBytes;
                };
    }

    Prepared statement(String name) {
        Kept kept = statements.get(name);
        if (kept != null) {
            return kept.statement;
        }
        throw name.isEmpty() && unnamedStatement == Unnamed.DROPPED
                ? noRoomToKeep("the unnamed statement after its first run")
                : new PgException(
                        SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"" + name + "\" does not exist");
    }

    boolean hasStatement(String name) {
        return statements.containsKey(name);
    }

    Prepared statementToBind(String name) {
        if (unnamedStatement == Unnamed.TO_RUN_ONCE && name.isEmpty()) {
            unnamedStatement = Unnamed.RUNNING_ONCE;
        }
        return statement(name);
    }

    /** Gives back the exchange's memory, since the client may now fall silent. */
    void endExchange() {
        if (unnamedStatement == Unnamed.RUNNING_ONCE) {
            closeStatement("");
            unnamed.close();
            unnamedStatement = Unnamed.DROPPED;
        }
        if (unnamedStatement != Unnamed.TO_RUN_ONCE) {
            memory.release();
        }
    }

    void closeStatement(String name) {
        Kept closed = statements.remove(name);
        if (closed != null && (!name.isEmpty() || unnamedStatement == Unnamed.KEPT)) {
            closed.letGo();
        }
        if (name.isEmpty()) {
            unnamedStatement = Unnamed.KEPT;
        }
    }

    void closeNamedStatements() {
        List.copyOf(statements.keySet()).stream()
                .filter(name -> !name.isEmpty())
                .forEach(this::closeStatement);
    }

    /** The unnamed portal lets go of its parameters once it has run. */
    void keepPortal(String name, String statementName, long ownBytes) {
        Kept statement = Objects.requireNonNull(statements.get(statementName));
        portals.getOrDefault(name, unnamed).bytes = statement.bytes + ownBytes;
        if (name.isEmpty()) {
            return;
        }
        releasePortal(name);
        long bytes = ownBytes + Client.OPEN_RESULT_BYTES;
        memory.keep(bytes, "this portal");
        if (!statement.tryHold()) {
            memory.letGo(bytes);
            throw noRoomToKeep("this portal");
        }
        portalReleases.put(name, () -> {
            memory.letGo(bytes);
            statement.letGo();
        });
    }

    private void releasePortal(String name) {
        Runnable release = portalReleases.remove(name);
        if (release != null) {
            release.run();
        }
    }

    /** For the statement that was weighed last. */
    void weighUnnamedPortal(long ownBytes) {
        unnamed.bytes = nextPlanBytes + ownBytes;
    }

    /** Of the portal that is running. */
    long runningBytes() {
        return unnamed.running
                ? unnamed.bytes
                : portals.values().stream()
                        .filter(portal -> portal.running)
                        .mapToLong(portal -> portal.bytes)
                        .sum();
    }

    Portal portalToBind(String name) {
        if (name.isEmpty()) {
            return unnamed;
        }
        if (hasPortal(name)) {
            throw new PgException(SqlState.DUPLICATE_CURSOR, "portal \"" + name + "\" already exists");
        }
        checkRoom(portals, MAX_PORTALS, "portals");
        portalNumbers.put(name, ++portalsMade);
        return portals.computeIfAbsent(name, _ -> new Portal());
    }

    Portal portal(String name) {
        Portal portal = name.isEmpty() ? unnamed : portals.get(name);
        if (portal == null || !portal.isBound()) {
            throw new PgException(SqlState.INVALID_CURSOR_NAME, "portal \"" + name + "\" does not exist");
        }
        return portal;
    }

    boolean hasPortal(String name) {
        return portals.containsKey(name) && portals.get(name).isBound();
    }

    void closeIdlePortals(Predicate<String> named) {
        Map.copyOf(portals).forEach((name, portal) -> {
            if (named.test(name) && !portal.running) {
                closePortal(name);
            }
        });
    }

    void closePortal(String name) {
        Portal portal = name.isEmpty() ? unnamed : portals.remove(name);
        if (portal != null) {
            portal.close();
            portalNumbers.remove(name);
            releasePortal(name);
        }
    }

    /** Returns what closes the named portals that are made from now on. */
    Runnable savepoint() {
        long earlier = portalsMade;
        return () -> List.copyOf(portals.keySet()).stream()
                .filter(name -> portalNumbers.getOrDefault(name, 0L) > earlier)
                .forEach(this::closePortal);
    }

    /** The named ones can still be described until their failed block ends. */
    void failPortals() {
        unnamed.close();
        portals.values().forEach(Portal::abandon);
    }

    void closePortals() {
        unnamed.close();
        portals.values().forEach(Portal::close);
        portals.clear();
        portalNumbers.clear();
        portalReleases.values().forEach(Runnable::run);
        portalReleases.clear();
    }

    private static void checkRoom(Map<String, ?> open, int limit, String what) {
        if (open.size() >= limit) {
            throw new PgException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a session may have " + limit + " " + what);
        }
    }
}
