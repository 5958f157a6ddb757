package io.tidewater.postgres.decode;

import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.Notice;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Decides at its commit whether what was streamed of a transaction is what reading it whole would bring.
 *
 * <p>PostgreSQL streams a subtransaction without knowing whether it lasts. One that is rolled back can leave the sender
 * with a wrong view of the catalog, so that it skips the transaction's other rows in silence: it drops the changes that
 * others made to the catalog meanwhile, or takes undone DDL for done. Nor does it report every rollback. So the source
 * is asked what was rolled back, and the stream counts only if there is no sign of either fault.
 */
public final class StreamDoubts {
    private static final int IDS_PER_QUERY = 1000;

    private record Fate(int id, String status) {
        /** A commit is in the log before the source shows it. */
        boolean mayLast() {
            return status.equals("committed") || status.equals("in progress");
        }
    }

    private final Receipts receipts;
    private final MirrorCatalog catalog;

    /** No commit that starts after this place has changed a table's definition, so far. */
    private long lastDdl;

    /** @param from the place up to which it is given no notices */
    public StreamDoubts(Receipts receipts, MirrorCatalog catalog, long from) {
        this.receipts = receipts;
        this.catalog = catalog;
        this.lastDdl = from;
    }

    /** Takes each notice of a committed transaction. */
    void noticed(Notice notice, long startOfCommit) {
        if (mayChangeDecoding(notice)) {
            lastDdl = Math.max(lastDdl, startOfCommit);
        }
    }

    private static boolean mayChangeDecoding(Notice notice) {
        return switch (notice) {
            case Notice.Described _,
                    Notice.Rewritten _,
                    Notice.Recomputed _,
                    Notice.Rewriting _,
                    Notice.Doubted _,
                    Notice.Renamed _,
                    Notice.Dropped _,
                    Notice.Domains _ -> true;
            case Notice.Restamped _,
                    Notice.Access _,
                    Notice.Learned _,
                    Notice.View _,
                    Notice.Functions _,
                    Notice.Hiding _,
                    Notice.Routines _,
                    Notice.Listed _,
                    Notice.Tick _ -> false;
        };
    }

    /**
     * The sender queues each commit of DDL as a change of every open transaction, and a block is all that is queued. So one
     * that ends before such a commit may have been cut short by a rollback.
     */
    void blockEnded(StreamedTransaction transaction, long lastChange) {
        transaction.mayHaveMissedDdl |= lastChange < lastDdl;
    }

    void blockBegins(StreamedTransaction transaction) {
        if (transaction.mayHaveMissedDdl) {
            transaction.giveUp("PostgreSQL may have missed another transaction's DDL while streaming it");
        }
        dropAbortedWork(transaction);
    }

    /**
     * The sender discards what it still holds of a subtransaction when it reaches its abort, so no block has work that lasts
     * after work that does not. Ahead of each block and of the commit, all that is undone therefore lies at the end.
     */
    void dropAbortedWork(StreamedTransaction transaction) {
        fates(transaction)
                .takeWhile(fate -> fate.status().equals("aborted"))
                .reduce((_, older) -> older)
                .ifPresent(first -> transaction.rollBack(first.id()));
    }

    /** Why the transaction must be read again, if it must. It changes nothing. */
    Optional<String> about(StreamedTransaction transaction, long endOfCommit) {
        if (transaction.givenUp().isPresent()) {
            return transaction.givenUp();
        } else if (!fates(transaction).allMatch(Fate::mayLast)) {
            return Optional.of("one of its subtransactions may have been rolled back");
        } else if (mayHaveUndoneDdl(transaction) || (transaction.hasRolledBack && mayHaveLostTrace(endOfCommit))) {
            return Optional.of("it may have rolled back DDL");
        }
        return transaction.expectedTables.overtaken().map(table -> table.source() + " changed while it was open");
    }

    /** Of its subtransactions, newest first. They are asked for as they are consumed. */
    private Stream<Fate> fates(StreamedTransaction transaction) {
        return transaction
                .subtransactionIds()
                .boxed()
                .gather(Gatherers.windowFixed(IDS_PER_QUERY))
                .flatMap(ids -> {
                    VisibleTransactions now = VisibleTransactions.of(receipts.link());
                    return receipts
                            .link()
                            .query(
                                    """
                    SELECT id, CASE WHEN id >= ? THEN 'in progress' ELSE coalesce(pg_xact_status(id::text::xid8), 'forgotten') END
                    FROM unnest(?) id ORDER BY id DESC""",
                                    row -> new Fate((int) row.getLong(1), row.getString(2)),
                                    now.firstUnstarted(),
                                    ids.stream().mapToLong(now::widen).toArray())
                            .stream();
                });
    }

    /** Later DDL on a mirrored table may have deleted the row that {@link #mayHaveUndoneDdl} has just looked for. */
    private boolean mayHaveLostTrace(long endOfCommit) {
        return receipts.awaited(endOfCommit).entries().stream()
                .anyMatch(it ->
                        it.getValue() > endOfCommit && catalog.find(it.getKey()).isPresent());
    }

    /**
     * A row keeps the id of whoever failed to delete it, and a subtransaction's id follows its parent's. These are the
     * catalogs in which a missing or doubled row changes what is sent, and neither the sender nor capture would fail.
     */
    private boolean mayHaveUndoneDdl(StreamedTransaction transaction) {
        return receipts.link().test("""
                SELECT EXISTS (
                  SELECT FROM (SELECT xmax::text::bigint FROM pg_publication UNION ALL SELECT xmax::text::bigint FROM pg_publication_rel
                    UNION ALL SELECT xmax::text::bigint FROM pg_inherits UNION ALL SELECT xmax::text::bigint FROM pg_enum) deleter (id)
                  WHERE id <> 0 AND (id - ?) & 4294967295 BETWEEN 1 AND 2147483647)""", Integer.toUnsignedLong(transaction.id));
    }
}
