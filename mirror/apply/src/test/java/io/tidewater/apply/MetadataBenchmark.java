package io.tidewater.apply;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.apply.commit.Checkpointer;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.ObjectNames;
import io.tidewater.apply.work.Limits;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.log.Epoch;
import io.tidewater.table.key.Key;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.CheckpointCodec;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.Span;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.state.VersionReader;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.S3Delays;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times the version log of a large, old mirror: {@code MetadataBenchmark TABLES TARGET_FILES FEED_FILES}. The old files are
 * entries only, with the statistics of sixteen columns. Three tables have nine tenths of them. Rounds change every table.
 */
final class MetadataBenchmark {
    private static final int FILE_BYTES = 48 << 20;
    private static final int FILE_ROWS = 4_000_000;
    private static final int ROUNDS = 70;

    private MetadataBenchmark() {}

    public static void main(String[] arguments) {
        List<Orders> tables = IntStream.rangeClosed(1, Integer.parseInt(arguments[0]))
                .mapToObj(id -> new Orders(id, Orders.Keying.ASCENDING, 4, id))
                .toList();
        TestMirror mirror = new TestMirror(Limits.forHeap(8L << 30, 1), Duration.ofDays(7));
        mirror.batches.define(tables.stream().map(orders -> orders.table).toList());
        mirror.round();
        addHistory(mirror, tables.size(), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));

        Map<Duty, Long> nanos = new EnumMap<>(Duty.class);
        for (int round = -ROUNDS; round < ROUNDS; round++) {
            mirror.batches.publish(
                    List.of(),
                    tables.stream()
                            .map(orders -> orders.next(mirror.batches, 10, 3, 100, 0))
                            .toList());
            mirror.clock.sleep(mirror.options.interval());
            for (Duty duty : Duty.values()) {
                long start = System.nanoTime();
                mirror.worker.step(duty);
                nanos.merge(duty, round < 0 ? 0 : System.nanoTime() - start, Long::sum);
            }
        }
        nanos.forEach((duty, total) -> System.out.printf("%s %.1f ms, ", duty, total / 1e6 / ROUNDS));
        System.out.println("a round");

        int checkpointBytes = CheckpointCodec.encode(mirror.state()).length;
        System.out.printf("checkpoint %.1f MB%n", checkpointBytes / 1e6);
        timeStart(mirror);
        // As many entries as can follow a checkpoint before the next one is written.
        long last = mirror.state().checkpoint().version().value()
                + Math.clamp(checkpointBytes >> 16, 64, Checkpointer.MOST_ENTRIES);
        while (mirror.state().version().value() < last) {
            mirror.clock.sleep(mirror.worker.step(Duty.LEAD));
        }
        timeStart(mirror);
    }

    private static void timeStart(TestMirror mirror) {
        S3Delays delays = new S3Delays();
        long heap = usedHeap();
        long start = System.nanoTime();
        MirrorState state =
                new VersionReader(Environment.SYSTEM, new FaultyStore(mirror.objects, delays), Batches.MIRROR).poll();
        System.out.printf(
                "cold start %d entries after a checkpoint: %.1f s, %d requests, %d MB of heap%n",
                state.version().value() - state.checkpoint().version().value(),
                (System.nanoTime() - start) / 1e9,
                delays.requests.sum(),
                (usedHeap() - heap) >> 20);
        checkState(state.version().equals(mirror.state().version()), "The reader stopped short");
    }

    private static void addHistory(TestMirror mirror, int tables, int targetFiles, int feedFiles) {
        Random random = new Random(1);
        Committer committer = mirror.takeOver();
        Map<Integer, List<Step>> feeds = new TreeMap<>();
        List<Change> changes = new ArrayList<>();
        for (int i = 0; i < Math.max(targetFiles, feedFiles); i++) {
            int table = 1 + random.nextInt(i % 10 == 0 ? tables : 3);
            DataFile file = oldFile(random, i);
            if (i < feedFiles) {
                feeds.computeIfAbsent(table, _ -> new ArrayList<>())
                        .add(new Segment(Segment.Kind.INSERTS, file, 0, Optional.empty()));
            }
            if (i < targetFiles) {
                changes.add(new Change.FileAdded(
                        table,
                        new TargetFile(
                                i + 1,
                                file,
                                Deletes.NONE,
                                new Lineage(i + 1, Segment.Kind.INSERTS, Position.ZERO, Position.ZERO, 0, 0))));
            }
        }
        mirror.batches.publish(List.of(), List.of());
        Progress last = committer.state().applied();
        Span span = new Span(
                last.batch().next(),
                new Progress(
                        last.batch().next(),
                        new Epoch(1),
                        new Watermark(new Position(last.position().value() + 1), 0, 0),
                        0),
                List.of(),
                feeds.entrySet().stream()
                        .map(feed -> new TableSteps(feed.getKey(), feed.getValue()))
                        .toList());
        committer.commit(_ -> List.of(new Change.Compacted(span)));
        changes.addFirst(new Change.Applied(span.end().batch().value()));
        committer.commit(_ -> changes);
        mirror.restart();
    }

    private static DataFile oldFile(Random random, int number) {
        KeyEncoding encoding = KeyEncoding.of(TestMirror.table(1, ColumnType.Kind.BIGINT, ColumnType.Kind.INTEGER));
        LongFunction<Key> key =
                order -> encoding.key(List.of(new Value.OfLong(Long.MIN_VALUE / 2 + order), new Value.OfLong(0)));
        List<ColumnStats> columns = IntStream.range(0, 16)
                .mapToObj(i -> i % 4 == 3
                        ? new ColumnStats(
                                i + 1,
                                0,
                                0,
                                new Value.OfBytes("a short text".getBytes(UTF_8)),
                                new Value.OfBytes("zebra crossing".getBytes(UTF_8)))
                        : new ColumnStats(
                                i + 1,
                                0,
                                0,
                                new Value.OfLong(random.nextLong(1L << 40)),
                                new Value.OfLong(random.nextLong(1L << 40))))
                .toList();
        return new DataFile(
                new ObjectNames.Owner(0, number).dataKey("1"),
                0,
                FILE_BYTES,
                true,
                FILE_BYTES - 200_000,
                100_000,
                FILE_ROWS,
                3 << 20,
                new KeyRange(key.apply((long) number * FILE_ROWS), key.apply((number + 1L) * FILE_ROWS - 1)),
                Stream.concat(
                                columns.stream(),
                                Stream.of(ChangeColumns.POSITION, ChangeColumns.COMMIT_TIME)
                                        .map(column -> new ColumnStats(
                                                column.id(), 0, 0, new Value.OfLong(1), new Value.OfLong(2))))
                        .toList());
    }

    private static long usedHeap() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
