package io.tidewater.apply.cleanup;

import com.google.common.collect.Iterables;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.ObjectNames;
import io.tidewater.apply.work.Workbench;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.Retries;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Feed;
import io.tidewater.table.state.FeedPage;
import io.tidewater.table.state.LostTables;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.SuspectObjects;
import io.tidewater.table.state.TableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Walks the store a page at a time, and finds the files that the state names and that are missing or cut short, and looks
 * for damage in those that readers suspect. It reports them until they are back or no longer needed.
 * Lost runs of indexes and of keys it only removes, since nothing depends on them.
 */
public final class Inventory {
    private static final int PAGE = 1000;
    private static final List<String> PREFIXES = List.of(Metalog.OBJECT_PREFIX, ObjectNames.TABLES);

    private final Workbench bench;
    private final Committer committer;
    private final LostTables lostTables;
    private final SuspectObjects suspectObjects;
    private final Map<String, String> walkedThrough = new HashMap<>();
    /** By table, one file that it has lost. */
    private final Map<Integer, FileUse> losses = new ConcurrentSkipListMap<>();

    private boolean resumed;

    public Inventory(Workbench bench, Committer committer) {
        this.bench = bench;
        this.committer = committer;
        lostTables = new LostTables(bench.environment(), bench.store());
        suspectObjects = new SuspectObjects(bench.environment(), bench.store());
    }

    public void step() {
        if (!resumed) {
            lostTables
                    .ids()
                    .forEach(id -> lostTables
                            .lossOf(id)
                            .ifPresent(loss -> losses.put(
                                    id, new FileUse(id, loss.object(), loss.leastSize(), false, loss.damage()))));
            resumed = true;
        }
        List.copyOf(losses.values()).forEach(this::lookAgain);
        PREFIXES.forEach(this::lookAtPage);
        suspectObjects.all().forEach(this::examine);
        losses.values().stream()
                .filter(FileUse::feedOnly)
                .forEach(loss -> committer.commit(now -> expiringInherited(now, loss)));
        losses.values().stream()
                .filter(loss -> !loss.feedOnly())
                .forEach(loss -> lostTables.add(
                        loss.tableId(), new LostTables.Loss(loss.object(), loss.leastSize(), loss.damage())));
    }

    /** Any thread may ask. */
    public List<String> problems() {
        MirrorState state = committer.state();
        return losses.values().stream()
                .map(loss -> {
                    String table = Optional.ofNullable(state.tables().get(loss.tableId()))
                            .map(it ->
                                    it.schema().namespace() + "." + it.schema().name())
                            .orElse("a new table");
                    return (loss.feedOnly()
                                    ? "The store has %s %s, so part of the feed of %s cannot be read until it expires. Put the object back from a backup."
                                    : "The store has %s %s, so %s cannot be read. It is copied again from the source.")
                            .formatted(loss.damage().isPresent() ? "damaged" : "lost", loss.object(), table);
                })
                .toList();
    }

    private void examine(String object) {
        suspectObjects.remove(object);
        if (losses.values().stream().noneMatch(loss -> loss.object().equals(object))) {
            FileUse.damagedIn(object, committer.state(), bench)
                    .forEach(use -> losses.merge(use.tableId(), use, FileUse::worse));
        }
    }

    private void lookAgain(FileUse loss) {
        boolean damaged = loss.damage()
                .filter(it -> it.persists(bench.environment(), bench.store()))
                .isPresent();
        Map<String, Long> sizes = sizes(list(loss.object(), "", 1));
        if (FileUse.all(committer.state())
                .noneMatch(use -> use.tableId() == loss.tableId()
                        && use.object().equals(loss.object())
                        && use.feedOnly() == loss.feedOnly()
                        && (damaged || !use.isMetBy(sizes)))) {
            lostTables.remove(loss.tableId());
            losses.remove(loss.tableId());
        }
    }

    /** Only what was named both before and after the listing had to be in it. */
    private void lookAtPage(String prefix) {
        String after = walkedThrough.getOrDefault(prefix, "");
        MirrorState before = committer.state();
        List<ObjectInfo> page = list(prefix, after, PAGE);
        String last = page.size() < PAGE ? "" : page.getLast().key();
        Predicate<String> isDue = key ->
                key.startsWith(prefix) && key.compareTo(after) > 0 && (last.isEmpty() || key.compareTo(last) <= 0);
        Map<String, Long> sizes = sizes(page);

        Set<FileUse> suspects = FileUse.all(before)
                .filter(use -> isDue.test(use.object()) && !use.isMetBy(sizes))
                .collect(Collectors.toSet());
        Map<Integer, FileUse> worst = new TreeMap<>();
        if (!suspects.isEmpty()) {
            FileUse.all(committer.state())
                    .filter(suspects::contains)
                    .forEach(use -> worst.merge(use.tableId(), use, FileUse::worse));
        }
        // A copy of the table is dear, so a listing alone must not cause one.
        List<FileUse> lost = worst.values().stream()
                .filter(use -> !bench.holds(use.object(), use.leastSize()))
                .toList();
        Set<String> absent = before.uses().keySet().stream()
                .filter(key -> isDue.test(key) && !sizes.containsKey(key))
                .collect(Collectors.toSet());
        if (!absent.isEmpty()) {
            committer.commit(now -> now.tables().values().stream()
                    .flatMap(table -> withoutRuns(table, absent))
                    .toList());
        }
        if (!lost.isEmpty()) {
            // A committer that has been fenced would take its successor's cleanup for a loss.
            committer.commit(_ -> List.of(new Change.Condemn(List.of())));
            lost.forEach(use -> losses.merge(use.tableId(), use, FileUse::worse));
        }
        walkedThrough.put(prefix, last);
    }

    /** A new copy mends a table that has lost a file. The feed that it took over then begins after that file. */
    private static List<Change> expiringInherited(MirrorState state, FileUse loss) {
        TableState table = state.tables().get(loss.tableId());
        if (table == null) {
            return List.of();
        }
        List<FeedPage> pages = table.feed().pages();
        long inherited = table.feed().past().inheritedSteps();
        List<Change> expiry = List.of();
        for (int i = 0; i < pages.size() && inherited > 0; i++) {
            FeedPage page = pages.get(i);
            inherited -= page.steps();
            if (page.extent().object().equals(loss.object())
                    || page.objects().keys().contains(loss.object())) {
                expiry = List.of(new Change.FeedPagesExpired(table.id(), i + 1));
            }
        }
        for (Map.Entry<Long, Feed.Item> item :
                Iterables.limit(table.feed().items().entrySet(), Math.clamp(inherited, 0, Integer.MAX_VALUE))) {
            if (item.getValue().step() instanceof Segment segment
                    && segment.file().object().equals(loss.object())) {
                expiry = List.of(
                        new Change.FeedPagesExpired(table.id(), pages.size()),
                        new Change.FeedExpired(table.id(), item.getKey()));
            }
        }
        return expiry;
    }

    private static Stream<Change> withoutRuns(TableState table, Set<String> absent) {
        return Stream.concat(
                table.keyRuns().values().stream()
                        .filter(run -> run.objects().anyMatch(absent::contains))
                        .map(run -> new Change.KeyRunRemoved(table.id(), run.id())),
                table.indexes().values().stream()
                        .flatMap(index -> index.runs().values().stream()
                                .filter(run -> run.objects().anyMatch(absent::contains))
                                .map(run -> new Change.IndexRunRemoved(table.id(), index.id(), run.id()))));
    }

    private List<ObjectInfo> list(String prefix, String after, int limit) {
        return Retries.call(bench.environment(), () -> bench.store().list(prefix, after, limit));
    }

    private static Map<String, Long> sizes(List<ObjectInfo> objects) {
        return objects.stream().collect(Collectors.toMap(ObjectInfo::key, ObjectInfo::size));
    }
}
