package io.tidewater.scan.run;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tidewater.base.Work;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A split's rows, for a reader that keeps coming back for a few of them, scattered over all history. It fetches what is
 * cold all at once and with its neighbours, so the disk cache soon holds those columns whole. Of a table that is too large
 * for the memory cache, it keeps only recent files decoded. It uses no index, and makes no habit that a warmer would serve.
 */
public final class TableRows {
    private static final int GROUPS_AHEAD = 64;

    /** A request for one column of so many groups takes hardly longer than for one. */
    private static final int NEIGHBOURS = 32;

    /** Each key in an old file may cost a row group's decoding, which one thread could not keep up with. */
    private static final int KEYS_PER_THREAD = 48;

    /** A group is sparse if it holds less than one in so many of the numbers within its bounds. */
    private static final int SPARSE = 16;

    private static final int MAX_THREADS = 4;
    private static final int FETCHING_THREADS = 8;

    private final Split split;
    private final TableView view;
    private final Reading reading;
    private final List<Column> needed;
    private final Column key;
    private final boolean large;

    /** @param split of whole files, and with at least one column to yield */
    public TableRows(Split split, TableCaches caches, Cancellation cancellation) {
        this.split = split;
        view = caches.view(split.table());
        reading = new Reading(caches.storage(), cancellation);
        var wanted = new Wanted(split);
        needed = wanted.all();
        key = view.schema().keyColumns().getFirst();
        large = Sweep.suits(split, wanted, view, new Reading(caches.storage(), Cancellation.NONE));
    }

    /** @param filter on columns that the split yields or tests */
    public void read(Filter filter, Consumer<RowBlock> reader) {
        read(Predicate.of(filter, split.table()::column), reader);
    }

    /** The rows in which the column, one of those yielded, has any of the values. */
    public void among(int columnId, ColumnVector values, Consumer<RowBlock> reader) {
        Column column = split.table().column(columnId);
        var term = new Predicate.Within(column, ValueSet.ofVectors(ValueOrder.of(column.type()), List.of(values)));
        if (!split.table().feed() && view.schema().keyColumnIds().equals(List.of(columnId))) {
            run(() -> lookUp(term, values, reader));
        } else {
            read(term, reader);
        }
    }

    /** Rising values of the first key column, with about so many row groups beginning between each and the next. */
    public List<Value> boundaries(Filter filter, int groupsEach) {
        return reading.run(() -> {
            List<Value> starts = groups(and(Predicate.of(filter, split.table()::column)), _ -> true).stream()
                    .flatMap(group -> Stream.ofNullable(group.stats(key).min()))
                    .sorted(ValueOrder.of(key.type()))
                    .toList();
            return IntStream.iterate(groupsEach, i -> i < starts.size(), i -> i + groupsEach)
                    .mapToObj(starts::get)
                    .distinct()
                    .toList();
        });
    }

    /** Brings its columns of old files into the disk cache, by rising key, unless they would take over this share of it. */
    public void fetchOld(double share) {
        run(() -> {
            var files = new IdentityHashMap<Part, List<Group>>();
            long bytes = 0;
            for (Group group : groups(split.filter(), part -> !view.isRecent(part))) {
                files.computeIfAbsent(group.part(), _ -> new ArrayList<>()).add(group);
                bytes += group.bytesFetchedFor(needed);
            }
            if (bytes <= share * reading.storage().disk().roomBytes()) {
                Queue<List<Group>> left = files.values().stream()
                        .flatMap(groups -> Lists.partition(groups, NEIGHBOURS).stream())
                        .sorted(Comparator.comparing(
                                groups -> groups.getFirst().stats(key).min(),
                                Comparator.nullsFirst(ValueOrder.of(key.type()))))
                        .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
                reading.storage().environment().inParallel(Collections.nCopies(FETCHING_THREADS, left), queue -> {
                    for (List<Group> next; (next = queue.poll()) != null; ) {
                        reading.check();
                        view.fetch(next, needed);
                    }
                    return queue;
                });
            }
        });
    }

    private void read(Predicate term, Consumer<RowBlock> reader) {
        Predicate filter = and(term);
        run(() -> read(groups(filter, _ -> true), false, _ -> filter, reader));
    }

    /** A key has one row at most, so the likeliest groups come first, and a key that is found is sought no further. */
    private void lookUp(Predicate.Within term, ColumnVector keys, Consumer<RowBlock> reader) {
        Predicate filter = and(term);
        int place = split.columns().indexOf(key);
        List<ColumnVector> found = new ArrayList<>();
        int[] missing = {term.values().listed()};
        // Other reads change what counts as recent, and no part may fall between the two searches.
        Set<Part> recent = Sets.newIdentityHashSet();
        split.slices().stream().map(Split.Slice::part).filter(view::isRecent).forEach(recent::add);
        read(groups(filter, recent::contains), false, _ -> missing[0] > 0 ? filter : null, block -> {
            found.add(block.column(place));
            missing[0] -= block.size();
            reader.accept(block);
        });
        if (missing[0] <= 0) {
            return;
        }
        ValueOrder order = ValueOrder.of(key.type());
        ValueSet known = ValueSet.ofVectors(order, found);
        NavigableSet<Value> sought = new TreeSet<>(order);
        forEach(keys, value -> {
            if (known.covers(value, value) == Verdict.NONE) {
                sought.add(value);
            }
        });
        Predicate narrower = and(new Predicate.Within(key, ValueSet.of(order, List.copyOf(sought))));
        List<Group> older = groups(narrower, part -> !recent.contains(part)).stream()
                .map(group -> Map.entry(sparseness(group), group))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
        if (older.isEmpty()) {
            return;
        }
        LongConsumer charge = Work.charger();
        int threads = large ? Math.clamp(sought.size() / KEYS_PER_THREAD, 1, MAX_THREADS) : 1;
        reading.storage()
                .environment()
                .inParallel(
                        Lists.partition(List.copyOf(sought), Math.ceilDiv(sought.size() + 1, threads)),
                        share -> reading.run(() -> search(older, share, charge)))
                .forEach(blocks -> blocks.forEach(reader));
    }

    private List<RowBlock> search(List<Group> groups, List<Value> keys, LongConsumer charge) {
        NavigableSet<Value> sought = new TreeSet<>(ValueOrder.of(key.type()));
        sought.addAll(keys);
        List<RowBlock> found = new ArrayList<>();
        read(
                groups.stream()
                        .filter(group -> !within(sought, group).isEmpty())
                        .toList(),
                true,
                group -> seeking(sought, group),
                block -> {
                    forEach(block.column(split.columns().indexOf(key)), sought::remove);
                    // A row of a large dictionary would keep all of it alive.
                    found.add(block.take(IntStream.range(0, block.size()).toArray()));
                    charge.accept(found.getLast().retainedBytes());
                });
        return found;
    }

    private static void forEach(ColumnVector values, Consumer<Value> action) {
        for (int row = 0; row < values.size(); row++) {
            Value value = values.value(row);
            if (value != null) {
                action.accept(value);
            }
        }
    }

    private double sparseness(Group group) {
        ColumnStats stats = group.stats(key);
        return stats.min() instanceof Value.OfLong(long min) && stats.max() instanceof Value.OfLong(long max)
                ? Math.abs((double) max - min) / group.rows()
                : 0;
    }

    private NavigableSet<Value> within(NavigableSet<Value> keys, Group group) {
        Value min = group.stats(key).min();
        Value max = group.stats(key).max();
        return min == null || max == null ? keys : keys.subSet(min, true, max, true);
    }

    private @Nullable Predicate seeking(NavigableSet<Value> keys, Group group) {
        NavigableSet<Value> within = within(keys, group);
        return within.isEmpty()
                ? null
                : and(new Predicate.Within(key, ValueSet.of(ValueOrder.of(key.type()), List.copyOf(within))));
    }

    private Predicate and(Predicate term) {
        List<Predicate> terms =
                new ArrayList<>(Predicate.All.of(Stream.of(term)).terms());
        terms.addAll(Predicate.All.of(Stream.of(split.filter())).terms());
        return new Predicate.All(terms);
    }

    /** The newest files' first. */
    private List<Group> groups(Predicate filter, java.util.function.Predicate<Part> chosen) {
        List<Part> parts = split.slices().reversed().stream()
                .map(Split.Slice::part)
                .filter(part -> chosen.test(part) && filter.verdict(part) != Verdict.NONE)
                .toList();
        List<Group> groups = new ArrayList<>();
        for (List<Part> some : Lists.partition(parts, GROUPS_AHEAD)) {
            for (Part part : some) {
                if (!view.file(part).isOpen()) {
                    reading.storage().readAhead(() -> view.groups(part));
                }
                view.readDeletesAhead(part);
            }
            for (Part part : some) {
                for (Group group : view.groups(part, filter)) {
                    if (filter.verdict(group) != Verdict.NONE) {
                        groups.add(group);
                    }
                }
            }
        }
        return groups;
    }

    /**
     * @param keepsSparse whether to cache the groups whose keys are far apart. Those are few, and most lookups meet them.
     * @param filters gives null for a group that is no longer needed
     */
    private void read(
            List<Group> groups,
            boolean keepsSparse,
            Function<Group, @Nullable Predicate> filters,
            Consumer<RowBlock> reader) {
        for (int i = 0, fetched = 0; i < groups.size(); i++) {
            reading.check();
            Group group = groups.get(i);
            Predicate filter = filters.apply(group);
            if (filter == null) {
                continue;
            }
            if (!group.isAtHand(needed)) {
                int end = Math.min(groups.size(), i + GROUPS_AHEAD);
                groups.subList(Math.max(i, fetched), end).forEach(this::fetchAround);
                fetched = end;
            }
            boolean passing = large && !view.isRecent(group.part()) && !(keepsSparse && sparseness(group) > SPARSE);
            read(
                    passing
                            ? view.stretch(List.of(group), needed, /* masked= */ true, /* keepsBytes= */ true)
                                    .getFirst()
                            : group,
                    filter,
                    reader);
        }
    }

    private void fetchAround(Group group) {
        if (!group.isAtHand(needed)) {
            List<Group> all = view.groups(group.part());
            // Such a file has its other columns between one group's chunk and the next.
            int count = group.part().file().isInterleaved() ? 1 : NEIGHBOURS;
            int first = group.index() / count * count;
            view.readAhead(all.subList(first, Math.min(all.size(), first + count)), needed);
        }
    }

    private void read(Group group, Predicate filter, Consumer<RowBlock> reader) {
        Selection selection = Selection.all(group.rows());
        filter.retain(group, selection);
        if (!selection.isEmpty()) {
            view.removeHidden(group, selection);
        }
        if (!selection.isEmpty()) {
            int[] rows = selection.rows();
            reader.accept(new RowBlock(Lists.transform(
                    split.columns(), column -> group.column(column).take(rows))));
        }
        group.finish();
    }

    private void run(Runnable work) {
        reading.run(() -> {
            work.run();
            return this;
        });
    }
}
