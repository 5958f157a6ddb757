package io.tidewater.postgres.database;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Environment;
import io.tidewater.base.RetryPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the notices that the installed functions wrote from those of a role that has read their prefix. See {@code
 * receipts.sql}. Only {@link #problem} and {@link #close} are thread-safe.
 */
public final class Receipts implements AutoCloseable {
    private static final Duration SILENCE = Duration.ofSeconds(30);
    private static final Duration NOTABLE_WAIT = Duration.ofSeconds(5);

    /** A commit is in the log before it is visible, and for long if it waits for a standby. */
    private static final RetryPolicy UNTIL_VISIBLE = RetryPolicy.doubling(Duration.ofMillis(1), Duration.ofMillis(100));

    public enum Verdict {
        GENUINE,
        FORGED,
        /** The receipts of its time are lost, or none were written. */
        UNKNOWN
    }

    private record OfTransaction(int id, boolean required, Set<Long> places) {}

    private final Links links;
    private @Nullable Link link;
    private @Nullable OfTransaction last;
    private volatile @Nullable Long waitingSinceNanos;

    public Receipts(Database database) {
        links = new Links(database);
    }

    /** Comes before the stream is opened, and only once, so that no other server answers for this one's log. */
    public void connect() {
        link = links.connect(SILENCE);
        tend(link);
    }

    /** Deletes those that the slot has passed. */
    public static void tend(Link link) {
        link.update("SELECT @mirror@.tend_receipts()");
    }

    /** The oid of the table that a transaction has written to if it has written a notice. */
    public static long table(Link link) {
        return link.number("SELECT '@mirror@.receipts'::regclass::bigint");
    }

    /** Judges the message at this place in the log. Its transaction must have committed. */
    public Verdict judge(int transaction, long place) {
        if (last == null || last.id() != transaction) {
            waitingSinceNanos = System.nanoTime();
            last = UNTIL_VISIBLE
                    .poll(Environment.SYSTEM, () -> read(transaction), found -> !found.isEmpty())
                    .getFirst();
            waitingSinceNanos = null;
        }
        if (last.places().contains(place)) {
            return Verdict.GENUINE;
        }
        return last.required() ? Verdict.FORGED : Verdict.UNKNOWN;
    }

    private List<OfTransaction> read(int transaction) {
        return requireNonNull(link)
                .query(
                        "SELECT * FROM @mirror@.receipts_of(?)",
                        row -> new OfTransaction(transaction, row.getBoolean(1), Set.copyOf(List.of((Long[])
                                row.getArray(2).getArray()))),
                        Integer.toUnsignedLong(transaction));
    }

    public Optional<String> problem() {
        return Optional.ofNullable(waitingSinceNanos)
                .filter(since -> System.nanoTime() - since > NOTABLE_WAIT.toNanos())
                .map(_ -> "Waiting for a schema change whose commit waits for a synchronous standby.");
    }

    @Override
    public void close() {
        links.close();
    }
}
