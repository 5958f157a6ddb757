package io.tidewater.postgres.install;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/** Prepares tables and writes their descriptions to the log. One that is locked is set aside, so that the others go on. */
public final class Announcer {
    /** Each description holds a lock until its commit, and PostgreSQL has room for a few thousand. */
    private static final int TABLES_PER_COMMIT = 100;

    private enum Step {
        PREPARE,
        DESCRIBE
    }

    private final SourceConnection link;
    private final Consumer<String> onWait;

    /** With the step that failed, in the order of their next tries. */
    private final SequencedMap<Long, Step> locked = new LinkedHashMap<>();

    /** @param onWait gets the name of each table that is set aside */
    public Announcer(SourceConnection link, Consumer<String> onWait) {
        this.link = link;
        this.onWait = onWait;
        link.run(link.named(Installation.SHORT_LOCK_WAITS + "; SET @mirror@.announcing = on"));
    }

    /** The tables that have been set aside. */
    public Set<Long> locked() {
        return Set.copyOf(locked.keySet());
    }

    public void announce(Collection<Long> tables) {
        List<Long> prepared = new ArrayList<>();
        for (long table : tables) {
            if (gotLocks(() -> prepare(link, table, false))) {
                prepared.add(table);
            } else {
                setAside(table, Step.PREPARE);
            }
        }
        for (List<Long> some : Lists.partition(prepared, TABLES_PER_COMMIT)) {
            describe(some, false);
        }
    }

    /** Tries the table whose turn it is, if any has been set aside. */
    public void retryOne() {
        Map.Entry<Long, Step> next = locked.pollFirstEntry();
        if (next == null) {
            return;
        }
        long table = next.getKey();
        if (next.getValue() == Step.DESCRIBE || gotLocks(() -> prepare(link, table, true))) {
            describe(List.of(table), true);
        } else {
            setAside(table, Step.PREPARE);
        }
    }

    static void prepare(SourceConnection link, long table, boolean again) {
        link.update("""
                SELECT CASE WHEN again THEN @mirror@.queue_for(id) END, CASE WHEN again THEN @mirror@.displace_vacuum(id) END,
                  @mirror@.prepare_table(id, true)
                FROM CAST(? AS oid) id, CAST(? AS boolean) again""", table, again);
    }

    static String name(SourceConnection link, long table) {
        return link.one("SELECT ?::oid::regclass::text", row -> row.getString(1), table);
    }

    /** @param again only for a single table, so that no lock is held during the long wait */
    private void describe(List<Long> tables, boolean again) {
        List<Long> leftOut = among(tables, false);
        if (gotLocks(() -> link.update(
                "SELECT CASE WHEN ? THEN @mirror@.queue_for(id::oid) END, @mirror@.announce(id::oid) FROM unnest(?::bigint[]) id",
                again,
                Longs.toArray(tables)))) {
            // No lock orders the word that a table is left out with the DDL that brings it back.
            announce(among(leftOut, true));
        } else if (tables.size() == 1) {
            setAside(tables.getFirst(), Step.DESCRIBE);
        } else {
            for (long table : tables) {
                describe(List.of(table), false);
            }
        }
    }

    private List<Long> among(List<Long> tables, boolean mirrored) {
        return link.query(
                "SELECT id FROM unnest(?::bigint[]) id WHERE (@mirror@.obstacle(id::oid) IS NULL) = ?",
                row -> row.getLong(1),
                Longs.toArray(tables),
                mirrored);
    }

    /** Rests before any other table is tried, since the same transactions may be held up by the wait for that. */
    private void setAside(long table, Step failed) {
        locked.put(table, failed);
        onWait.accept(name(link, table));
        link.environment().sleep(Installation.REST_AFTER_LOCK_WAIT);
    }

    static boolean gotLocks(Runnable attempt) {
        try {
            attempt.run();
            return true;
        } catch (DatabaseException e) {
            if (!e.isLockFailure()) {
                throw e;
            }
            return false;
        }
    }
}
