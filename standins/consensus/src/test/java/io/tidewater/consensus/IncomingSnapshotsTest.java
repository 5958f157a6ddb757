package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IncomingSnapshotsTest {
    @TempDir
    Path staging;

    @Test
    void aNewTransferEndsTheLastAndFreesItsFiles() throws IOException {
        var incoming = new IncomingSnapshots(staging, new ListMachine());
        Files.createDirectory(staging.resolve("writing"));
        send(incoming, "broken", 0);
        send(incoming, "broken", 1);

        send(incoming, "next", 0);
        send(incoming, "next", 1);

        assertThatThrownBy(() -> send(incoming, "broken", 2)).isInstanceOf(IOException.class);
        assertThat(staging.toFile().list()).containsExactlyInAnyOrder("writing", "snapshot-next");
        assertThat(staging.resolve("snapshot-next").toFile().list()).containsExactlyInAnyOrder("0", "1");
    }

    private void send(IncomingSnapshots incoming, String transfer, int index) throws IOException {
        var request = InstallSnapshotRequestProto.newBuilder();
        request.getSnapshotChunkBuilder().setRequestId(transfer).setRequestIndex(index);
        incoming.receive(request.build(), _ -> {
            Files.createDirectories(staging.resolve("snapshot-" + transfer + "/" + index));
            return InstallSnapshotReplyProto.getDefaultInstance();
        });
    }
}
