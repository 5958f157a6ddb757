package io.tidewater.postgres.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Longs;
import io.tidewater.base.Json;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.schema.BriefClosures;
import io.tidewater.postgres.schema.SourceTable;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** What the DDL whose notices are on their way has covered up in the catalog. See {@code keep_found} in {@code outline.sql}. */
final class Covers {
    static final Covers NONE = new Covers((_, _) -> false, Map.of());

    /**
     * @param overwritten the transactions that committed while the statement waited for its lock, and whose work it overwrote
     * @param attacher the transaction that had made it a partition, or zero; absent up to version 0.5.0
     */
    private record Covered(List<Long> overwritten, Optional<FoundView> view, Optional<Long> attacher) {}

    private record Statement(long writer, List<Long> overwritten) {}

    private record Attachment(long writer, long attacher) {}

    private record Row(long writer, long relation, String found) {}

    /** Whether a transaction's notices have yet to come after the commit that ends at a place. */
    private final BiPredicate<Long, Long> isAwaited;

    /** See {@link Receipts#transactions}. */
    private final Map<Long, Long> transactions;

    private final Set<Long> changedLayouts = new HashSet<>();
    private final Map<Long, FoundView> firstViews = new HashMap<>();
    private final ListMultimap<Long, Attachment> attachments = ArrayListMultimap.create();
    private final ListMultimap<Long, Statement> waiters = ArrayListMultimap.create();

    private Covers(BiPredicate<Long, Long> isAwaited, Map<Long, Long> transactions) {
        this.isAwaited = isAwaited;
        this.transactions = transactions;
    }

    /** Comes after {@link Receipts#awaited}. */
    static Covers awaited(Receipts receipts, Collection<Long> relations, long endOfCommit) {
        Map<Long, Long> places = receipts.firstPlaces();
        var covers = new Covers(
                (writer, end) -> receipts.isAwaited(places.getOrDefault(writer, 0L), end), receipts.transactions());
        receipts
                .link()
                .query("""
                        SELECT xid(writer)::text::bigint, relation, CASE WHEN relation < 0 THEN found::text ELSE '' END
                        FROM @mirror@.findings WHERE abs(relation) = ANY (?::bigint[]) AND found -> 'truncation' IS NULL ORDER BY place""", row -> new Row(row.getLong(1), row.getLong(2), row.getString(3)), Longs.toArray(relations))
                .stream()
                .filter(row -> covers.isAwaited.test(row.writer(), endOfCommit))
                .forEach(covers::add);
        return covers;
    }

    private void add(Row row) {
        if (row.relation() >= 0) {
            changedLayouts.add(row.relation());
            return;
        }
        Covered covered = Json.parse(row.found().getBytes(UTF_8), Covered.class);
        covered.view().ifPresent(view -> firstViews.putIfAbsent(-row.relation(), view));
        covered.attacher()
                .ifPresent(attacher -> attachments.put(-row.relation(), new Attachment(row.writer(), attacher)));
        if (!covered.overwritten().isEmpty()) {
            waiters.put(-row.relation(), new Statement(row.writer(), covered.overwritten()));
        }
    }

    boolean changeLayoutOf(long table) {
        return changedLayouts.contains(table);
    }

    /** Whether a partition that is about to go was no longer attached as the mirror knows it. */
    boolean foundDetachment(SourceTable table) {
        return table.ties().attached().entrySet().stream()
                .anyMatch(known -> nextAttacher(known.getKey(), known.getValue())
                        // The first half of a concurrent detachment writes the same row, and has a notice.
                        .filter(found -> !found.equals(known.getValue()) && !transactions.containsKey(found))
                        .isPresent());
    }

    /** The one that was found first after the known attachment. After a restart, earlier statements seem awaited too. */
    private Optional<Long> nextAttacher(long partition, long known) {
        long attaching = transactions.getOrDefault(known, known);
        return attachments.get(partition).reversed().stream()
                .takeWhile(it -> it.writer() != attaching)
                .map(Attachment::attacher)
                .reduce((_, earlier) -> earlier);
    }

    /** A view as the first statement found it. */
    Optional<FoundView> firstView(long oid) {
        return Optional.ofNullable(firstViews.get(oid));
    }

    /** Whether a commit lies in one of a relation's {@link #blindSpots}. */
    boolean isBlindTo(long relation, long endOfCommit) {
        return waiters.get(relation).stream().anyMatch(waiter -> isBlind(waiter, endOfCommit));
    }

    /**
     * Nothing tells what a statement overwrote that came while it waited. Even if that had a notice, DDL without one may
     * have been next in the queue. So the table or partition is unknown from then until the statement's own commit.
     */
    List<BriefClosures.Cause> blindSpots(SourceTable table) {
        return Stream.concat(Stream.of(table.oid()), table.leaves().stream())
                .distinct()
                .flatMap(part -> waiters.get(part).stream()
                        .map(waiter -> new BriefClosures.Cause(part, end -> isBlind(waiter, end))))
                .toList();
    }

    private boolean isBlind(Statement waiter, long endOfCommit) {
        return isAwaited.test(waiter.writer(), endOfCommit)
                && !waiter.overwritten().stream().allMatch(other -> isAwaited.test(other, endOfCommit));
    }
}
