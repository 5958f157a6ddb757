package io.tidewater.consensus;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.function.CheckedFunction;

/** Takes in one snapshot at a time. Ratis would keep the files of every broken transfer until they fill the disk. */
final class IncomingSnapshots {
    private final Path staging;
    private final StateMachine machine;
    private String transfer = "";
    private SnapshotChunkProto chunk = SnapshotChunkProto.getDefaultInstance();
    private TransferCheck check;

    IncomingSnapshots(Path staging, StateMachine machine) {
        this.staging = staging;
        this.machine = machine;
        this.check = new TransferCheck(machine, staging);
    }

    synchronized InstallSnapshotReplyProto receive(
            InstallSnapshotRequestProto request,
            CheckedFunction<InstallSnapshotRequestProto, InstallSnapshotReplyProto, IOException> ratis)
            throws IOException {
        chunk = request.getSnapshotChunk();
        if (chunk.getRequestIndex() == 0) {
            transfer = chunk.getRequestId();
            check = new TransferCheck(machine, staging.resolve("snapshot-" + transfer));
            try (DirectoryStream<Path> earlier =
                    Files.newDirectoryStream(Files.createDirectories(staging), "snapshot-*")) {
                for (Path folder : earlier) {
                    FileUtils.deleteFully(folder);
                }
            }
        } else if (!chunk.getRequestId().equals(transfer)) {
            throw new IOException("Another snapshot has begun to arrive, and this one's first files are gone");
        }
        InstallSnapshotReplyProto reply = ratis.apply(request);
        if (!chunk.getDone()) {
            check.passed(chunk);
        }
        return reply;
    }

    /** For when Ratis has stored the last chunk, and has yet to replace this member's own snapshot. */
    synchronized void requireSound() throws IOException {
        check.passed(chunk);
    }
}
