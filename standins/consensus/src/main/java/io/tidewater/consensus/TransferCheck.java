package io.tidewater.consensus;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;

/**
 * Verifies a snapshot at one end of its transfer. Ratis's digests cover only the way between the two. Each file is checked
 * in the background as soon as it has passed, while it is still in memory, since Ratis waits only seconds for any chunk.
 */
final class TransferCheck {
    private final StateMachine machine;
    private final Path snapshots;
    private CompletableFuture<Void> checked = CompletableFuture.completedFuture(null);

    /** @param snapshots the directory that holds the snapshot's own */
    TransferCheck(StateMachine machine, Path snapshots) {
        this.machine = machine;
        this.snapshots = snapshots;
    }

    /** Takes a chunk that is on this member's disk. After the last one it waits, and throws unless all is sound. */
    void passed(SnapshotChunkProto chunk) throws IOException {
        for (FileChunkProto part : chunk.getFileChunksList()) {
            if (part.getDone()) {
                checked = checked.thenRunAsync(
                        () -> verify(snapshots.resolve(name(part))),
                        Thread.ofPlatform().daemon().name("snapshot-check")::start);
            }
        }
        if (chunk.getDone()) {
            try {
                checked.join();
            } catch (CompletionException e) {
                Throwables.throwIfInstanceOf(Throwables.getCausalChain(e).get(1), IOException.class);
                throw e;
            }
            machine.verifySnapshot(
                    snapshots.resolve(name(chunk.getFileChunks(0)).getName(0)));
        }
    }

    private void verify(Path file) {
        try {
            machine.verifyFile(file);
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }

    /** Ratis names a file from the root of its storage. */
    private static Path name(FileChunkProto part) {
        Path path = Path.of(part.getFilename());
        return path.subpath(1, path.getNameCount());
    }
}
