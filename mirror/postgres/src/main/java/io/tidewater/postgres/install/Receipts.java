package io.tidewater.postgres.install;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Multimap;
import com.google.common.primitives.Longs;
import io.tidewater.base.Environment;
import io.tidewater.base.RetryPolicy;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.postgres.slot.SlotState;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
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

    private static final int PLACES_KEPT = 100_000;

    public enum Verdict {
        GENUINE,
        FORGED,
        /** The receipts of its time are lost. */
        DOUBTFUL,
        /** It is from the time of a version that wrote none, and believed any message with the prefix. */
        OLD
    }

    private record OfTransaction(int id, Verdict withoutReceipt, Set<Long> places) {}

    private final Environment environment;
    private final SourceConnections links;

    /** By a notice's place, one in the log by which its transaction had ended. Zero once the stream has brought it. */
    private final Map<Long, Long> latestEnds = new HashMap<>();

    private boolean hadGap;
    private long firstPlace;
    private long lastBrought;
    private @Nullable SourceConnection link;
    private @Nullable OfTransaction last;
    private volatile @Nullable Long waitingSinceNanos;

    public Receipts(SourceDatabase database) {
        this.environment = database.environment();
        links = new SourceConnections(database);
    }

    /** Comes before the stream is opened, and only once, so that no other server answers for this one's log. */
    public void connect() {
        link = links.connect(SILENCE);
        hadGap = link.test("SELECT @mirror@.receipts_start() IS NULL");
        firstPlace = link.number("SELECT (@mirror@.first_receipt() ->> 'place')::pg_lsn - '0/0'");
        tend(link);
    }

    /** Before this place in the log, an older version's functions wrote the notices. */
    public long firstPlace() {
        return firstPlace;
    }

    /** Its connection, for other questions from the same thread. */
    public SourceConnection link() {
        return requireNonNull(link);
    }

    /** Whether some were missing when it connected. */
    public boolean hadGap() {
        return hadGap;
    }

    /** The stream has brought the message at this place. */
    public void brought(long place) {
        if (latestEnds.size() > PLACES_KEPT) {
            latestEnds.values().removeIf(end -> end == 0); // They are then awaited a little longer than need be.
        }
        latestEnds.put(place, 0L);
        lastBrought = place;
    }

    public long lastBrought() {
        return lastBrought;
    }

    /**
     * By the relation that they name, the places of DDL's notices that the stream may have yet to bring.
     *
     * @param streamedThrough the end of the last commit that it has brought
     */
    public Multimap<Long, Long> awaited(long streamedThrough) {
        List<Map.Entry<Long, Long>> all = link().query(
                        "SELECT place - '0/0', relation FROM @mirror@.receipts WHERE relation IS NOT NULL",
                        row -> Map.entry(row.getLong(1), row.getLong(2)));
        long end = link().number("SELECT pg_current_wal_insert_lsn() - '0/0'");
        latestEnds.keySet().retainAll(all.stream().map(Map.Entry::getKey).collect(toSet()));
        Multimap<Long, Long> awaited = HashMultimap.create();
        for (Map.Entry<Long, Long> receipt : all) {
            latestEnds.putIfAbsent(receipt.getKey(), end);
            if (isAwaited(receipt.getKey(), streamedThrough)) {
                awaited.put(receipt.getValue(), receipt.getKey());
            }
        }
        return awaited;
    }

    /** The same for one of those places, later. */
    public boolean isAwaited(long place, long streamedThrough) {
        return latestEnds.getOrDefault(place, 0L) > streamedThrough;
    }

    /** Those of these files and tables for large values that the DDL at those places still found. */
    public Set<Long> foundByAwaitedDdl(Collection<Long> files, long streamedThrough) {
        return awaitedAmong("""
                SELECT place - '0/0', file FROM @mirror@.receipts, unnest(files) file
                WHERE relation IS NOT NULL AND file = ANY (?::bigint[])""", files, streamedThrough);
    }

    /** Those of these leaves whose files it has told of. */
    public Set<Long> seenByAwaitedDdl(Collection<Long> leaves, long streamedThrough) {
        return awaitedAmong("""
                SELECT place - '0/0', relation FROM @mirror@.receipts
                WHERE files <> '{}' AND relation = ANY (?::bigint[])""", leaves, streamedThrough);
    }

    /** Whether it wrote each of these columns of a table, by number, or for relation 0 each of these labels. */
    public boolean awaitedDdlWrote(long relation, Collection<Long> parts, long streamedThrough) {
        return parts.isEmpty()
                || awaitedAmong("""
                SELECT place - '0/0', part FROM @mirror@.receipts, unnest(written) part
                WHERE relation = %s AND part = ANY (?::bigint[])""".formatted(relation), parts, streamedThrough).containsAll(parts);
    }

    /** Whether any notice of DDL, brought or not, tells of a relation. */
    public boolean tellOf(long relation) {
        return link().test("SELECT EXISTS (SELECT FROM @mirror@.receipts WHERE relation = ?)", relation);
    }

    /** Whether any notice, brought or not, tells of the query of a view that has this stamp. */
    public boolean tellOfQuery(long view, long stamp) {
        return link().test(
                        "SELECT EXISTS (SELECT FROM @mirror@.receipts WHERE relation = ? AND ? = ANY (written))",
                        view,
                        stamp);
    }

    /** @param query gives a place and one of the numbers in each row */
    private Set<Long> awaitedAmong(String query, Collection<Long> numbers, long streamedThrough) {
        return link().query(query, row -> Map.entry(row.getLong(1), row.getLong(2)), Longs.toArray(numbers)).stream()
                .filter(found -> isAwaited(found.getKey(), streamedThrough))
                .map(Map.Entry::getValue)
                .collect(toSet());
    }

    /** The transactions and subtransactions in which DDL wrote notices, by the low halves of their ids. */
    public Set<Long> writers() {
        return firstPlaces().keySet();
    }

    /** By each of those, the place of its first notice. */
    public Map<Long, Long> firstPlaces() {
        return ImmutableMap.copyOf(link().query("""
                SELECT id::text::bigint, min(place) - '0/0' FROM @mirror@.receipts, unnest(ARRAY[xid(writer), subtransaction]) id
                WHERE relation IS NOT NULL GROUP BY 1""", row -> Map.entry(row.getLong(1), row.getLong(2))));
    }

    /** By each transaction and subtransaction that wrote a notice, the whole transaction. */
    public Map<Long, Long> transactions() {
        return ImmutableMap.copyOf(link().query("""
                SELECT id::text::bigint, xid(max(writer))::text::bigint FROM @mirror@.receipts, unnest(ARRAY[xid(writer), subtransaction]) id
                WHERE id IS NOT NULL GROUP BY 1""", row -> Map.entry(row.getLong(1), row.getLong(2))));
    }

    /** Whether another node has taken the slot past a commit, and so may have deleted the receipts that follow it. */
    public boolean areOvertaken(long endOfCommit) {
        return SlotState.find(link())
                .filter(slot -> slot.confirmed() > endOfCommit)
                .isPresent();
    }

    /** Deletes those that the slot has passed. */
    public static void tend(SourceConnection link) {
        link.update("SELECT @mirror@.tend_receipts()");
    }

    /** The oid of the table that a transaction has written to if it has written a notice. */
    public static long table(SourceConnection link) {
        return link.number("SELECT '@mirror@.receipts'::regclass::bigint");
    }

    /** Judges the message at this place in the log. Its transaction must have committed. */
    public Verdict judge(int transaction, long place) {
        if (last == null || last.id() != transaction) {
            last = untilVisible(() -> read(transaction), found -> !found.isEmpty())
                    .getFirst();
        }
        if (last.places().contains(place)) {
            return Verdict.GENUINE;
        }
        return last.withoutReceipt();
    }

    /** The first snapshot that sees a transaction which has committed. Nothing could be published sooner, so it has no time-out. */
    public VisibleTransactions awaitVisible(int transaction) {
        return untilVisible(() -> VisibleTransactions.of(link()), snapshot -> snapshot.sees(transaction));
    }

    private <T> T untilVisible(Supplier<T> look, Predicate<T> showsCommit) {
        waitingSinceNanos = environment.nanoTime();
        T found = UNTIL_VISIBLE.poll(environment, look, showsCommit);
        waitingSinceNanos = null;
        return found;
    }

    private List<OfTransaction> read(int transaction) {
        return link().query(
                        "SELECT * FROM @mirror@.receipts_of(?)",
                        row -> new OfTransaction(
                                transaction,
                                row.getObject(1) == null
                                        ? Verdict.OLD
                                        : row.getBoolean(1) ? Verdict.FORGED : Verdict.DOUBTFUL,
                                Set.copyOf(List.of((Long[]) row.getArray(2).getArray()))),
                        Integer.toUnsignedLong(transaction));
    }

    public Optional<String> problem() {
        return Optional.ofNullable(waitingSinceNanos)
                .filter(since -> environment.nanoTime() - since > NOTABLE_WAIT.toNanos())
                .map(_ -> "Capture is held up by a commit that is waiting for the synchronous standby.");
    }

    @Override
    public void close() {
        links.close();
    }
}
