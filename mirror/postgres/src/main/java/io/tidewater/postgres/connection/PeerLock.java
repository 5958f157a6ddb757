package io.tidewater.postgres.connection;

/**
 * A lock among the sessions of Tidewater's role. Any role may take any advisory lock, so no single key can be that. A
 * session locks a random key of a range, and holds this lock if it then sees no peer with a key of that range. Of two
 * that try at once, at least one sees the other.
 */
public final class PeerLock {
    private static final long KEYS = 1L << 32;

    private PeerLock() {}

    /** It lasts until {@link #release}, or the end of the session. */
    public static boolean tryTake(SourceConnection link) {
        long key = link.environment().random().nextLong(KEYS);
        if (isHeldByPeer(link) || !link.test("SELECT pg_try_advisory_lock(hashtextextended('@mirror@', 0) # ?)", key)) {
            return false;
        }
        if (isHeldByPeer(link)) {
            link.update("SELECT pg_advisory_unlock(hashtextextended('@mirror@', 0) # ?)", key);
            return false;
        }
        return true;
    }

    public static void release(SourceConnection link) {
        link.update("SELECT pg_advisory_unlock_all()");
    }

    private static boolean isHeldByPeer(SourceConnection link) {
        return link.test("""
                SELECT EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
                  WHERE locktype = 'advisory' AND granted AND objsubid = 1 AND pid <> pg_backend_pid() AND datname = current_database()
                    AND classid::bigint = (hashtextextended('@mirror@', 0) >> 32) & 4294967295
                    AND (usename = session_user
                      OR pg_has_role(usesysid, (SELECT nspowner FROM pg_namespace WHERE nspname = '@mirror@'), 'MEMBER')))""");
    }
}
