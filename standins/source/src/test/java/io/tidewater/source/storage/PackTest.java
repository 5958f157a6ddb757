package io.tidewater.source.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.tidewater.source.storage.RowBatch.Span;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store that packs rows must read as a sorted map does. */
class PackTest {
    private static final int STORAGE = 5;
    private static final KeyRange ALL = KeyRange.prefixed(Ints.toByteArray(STORAGE));
    private static final ColumnType LONG = ColumnType.of(ColumnType.Kind.BIGINT);
    private static final TableSchema TABLE = new TableSchema(
            STORAGE,
            1,
            "public",
            "lines",
            List.of(new Column(1, "a", LONG, false), new Column(2, "b", LONG, false)),
            List.of(1, 2));
    private static final int WRITERS = 4;

    private final NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);

    @TempDir
    Path directory;

    @Test
    void randomWritesFromSeveralThreadsReadAsInAMap() {
        for (int seed = 0; seed < 8; seed++) {
            var random = new Random(seed);
            model.clear();
            try (RowStore store = open("rows" + seed)) {
                store.defined(TABLE, STORAGE);
                for (int round = 0; round < 60; round++) {
                    write(store, random);
                    compare(store, random);
                }
                store.copyTo(directory.resolve("copy" + seed));
            }
            try (RowStore copy = open("copy" + seed)) {
                write(copy, random);
                compare(copy, random);
            }
        }
    }

    @Test
    void aTableThatHasRowsStoredOneByOneKeepsThem() {
        var random = new Random(1);
        try (RowStore store = open("rows")) {
            write(store, random);
            store.defined(TABLE, STORAGE);
            compare(store, random);
            write(store, random);
            compare(store, random);
        }
    }

    @Test
    void rowsWithOnePrefixAreOneValue() {
        try (RowStore store = open("rows")) {
            store.defined(TABLE, STORAGE);
            RowBatch batch = store.batch();
            IntStream.range(0, 20).forEach(line -> batch.put(Span.of(key(7, line)), Span.of(new byte[100])));
            store.write(batch);
            try (RowSnapshot rows = store.snapshot()) {
                assertThat(rows.lastKey(ALL).orElseThrow()).isEqualTo(prefix(8));
            }
        }
    }

    @Test
    void prefixesThatFellBehindTheFrontierKeepTheirRows() {
        var random = new Random(1);
        try (RowStore store = open("rows")) {
            store.defined(TABLE, STORAGE);
            for (int step = 0; step < 3 * Frontier.PREFIXES; step++) {
                RowBatch batch = store.batch();
                for (int first : List.of(step, step - random.nextInt(2 * Frontier.PREFIXES))) {
                    byte[] key = key(Math.max(first, 0), random.nextInt(12));
                    batch.put(Span.of(key), Span.of(Ints.toByteArray(step)));
                    model.put(key, Ints.toByteArray(step));
                }
                store.write(batch);
            }
            compare(store, random);
        }
    }

    private RowStore open(String name) {
        return new RowStore(directory.resolve(name), false, BaseRows.NONE);
    }

    /** As in a log entry, the writers have different keys. Those often share a prefix. */
    private void write(RowStore store, Random random) {
        List<RowBatch> batches = Stream.generate(store::batch).limit(WRITERS).toList();
        for (int run = 0; run < 6; run++) {
            long first = first(random);
            boolean clearing = random.nextInt(4) == 0;
            for (int rows = random.nextInt(40); rows > 0; rows--) {
                int second = random.nextInt(12);
                byte[] key = key(first, second);
                RowBatch batch = batches.get(second % WRITERS);
                if (clearing || random.nextInt(5) == 0) {
                    batch.delete(Span.of(key));
                    model.remove(key);
                } else {
                    byte[] value = new byte[1 + random.nextInt(random.nextInt(150) == 0 ? 3 * Pack.MAX_BYTES : 200)];
                    random.nextBytes(value);
                    batch.put(Span.of(key), Span.of(value));
                    model.put(key, value);
                }
            }
        }
        batches.parallelStream().forEach(store::write);
    }

    private void compare(RowStore store, Random random) {
        try (RowSnapshot rows = store.snapshot()) {
            assertThat(read(rows, ALL)).isEqualTo(expected(ALL));
            if (!model.isEmpty()) {
                assertThat(Arrays.compareUnsigned(rows.lastKey(ALL).orElseThrow(), model.lastKey()))
                        .isNotNegative();
            }
            for (int i = 0; i < 30; i++) {
                long first = first(random);
                byte[] key = key(first, random.nextInt(12));
                assertThat(rows.get(key, ValueReader.unbounded())).isEqualTo(model.get(key));
                var range = new KeyRange(bound(first, random), bound(first + random.nextInt(-1, 3), random));
                assertThat(read(rows, range)).isEqualTo(expected(range));
                assertThat(rows.isSurelyEmpty(range) && !expected(range).isEmpty())
                        .isFalse();
            }
        }
    }

    private static List<String> read(RowSnapshot rows, KeyRange range) {
        List<String> found = new ArrayList<>();
        try (RowSnapshot.Cursor cursor = rows.scan(range, ValueReader.unbounded())) {
            while (cursor.next()) {
                found.add(text(cursor.key(), cursor.value()));
            }
            assertThat(cursor.next()).isFalse();
        }
        return found;
    }

    private List<String> expected(KeyRange range) {
        return range.isEmpty()
                ? List.of()
                : model.subMap(range.from(), range.to()).entrySet().stream()
                        .map(row -> text(row.getKey(), row.getValue()))
                        .toList();
    }

    private static String text(byte[] key, byte[] value) {
        return HexFormat.of().formatHex(key) + "=" + Arrays.hashCode(value);
    }

    /** Around a prefix that ends in 0xFF, whose successor is shorter. */
    private static long first(Random random) {
        return 245L + random.nextInt(20);
    }

    /** A whole key, or the start of one. */
    private static byte[] bound(long first, Random random) {
        byte[] key = key(first, random.nextInt(13));
        return switch (random.nextInt(6)) {
            case 0 -> prefix(first);
            case 1 -> KeyRange.afterAllWith(prefix(first));
            case 2 -> KeyRange.justAfter(key);
            case 3 -> Arrays.copyOf(key, random.nextInt(Integer.BYTES, key.length));
            default -> key;
        };
    }

    private static byte[] prefix(long first) {
        return Bytes.concat(ALL.from(), Longs.toByteArray(first));
    }

    private static byte[] key(long first, long second) {
        return Bytes.concat(prefix(first), Longs.toByteArray(second));
    }
}
