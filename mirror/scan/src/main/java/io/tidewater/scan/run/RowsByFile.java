package io.tidewater.scan.run;

import com.google.common.primitives.ImmutableIntArray;
import io.tidewater.scan.split.Part;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.roaringbitmap.RoaringBitmap;

/** Notes which rows of which files some entries stand for. Any thread may add to it. */
final class RowsByFile {
    record OfFile(Part.Target file, RoaringBitmap rows) {}

    /** Each stretch of neighbouring rows has its file, its first row and its length. */
    private record Stretches(List<Part.Target> files, ImmutableIntArray bounds) {}

    private final Queue<Stretches> added = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytes = new AtomicLong();

    void add(LiveEntries entries) {
        List<Part.Target> files = new ArrayList<>();
        ImmutableIntArray.Builder bounds = ImmutableIntArray.builder();
        entries.forEachStretch((from, to, file) -> {
            files.add(file);
            bounds.add(entries.rowOf(from)).add(to - from);
        });
        added.add(new Stretches(List.copyOf(files), bounds.build().trimmed()));
        bytes.addAndGet(3L * Integer.BYTES * files.size());
    }

    long retainedBytes() {
        return bytes.get();
    }

    List<OfFile> files() {
        Map<Part.Identity, OfFile> files = new LinkedHashMap<>();
        for (Stretches some : added) {
            for (int i = 0; i < some.files.size(); i++) {
                Part.Target file = some.files.get(i);
                long first = some.bounds.get(2 * i);
                files.computeIfAbsent(file.identity(), _ -> new OfFile(file, new RoaringBitmap()))
                        .rows
                        .add(first, first + some.bounds.get(2 * i + 1));
            }
        }
        return List.copyOf(files.values());
    }
}
