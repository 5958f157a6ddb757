package io.tidewater.postgres;

/**
 * Holds a table's copy at a page, however fast or slow the machine is. PostgreSQL evaluates the expressions of a table's
 * statistics whenever it plans a query of it, and this one waits if the query is a piece that starts at or past the gate.
 */
final class CopyGate {
    private final MirrorRig rig;

    /** @param words only pieces whose query has these are held */
    CopyGate(MirrorRig rig, String leaf, String words) {
        this.rig = rig;
        rig.sql("""
                DO $$ BEGIN -- So that the queries of a capture that has stopped let go of their locks.
                  EXECUTE format('ALTER DATABASE %%I SET client_connection_check_interval = 50', current_database());
                END $$;
                CREATE SCHEMA gate; CREATE SEQUENCE gate.page MINVALUE 0;
                CREATE FUNCTION gate.pass() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
                  WHILE substring(current_query() FROM 'ctid >= ''+[(]([0-9]+),0')::bigint >= (SELECT last_value FROM gate.page)
                    AND strpos(current_query(), '%s') > 0
                  LOOP PERFORM pg_sleep(0.01); END LOOP;
                  RETURN 0;
                END $$;
                CREATE STATISTICS gate.hook ON (gate.pass()) FROM %s""".formatted(words, leaf));
    }

    /** Lets the pieces pass that start before this page. */
    void moveTo(long page) {
        rig.sql("SELECT setval('gate.page', %d)".formatted(page));
    }

    void open() {
        moveTo(Long.MAX_VALUE);
    }
}
