package io.tidewater.scan.page;

import io.tidewater.scan.split.Part;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/** Notes which rows of which files some entries stand for. Any thread may add to it. */
final class RowsByFile {
    record OfFile(Part.Target file, RoaringBitmap rows) {}

    /** Stretches of neighbouring rows, in about three bytes each, since a scan notes all that it has read. */
    static final class Noted {
        private final List<Part.Target> files = new ArrayList<>();

        /** For each: its length and whether it begins the next of the files, then its distance from the last or from the file's start. */
        private final ByteOutput bounds = new ByteOutput();

        private int end;

        @SuppressWarnings("ReferenceEquality") // An equal file would only be listed again.
        void add(Part.Target file, int first, int length) {
            boolean begins = files.isEmpty() || files.getLast() != file || first < end;
            if (begins) {
                files.add(file);
                end = 0;
            }
            bounds.writeVarLong(2L * length + (begins ? 1 : 0));
            bounds.writeVarLong(first - end);
            end = first + length;
        }

        void addTo(Function<Part.Target, RoaringBitmap> rowsOf) {
            var in = new ByteInput("The rows that a scan has read", bounds.toByteArray());
            long after = 0;
            for (int file = -1; in.remaining() > 0; ) {
                int head = in.readVarInt();
                file += head % 2;
                long first = (head % 2 == 1 ? 0 : after) + in.readVarInt();
                after = first + head / 2;
                rowsOf.apply(files.get(file)).add(first, after);
            }
        }
    }

    private final Queue<Noted> added = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytes = new AtomicLong();

    void add(Noted some) {
        added.add(some);
        bytes.addAndGet(some.bounds.array().length + (long) Integer.BYTES * some.files.size());
    }

    long retainedBytes() {
        return bytes.get();
    }

    List<OfFile> files() {
        Map<Part.Identity, OfFile> files = new LinkedHashMap<>();
        for (Noted some : added) {
            some.addTo(file -> files.computeIfAbsent(file.identity(), _ -> new OfFile(file, new RoaringBitmap())).rows);
        }
        return List.copyOf(files.values());
    }
}
