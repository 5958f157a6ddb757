package io.tidewater.postgres.decode;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.tidewater.capture.disk.Spool;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message is a number, whose low half is its writer. */
class SavepointsTest {
    private record Open(int id, int messagesBefore) {}

    @TempDir
    Path folder;

    private final List<Long> taken = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 40, 300, 100_000})
    void randomRollbacksKeepExactlyWhatCameBefore(int bytesPerMark) {
        var random = new Random(bytesPerMark);
        List<Long> right = new ArrayList<>();
        List<Open> open = new ArrayList<>(List.of(new Open(0, 0)));
        try (var savepoints = new Savepoints<Integer>(new Spool(folder.resolve("trail")), bytesPerMark, 1 << 30)) {
            for (int step = 1; step < 5000; step++) {
                int choice = random.nextInt(open.size() == 1 ? 18 : 20);
                if (choice < 12) {
                    right.add((long) step << Integer.SIZE | open.getLast().id());
                    take(savepoints, right.getLast());
                } else if (choice < 18) {
                    open.add(new Open(step, right.size()));
                } else {
                    List<Open> ended = open.subList(1 + random.nextInt(open.size() - 1), open.size());
                    Open outermost = ended.getFirst();
                    ended.clear();
                    if (choice == 19) {
                        right.subList(outermost.messagesBefore(), right.size()).clear();
                        savepoints
                                .writers()
                                .filter(id -> id >= outermost.id())
                                .min()
                                .ifPresent(id -> rollBack(savepoints, id));
                        assertThat(taken).isEqualTo(right);
                    }
                }
            }
        }
    }

    @Test
    void aRollbackPastTheBoundOfTheTrailIsRefused() {
        try (var savepoints = new Savepoints<Integer>(new Spool(folder.resolve("trail")), 100, 1000)) {
            for (long id = 1; id <= 500; id++) {
                take(savepoints, id);
            }
            rollBack(savepoints, 500);

            assertThat(taken).hasSize(499);
            assertThat(savepoints.rollBack(1)).isEmpty();
        }
    }

    private void take(Savepoints<Integer> savepoints, long message) {
        savepoints.note((int) message, Longs.toByteArray(message), 0, taken::size);
        taken.add(message);
    }

    private void rollBack(Savepoints<Integer> savepoints, int first) {
        Savepoints.Rewind<Integer> rewind = savepoints.rollBack(first).orElseThrow();
        taken.subList(rewind.state(), taken.size()).clear();
        rewind.kept().forEach(message -> take(savepoints, Longs.fromByteArray(message)));
        savepoints.markNext();
    }
}
