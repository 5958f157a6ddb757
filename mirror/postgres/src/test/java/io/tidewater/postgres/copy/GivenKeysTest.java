package io.tidewater.postgres.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.capture.disk.LocalStore;
import io.tidewater.table.codec.ByteOutput;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GivenKeysTest {
    /** Readers record a piece ahead of its turn, and one may still be at it when its attempt has ended. */
    @Test
    void anAttemptKnowsNoKeyThatAnEarlierOneReadAhead(@TempDir Path folder) {
        try (var store = LocalStore.temporary(folder.resolve("keys"))) {
            var refused = new GivenKeys(store);
            record(refused, key(1));
            refused.close();
            record(refused, key(2));

            try (var next = new GivenKeys(store)) {
                record(next, key(3));
                next.gave(1);
                assertThat(next.stateOf(key(1))).isEqualTo(GivenKeys.State.UNSEEN);
                assertThat(next.stateOf(key(2))).isEqualTo(GivenKeys.State.UNSEEN);
                assertThat(next.stateOf(key(3))).isEqualTo(GivenKeys.State.PRESENT);
            }
        }
    }

    private static void record(GivenKeys keys, ByteOutput key) {
        GivenKeys.Recorder recorder = keys.new Recorder(1);
        recorder.add(key);
        recorder.flush();
    }

    private static ByteOutput key(int number) {
        var key = new ByteOutput();
        key.writeInt(number);
        return key;
    }
}
