package io.tidewater.scan.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.tidewater.base.Position;
import io.tidewater.log.BelowFloorException;
import io.tidewater.log.Chain;
import io.tidewater.log.DamagedLogException;
import io.tidewater.log.Entry;
import io.tidewater.log.LogSlot;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.LostLog;
import io.tidewater.table.schema.Superseded;
import io.tidewater.table.source.Stretch;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.Span;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * One version, and the batches of the metalog that it has not compacted. It is immutable.
 *
 * @param compactedSchemas as of the version's last compacted batch
 * @param served the head's {@code serve_through}
 * @param servedBatch the last batch that ends at or before it
 * @param head the last entry read, if the metalog has any
 */
public record History(
        MirrorState version,
        Schemas compactedSchemas,
        TreePMap<Long, Batch> batches,
        Watermark served,
        long servedBatch,
        Optional<Entry> head) {
    private static final int ENTRIES_AT_ONCE = 1024;

    /** Decoded, an entry takes about this many times its stored size, and {@link #BYTES_PER_BATCH} besides. */
    private static final int DECODED_SIZE = 5;

    private static final int BYTES_PER_BATCH = 512;

    /** @param heapFrom and {@code heapTo} are a running total of the batches' memory, before and after this one */
    public record Batch(Span span, List<Stretch> stretches, Schemas schemas, long heapFrom, long heapTo) {}

    /** Reads the metalog from the version to its head, or until it holds {@code maxBytes}. Throws {@link BelowFloorException} if the version is too old. */
    public static History load(MirrorState version, Chain metalog, long maxBytes) {
        long compacted = version.compacted().batch().value();
        History history = of(version).readOn(metalog, maxBytes);
        if (history.head.isPresent() || compacted == 0) {
            return history;
        }
        Entry last = metalog.read(new LogSlot(compacted), 1).stream()
                .findFirst()
                .orElseThrow(() -> new DamagedLogException("Slot %d of the metalog is missing.".formatted(compacted)));
        return new History(
                version, history.compactedSchemas, TreePMap.empty(), history.served, compacted, Optional.of(last));
    }

    /** Without any batch yet. */
    public static History of(MirrorState version) {
        Schemas schemas = Schemas.applied(version);
        for (Span span : version.pending().values()) {
            schemas = schemas.after(span.schemaChanges());
        }
        Progress end = version.compacted();
        return new History(
                version, schemas, TreePMap.empty(), end.head(), end.batch().value(), Optional.empty());
    }

    /** With the entries up to one that was the head after this call began, or with about {@code maxBytes}. */
    public History readOn(Chain metalog, long maxBytes) {
        History history = this;
        List<Entry> entries;
        do {
            entries = history.head.isPresent()
                    ? metalog.readAfter(history.head.get(), ENTRIES_AT_ONCE)
                    : metalog.read(new LogSlot(history.headBatch() + 1), ENTRIES_AT_ONCE);
            for (Entry entry : entries) {
                history = history.plus(entry, MetalogEntry.decode(entry.payload()));
            }
        } while (entries.size() == ENTRIES_AT_ONCE && history.heapBytes() <= maxBytes);
        return history;
    }

    public long heapBytes() {
        return batches.isEmpty()
                ? 0
                : batches.lastEntry().getValue().heapTo - batches.firstEntry().getValue().heapFrom;
    }

    public long headBatch() {
        return batches.isEmpty() ? version.compacted().batch().value() : batches.lastKey();
    }

    /** The rows of all batches since the mirror began. */
    public long totalRows() {
        return (batches.isEmpty()
                        ? version.compacted()
                        : batches.lastEntry().getValue().span.end())
                .totalRows();
    }

    public Watermark end(long batch) {
        Batch found = batches.get(batch);
        return found == null ? version.compacted().head() : found.span.end().head();
    }

    /** As of the last batch, which may not be served yet. */
    public Attributes newestDatabase() {
        return schemas(headBatch()).database();
    }

    /** All that follows the version's target tables, oldest first. */
    public Iterable<Span> unapplied() {
        return Iterables.concat(version.pending().values(), Iterables.transform(batches.values(), Batch::span));
    }

    Schemas schemas(long batch) {
        Batch found = batches.get(batch);
        return found == null ? compactedSchemas : found.schemas;
    }

    public History plus(Entry entry, MetalogEntry decoded) {
        Position headPosition = end(headBatch()).position();
        if (!decoded.after().equals(headPosition)) {
            throw new DamagedLogException("Slot %d of the metalog starts after position %d, not %d."
                    .formatted(entry.slot().value(), decoded.after().value(), headPosition.value()));
        }
        long heap = batches.isEmpty() ? 0 : batches.lastEntry().getValue().heapTo;
        var batch = new Batch(
                Span.of(entry, decoded),
                decoded.further().stretches(),
                schemas(headBatch()).after(decoded.schemaChanges()),
                heap,
                heap + BYTES_PER_BATCH + (long) DECODED_SIZE * entry.payload().length);
        TreePMap<Long, Batch> longer = batches.plus(entry.slot().value(), batch);
        // While loading, the first entries still serve less than the version has compacted.
        Watermark nowServed = decoded.serveThrough().isAtOrAfter(served.position()) ? decoded.served() : served;
        long nowServedBatch = servedBatch;
        for (Batch next : longer.tailMap(servedBatch, false).values()) {
            if (next.span.end().position().isAfter(nowServed.position())) {
                break;
            }
            nowServedBatch++;
        }
        return new History(version, compactedSchemas, longer, nowServed, nowServedBatch, Optional.of(entry));
    }

    /** Whether the served position can be reached from this later version. */
    public boolean canAdopt(MirrorState later) {
        return later.version().isAtOrAfter(version.version())
                && later.compacted().batch().value() <= servedBatch;
    }

    public History adopt(MirrorState later) {
        long compacted = later.compacted().batch().value();
        return new History(later, schemas(compacted), batches.tailMap(compacted, false), served, servedBatch, head);
    }

    public MirrorSnapshot served(TableCaches caches) {
        return snapshot(caches, servedBatch, served, schemas(servedBatch));
    }

    public MirrorSnapshot at(TableCaches caches, long batch) {
        return snapshot(caches, batch, end(batch), schemas(batch));
    }

    /** Whether the place lies between the version and the last batch's end. */
    public boolean surrounds(AsOf asOf) {
        return !asOf.excludes(version.compacted().head()) && asOf.excludes(end(headBatch()));
    }

    /** At a place that it {@link #surrounds}. Inside a batch, it reads the times of that batch's commits. */
    public MirrorSnapshot at(TableCaches caches, AsOf asOf) {
        long whole = version.compacted().batch().value();
        while (!asOf.excludes(end(whole + 1))) {
            whole++;
        }
        Span next = requireNonNull(batches.get(whole + 1)).span;
        Watermark before = end(whole);
        boolean isAtEnd = asOf.equals(new AsOf.AtPosition(before.position()));
        Watermark cut = isAtEnd ? before : BatchCut.find(asOf, before, next, caches.storage());
        Schemas schemas = schemas(whole).after(next.begunBy(cut.position()).schemaChanges());
        if (!isAtEnd
                && LostLog.liesBetween(schemas.database(), schemas(whole + 1).database())) {
            throw new ReadException(
                    ReadException.Reason.NO_SUCH_POSITION,
                    "%s is not in the mirror's history: the commits between position %d and the new copy that followed never reached it"
                            .formatted(asOf, before.position().value()));
        }
        if (Superseded.of(schemas(isAtEnd ? whole : whole + 1).database()).equals(Optional.of(Superseded.BUCKET))) {
            throw new ReadException(
                    ReadException.Reason.INCOMPLETE,
                    "%s is not in the mirror's history: the bucket had gone back, as after a restore".formatted(asOf));
        }
        return cut.position().equals(before.position()) ? at(caches, whole) : snapshot(caches, whole + 1, cut, schemas);
    }

    MirrorSnapshot snapshot(TableCaches caches, long batch, Watermark watermark, Schemas schemas) {
        Iterable<Span> spans = Iterables.concat(
                version.pending().values(),
                Iterables.transform(batches.headMap(batch, false).values(), Batch::span),
                Stream.ofNullable(batches.get(batch))
                        .map(last -> last.span.begunBy(watermark.position()))
                        .toList());
        return new MirrorSnapshot(caches, version, spans, batch, watermark, schemas);
    }
}
