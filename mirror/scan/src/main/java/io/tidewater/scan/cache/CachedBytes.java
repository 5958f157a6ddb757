package io.tidewater.scan.cache;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.tidewater.scan.cache.BoundedCache.Slot;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.vector.Scratch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The bytes of one stored file, which is an object or a slice of one. A miss fetches only what was asked for and is not
 * here yet. Each request's answer is cached as one span, and no two spans overlap.
 */
public final class CachedBytes implements FileBytes {
    /** The largest span. S3 takes about as long to send two as to answer at all, so a file this small is fetched whole. */
    public static final int BLOCK_BYTES = 1 << 20;

    /** A file this small is not worth a file on disk. */
    private static final int MAX_IN_MEMORY_BYTES = 128 << 10;

    /** Nor is such a span of a larger one. */
    private static final int MAX_IN_MEMORY_SPAN_BYTES = 8 << 10;

    /** @param asked whether its reading ahead has been started, since the slot learns of that only once its thread runs */
    private record Span(ByteRange range, Slot<Block> slot, AtomicBoolean asked) {}

    private final Storage storage;
    private final UUID history;
    private final DataFile file;
    private final Cargo cargo;
    private final BiFunction<BoundedCache, ByteRange, Slot<Block>> slots;
    private final Supplier<HashCode> identity = Suppliers.memoize(this::identity);
    private final NavigableMap<Integer, Span> spans = new TreeMap<>();

    public CachedBytes(Storage storage, DataFile file) {
        this(storage, file, () -> false);
    }

    /** @param recent see {@link BoundedCache#newSlot(BooleanSupplier)} */
    public CachedBytes(Storage storage, DataFile file, BooleanSupplier recent) {
        this(storage, file, Cargo.of(file.object()), (cache, _) -> cache.newSlot(recent));
    }

    /** For a part of an index. */
    public static CachedBytes ofPages(Storage storage, DataFile part) {
        return new CachedBytes(storage, part, Cargo.MISSED_PAGES, (cache, _) -> cache.newSlot());
    }

    /** The disk cache shelters its bytes for as long as it is recent. */
    public static CachedBytes sheltered(Storage storage, DataFile file, BooleanSupplier recent) {
        return new CachedBytes(
                storage,
                file,
                Cargo.of(file.object()),
                (cache, _) -> cache.equals(storage.disk()) ? cache.newShelteredSlot(recent) : cache.newSlot(recent));
    }

    private CachedBytes(
            Storage storage, DataFile file, Cargo cargo, BiFunction<BoundedCache, ByteRange, Slot<Block>> slots) {
        this.storage = storage;
        history = storage.history();
        this.file = file;
        this.cargo = cargo;
        this.slots = slots;
        if (size() > MAX_IN_MEMORY_BYTES) {
            storage.claimLeftBlocks(identity).forEach(this::adopt);
        }
    }

    public String key() {
        return file.object();
    }

    public long offset() {
        return file.offset();
    }

    public int size() {
        return file.length();
    }

    @Override
    public byte[] read(int from, int length) {
        return read(from, length, Scratch.NONE);
    }

    @Override
    public byte[] read(int from, int length, Scratch scratch) {
        Objects.checkFromIndexSize(from, length, size());
        List<Span> needed = spansOf(from, from + length);
        if (needed.size() > 1) {
            needed.forEach(this::readAhead);
        }
        byte[] bytes = scratch.atLeastBytes(length);
        for (Span span : needed) {
            int start = Math.max(from, span.range.from());
            int count = Math.min(from + length, span.range.to()) - start;
            if (!storage.copy(load(span), start - span.range.from(), bytes, start - from, count)) {
                span.slot.clear();
                System.arraycopy(
                        Waits.forStore(() -> fetch(new ByteRange(start, start + count))),
                        0,
                        bytes,
                        start - from,
                        count);
            }
        }
        return bytes;
    }

    @Override
    public void readAhead(int from, int length) {
        spansOf(from, from + length).forEach(this::readAhead);
    }

    /** Starts fetching a large range, within the node's limit on such requests. */
    public void readInBulk(int from, int length) {
        spansOf(from, from + length).forEach(span -> start(span, storage::readInBulk));
    }

    /** Starts fetching a small range that a query is about to wait for. */
    public void readSoon(int from, int length) {
        spansOf(from, from + length).forEach(span -> start(span, storage::readSoon));
    }

    @Override
    public synchronized boolean holds(int from, int length) {
        for (int at = from; at < from + length; ) {
            Map.Entry<Integer, Span> before = spans.floorEntry(at);
            if (before == null
                    || before.getValue().range.to() <= at
                    || before.getValue().slot.peek() == null) {
                return false;
            }
            at = before.getValue().range.to();
        }
        return true;
    }

    @Override
    public FileBytes passing(List<ByteRange> ranges, int readers) {
        return new PassingBytes(
                storage,
                this,
                new AtomicInteger(readers),
                ranges.stream()
                        .filter(range -> !holds(range.from(), range.length()))
                        .map(range -> new PassingBytes.Fetch(
                                range,
                                storage.fetchPassing(
                                        cargo, key(), offset() + range.from(), range.length(), readers > 0)))
                        .collect(Collectors.toCollection(CopyOnWriteArrayList::new)));
    }

    /** One task for each block of the file, which fetches what is missing of it. */
    public List<Runnable> blockLoads() {
        List<Runnable> loads = new ArrayList<>();
        for (int next = 0; next < size(); next += BLOCK_BYTES) {
            int from = next;
            loads.add(() -> spansOf(from, Math.min(size(), from + BLOCK_BYTES)).forEach(this::load));
        }
        return loads;
    }

    /** Takes the file from a larger range of its object, which starts at {@code rangeOffset}. */
    public void fillFrom(byte[] range, long rangeOffset) {
        int start = Math.toIntExact(offset() - rangeOffset);
        for (Span span : spansOf(0, size())) {
            span.slot.get(
                    () -> hold(span, Arrays.copyOfRange(range, start + span.range.from(), start + span.range.to())));
        }
    }

    @Override
    public void suspect() {
        storage.suspect(file.object());
    }

    @Override
    public void release() {
        List<Span> all;
        synchronized (this) {
            all = List.copyOf(spans.values());
        }
        all.forEach(span -> span.slot.clear());
    }

    /** The spans that hold the range, with new and empty ones for its gaps. */
    private synchronized List<Span> spansOf(int from, int to) {
        boolean whole = size() <= BLOCK_BYTES && spans.isEmpty();
        int end = whole ? size() : to;
        List<Span> found = new ArrayList<>(1);
        for (int at = whole ? 0 : from; at < end; at = found.getLast().range.to()) {
            Map.Entry<Integer, Span> before = spans.floorEntry(at);
            if (before != null && before.getValue().range.to() > at) {
                found.add(before.getValue());
            } else {
                int gap = Math.min(end, Objects.requireNonNullElse(spans.higherKey(at), end)) - at;
                found.add(add(new ByteRange(at, at + Math.ceilDiv(gap, Math.ceilDiv(gap, BLOCK_BYTES)))));
            }
        }
        return found;
    }

    private synchronized Span add(ByteRange range) {
        var span = new Span(
                range,
                slots.apply(isInMemory(range) ? storage.pieces().budget() : storage.disk(), range),
                new AtomicBoolean());
        spans.put(range.from(), span);
        return span;
    }

    private synchronized void forget(Span span) {
        spans.remove(span.range.from(), span);
    }

    private void adopt(DiskBlock block) {
        Map.Entry<Integer, Span> before = spans.lowerEntry(block.range().to());
        if (before != null && before.getValue().range.to() > block.range().from()) {
            block.evicted();
        } else {
            Span span = add(block.range());
            span.slot.put(new Block.Watched(block, () -> forget(span)));
        }
    }

    private void readAhead(Span span) {
        start(span, load -> storage.readAhead(span.range.length(), load));
    }

    private void start(Span span, Predicate<Runnable> lane) {
        if (!span.slot.isClaimed() && span.asked.compareAndSet(false, true)) {
            boolean started = lane.test(() -> {
                try {
                    load(span);
                } finally {
                    span.asked.set(false);
                }
            });
            if (!started) {
                span.asked.set(false);
            }
        }
    }

    private Block load(Span span) {
        Block cached = span.slot.getIfPresent();
        return cached != null ? cached : Waits.forStore(() -> span.slot.get(() -> hold(span, fetch(span.range))));
    }

    private byte[] fetch(ByteRange range) {
        return storage.fetch(cargo, key(), offset() + range.from(), range.length());
    }

    private Block hold(Span span, byte[] bytes) {
        return new Block.Watched(
                isInMemory(span.range)
                        ? storage.pieces().copyOf(bytes, bytes.length)
                        : storage.spill(identity.get(), span.range.from(), bytes),
                () -> forget(span));
    }

    private boolean isInMemory(ByteRange range) {
        return size() <= MAX_IN_MEMORY_BYTES || range.length() <= MAX_IN_MEMORY_SPAN_BYTES;
    }

    /** See {@link Provenance}. */
    private HashCode identity() {
        var description = new ByteOutput();
        description.writeString(history.toString());
        description.writeString(key());
        file.writeWithoutObject(description);
        return Hashing.sha256().hashBytes(description.array(), 0, description.size());
    }
}
