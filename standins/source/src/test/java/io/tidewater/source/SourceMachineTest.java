package io.tidewater.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.consensus.DamagedSnapshotException;
import io.tidewater.source.commitlog.LogState;
import io.tidewater.source.replica.Replica;
import io.tidewater.source.replica.ReplicaFiles;
import io.tidewater.source.storage.BaseRows;
import io.tidewater.source.storage.RowStore;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceMachineTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSnapshotIsVerifiedWithoutChangingIt(boolean dense) throws IOException {
        Path snapshot = directory.resolve("snapshot");
        var store = new RowStore(directory.resolve("rows"), dense, BaseRows.NONE);
        try (var replica = new Replica(store, LogState.INITIAL, 0, 1)) {
            store.setAppliedIndex(1);
            ReplicaFiles.write(replica, snapshot);
        }
        var history = new HistoryCheck(new FolderStamp(directory, Environment.SYSTEM));
        var machine = new SourceMachine(directory.resolve("unused"), _ -> store, 1, history, null);
        List<Path> files = files(snapshot);

        verify(machine, snapshot);

        assertThat(files(snapshot)).isEqualTo(files);
        for (String kind : List.of(".sst", "MANIFEST", "floor-state")) {
            Path file = files.stream()
                    .filter(candidate -> candidate.getFileName().toString().contains(kind))
                    .findAny()
                    .orElseThrow();
            byte[] sound = Files.readAllBytes(file);
            TestNodes.flipBit(file, 10);
            assertThatThrownBy(() -> verify(machine, snapshot), kind).isInstanceOf(DamagedSnapshotException.class);
            Files.write(file, sound);
        }
        assertThatThrownBy(() -> machine.verifyFile(snapshot.resolve("gone.sst")))
                .isExactlyInstanceOf(IOException.class);
    }

    private static void verify(SourceMachine machine, Path snapshot) throws IOException {
        for (Path file : files(snapshot)) {
            machine.verifyFile(file);
        }
        machine.verifySnapshot(snapshot);
    }

    private static List<Path> files(Path snapshot) throws IOException {
        try (Stream<Path> files = Files.list(snapshot)) {
            return files.sorted().toList();
        }
    }
}
