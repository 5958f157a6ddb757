package io.tidewater.postgres.decode;

import com.google.common.collect.Iterators;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.postgres.schema.Notice;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Decides at its commit whether what was streamed of a transaction is what reading it whole would bring.
 *
 * <p>PostgreSQL streams a subtransaction without knowing whether it lasts. One that is rolled back can leave the sender
 * with a wrong view of the catalog, so that it skips the transaction's other rows in silence: it drops the changes that
 * others made to the catalog meanwhile, or takes undone DDL for done. Nor does it report every rollback. So the stream
 * counts only if there is no sign of a rollback, and of neither of the two things that make an unreported one harmful.
 */
public final class StreamDoubts {
    private static final int IDS_PER_QUERY = 50_000;

    private final Supplier<SourceConnection> link;

    /** No commit that starts after this place has changed a table's definition, so far. */
    private long lastDdl;

    /** @param from the place up to which it is given no notices */
    public StreamDoubts(Supplier<SourceConnection> link, long from) {
        this.link = link;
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
        if (lastChange < lastDdl) {
            transaction.giveUp("PostgreSQL may have missed another transaction's DDL while streaming it");
        }
    }

    /** Why the transaction must be read again, if it must. It changes nothing. */
    Optional<String> about(StreamedTransaction transaction) {
        if (transaction.givenUp().isPresent()) {
            return transaction.givenUp();
        } else if (keepsAbortedWork(transaction)) {
            return Optional.of("PostgreSQL did not report a rollback to a savepoint");
        } else if (mayHaveUndoneDdl(transaction)) {
            return Optional.of("it may have rolled back DDL");
        }
        return transaction.expectedTables.overtaken().map(table -> table.source() + " changed while it was open");
    }

    /** PostgreSQL sends no abort for a subtransaction whose changes it had all spilled to disk before it streamed them. */
    private boolean keepsAbortedWork(StreamedTransaction transaction) {
        VisibleTransactions now = VisibleTransactions.of(link.get());
        return Iterators.any(
                Iterators.partition(transaction.subtransactionIds().iterator(), IDS_PER_QUERY),
                ids -> link.get()
                        .test(
                                "SELECT bool_or(coalesce(pg_xact_status(id::text::xid8), 'aborted') = 'aborted') FROM unnest(?) id",
                                ids.stream().mapToLong(now::widen).toArray()));
    }

    /**
     * A row keeps the id of whoever failed to delete it, and a subtransaction's id follows its parent's. These are the
     * catalogs in which a missing or doubled row changes what is sent, and neither the sender nor capture would fail.
     */
    private boolean mayHaveUndoneDdl(StreamedTransaction transaction) {
        return link.get().test("""
                SELECT EXISTS (
                  SELECT FROM (SELECT xmax::text::bigint FROM pg_publication UNION ALL SELECT xmax::text::bigint FROM pg_publication_rel
                    UNION ALL SELECT xmax::text::bigint FROM pg_inherits UNION ALL SELECT xmax::text::bigint FROM pg_enum) deleter (id)
                  WHERE id <> 0 AND (id - ?) & 4294967295 BETWEEN 1 AND 2147483647)""", Integer.toUnsignedLong(transaction.id));
    }
}
