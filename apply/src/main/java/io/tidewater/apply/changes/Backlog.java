package io.tidewater.apply.changes;

import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Workbench;
import io.tidewater.log.Chain;
import io.tidewater.log.DamagedLogException;
import io.tidewater.log.Entry;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The batches that are published and not yet compacted. It reads ahead only as far as one round can use. */
final class Backlog {
    private static final int ENTRIES_AT_ONCE = 64;
    private static final int MOST_BATCHES = 4096;
    private static final int MOST_SEGMENTS = 50_000;

    /** A batch, and the objects of capture's that are of no use once it is compacted. */
    record Batch(Span span, List<String> objects) {}

    private final Chain metalog;
    private final Limits limits;
    private final Pace headCheck;
    private final List<Batch> batches = new ArrayList<>();
    private Progress read;
    private long servedPosition;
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

    /** Reads on, and says whether it stopped with a full round in hand. */
    boolean fill() {
        while (round().size() == servable() || servable() == 0) {
            List<Entry> entries = metalog.read(read.batch() + 1, ENTRIES_AT_ONCE);
            entries.forEach(this::add);
            if (entries.size() < ENTRIES_AT_ONCE) {
                captured = read;
                return round().size() < servable();
            }
        }
        if (headCheck.tick()) {
            metalog.head()
                    .ifPresent(head -> captured =
                            Span.of(head, MetalogEntry.decode(head.payload())).end());
        }
        return true;
    }

    /** The batches for the next round. */
    List<Batch> round() {
        int servable = Math.min(servable(), MOST_BATCHES);
        int count = 0;
        for (long rows = 0, segments = 0;
                count < servable && rows < limits.roundRows() && segments < MOST_SEGMENTS;
                count++) {
            rows += batches.get(count).span().rows();
            segments += batches.get(count).span().segments().count();
        }
        return List.copyOf(batches.subList(0, count));
    }

    void drop(List<Batch> round) {
        batches.subList(0, round.size()).clear();
    }

    /** Query nodes need a version at or before the position that they serve, so no round goes past it. */
    private int servable() {
        int count = batches.size();
        while (count > 0 && batches.get(count - 1).span().end().position() > servedPosition) {
            count--;
        }
        return count;
    }

    private void add(Entry entry) {
        MetalogEntry batch = MetalogEntry.decode(entry.payload());
        if (batch.after() != read.position()) {
            throw new DamagedLogException(
                    "Batch %d of the metalog starts after position %d, and the one before ends at %d."
                            .formatted(entry.slot(), batch.after(), read.position()));
        }
        Span span = Span.of(entry, batch);
        batches.add(new Batch(
                span,
                Stream.concat(batch.objects().stream(), batch.voidedObjects().stream())
                        .toList()));
        read = span.end();
        servedPosition = batch.serveThrough();
    }
}
