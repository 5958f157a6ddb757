package io.tidewater.postgres.install;

import io.tidewater.postgres.connection.SourceConnection;
import java.util.List;

/**
 * What the mirror no longer needs, and can remove only under an exclusive lock: a table's {@code REPLICA IDENTITY FULL},
 * and the tables of versions before 0.3.0. A dump may deny that lock for hours, so nothing waits for this.
 */
public final class Leftovers {
    private Leftovers() {}

    public static boolean exist(SourceConnection link) {
        return FormerInstallation.exists(link) || !withSpareIdentity(link).isEmpty();
    }

    /**
     * Only once every table has been announced. It ends at the first table that is locked, since each wait holds up the
     * application.
     *
     * @param link the announcer's, which waits only briefly for locks
     */
    public static void remove(SourceConnection link, Announcer announcer) {
        Installation.removeFormer(link, _ -> {});
        for (long table : withSpareIdentity(link)) {
            if (!Announcer.gotLocks(() -> link.update("SELECT @mirror@.give_back_identity(?::oid)", table))) {
                return;
            }
            announcer.announce(List.of(table));
        }
    }

    /** In random order, so that one that stays locked does not keep the others from their turn. */
    private static List<Long> withSpareIdentity(SourceConnection link) {
        return link.query("""
                WITH spare AS MATERIALIZED (
                  SELECT DISTINCT root FROM pg_class c, coalesce(pg_partition_root(c.oid), c.oid) root
                  WHERE CASE WHEN relreplident = 'f' THEN @mirror@.has_spare_identity(root, c.*) END)
                SELECT root::bigint FROM spare WHERE @mirror@.obstacle(root) IS NULL ORDER BY random()
                """, row -> row.getLong(1));
    }
}
