package io.tidewater.table.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.tidewater.base.Position;
import io.tidewater.log.Epoch;
import io.tidewater.log.LogSlot;
import io.tidewater.table.history.Histories;
import io.tidewater.table.history.HistoryFold;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.LostLog;
import io.tidewater.table.schema.Superseded;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.Mask;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * Takes a state through one entry. It counts the uses of every object, so an object is condemned by the very entry that
 * stops using it, and never while a pack's other files or the feed still need it. What
 * pages name is not counted: an object whose count falls to zero is looked for in them, and again when its page goes.
 */
final class Fold {
    private final MirrorState before;
    private final VersionEntry entry;
    private final Map<String, Integer> addedUses = new TreeMap<>();
    /** Saves searching all pages for them. */
    private final Set<String> newlyPaged = new HashSet<>();

    private final List<Span> appliedSpans = new ArrayList<>();

    private Control control;
    private Progress applied;
    private long reachedMicros;
    private long nextFileId;
    private Attributes database;
    private TreePMap<Integer, TableState> tables;
    private VacatedNames vacated;
    private TreePMap<Long, Span> pending;
    private TreePMap<Long, Condemned> condemned;

    Fold(MirrorState before, VersionEntry entry) {
        this.before = before;
        this.entry = entry;
        control = before.control();
        applied = before.applied();
        reachedMicros = applied.head().commitTimeMicros();
        nextFileId = before.nextFileId();
        database = before.database();
        tables = before.tables();
        vacated = before.vacated();
        pending = before.pending();
        condemned = before.condemned();
    }

    MirrorState result(Epoch epoch) {
        entry.changes().forEach(this::take);
        checkState(
                applied.equals(entry.applied()),
                "The entry says %s is applied, and its changes say %s",
                entry.applied(),
                applied);
        Histories histories = HistoryFold.after(before, appliedSpans, entry.changes());
        before.histories().compareUses(histories, this::count);
        List<String> uncounted = new ArrayList<>();
        PMap<String, Integer> uses = before.uses();
        for (Map.Entry<String, Integer> added : addedUses.entrySet()) {
            int count = uses.getOrDefault(added.getKey(), 0) + added.getValue();
            uses = count == 0 ? uses.minus(added.getKey()) : uses.plus(added.getKey(), count);
            if (count == 0 && !newlyPaged.contains(added.getKey())) {
                uncounted.add(added.getKey());
            }
        }
        List<String> unused = new ArrayList<>(MirrorState.inNoPage(uncounted, tables.values()));
        if (!entry.checkpoint().equals(before.checkpoint())) {
            unused.addAll(before.checkpoint().objects());
        }
        LogSlot version = before.version().next();
        if (!unused.isEmpty()) {
            condemned = condemned.plus(
                    version.value(),
                    new Condemned(
                            entry.clockMillis(),
                            unused,
                            new LogSlot(compactedBatch()),
                            entry.checkpoint().version()));
        }
        return new MirrorState(
                version,
                epoch,
                entry.committer(),
                entry.clockMillis(),
                entry.checkpoint(),
                control,
                applied,
                nextFileId,
                database,
                tables,
                vacated,
                histories,
                pending,
                condemned,
                uses);
    }

    Map<Integer, TableState> foresee(Iterable<Span> spans) {
        spans.forEach(this::follow);
        return tables;
    }

    private void take(Change change) {
        switch (change) {
            case Change.Compacted(Span span) -> {
                checkState(
                        span.firstBatch().value() == compactedBatch() + 1,
                        "Batch %s does not follow batch %s",
                        span.firstBatch().value(),
                        compactedBatch());
                add(span);
            }
            case Change.Recompacted(Span span) -> replaceSpans(span);
            case Change.Applied(long batch) -> {
                checkState(pending.containsKey(batch), "No pending span ends at batch %s", batch);
                pending.headMap(batch, true).values().forEach(this::apply);
            }
            case Change.FileAdded(int table, TargetFile file) -> {
                checkState(file.id() >= nextFileId, "File id %s has been used", file.id());
                nextFileId = file.id() + 1;
                put(table(table).with(file));
                count(file.objects(), 1);
            }
            case Change.FileRemoved(int table, long id) -> {
                TargetFile file = table(table).file(id);
                put(table(table).without(file));
                count(file.objects(), -1);
            }
            case Change.RowsDeleted(int table, long id, Mask rows) -> {
                TargetFile file = table(table).file(id);
                replaceDeletes(table, file, file.deletes().plus(rows), rows.count());
            }
            case Change.DeletesStored(int table, long id, Deletes.Stored vector) ->
                replaceDeletes(table, table(table).file(id), new Deletes(Optional.of(vector), Mask.NONE), 0);
            case Change.FeedMerged merged -> mergeFeed(merged);
            case Change.FeedPaged(int table, FeedPage page) -> pageFeed(table(table), page);
            case Change.FeedPagesExpired(int table, int pages) -> expirePages(table(table), pages);
            case Change.FeedExpired(int table, long last) -> expireFeed(table(table), last);
            case Change.KeyRunAdded(int table, KeyRun run) -> {
                checkState(!table(table).keyRuns().containsKey(run.id()), "File %s is in a key run already", run.id());
                put(table(table).with(table(table).keyRuns().plus(run.id(), run)));
                count(run.objects(), 1);
            }
            case Change.KeyRunRemoved(int table, long id) -> {
                count(requireNonNull(table(table).keyRuns().get(id)).objects(), -1);
                put(table(table).with(table(table).keyRuns().minus(id)));
            }
            case Change.IndexDefined(int table, IndexDefinition definition) -> {
                TableIndex old = table(table).indexes().get(definition.id());
                checkState(
                        old == null || old.definition().storesLike(definition),
                        "Index %s holds other columns",
                        definition.id());
                put(table(table)
                        .with(old == null ? new TableIndex(definition, TreePMap.empty()) : old.with(definition)));
            }
            case Change.IndexDropped(int table, long id) -> {
                count(table(table).index(id).objects(), -1);
                put(table(table).withIndexes(table(table).indexes().minus(id)));
            }
            case Change.IndexRunAdded(int table, long id, IndexRun run) -> {
                TableIndex index = table(table).index(id);
                Set<Long> files = Set.copyOf(run.fileIds());
                checkState(
                        index.runs().values().stream()
                                .flatMap(other -> other.fileIds().stream())
                                .noneMatch(files::contains),
                        "Index %s would cover a file twice",
                        id);
                put(table(table).with(index.with(run)));
                count(run.objects(), 1);
            }
            case Change.IndexRunRemoved(int table, long id, long run) -> {
                TableIndex index = table(table).index(id);
                count(requireNonNull(index.runs().get(run)).objects(), -1);
                put(table(table).with(index.withoutRun(run)));
            }
            case Change.StraysEdited(int table, long id, Strays.Edit edit) -> {
                TableIndex index = table(table).index(id);
                checkState(
                        !(edit instanceof Strays.Vouched(long run))
                                || index.runs().containsKey(run),
                        "Index %s lacks a run that is vouched for",
                        id);
                put(table(table).with(index.with(index.strays().after(edit))));
            }
            case Change.HistoryEdited _ -> {}
            case Change.Controlled(Control requested) -> control = requested;
            case Change.Condemn(List<String> objects) -> count(objects.stream(), 0);
            case Change.Deleted(long version) ->
                condemned = condemned.minusAll(condemned.headMap(version, true).keySet());
        }
    }

    private long compactedBatch() {
        return pending.isEmpty() ? applied.batch().value() : pending.lastKey();
    }

    private void add(Span span) {
        pending = pending.plus(span.end().batch().value(), span);
        count(span.objects(), 1);
    }

    private void remove(Span span) {
        pending = pending.minus(span.end().batch().value());
        count(span.objects(), -1);
    }

    private void replaceSpans(Span merged) {
        List<Span> old = List.copyOf(pending.subMap(
                        merged.firstBatch().value(), true, merged.end().batch().value(), true)
                .values());
        checkState(
                !old.isEmpty()
                        && old.getFirst().firstBatch().equals(merged.firstBatch())
                        && old.getLast().end().equals(merged.end()),
                "No pending spans cover exactly batches %s to %s",
                merged.firstBatch().value(),
                merged.end().batch().value());
        old.forEach(this::remove);
        add(merged);
    }

    private void apply(Span span) {
        follow(span);
        remove(span);
        appliedSpans.add(span);
        applied = span.end();
    }

    private void follow(Span span) {
        Map<Integer, TableState> earlier = tables;
        Map<Position, Commit> newCopies = new TreeMap<>();
        boolean announced = false;
        for (SchemaChange change : span.schemaChanges()) {
            if (change instanceof SchemaChange.Define(Position position, TableSchema schema)) {
                TableState table = tables.get(schema.id());
                put(table == null ? TableState.created(schema, position) : table.with(schema, table.copying()));
            } else if (change instanceof SchemaChange.Copying copying && tables.containsKey(copying.tableId())) {
                TableState table = table(copying.tableId());
                put(table.with(table.schema(), copying.copying()));
            } else if (change instanceof SchemaChange.OfDatabase described) {
                Attributes now = described.change().applyTo(database);
                // An announcement has its position among those that were lost.
                announced |= Superseded.of(database).isPresent();
                if (LostLog.liesBetween(database, now)) {
                    newCopies.put(change.position(), announced ? Commit.NONE : LostLog.after(database, now));
                }
                database = now;
            }
        }
        for (TableSteps steps : span.tables()) {
            for (Step step : steps.steps()) {
                Feed.Item item = new Feed.Item(step, entry.clockMillis());
                TableState table = table(steps.tableId());
                put(table.with(table.feed().plus(item)));
                count(item.objects(), 1);
            }
        }
        var handovers = new Handovers(span, earlier, tables, vacated, newCopies, reachedMicros);
        handovers.follow(dropped -> {
            count(dropped.objects(), -1);
            dropped.feed().pages().forEach(this::release);
        });
        tables = handovers.tables();
        vacated = handovers.vacated();
        reachedMicros = span.end().head().commitTimeMicros();
    }

    private void replaceDeletes(int table, TargetFile file, Deletes deletes, int added) {
        checkState(
                deletes.count() == file.deletes().count() + added, "The deletes of file %s do not add up", file.id());
        TargetFile changed = file.with(deletes);
        put(table(table).with(changed));
        if (!deletes.stored().equals(file.deletes().stored())) {
            count(file.objects(), -1);
            count(changed.objects(), 1);
        }
    }

    private void mergeFeed(Change.FeedMerged merged) {
        TableState table = table(merged.tableId());
        TreePMap<Long, Feed.Item> items = table.feed().items();
        Map<Long, Feed.Item> old = items.subMap(merged.first(), true, merged.last(), true);
        checkState(
                old.containsKey(merged.first())
                        && old.containsKey(merged.last())
                        && old.size() >= merged.items().size(),
                "The feed of table %s lacks the merged items",
                table.id());
        count(old.values().stream().flatMap(Feed.Item::objects), -1);
        count(merged.items().stream().flatMap(Feed.Item::objects), 1);
        items = items.minusAll(old.keySet());
        for (int i = 0; i < merged.items().size(); i++) {
            items = items.plus(merged.first() + i, merged.items().get(i));
        }
        put(table.with(table.feed().with(items)));
    }

    private void pageFeed(TableState table, FeedPage page) {
        TreePMap<Long, Feed.Item> items = table.feed().items();
        List<Long> moved = items.keySet().stream().limit(page.steps()).toList();
        List<Feed.Item> steps = items.values().stream().limit(page.steps()).toList();
        checkState(
                moved.size() == page.steps()
                        && steps.stream()
                                .flatMap(Feed.Item::objects)
                                .distinct()
                                .toList()
                                .equals(page.objects().keys()),
                "The feed of table %s does not start with the paged items",
                table.id());
        count(steps.stream().flatMap(Feed.Item::objects), -1);
        count(Stream.of(page.extent().object()), 1);
        newlyPaged.addAll(page.objects().keys());
        put(table.with(table.feed().with(items.minusAll(moved)).plus(page)));
    }

    private void expirePages(TableState table, int expired) {
        List<FeedPage> pages = table.feed().pages();
        Commit last = Commit.NONE;
        for (FeedPage page : pages.subList(0, expired)) {
            last = last.orLater(page.lastCommit());
            count(Stream.of(page.extent().object()), -1);
            release(page);
        }
        put(table.with(table.feed()
                .expired(
                        last,
                        List.copyOf(pages.subList(expired, pages.size())),
                        table.feed().items())));
    }

    /** Has the page's objects looked at again, now that it no longer names them. */
    private void release(FeedPage page) {
        newlyPaged.clear();
        count(page.objects().keys().stream(), 0);
    }

    private void expireFeed(TableState table, long last) {
        checkState(table.feed().pages().isEmpty(), "The feed of table %s has older pages", table.id());
        Map<Long, Feed.Item> old = table.feed().items().headMap(last, true);
        Commit newest = Commit.NONE;
        for (Feed.Item item : old.values()) {
            newest = newest.orLater(item.step().lastCommit());
            count(item.objects(), -1);
        }
        put(table.with(
                table.feed().expired(newest, List.of(), table.feed().items().minusAll(old.keySet()))));
    }

    private TableState table(int id) {
        TableState table = tables.get(id);
        if (table == null) {
            throw new IllegalStateException(
                    "Version %d has no table %d".formatted(before.version().value() + 1, id));
        }
        return table;
    }

    private void put(TableState table) {
        tables = tables.plus(table.id(), table);
    }

    private void count(Stream<String> objects, int uses) {
        objects.forEach(object -> addedUses.merge(object, uses, Integer::sum));
    }
}
