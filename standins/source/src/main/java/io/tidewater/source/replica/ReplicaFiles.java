package io.tidewater.source.replica;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidewater.base.Json;
import io.tidewater.source.commitlog.EntryCodec;
import io.tidewater.source.commitlog.LogState;
import io.tidewater.source.storage.RowFiles;
import io.tidewater.source.storage.RowStore;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A replica's snapshot: RocksDB's files, and beside them the state at the retention floor, which is older. */
public final class ReplicaFiles {
    private static final String FLOOR_FILE = "floor-state";
    /** Rows may be in packs since version 2, and an earlier release would misread those. */
    private static final int VERSION = 2;

    private record Start(LogState floor, long pendingRows) {}

    private ReplicaFiles() {}

    public static void write(Replica replica, Path snapshot) throws IOException {
        // In this order, so that the rows are at least as new as the floor.
        LogState floor = replica.backlog().floor();
        replica.store().copyTo(snapshot);
        ByteOutput out = new ByteOutput();
        out.write(VERSION);
        out.writeSized(Json.bytes(floor));
        out.writeVarLong(replica.pendingRows());
        Files.write(snapshot.resolve(FLOOR_FILE), out.toChecksummedBytes());
    }

    /** Replaces the working directory with the snapshot's rows, or with none. */
    public static Replica open(
            @Nullable Path snapshot,
            Path working,
            Function<Path, RowStore> stores,
            long retentionStepBytes,
            boolean verifyRows)
            throws IOException {
        if (Files.exists(working)) {
            MoreFiles.deleteRecursively(working, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        Files.createDirectories(working);
        Start start = new Start(LogState.INITIAL, 0);
        if (snapshot != null) {
            start = readStart(snapshot.resolve(FLOOR_FILE));
            linkRows(snapshot, working);
        }
        RowStore store = stores.apply(working);
        try {
            if (store.appliedIndex() < start.floor.index()) {
                throw new CorruptDataException("The source's snapshot lacks its rows");
            }
            if (verifyRows) {
                store.verify();
            }
            return new Replica(store, start.floor, start.pendingRows, retentionStepBytes);
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    public static void verifyFile(Path file) {
        if (RowFiles.isTable(file)) {
            RowFiles.verifyTable(file);
        }
    }

    /** Checks all but the tables. */
    public static void verifyRest(Path snapshot) throws IOException {
        readStart(snapshot.resolve(FLOOR_FILE));
        RowFiles.verifyManifest(snapshot);
    }

    private static Start readStart(Path file) throws IOException {
        ByteInput in = ByteInput.ofChecksummed(file.toString(), Files.readAllBytes(file));
        in.check(in.readByte() <= VERSION, "it was written by a newer release");
        return new Start(Json.parse(in.readSized(), LogState.class), EntryCodec.readPendingRows(in));
    }

    private static void linkRows(Path snapshot, Path working) throws IOException {
        List<Path> files;
        try (Stream<Path> listing = Files.list(snapshot)) {
            files = listing.filter(file -> !file.endsWith(FLOOR_FILE)).toList();
        }
        for (Path file : files) {
            Path target = working.resolve(file.getFileName());
            if (RowFiles.isTable(file)) {
                Files.createLink(target, file);
            } else {
                Files.copy(file, target);
            }
        }
    }
}
