package io.tidewater.postgres.read;

import io.tidewater.postgres.connection.SourceConnection;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which transactions a snapshot of the database sees.
 *
 * @param endOfLog every commit that it sees starts before this place
 * @param replayed on a {@link Standby}, which lists no running transactions: it sees every commit that starts before this
 */
public record VisibleTransactions(
        long oldestRunning, long firstUnstarted, Set<Integer> running, long endOfLog, OptionalLong replayed) {
    /** A standby shows a commit before it counts its record as replayed, and a page's header may come before that record. */
    private static final int PAST_NEXT_RECORDS_START = 64;

    /** That of the link's transaction, on the primary. */
    public static VisibleTransactions of(SourceConnection link) {
        return of(link, "pg_current_wal_insert_lsn()", OptionalLong.empty());
    }

    /** @param replayed before the snapshot was taken */
    static VisibleTransactions onStandby(SourceConnection link, Standby standby, long replayed) {
        VisibleTransactions snapshot =
                of(link, "pg_last_wal_replay_lsn() + " + PAST_NEXT_RECORDS_START, OptionalLong.of(replayed));
        standby.noteReplayed(snapshot.endOfLog - PAST_NEXT_RECORDS_START);
        return snapshot;
    }

    /** On a standby whose replay stood still at this place. */
    static VisibleTransactions exactlyAt(SourceConnection link, long place) {
        return of(link, "'0/0'::pg_lsn + " + place, OptionalLong.of(place));
    }

    private static VisibleTransactions of(SourceConnection link, String endOfLog, OptionalLong replayed) {
        return link.oneVerbatim(
                """
                SELECT pg_snapshot_xmin(s)::text::bigint, pg_snapshot_xmax(s)::text::bigint,
                  ARRAY(SELECT pg_snapshot_xip(s)::text::bigint), %s - '0/0'::pg_lsn
                FROM pg_current_snapshot() s
                """.formatted(endOfLog),
                row -> new VisibleTransactions(
                        row.getLong(1),
                        row.getLong(2),
                        Arrays.stream((Long[]) row.getArray(3).getArray())
                                .map(Long::intValue)
                                .collect(Collectors.toSet()),
                        row.getLong(4),
                        replayed));
    }

    /** Lets other connections take the link's snapshot, under the returned name, while its transaction is open. */
    public static String export(SourceConnection link) {
        return link.one("SELECT pg_export_snapshot()", row -> row.getString(1));
    }

    /**
     * For a transaction that committed. In a slot's snapshot the oldest running one may lie past the first unstarted. A
     * standby's may see more than this says.
     */
    public boolean sees(int transaction) {
        return replayed.isPresent()
                ? widen(transaction) < oldestRunning
                : widen(transaction) < Math.max(oldestRunning, firstUnstarted) && !running.contains(transaction);
    }

    /** The same, given where its commit starts. This is exact for a standby's {@link Standby#tryExactSnapshot exact} one too. */
    public boolean sees(int transaction, long startOfCommit) {
        return replayed.isPresent() ? startOfCommit < replayed.getAsLong() : sees(transaction);
    }

    /** The log has only the low half of a transaction's id. */
    public long widen(int transaction) {
        int distance = transaction - (int) firstUnstarted;
        return firstUnstarted + distance;
    }

    /**
     * The condition that a row was written by one of so many transactions. Rows too have only the low half of the id, so
     * one from before a wraparound may meet it as well.
     */
    public static String writtenBy(long first, long count) {
        return "(xmin::text::bigint - %d) & 4294967295 < %d".formatted(first, count);
    }
}
