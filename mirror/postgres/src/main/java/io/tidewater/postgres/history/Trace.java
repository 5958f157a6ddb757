package io.tidewater.postgres.history;

import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.install.Installation;

/**
 * What capture last left in the database, in the function {@code history}. Standbys and backups inherit it. All is zero
 * or empty on a server that has none.
 *
 * @param history the mirror's history that was being read
 * @param position the last that was published before that resume
 * @param isOfThisRun whether it was left on this very server, since its last start
 * @param succeeds the stage of the mirror's lineage at which this server may be followed, whatever its timeline
 * @param rivals the stage at which this server was seen to take writes beside the one that the mirror followed
 */
public record Trace(long history, long position, boolean isOfThisRun, String succeeds, String rivals) {
    private static final Trace NONE = new Trace(0, 0, false, "", "");

    public static Trace find(SourceConnection link) {
        if (!Installation.has(link, "history")) {
            return NONE;
        }
        return link.one(
                """
                SELECT (h ->> 'history')::bigint, (h ->> 'position')::bigint,
                  (h ->> 'server_start')::timestamptz = pg_postmaster_start_time(), coalesce(h ->> 'succeeds', ''),
                  coalesce(h ->> 'rivals', '')
                FROM @mirror@.history() h""",
                row -> new Trace(
                        row.getLong(1), row.getLong(2), row.getBoolean(3), row.getString(4), row.getString(5)));
    }

    /** When the server on which it was left had started, which tells that run from any other. Empty if there is none. */
    public static String serverStart(SourceConnection link) {
        return link.one("SELECT coalesce(@mirror@.history() ->> 'server_start', '')", row -> row.getString(1));
    }

    /**
     * The same for a primary that capture follows and for its standbys. Two promotions may draw the same timeline, even at
     * the same place, so a standby must also have replayed what capture left on that very primary.
     */
    public static String historyOf(SourceConnection replication) {
        return replication.one("IDENTIFY_SYSTEM", row -> row.getString("systemid") + "/" + row.getString("timeline"))
                + "/" + serverStart(replication);
    }

    /** @param positionShift what {@code current_position()} is to add to this server's log */
    public static void leave(SourceConnection link, long history, long position, String succeeds, long positionShift) {
        link.update("""
                SELECT @mirror@.keep('history', jsonb_build_object('history', ?::bigint, 'position', ?::bigint,
                  'succeeds', ?::text, 'position_shift', ?::bigint, 'server_start', pg_postmaster_start_time()))
                """, history, position, succeeds, positionShift);
    }

    /** Comes before the slot is made anew, which PostgreSQL finishes even if capture dies meanwhile. */
    public static void noteNewSlot(SourceConnection link, long published) {
        add(link, "new_slot_after", Long.toString(published));
    }

    /** Whether capture has set out to replace the slot since it left this, and had published no later position by then. */
    public static boolean hasNewSlot(SourceConnection link, long published) {
        return link.test("SELECT (@mirror@.history() ->> 'new_slot_after')::bigint <= ? IS TRUE", published);
    }

    /** Notes that capture does not follow this server at a stage, which {@link #overrule} can then change. */
    public static void refuse(SourceConnection link, String stage) {
        add(link, "refused", stage);
    }

    /** See {@link #rivals}. */
    public static void noteRivalry(SourceConnection link, String stage) {
        add(link, "rivals", stage);
    }

    /** Notes a rivalry only once for each stage, so that it can be {@linkplain #overrule overruled}. */
    static void noteEarlyPromotion(SourceConnection link, String stage) {
        if (Installation.has(link, "history")) {
            link.update("""
                    SELECT @mirror@.keep('history', h || jsonb_build_object('rivals', stage, 'promoted_early', stage))
                    FROM @mirror@.history() h, CAST(? AS text) stage WHERE h ->> 'promoted_early' IS DISTINCT FROM stage""", stage);
        }
    }

    /** Writes a word that no copy of this server has so far, and which only its standbys get. */
    public static String leaveProbe(SourceConnection link, String name) {
        String probe = link.environment().newId().toString();
        link.update("SELECT @mirror@.keep(?::text, to_jsonb(?::text))", name, probe);
        return probe;
    }

    public static boolean hasProbe(SourceConnection link, String name, String probe) {
        return link.test("SELECT @mirror@.%s() #>> '{}' = ?".formatted(name), probe);
    }

    private static void add(SourceConnection link, String name, String value) {
        if (Installation.has(link, "history")) {
            link.update(
                    "SELECT @mirror@.keep('history', @mirror@.history() || jsonb_build_object(?::text, ?::text))",
                    name,
                    value);
        }
    }

    /** The operator's word that this server is the primary. Returns false if capture has not refused it. */
    public static boolean overrule(SourceConnection link) {
        return !link.query("""
                        SELECT @mirror@.keep('history', (h - 'refused' - 'rivals') || jsonb_build_object('succeeds', h -> 'refused'))
                        FROM @mirror@.history() h WHERE h -> 'refused' IS NOT NULL""", _ -> true).isEmpty();
    }
}
