package io.tidewater.consensus;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.function.CheckedFunction;

/** Takes in one snapshot at a time. Ratis would keep the files of every broken transfer until they fill the disk. */
final class IncomingSnapshots {
    private final Path staging;
    private String transfer = "";

    IncomingSnapshots(Path staging) {
        this.staging = staging;
    }

    synchronized InstallSnapshotReplyProto receive(
            InstallSnapshotRequestProto request,
            CheckedFunction<InstallSnapshotRequestProto, InstallSnapshotReplyProto, IOException> ratis)
            throws IOException {
        var chunk = request.getSnapshotChunk();
        if (chunk.getRequestIndex() == 0) {
            transfer = chunk.getRequestId();
            try (DirectoryStream<Path> earlier =
                    Files.newDirectoryStream(Files.createDirectories(staging), "snapshot-*")) {
                for (Path folder : earlier) {
                    FileUtils.deleteFully(folder);
                }
            }
        } else if (!chunk.getRequestId().equals(transfer)) {
            throw new IOException("Another snapshot has begun to arrive, and this one's first files are gone");
        }
        return ratis.apply(request);
    }
}
