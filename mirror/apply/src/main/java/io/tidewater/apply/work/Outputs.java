package io.tidewater.apply.work;

import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.state.Extent;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Stores what one task writes: large files as objects of their own, small ones in packs. Uploads run beside the
 * task. Nothing may be published before {@link #finish} has returned.
 */
public final class Outputs {
    private static final int PACK_FILES = 4;

    private final Workbench bench;
    private final Supplier<String> names;
    private final int mostUploads;
    private final ByteOutput pack = new ByteOutput();
    private String packName = "";
    private final Queue<CompletableFuture<?>> uploads = new ArrayDeque<>();

    public Outputs(Workbench bench, Supplier<String> names) {
        this(bench, names, 1);
    }

    /** @param mostUploads how many may be unfinished while the task goes on */
    public Outputs(Workbench bench, Supplier<String> names, int mostUploads) {
        this.mostUploads = mostUploads;
        this.bench = bench;
        this.names = names;
    }

    public DataFile add(EncodedFile file) {
        Extent extent = add(file.bytes());
        return file.unplaced().at(extent.object(), extent.offset());
    }

    public Extent add(byte[] bytes) {
        if (bytes.length >= bench.limits().packedBytes()) {
            String name = names.get();
            store(name, bytes);
            return new Extent(name, 0, bytes.length);
        }
        if (pack.size() == 0) {
            packName = names.get();
        }
        Extent extent = new Extent(packName, pack.size(), bytes.length);
        pack.write(bytes);
        // One file in use keeps its whole pack, so packs stay small.
        if (pack.size() >= PACK_FILES * bench.limits().packedBytes()) {
            storePack();
        }
        return extent;
    }

    public void finish() {
        if (pack.size() > 0) {
            storePack();
        }
        awaitAllBut(0);
    }

    private void storePack() {
        store(packName, pack.toByteArray());
        pack.resize(0);
    }

    private void store(String name, byte[] bytes) {
        awaitAllBut(mostUploads - 1);
        uploads.add(CompletableFuture.runAsync(
                () -> bench.create(name, bytes), bench.environment().io()));
    }

    private void awaitAllBut(int newest) {
        while (uploads.size() > newest) {
            bench.join(uploads.element());
            uploads.remove();
        }
    }
}
