package io.tidewater.postgres.slot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageQueueTest {
    /** Readings of both kinds end at random places, and each starts at or before the last whole commit. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void overlappingReadingsGiveEachMessageOnce(int seed) throws Exception {
        var random = new Random(seed);
        List<String> log = new ArrayList<>();
        for (int commit = 10; commit <= 500; commit += 10) {
            log.add("B" + commit);
            IntStream.range(0, random.nextInt(6)).forEach(_ -> log.add("I" + log.size()));
            log.add("C" + (commit + 8));
        }
        var queue = new MessageQueue(10);
        while (queue.lastCommit() < 508) {
            int offset = random.nextBoolean() ? 6 : 25;
            int from = log.indexOf("B"
                    + Math.max(10, Math.ceilDiv(queue.lastCommit(), 10) * 10 - 10L * random.nextInt(2)));
            for (String message : log.subList(from, Math.min(log.size(), from + random.nextInt(20)))) {
                queue.add(encode(message, offset), offset, () -> {});
                queue.add(encode("R0", offset), offset, () -> {});
            }
        }
        List<String> passed = new ArrayList<>();
        ObjIntConsumer<byte[]> consumer = (message, offset) -> {
            char type = (char) message[offset];
            passed.add(type + "" + ByteBuffer.wrap(message).getLong(offset + (type == 'C' ? 10 : 1)));
        };
        while (queue.poll(Duration.ZERO, consumer) > 0) {
            // Until it is empty.
        }
        assertThat(passed.stream().filter(message -> !message.equals("R0"))).isEqualTo(log);
    }

    @Test
    void aCommitThatIsStreamedAfterItHasComeWholeIsUndone() throws Exception {
        var queue = new MessageQueue(10);
        byte[] start = ByteBuffer.allocate(6).put((byte) 'S').putInt(7).array();
        byte[] commit = ByteBuffer.allocate(30)
                .put((byte) 'c')
                .putInt(7)
                .put((byte) 0)
                .putLong(10)
                .putLong(18)
                .array();
        for (byte[] message : List.of(encode("B10", 0), encode("C18", 0), start, new byte[] {'E'}, commit)) {
            queue.add(message, 0, () -> {});
        }
        Message last = Iterators.getLast(queue.ahead(new Message()));

        assertThat(List.of(last.readByte(), last.readInt(), last.readInt())).isEqualTo(List.of('A', 7, 7));
    }

    private static byte[] encode(String message, int offset) {
        return ByteBuffer.allocate(offset + 18)
                .put(offset, (byte) message.charAt(0))
                .putLong(offset + (message.startsWith("C") ? 10 : 1), Long.parseLong(message.substring(1)))
                .array();
    }
}
