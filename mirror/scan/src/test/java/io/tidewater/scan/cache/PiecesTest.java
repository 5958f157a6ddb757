package io.tidewater.scan.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.scan.cache.BoundedCache.Slot;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PiecesTest {
    private static final int CAPACITY = 1 << 20;

    private final Pieces pieces = new Pieces(CAPACITY, Environment.SYSTEM);

    @Test
    void aPieceWhoseFramesHaveANewOwnerRefusesToBeRead() {
        Piece old = pieceOf(1);
        old.evicted();
        old.evicted();
        Piece next = pieceOf(2);
        Piece third = pieceOf(3);

        assertThat(old.copyTo(0, new byte[1], 0, 1)).isFalse();
        assertThat(read(next)).isEqualTo(bytesOf(2));
        assertThat(read(third)).isEqualTo(bytesOf(3));
    }

    @Test
    void readersThatRaceWithEvictionsGetTheirOwnBytesOrNone() {
        List<Slot<Piece>> slots = Stream.<Slot<Piece>>generate(pieces.budget()::newSlot)
                .limit(400)
                .toList();
        IntStream.range(0, 4).parallel().forEach(seed -> {
            var random = new Random(seed);
            for (int round = 0; round < 2000; round++) {
                int id = random.nextInt(slots.size());
                Piece piece = slots.get(id).get(() -> pieceOf(id));
                byte[] bytes = new byte[piece.length()];
                assertThat(!piece.copyTo(0, bytes, 0, bytes.length) || Arrays.equals(bytes, bytesOf(id)))
                        .isTrue();
                assertThat(pieces.offHeapBytes()).isLessThanOrEqualTo(CAPACITY + CAPACITY / 32);
            }
        });

        assertThat(pieces.offHeapBytes()).isGreaterThan(CAPACITY / 2);
        slots.forEach(Slot::clear);
        assertThat(pieces.offHeapBytes()).isZero();
    }

    private Piece pieceOf(int id) {
        byte[] bytes = bytesOf(id);
        return pieces.copyOf(bytes, bytes.length);
    }

    private static byte[] bytesOf(int id) {
        var random = new Random(id);
        byte[] bytes = new byte[1 + id * 7919 % 20_000];
        random.nextBytes(bytes);
        return bytes;
    }

    private static byte[] read(Piece piece) {
        byte[] bytes = new byte[piece.length()];
        assertThat(piece.copyTo(0, bytes, 0, bytes.length)).isTrue();
        return bytes;
    }
}
