package io.tidewater.simulation.check;

import io.tidewater.apply.commit.ObjectNames;
import io.tidewater.log.Entry;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.simulation.model.Source;
import io.tidewater.table.codec.Words;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.state.Feed;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.VersionEntry;
import io.tidewater.testkit.MemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The store, with a check of the promises after every write to it. It knows each chain's true history, which is the first
 * entry ever created in each slot, whatever the nodes believe.
 */
public final class Ledger implements ObjectStore {

    private final MemoryStore store = new MemoryStore();
    private final Source source;
    private final Consumer<Throwable> onViolation;
    private final long tablesRetentionMillis;
    private final long changesRetentionMillis;
    private final StoredTables tables;
    private final StoredRuns runs;
    private final StoredStrays strays;
    /** When each object that was ever needed stopped being so, by the log's clock. */
    private final Map<String, Long> releasedAt = new HashMap<>();

    private final List<MetalogEntry> batches = new ArrayList<>(List.of(MetalogEntry.EMPTY));
    private final List<Long> epochs = new ArrayList<>(List.of(0L));
    private final LongSupplier nanos;
    private MirrorState state = MirrorState.EMPTY;
    private long digest;
    private long expiredPages;
    private long indexJobs;

    public Ledger(
            Source source,
            LongSupplier nanos,
            Duration tablesRetention,
            Duration changesRetention,
            Consumer<Throwable> onViolation) {
        this.source = source;
        this.nanos = nanos;
        this.onViolation = onViolation;
        // A read may begin on a version that was replaced half a retention ago.
        tablesRetentionMillis = tablesRetention.toMillis() * 3 / 2;
        changesRetentionMillis = changesRetention.toMillis();
        tables = new StoredTables(store, source);
        runs = new StoredRuns(tables);
        strays = new StoredStrays(tables, runs);
    }

    public MirrorState state() {
        return state;
    }

    public MetalogEntry lastBatch() {
        return batches.getLast();
    }

    public List<String> keys() {
        return store.keys();
    }

    /** How many jobs for indexes have been posted. */
    public long indexJobs() {
        return indexJobs;
    }

    /** How often a live entry of a run that is vouched for was found to be a stray. */
    public long strays() {
        return strays.found();
    }

    public long expiredPages() {
        return expiredPages;
    }

    /** Of every write so far, with its time and bytes. */
    public long digest() {
        return digest;
    }

    /** The objects that a reader of the newest entries may ask for. */
    public Set<String> needed() {
        Set<String> needed = new TreeSet<>(state.objects().toList());
        batches.subList((int) state.compacted().batch().value() + 1, batches.size())
                .forEach(batch -> needed.addAll(batch.objects()));
        needed.addAll(state.checkpoint().objects());
        return needed;
    }

    /** A node may be behind, but the entry that it takes for the last must be in the true history. */
    public void checkBelief(MirrorState believed) {
        Promise.ONCE.require(
                believed.version().value() < epochs.size()
                        && epochs.get((int) believed.version().value())
                                == believed.epoch().value(),
                "epoch %d believes that it wrote version %d",
                believed.epoch().value(),
                believed.version().value());
    }

    public void checkReleasedLog() {
        Promise.DURABLE.require(
                source.released() <= lastBatch().through().value(),
                "the source dropped its log up to %d, and the metalog ends at %d",
                source.released(),
                lastBatch().through().value());
    }

    @Override
    public CreateResult create(String key, byte[] bytes) {
        CreateResult result = store.create(key, bytes);
        if (result instanceof CreateResult.Created) {
            note(key, Arrays.hashCode(bytes));
            indexJobs += key.endsWith("-index5") || key.endsWith("-build5") ? 1 : 0;
            check(() -> {
                if (slot(key, "metalog/") == batches.size()) {
                    checkBatch(MetalogEntry.decode(Entry.decode(key, bytes).payload()));
                } else if (slot(key, "versions/") == state.version().value() + 1) {
                    checkVersion(Entry.decode(key, bytes));
                }
            });
        }
        return result;
    }

    @Override
    public void delete(String key) {
        note(key, 0);
        check(() -> {
            long released = releasedAt.getOrDefault(key, -tablesRetentionMillis);
            Promise.DURABLE.require(released != Long.MAX_VALUE, "%s is deleted while it is needed", key);
            // The log's clock runs no faster than true time.
            long latestClock = TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong());
            Promise.TIDY.require(
                    latestClock - released >= tablesRetentionMillis, "%s is deleted before its retention is over", key);
            Promise.DURABLE.require(
                    slot(key, "metalog/")
                            < Math.max(0, state.compacted().batch().value()),
                    "%s is deleted and not compacted",
                    key);
            Promise.DURABLE.require(
                    slot(key, "versions/") < state.checkpoint().version().value(),
                    "%s is deleted and has no checkpoint",
                    key);
        });
        store.delete(key);
    }

    @Override
    public Optional<byte[]> get(String key) {
        return store.get(key);
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length) {
        return store.get(key, offset, length);
    }

    @Override
    public List<ObjectInfo> list(String prefix, String after, int limit) {
        return store.list(prefix, after, limit);
    }

    private void checkBatch(MetalogEntry batch) {
        MetalogEntry previous = lastBatch();
        Promise.ONCE.require(
                batch.after().equals(previous.through()),
                "a batch after %d follows one through %d",
                batch.after().value(),
                previous.through().value());
        Promise.PREFIX.require(
                source.at(batch.through().value()).isPresent(),
                "a batch ends at %d, where no commit does",
                batch.through().value());
        Promise.FRESH.require(
                batch.serveThrough().isAtOrAfter(previous.serveThrough()),
                "the served position falls to %d",
                batch.serveThrough().value());
        batches.add(batch);
        batch.objects().forEach(this::need);
    }

    private void checkVersion(Entry entry) {
        epochs.add(entry.epoch().value());
        MirrorState before = state;
        Set<String> neededBefore = needed();
        state = before.next(entry.epoch(), VersionEntry.decode(entry.payload()));
        Promise.ONCE.require(
                entry.epoch().isAtOrAfter(before.epoch()),
                "epoch %d writes after epoch %d",
                entry.epoch().value(),
                before.epoch().value());
        Promise.PAUSED.require(
                !before.paused() || state.applied().equals(before.applied()),
                "version %d applies while paused",
                state.version().value());
        Promise.FRESH.require(
                state.compacted().position().isAtOrBefore(lastBatch().serveThrough()),
                "version %d is past the served position",
                state.version().value());
        Set<String> needed = needed();
        needed.stream().filter(key -> !neededBefore.contains(key)).forEach(key -> {
            Promise.DURABLE.require(
                    ObjectNames.owner(key).orElseThrow().epoch()
                            == entry.epoch().value(),
                    "epoch %d adds %s",
                    entry.epoch().value(),
                    key);
            need(key);
        });
        neededBefore.stream()
                .filter(key -> !needed.contains(key))
                .forEach(key -> releasedAt.put(key, state.clockMillis()));
        state.tables()
                .forEach((id, table) ->
                        checkExpiry(before.tables().getOrDefault(id, table).feed(), table.feed()));
        tables.check(before, state);
        runs.check(state);
        strays.check(before, state);
    }

    private void checkExpiry(Feed before, Feed after) {
        expiredPages += Math.max(0, before.pages().size() - after.pages().size());
        boolean wasDue = before.items().values().stream()
                .anyMatch(item -> item.step().lastPosition().value()
                                == after.oldestPosition().value() - 1
                        && item.appliedMillis() + changesRetentionMillis <= state.clockMillis());
        wasDue |= before.pages().stream()
                .anyMatch(page -> page.positions().upperEndpoint()
                                == after.oldestPosition().value() - 1
                        && page.appliedMillis() + changesRetentionMillis <= state.clockMillis());
        Promise.TIDY.require(
                wasDue || after.oldestPosition().equals(before.oldestPosition()),
                "a feed expires early, up to position %d",
                after.oldestPosition().value());
    }

    private void need(String key) {
        Promise.DURABLE.require(
                store.get(key).isPresent() && !releasedAt.containsKey(key),
                "an entry names %s, which is missing or condemned",
                key);
        releasedAt.put(key, Long.MAX_VALUE);
    }

    /** The writer must not see a violation, or it might take it for a failure of the store. */
    private void check(Runnable promises) {
        try {
            checkReleasedLog();
            promises.run();
        } catch (AssertionError | RuntimeException e) {
            onViolation.accept(e);
        }
    }

    private void note(String key, int content) {
        digest = Words.mix(digest + Objects.hash(key, content, nanos.getAsLong()));
    }

    private static long slot(String key, String chain) {
        return key.startsWith(chain) ? Long.parseLong(key.substring(chain.length())) : -1;
    }
}
