package io.tidewater.log;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.Listing;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.objects.StoreException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * A log of numbered objects, each created only if absent. Any thread may use it.
 *
 * <p>Cleanup deletes old slots, after which a stale writer can create one again. So whatever is learnt about a slot,
 * present or absent, counts only once a <em>later</em> look at the floor shows that the slot is not below it.
 */
public final class Chain {
    private static final int PAGE = 1000;
    private static final int PARALLEL_REQUESTS = 32;

    private final ObjectStore store;
    private final Environment environment;
    private final String name;
    private final UUID mirror;
    private final Floor floor;
    /** Up to format 3, readers left these to keep slots from cleanup. */
    private final Listing pins;

    private final Listing slots;

    public Chain(ObjectStore store, Environment environment, String name, UUID mirror) {
        this.store = store;
        this.environment = environment;
        this.name = name;
        this.mirror = mirror;
        this.floor = new Floor(store, environment, name);
        this.pins = new Listing(environment, store, "pins/" + name + "/", ".+/\\d{20}-\\d{20}");
        this.slots = new Listing(environment, store, name + "/", "\\d{20}");
    }

    /** One GET, which counts only after {@link #checkRetained}. */
    public Optional<Entry> peek(LogSlot slot) {
        return Retries.call(environment, () -> store.get(key(slot.value())))
                .map(bytes -> validated(slot.value(), bytes));
    }

    /** Confirms what was peeked at this slot and later ones, or throws {@link BelowFloorException}. */
    public void checkRetained(LogSlot slot) {
        LogSlot oldest = floor();
        if (slot.isBefore(oldest)) {
            throw new BelowFloorException(name, slot, oldest);
        }
    }

    /** The oldest slot that is kept, as of some moment after this call began. */
    public LogSlot floor() {
        return floor.current();
    }

    /**
     * The entries from {@code first} on, at most {@code limit}, fetched side by side. Fewer mean that the last one
     * returned, or the one before {@code first}, was the head at some moment after this call began.
     */
    public List<Entry> read(LogSlot first, int limit) {
        return read(first, limit, 1);
    }

    /** Like {@link #read}, for slots that are known to have been written. They are fetched all at once. */
    public List<Entry> readWritten(LogSlot first, int count) {
        return read(first, count, count);
    }

    private List<Entry> read(LogSlot first, int limit, int firstWave) {
        List<Entry> entries = new ArrayList<>();
        // A reader that keeps up pays for one absent slot; one far behind soon fetches many at once.
        boolean more = true;
        while (more && entries.size() < limit) {
            long next = first.value() + entries.size();
            int width = Math.min(
                    entries.isEmpty() ? firstWave : Math.min(entries.size(), PARALLEL_REQUESTS),
                    limit - entries.size());
            List<Optional<Entry>> wave = environment.inParallel(
                    LongStream.range(next, next + width).boxed().toList(), number -> peek(new LogSlot(number)));
            wave.stream()
                    .takeWhile(Optional::isPresent)
                    .map(Optional::orElseThrow)
                    .forEach(entries::add);
            more = first.value() + entries.size() == next + width;
        }
        checkRetained(first);
        for (int i = 1; i < entries.size(); i++) {
            requireLink(entries.get(i - 1), entries.get(i));
        }
        return entries;
    }

    /** Like {@link #read}, for the entries that follow one already read. */
    public List<Entry> readAfter(Entry previous, int limit) {
        List<Entry> entries = read(previous.slot().next(), limit);
        if (!entries.isEmpty()) {
            requireLink(previous, entries.getFirst());
        }
        return entries;
    }

    /** The entry that was the head at some moment after this call began, or empty if the chain has none. */
    public Optional<Entry> head() {
        while (true) {
            long oldest = floor().value();
            try {
                // The last slot and the absent one after it are asked for together.
                List<Entry> tail = read(searchLastSlot(oldest), PAGE, 2);
                if (tail.size() < PAGE) {
                    if (tail.isEmpty() && oldest > 1) {
                        throw new DamagedLogException("%s has a floor at %d but no entries.".formatted(name, oldest));
                    }
                    return tail.isEmpty() ? Optional.empty() : Optional.of(tail.getLast());
                }
            } catch (BelowFloorException _) {
                // Cleanup overtook the search.
            }
        }
    }

    /**
     * Becomes the writer by creating the entry after {@code head}, under a higher epoch than it has.
     *
     * @return empty if another writer took that slot first; the caller then reads on and decides again
     */
    public Optional<ChainWriter> takeOver(Optional<Entry> head, Epoch epoch, byte[] payload) {
        if (head.isPresent() && head.get().epoch().isAtOrAfter(epoch)) {
            throw new FencedException("%s is at epoch %d, so epoch %d may not write it."
                    .formatted(name, head.get().epoch().value(), epoch.value()));
        }
        var fence = new Entry(
                head.map(Entry::slot).orElse(LogSlot.ZERO).next(),
                environment.newId(),
                head.map(Entry::id).orElse(Entry.NO_PREDECESSOR),
                epoch,
                mirror,
                payload);
        return create(fence, false) ? Optional.of(new ChainWriter(this, environment, fence)) : Optional.empty();
    }

    /**
     * Begins the chain again with a {@linkplain Entry#isFoundation foundation}, at a slot past its head.
     *
     * @return false if another writer took that slot first
     */
    public boolean found(LogSlot slot, Epoch epoch, byte[] payload) {
        boolean founded = offer(new Entry(slot, environment.newId(), Entry.NO_PREDECESSOR, epoch, mirror, payload));
        if (founded) {
            raiseFloor(slot);
        }
        return founded;
    }

    /** One request, which is not repeated. Since the head is never deleted, no floor has to confirm it. */
    public boolean hasEntryAfter(LogSlot slot) {
        return !store.list(name + "/", key(slot.value()), 1).isEmpty();
    }

    /** The oldest entry that is kept, if it is a foundation. */
    public Optional<Entry> foundation() {
        return peek(floor()).filter(Entry::isFoundation);
    }

    /** Whether the store lists every slot from this one to its last. */
    public boolean isWholeFrom(LogSlot first) {
        long last = first.value() - 1;
        for (List<Long> page = slotsAfter(last); !page.isEmpty(); page = slotsAfter(last)) {
            last += page.size();
            if (page.getLast() != last) {
                return false;
            }
        }
        return true;
    }

    /** Allows the slots below this one to be deleted. It must exist. Anyone may call this, at any time. */
    public void raiseFloor(LogSlot slot) {
        floor.raise(slot.value());
    }

    /** Deletes the slots below the floor, re-created ones included, and returns how many. */
    public int deleteBelowFloor() {

        long oldest = floor().value();
        delete(pins.all());
        int deleted = 0;
        for (List<Long> page = slotsAfter(0); ; page = slotsAfter(page.getLast())) {
            List<String> doomed =
                    page.stream().filter(slot -> slot < oldest).map(this::key).toList();
            delete(doomed);
            deleted += doomed.size();
            if (page.size() < PAGE || page.getLast() >= oldest) {
                return deleted;
            }
        }
    }

    /**
     * Whether the entry is now part of the chain. After a {@link StoreException} it may yet be, so ask again.
     *
     * @param followsOwn whether its writer made the entry before it. If a store has let a rival replace that, the rival has won.
     */
    boolean create(Entry entry, boolean followsOwn) {
        long slot = entry.slot().value();
        List<Long> recent = LongStream.of(slot, slot - 1, slot - 2)
                .filter(it -> it > 0)
                .boxed()
                .toList();
        List<Optional<UUID>> ids = environment.inParallel(recent, this::idAt);
        if (followsOwn
                && ids.get(1).filter(id -> !id.equals(entry.predecessor())).isPresent()) {
            return false;
        }
        requireNoHoleBefore(entry, ids.subList(1, ids.size()));
        // Some stores ignore the condition while they cannot read, so a slot that is seen to be another's is not even
        // tried.
        return ids.getFirst().stream().allMatch(entry.id()::equals) && offer(entry);
    }

    private boolean offer(Entry entry) {
        byte[] bytes = entry.encode();
        boolean ours = switch (Retries.call(
                environment,
                () -> environment.hedged(
                        ChainWriter.PATIENCE,
                        () -> store.create(key(entry.slot().value()), bytes).definite()))) {
            case CreateResult.Created _ -> true;
            // An earlier attempt whose reply was lost looks the same as a rival.
            case CreateResult.Exists _, CreateResult.Unknown _ ->
                peek(entry.slot())
                        .filter(found -> found.id().equals(entry.id()))
                        .isPresent();
        };
        return ours && entry.slot().isAtOrAfter(environment.hedged(ChainWriter.PATIENCE.dividedBy(2), this::floor));
    }

    /**
     * A bucket that is restored loses the end of the chain, and whatever was written after that hole could never be read.
     * Two entries are looked for, since the last may have landed just after the restore.
     *
     * @param ids those found in the slots before it, the newest first
     */
    private void requireNoHoleBefore(Entry entry, List<Optional<UUID>> ids) {
        long last = entry.slot().value() - 1;
        for (int i = 0; i < ids.size(); i++) {
            long slot = last - i;
            if (ids.get(i)
                            .filter(id -> slot != last || id.equals(entry.predecessor()))
                            .isEmpty()
                    && slot >= floor().value()) {
                throw new StoreException(
                        "The bucket has gone back: it has lost %s. Stop every node, restore the bucket again, and then start them."
                                .formatted(key(slot)),
                        null,
                        true);
            }
        }
    }

    private Optional<UUID> idAt(long slot) {
        return Retries.call(
                        environment,
                        () -> environment.hedged(
                                ChainWriter.PATIENCE.dividedBy(2),
                                () -> store.get(key(slot), Entry.ID_OFFSET, Entry.ID_BYTES)))
                .map(bytes -> Entry.uuid(ByteBuffer.wrap(bytes)));
    }

    String name() {
        return name;
    }

    static String padded(long slot) {
        return Strings.padStart(Long.toString(slot), 20, '0');
    }

    private void delete(List<String> keys) {
        for (List<String> wave : Lists.partition(keys, PARALLEL_REQUESTS)) {
            environment.inParallel(
                    wave,
                    key -> Retries.call(environment, () -> {
                        store.delete(key);
                        return key;
                    }));
        }
    }

    /** Doubles and then halves its stride, so that a chain left uncleaned for weeks takes a few listings. */
    private LogSlot searchLastSlot(long oldest) {
        long present = oldest;
        long absent = Long.MAX_VALUE;
        for (long stride = 0; ; stride = Math.min(2 * stride + PAGE, (absent - present) / 2)) {
            List<Long> page = slotsAfter(present + stride);
            if (!page.isEmpty()) {
                present = page.getLast();
            } else {
                absent = present + stride;
            }
            if (present >= absent || (!page.isEmpty() && page.size() < PAGE)) {
                return new LogSlot(present);
            }
        }
    }

    private List<Long> slotsAfter(long slot) {
        return slots.after(key(slot), PAGE).stream()
                .map(key -> Long.parseLong(key.substring(name.length() + 1)))
                .toList();
    }

    private Entry validated(long slot, byte[] bytes) {
        Entry entry = Entry.decode(key(slot), bytes);
        if (!entry.mirror().equals(mirror)) {
            throw new UserError("The bucket holds mirror %s, and this cluster is %s. Use another bucket or prefix."
                    .formatted(entry.mirror(), mirror));
        }
        if (entry.slot().value() != slot) {
            throw new DamagedLogException("%s holds the entry for slot %d."
                    .formatted(key(slot), entry.slot().value()));
        }
        return entry;
    }

    private void requireLink(Entry previous, Entry next) {
        if (next.isFoundation()) {
            throw new BelowFloorException(name, previous.slot(), next.slot());
        }
        if (!next.follows(previous)) {
            throw new DamagedLogException("%s does not follow the entry before it."
                    .formatted(key(next.slot().value())));
        }
    }

    private String key(long slot) {
        return name + "/" + padded(slot);
    }
}
