package io.tidewater.consensus;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.function.CheckedFunction;

/** Takes in one snapshot at a time. Ratis would keep the files of every broken transfer until they fill the disk. */
final class IncomingSnapshots {
    /** The member's own state is of no more use, and takes the room that the leader's needs. */
    static final class NoRoomException extends IOException {
        NoRoomException() {
            super("The leader's snapshot does not fit beside this member's own");
        }
    }

    private final Path staging;
    private final StateMachine machine;
    private String transfer = "";
    private SnapshotChunkProto chunk = SnapshotChunkProto.getDefaultInstance();
    private TransferCheck check;
    private volatile LogPosition tooLarge = LogPosition.EMPTY;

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
            long room = Files.getFileStore(staging).getUsableSpace() - machine.reservedBytes();
            tooLarge = chunk.getTotalSize() > room
                    ? LogPosition.of(TermIndex.valueOf(chunk.getTermIndex()))
                    : LogPosition.EMPTY;
        } else if (!chunk.getRequestId().equals(transfer)) {
            throw new IOException("Another snapshot has begun to arrive, and this one's first files are gone");
        }
        InstallSnapshotReplyProto reply = ratis.apply(request);
        if (!chunk.getDone()) {
            check.passed(chunk);
        }
        return reply;
    }

    /** Whether a member with this log still needs the snapshot that last began to arrive, which did not fit its disk. */
    boolean lacksRoom(LogPosition log) {
        return !log.reaches(tooLarge);
    }

    /** For when Ratis has stored the last chunk, and has yet to replace this member's own snapshot. */
    synchronized void requireSound() throws IOException {
        check.passed(chunk);
    }
}
