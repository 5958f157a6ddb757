package io.tidewater.postgres.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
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
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What the DDL whose notices are on their way has covered up in the catalog. See {@code keep_found} in {@code outline.sql}. */
final class Covers {
    static final Covers NONE = new Covers((_, _) -> false);

    /**
     * @param overwritten the transactions that committed while the statement waited for its lock, and whose work it overwrote
     * @param attacher the transaction that had made it a partition, or zero; absent up to version 0.5.0
     */
    private record Covered(List<Long> overwritten, Optional<FoundView> view, Optional<Long> attacher) {}

    private record Statement(long writer, List<Long> overwritten) {}

    private record Row(long writer, long relation, String found) {}

    /** Whether a transaction's notices have yet to come after the commit that ends at a place. */
    private final BiPredicate<Long, Long> isAwaited;

    private final Set<Long> changedLayouts = new HashSet<>();
    private final Map<Long, FoundView> firstViews = new HashMap<>();
    private final Map<Long, Long> firstAttachers = new HashMap<>();
    private final ListMultimap<Long, Statement> waiters = ArrayListMultimap.create();

    private Covers(BiPredicate<Long, Long> isAwaited) {
        this.isAwaited = isAwaited;
    }

    /** Comes after {@link Receipts#awaited}. */
    static Covers awaited(Receipts receipts, Collection<Long> relations, long endOfCommit) {
        Map<Long, Long> places = receipts.firstPlaces();
        var covers = new Covers((writer, end) -> receipts.isAwaited(places.getOrDefault(writer, 0L), end));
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
        covered.attacher().ifPresent(attacher -> firstAttachers.putIfAbsent(-row.relation(), attacher));
        if (!covered.overwritten().isEmpty()) {
            waiters.put(-row.relation(), new Statement(row.writer(), covered.overwritten()));
        }
    }

    boolean changeLayoutOf(long table) {
        return changedLayouts.contains(table);
    }

    /**
     * Whether a partition that is about to go was no longer attached as the mirror knows it.
     *
     * @param writers the transactions that have written notices
     */
    boolean foundDetachment(SourceTable table, Supplier<Set<Long>> writers) {
        return Maps.difference(firstAttachers, table.ties().attached()).entriesDiffering().values().stream()
                .anyMatch(attacher -> !writers.get().contains(attacher.leftValue()));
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
