package io.tidewater.scan.slice;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.primitives.ImmutableLongArray;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Changes} of one table's last batches. Each batch is added once, by whoever needs it first. Where it cannot go on,
 * as at a truncation or for want of memory, it starts again, and the slices from before are loaded anew.
 */
final class Overlay {
    /** All tables' overlays together take at most this share of the memory cache, which lends it to them. */
    static final int CACHE_SHARE = 3;

    private static final Logger LOG = LoggerFactory.getLogger(Overlay.class);
    private static final String NO_ROOM = "its latest changes do not fit query.memory_cache";
    private static final int BYTES_PER_GROUP = 1024;
    private static final int GROUPS_AHEAD = 64;

    private final TableSchema table;
    private final TableCaches caches;
    private final AtomicLong bytesOfAll;
    private final Turn turn = new Turn();
    private volatile @Nullable Changes changes;
    private long bytes;
    private boolean released;

    Overlay(TableSchema table, TableCaches caches, AtomicLong bytesOfAll) {
        this.table = table;
        this.caches = caches;
        this.bytesOfAll = bytesOfAll;
    }

    /** Changes that reach the tables' batch and can be searched by the column. They may go on past it, and may begin with it. */
    Changes reaching(TablesAtBatch tables, Column column) {
        Changes known = changes;
        if (known == null || known.through() < tables.batch() || known.indexOn(column) == null) {
            known = turn.take(caches.storage().environment(), () -> {
                Changes extended = extended(tables);
                return extended.indexOn(column) != null ? extended : keep(withIndex(extended, column, tables));
            });
        }
        return known.after() <= tables.batch() ? known : restarted(tables, columnsOf(known));
    }

    /** Adds the batches up to that of the tables, if anyone has asked for changes. */
    void follow(TablesAtBatch tables) {
        Changes known = changes;
        if (known != null && known.through() < tables.batch()) {
            var _ = turn.take(caches.storage().environment(), () -> extended(tables));
        }
    }

    /** Forgets the changes up to a batch, which ends at the position. */
    void trim(long batch, long position) {
        var _ = turn.<@Nullable Changes>take(caches.storage().environment(), () -> {
            Changes known = changes;
            if (known == null || batch <= known.after() || batch > known.through()) {
                return known;
            }
            int first = known.groupsThrough(batch);
            int end = known.groups().size();
            return keep(new Changes(
                    table,
                    batch,
                    position,
                    known.through(),
                    List.copyOf(known.groups().subList(first, end)),
                    known.batches().subArray(first, end).trimmed(),
                    known.indexes().stream().map(index -> index.from(first)).toList()));
        });
    }

    /** Where its changes begin, or the largest number if it has none. */
    long afterPosition() {
        Changes known = changes;
        return known == null ? Long.MAX_VALUE : known.afterPosition();
    }

    /** The segments that it needs. */
    List<Part> parts() {
        Changes known = changes;
        return known == null ? List.of() : Lists.transform(known.groups(), Group::part);
    }

    synchronized void clear() {
        changes = null;
        account(0);
    }

    /** From now on it keeps nothing. */
    synchronized void release() {
        released = true;
        clear();
    }

    private Changes extended(TablesAtBatch tables) {
        Changes known = changes;
        if (known == null) {
            return keep(restarted(tables, List.of(table.keyColumns().getFirst())));
        }
        if (known.through() >= tables.batch()) {
            return known;
        }
        if (tables.plainlyPendingAfter(table.id()) > known.through()) {
            return keep(restartedBecause("it was truncated, or this node fell behind", tables, columnsOf(known)));
        }
        TableParts parts = tables.parts(table.id());
        TableView view = caches.view(parts.table());
        List<? extends Part> segments = parts.pending().stream()
                .filter(part -> ((Part.Pending) part).through() > known.through())
                .toList();
        segments.forEach(view::readIndexAhead);
        List<Group> added =
                segments.stream().flatMap(part -> view.groups(part).stream()).toList();
        // All reading comes first, since an index must not be left with groups that its changes lack.
        List<List<int[]>> hashes = hashesOf(added, columnsOf(known), view);
        if (hashes == null) {
            return keep(restartedBecause(NO_ROOM, tables, columnsOf(known)));
        }
        return keep(new Changes(
                table,
                known.after(),
                known.afterPosition(),
                tables.batch(),
                ImmutableList.<Group>builder()
                        .addAll(known.groups())
                        .addAll(added)
                        .build(),
                ImmutableLongArray.builder()
                        .addAll(known.batches())
                        .addAll(added.stream().mapToLong(group -> ((Part.Pending) group.part()).through()))
                        .build(),
                Streams.zip(known.indexes().stream(), hashes.stream(), GroupIndex::plus)
                        .toList()));
    }

    private Changes withIndex(Changes known, Column column, TablesAtBatch tables) {
        List<List<int[]>> hashes = hashesOf(
                known.groups(),
                List.of(column),
                caches.view(tables.parts(table.id()).table()));
        List<GroupIndex> indexes = new ArrayList<>(known.indexes());
        indexes.add(GroupIndex.empty(column).plus(hashes == null ? List.of() : hashes.getFirst()));
        return hashes == null
                ? restartedBecause(NO_ROOM, tables, Lists.transform(indexes, GroupIndex::column))
                : new Changes(
                        table,
                        known.after(),
                        known.afterPosition(),
                        known.through(),
                        known.groups(),
                        known.batches(),
                        indexes);
    }

    /** For each column, those of each group. Null if there is no room for them. */
    private @Nullable List<List<int[]>> hashesOf(List<Group> groups, List<Column> columns, TableView view) {
        long room = caches.storage().memory().capacityBytes() / CACHE_SHARE - bytesOfAll.get();
        List<List<int[]>> hashes =
                columns.stream().<List<int[]>>map(_ -> new ArrayList<>()).toList();
        for (List<Group> some : Lists.partition(groups, GROUPS_AHEAD)) {
            Multimaps.asMap(Multimaps.index(some, group -> group.part().identity()))
                    .values()
                    .forEach(ofFile -> view.readAhead(ofFile, columns));
            for (Group group : some) {
                room -= BYTES_PER_GROUP;
                for (int i = 0; i < columns.size(); i++) {
                    hashes.get(i).add(group.column(columns.get(i)).hashesOfRuns());
                    room -= GroupIndex.bytesFor(hashes.get(i).getLast().length);
                }
                if (room < 0) {
                    return null;
                }
            }
        }
        return hashes;
    }

    private Changes restartedBecause(String reason, TablesAtBatch tables, List<Column> searched) {
        if (!parts().isEmpty()) {
            LOG.info("The slices of {} will be loaded again, because {}", table.name(), reason);
        }
        return restarted(tables, searched);
    }

    private Changes restarted(TablesAtBatch tables, List<Column> searched) {
        return Changes.none(table, tables.batch(), tables.position().value(), searched);
    }

    private static List<Column> columnsOf(Changes known) {
        return Lists.transform(known.indexes(), GroupIndex::column);
    }

    private synchronized Changes keep(Changes next) {
        if (!released) {
            changes = next;
            account((long) BYTES_PER_GROUP * next.groups().size()
                    + next.indexes().stream()
                            .mapToLong(GroupIndex::retainedBytes)
                            .sum());
        }
        return next;
    }

    private void account(long now) {
        bytesOfAll.addAndGet(now - bytes);
        caches.storage().memory().lend(now - bytes);
        bytes = now;
    }
}
