package io.tidewater.query.view;

import io.tidewater.query.cache.CachedBytes;
import io.tidewater.query.cache.Storage;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Feed;
import io.tidewater.table.state.TargetFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The files of one table that this node has met, from which it makes the parts of views. */
public final class TableCache {
    /** A table is kept warm for this long after its last query. */
    private static final long IN_USE_NANOS = Duration.ofMinutes(10).toNanos();

    private static final long FEED_IN_USE_NANOS = Duration.ofMinutes(1).toNanos();

    /** Files of inserts keep their key ranges tight only if those of rewrites are kept apart. */
    private static final Comparator<TargetFile> ALIKE_TOGETHER = Comparator.comparing(
                    (TargetFile target) -> target.lineage().kind())
            .thenComparingLong(target -> target.lineage().lastPosition());

    private record Place(String object, long offset) {}

    private static final class Known {
        final CachedFile file;
        boolean wanted = true;

        Known(CachedFile file) {
            this.file = file;
        }
    }

    /** The parts made from the last few states of a version's collection, which stays the same object until it changes. */
    private static final class Recent {
        /** The version that live serves, the one being warmed, and the newest. */
        private static final int KEPT = 3;

        private record Made(Object source, PartTree parts) {}

        private final List<Made> made = new ArrayList<>();

        @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost as much as making the parts.
        PartTree get(Object source, Supplier<List<Part>> maker) {
            for (Made earlier : made) {
                if (earlier.source == source) {
                    return earlier.parts;
                }
            }
            PartTree previous = made.isEmpty() ? PartTree.EMPTY : made.getLast().parts;
            if (made.size() == KEPT) {
                made.removeFirst();
            }
            made.add(new Made(source, previous.next(maker.get())));
            return made.getLast().parts;
        }

        List<Part> newest() {
            return made.isEmpty() ? List.of() : made.getLast().parts.matching(_ -> true);
        }
    }

    private final Storage storage;
    private final DeleteVectors vectors;
    private final Usage usage;
    private final Map<Place, Known> files = new LinkedHashMap<>();
    private Recent targets = new Recent();
    private Recent feeds = new Recent();
    private volatile long usedNanos;
    private long feedUsedNanos;

    public TableCache(Storage storage, DeleteVectors vectors) {
        this.storage = storage;
        this.vectors = vectors;
        usage = new Usage(storage.environment());
        noteQuery();
    }

    public Usage usage() {
        return usage;
    }

    public void noteQuery() {
        usedNanos = storage.environment().nanoTime();
    }

    public boolean isInUse() {
        return storage.environment().nanoTime() - usedNanos < IN_USE_NANOS;
    }

    public synchronized PartTree targetParts(Map<Long, TargetFile> targetFiles) {
        return targets.get(
                targetFiles,
                () -> targetFiles.values().stream()
                        .sorted(ALIKE_TOGETHER)
                        .<Part>map(target -> new Part.Target(
                                file(target.file()),
                                target.deletes(),
                                vectors,
                                target.lineage().lastPosition()))
                        .toList());
    }

    public synchronized PartTree feedParts(Feed feed) {
        feedUsedNanos = storage.environment().nanoTime();
        return feeds.get(feed, () -> feed.steps().map(this::feedPart).toList());
    }

    public Part feedPart(Step step) {
        return switch (step) {
            case Segment segment -> new Part.Feed(file(segment.file()), segment);
            case Truncation truncation -> LocalSegments.feedRow(truncation, storage.memory());
        };
    }

    public synchronized CachedFile file(DataFile file) {
        Known known = files.computeIfAbsent(
                new Place(file.object(), file.offset()),
                _ -> new Known(new CachedFile(
                        file,
                        new CachedBytes(storage, file.object(), file.offset(), file.length()),
                        storage.memory())));
        known.wanted = true;
        return known.file;
    }

    /**
     * Frees the files that no view has wanted since the sweep before, which leaves running queries time to end. One
     * that outlasts it merely fetches them again.
     */
    public void sweep(Iterable<Part> current) {
        List<CachedFile> unwanted = new ArrayList<>();
        synchronized (this) {
            current.forEach(this::keep);
            if (storage.environment().nanoTime() - feedUsedNanos < FEED_IN_USE_NANOS) {
                feeds.newest().forEach(this::keep);
            } else {
                feeds = new Recent();
            }
            files.values().removeIf(known -> !known.wanted && unwanted.add(known.file));
            files.values().forEach(known -> known.wanted = false);
        }
        unwanted.forEach(CachedFile::release);
    }

    public void release() {
        List<Known> all;
        synchronized (this) {
            all = List.copyOf(files.values());
            files.clear();
            targets = new Recent();
            feeds = new Recent();
        }
        all.forEach(known -> known.file.release());
    }

    private void keep(Part part) {
        DataFile file = part.file().description();
        Known known = files.get(new Place(file.object(), file.offset()));
        if (known != null) {
            known.wanted = true;
        }
    }
}
