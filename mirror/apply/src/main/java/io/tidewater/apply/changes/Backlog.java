package io.tidewater.apply.changes;

import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Workbench;
import io.tidewater.base.Position;
import io.tidewater.log.Chain;
import io.tidewater.log.DamagedLogException;
import io.tidewater.log.Entry;
import io.tidewater.log.LogSlot;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The batches that are published and that no round has taken. It reads ahead only as far as one round can use. */
final class Backlog {
    private static final int ENTRIES_AT_ONCE = 64;
    private static final int MOST_BATCHES = 4096;
    private static final int MOST_SEGMENTS = 50_000;

    /** A batch, and the objects of capture's that are of no use once it is compacted. */
    record Batch(Span span, long rows, long segments, List<String> objects) {}

    private final Chain metalog;
    private final Limits limits;
    private final Pace headCheck;
    private final List<Batch> batches = new ArrayList<>();
    private Progress read;
    private Position servedPosition = Position.ZERO;
    private volatile Progress captured;

    Backlog(Workbench bench, Chain metalog, Progress compacted) {
        this.metalog = metalog;
        limits = bench.limits();
        headCheck = new Pace(bench.environment(), Duration.ofSeconds(2));
        read = compacted;
        captured = compacted;
    }

    /** The newest batch known. Any thread may ask. */
    Progress captured() {
        return captured;
    }

    /** Reads on to the head, or until it {@link #isFull}. */
    void fill(Consumer<Batch> arrivals) {
        while (!isFull()) {
            List<Entry> entries = metalog.read(read.batch().next(), ENTRIES_AT_ONCE);
            entries.forEach(entry -> arrivals.accept(add(entry)));
            if (entries.size() < ENTRIES_AT_ONCE) {
                captured = read;
                return;
            }
        }
        if (headCheck.tick()) {
            metalog.head()
                    .ifPresent(head -> captured =
                            Span.of(head, MetalogEntry.decode(head.payload())).end());
        }
    }

    /** Whether more batches are served than one round can take. */
    boolean isFull() {
        int round = oldest(limits.roundRows()).size();
        return round < batches.size() && isServed(batches.get(round).span());
    }

    long rows() {
        return batches.stream().mapToLong(Batch::rows).sum();
    }

    /** The batches for a round that takes no further one once it has this many rows. */
    List<Batch> oldest(long mostRows) {
        int available = Math.min(batches.size(), MOST_BATCHES);
        int count = 0;
        for (long rows = 0, segments = 0; count < available && rows < mostRows && segments < MOST_SEGMENTS; count++) {
            rows += batches.get(count).rows();
            segments += batches.get(count).segments();
        }
        return List.copyOf(batches.subList(0, count));
    }

    /** The batches up to one that has been published, however many they are. */
    List<Batch> through(LogSlot last) {
        while (read.batch().isBefore(last)) {
            metalog.read(read.batch().next(), ENTRIES_AT_ONCE).forEach(this::add);
        }
        return batches.stream()
                .takeWhile(batch -> batch.span().end().batch().isAtOrBefore(last))
                .toList();
    }

    void take(List<Batch> round) {
        batches.subList(0, round.size()).clear();
    }

    /** Query nodes need a version at or before the position that they serve, so no span past it is published. */
    boolean isServed(Span span) {
        return span.end().position().isAtOrBefore(servedPosition);
    }

    private Batch add(Entry entry) {
        MetalogEntry decoded = MetalogEntry.decode(entry.payload());
        if (!decoded.after().equals(read.position())) {
            throw new DamagedLogException(
                    "Batch %d of the metalog starts after position %d, and the one before ends at %d."
                            .formatted(
                                    entry.slot().value(),
                                    decoded.after().value(),
                                    read.position().value()));
        }
        Span span = Span.of(entry, decoded);
        batches.add(new Batch(
                span,
                span.rows(),
                span.segments().count(),
                Stream.concat(decoded.objects().stream(), decoded.voidedObjects().stream())
                        .toList()));
        read = span.end();
        servedPosition = decoded.serveThrough();
        return batches.getLast();
    }
}
