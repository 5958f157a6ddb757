package io.tidewater.follow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.tidewater.base.Position;
import io.tidewater.follow.Model.Event;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.run.PageScan;
import io.tidewater.scan.run.Reading;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.SplitCodec;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.RowDigest;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.TableState;
import io.tidewater.testkit.SeededEnvironment;
import io.tidewater.testkit.Slow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random histories, arranged at random by compaction and apply, read through random scans and compared with a replay. */
@Slow
class SnapshotModelTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 30));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyScanAgreesWithTheModel(long seed) {
        new Run(seed, 60, 8).play(120);
    }

    /** Large enough for several row groups, keys that straddle them, zones and indexes. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void largeFilesAgreeWithTheModel(long seed) {
        new Run(seed, 6_000, 12_000).play(14);
    }

    @Test
    void indexesChangeNoAnswer() {
        Set<String> used = new TreeSet<>();
        seeds().forEach(seed -> used.addAll(new Run(seed, 60, 8).playIndexed(80)));
        used.addAll(new Run(1, 6_000, 12_000).playIndexed(12));
        assertThat(used).containsExactly("covering", "covering, tail", "index");
    }

    private static final class Run {
        private final Set<String> indexKindsUsed = new TreeSet<>();
        private final Random random;
        private final SeededEnvironment environment;
        private final WrittenMirror written;
        private final RandomTables tables;
        private final int changesPerCommit;
        private final List<Snapshot> held = new ArrayList<>();
        private final Map<Object, List<Event>> rowsByContents = new HashMap<>();
        private final TableCaches peer;
        private MirrorFollower node;

        Run(long seed, int keyValues, int changesPerCommit) {
            random = new Random(seed * 7919);
            environment = new SeededEnvironment(seed);
            written = new WrittenMirror(environment);
            tables = new RandomTables(random, written, keyValues);
            this.changesPerCommit = changesPerCommit;
            peer = new TableCaches(
                    new Storage(written.store, environment, 1 << 24, 1 << 24, null),
                    new DeleteVectors(environment, written.store, 1 << 20));
            node = coldNode();
        }

        /** Some caches are too small for a single column. */
        private MirrorFollower coldNode() {
            long cacheBytes = tables.pick(List.of(300L, 4_000L, 1L << 20)) * changesPerCommit;
            var cold = new MirrorFollower(
                    environment, written.store, written.id, FollowerOptions.inMemory(cacheBytes, Duration.ofDays(1)));
            cold.step();
            return cold;
        }

        void play(int rounds) {
            tables.create();
            for (int round = 0; round < rounds; round++) {
                write();
                arrange();
                read();
            }
        }

        Set<String> playIndexed(int rounds) {
            var indexes = new RandomIndexes(random, environment, written, changesPerCommit);
            tables.create();
            for (int round = 0; round < rounds; round++) {
                write();
                arrange();
                if (random.nextBoolean()) {
                    written.compact();
                    written.apply();
                }
                indexes.step();
                read();
            }
            return indexKindsUsed;
        }

        private void write() {
            for (int commits = random.nextInt(4); commits > 0; commits--) {
                List<TableSchema> all = written.model.tables(written.position());
                TableSchema table = tables.pick(all);
                switch (random.nextInt(60)) {
                    case 0 -> tables.truncate(table);
                    case 1, 2, 3 -> tables.alter(table);
                    case 4, 5 -> {
                        if (all.size() < 3) {
                            tables.create();
                        } else {
                            written.drop(table.id());
                        }
                    }
                    default -> tables.commit(table, 1 + random.nextInt(changesPerCommit));
                }
            }
            written.publish(random.nextInt(4));
        }

        private void arrange() {
            List<TableState> targets = List.copyOf(written.state().tables().values());
            switch (random.nextInt(12)) {
                case 0, 1, 2 -> written.compact();
                case 3, 4 -> written.apply();
                case 5 -> targets.stream().findAny().ifPresent(written::storeDeletes);
                case 6 -> targets.stream().findAny().ifPresent(written::rewrite);
                case 7, 8 -> targets.forEach(table -> written.page(table, 1 + random.nextInt(4)));
                default -> environment.sleep(Duration.ofMillis(random.nextInt(3000)));
            }
        }

        private void read() {
            if (random.nextInt(40) == 0) {
                node = coldNode();
            } else if (random.nextBoolean()) {
                node.step();
            }
            Snapshot live = Scans.read(node, Database.LIVE);
            assertThat(live.position().value()).isEqualTo(written.served());
            check(live);
            held.add(live);
            switch (random.nextInt(6)) {
                case 0 -> check(tables.pick(held));
                case 1 -> {
                    Snapshot applied = Scans.read(node, Database.APPLIED);
                    assertThat(applied.position().value())
                            .isEqualTo(written.state().applied().position().value());
                    check(applied);
                }
                case 2 -> checkExactPosition();
                case 3 -> checkPast();
                default -> {}
            }
        }

        /** Each commit's time is its position, and one that changes only a schema has left no time. */
        private void checkPast() {
            if (written.served() < 2) {
                return;
            }
            long position = random.nextLong(1, written.served());
            Snapshot past = node.asOf(Database.LIVE, new AsOf.AtPosition(new Position(position)), Cancellation.NONE);
            assertThat(past.position().value()).isEqualTo(position);
            check(past);
            for (TableSchema table : past.tables()) {
                List<Event> rows = written.model.rows(table, position);
                assertThat(rowsByContents.computeIfAbsent(past.contents(table.id()), _ -> rows))
                        .isEqualTo(rows);
            }
            if (hasRows(position) && hasRows(position + 1)) {
                var time = new AsOf.AtTime(position);
                assertThat(past.commitTime()).contains(time.time());
                assertThat(node.asOf(Database.LIVE, time, Cancellation.NONE).position())
                        .isEqualTo(past.position());
            }
        }

        private boolean hasRows(long position) {
            return written.model.tableIds().stream()
                    .anyMatch(id ->
                            !written.model.changes(id, position - 1, position).isEmpty());
        }

        private void checkExactPosition() {
            var reader = new ExactReader(environment, written.store, written.id, 1 << 24);
            long position =
                    random.nextLong(written.state().compacted().position().value(), written.position() + 1);
            Snapshot exact = reader.at(new Position(position), Duration.ZERO).orElseThrow();
            assertThat(exact.tables()).isEqualTo(written.model.tables(position));
            for (TableSchema table : exact.tables()) {
                List<Event> rows = written.model.rows(table, position);
                checkSplits(exact, new Source(table, false, table.columns(), rows));
                assertThat(reader.digest(exact, table))
                        .isEqualTo(RowDigest.of(WrittenMirror.block(table.columns(), rows)));
            }
            assertThat(reader.at(new Position(written.position() + 1), Duration.ofSeconds(1)))
                    .isEmpty();
        }

        private void check(Snapshot snapshot) {
            assertThat(snapshot.tables())
                    .isEqualTo(written.model.tables(snapshot.position().value()));
            if (snapshot.tables().isEmpty()) {
                return;
            }
            TableSchema table = tables.pick(snapshot.tables());
            boolean feed = random.nextInt(5) == 0;
            var source = new Source(
                    table,
                    feed,
                    feed ? ChangeColumns.of(table) : table.columns(),
                    feed
                            ? written.model.changes(
                                    table.id(), 0, snapshot.position().value())
                            : written.model.rows(table, snapshot.position().value()));
            // One column is asked for again and again, so that it gets an index.
            List<Column> favourite = List.of(tables.pick(source.columns));
            for (int i = 0; i < 10; i++) {
                Filter filter = i < 8 ? tables.filter(favourite, 0) : tables.filter(source.columns, 2);
                List<Column> output = i < 8 ? table.keyColumns() : source.columns;
                var request = new ScanRequest(table.id(), feed, Scans.ids(output), filter, null, List.of());
                Scan scan = snapshot.scan(List.of(request), Cancellation.NONE).getFirst();
                assertSame(Scans.rows(scan), source.passing(filter), output, request);
                scan.counts()
                        .index()
                        .ifPresent(index -> indexKindsUsed.add(index.substring(0, index.indexOf(' '))
                                + (index.endsWith("with the tail") ? ", tail" : "")));
            }
            checkLookups(snapshot, source);
            checkSplits(snapshot, source);
            checkTopN(snapshot, source);
            checkSemiJoin(snapshot, source);
        }

        /** By keys that have had changes, so that many are replaced or gone. Each lookup adds a segment's Bloom filter. */
        private void checkLookups(Snapshot snapshot, Source source) {
            Column first = source.table.keyColumns().getFirst();
            List<Value> keys = written
                    .model
                    .changes(source.table.id(), 0, snapshot.position().value())
                    .stream()
                    .map(change -> change.value(first))
                    .filter(Objects::nonNull)
                    .toList();
            for (int i = 0; i < 3 && !keys.isEmpty(); i++) {
                List<Value> asked = Stream.generate(() -> tables.pick(keys))
                        .limit(1 + random.nextInt(4))
                        .toList();
                Filter filter = Filter.and(
                        new Filter.In(first.id(), asked), i % 3 == 2 ? tables.filter(source.columns, 0) : Filter.TRUE);
                ScanRequest request = source.request(filter, null, List.of());
                assertSame(Scans.rows(snapshot, request), source.passing(filter), source.columns, request);
            }
        }

        /** Each share goes as bytes to caches that have seen other positions, as another process would. */
        private void checkSplits(Snapshot snapshot, Source source) {
            Filter filter = tables.filter(source.columns, 2);
            ScanRequest request = source.request(filter, null, List.of());
            List<List<Value>> rows = new ArrayList<>();
            for (Split share : divided(snapshot.plan(request), 1 + random.nextInt(4))) {
                rows.addAll(Scans.rows(PageScan.scanOf(
                        SplitCodec.decode(SplitCodec.encode(share)),
                        peer,
                        new Reading(peer.storage(), Cancellation.NONE))));
            }
            assertSame(rows, source.passing(filter), source.columns, request);
        }

        private void checkTopN(Snapshot snapshot, Source source) {
            Filter filter = tables.filter(source.columns, 1);
            Column column = tables.pick(source.columns);
            var topN = new TopN(column.id(), random.nextBoolean(), random.nextBoolean(), 1 + random.nextInt(20));
            List<Event> best = Model.best(source.passing(filter), column, topN);
            ScanRequest request = source.request(filter, topN, List.of());
            assertSame(Scans.rows(snapshot, request), best, source.columns, request);
        }

        /** A reduced scan may yield anything between the rows that have a partner and all that pass its filter. */
        private void checkSemiJoin(Snapshot snapshot, Source source) {
            Column column = tables.pick(source.columns);
            Column other = tables.pick(source.columns.stream()
                    .filter(candidate -> candidate.type().equals(column.type()))
                    .toList());
            Filter filter = tables.filter(source.columns, 1);
            Filter otherFilter = tables.filter(source.columns, 1);
            List<Scan> scans = snapshot.scan(
                    List.of(
                            source.request(filter, null, List.of(new SemiJoin(column.id(), 1, other.id()))),
                            source.request(otherFilter, null, List.of(new SemiJoin(other.id(), 0, column.id())))),
                    Cancellation.NONE);
            Set<Value> partners =
                    new TreeSet<>((left, right) -> ValueOrder.of(column.type()).compare(left, right));
            source.passing(otherFilter).stream()
                    .map(row -> row.value(other))
                    .filter(value -> value != null)
                    .forEach(partners::add);
            List<Event> joined = source.passing(filter).stream()
                    .filter(row -> row.value(column) != null && partners.contains(row.value(column)))
                    .toList();
            Set<List<Value>> yielded = Set.copyOf(Scans.rows(scans.getFirst()));
            assertThat(yielded.containsAll(values(joined, source.columns))).isTrue();
            assertThat(Set.copyOf(values(source.passing(filter), source.columns))
                            .containsAll(yielded))
                    .isTrue();
        }

        private static void assertSame(
                List<List<Value>> actual, List<Event> expected, List<Column> columns, ScanRequest request) {
            var difference = Maps.difference(Scans.tally(actual), Scans.tally(values(expected, columns)));
            assertThat(difference.areEqual())
                    .withFailMessage(() -> "%s on %s: %.1500s".formatted(request, columns, difference))
                    .isTrue();
        }

        private static List<List<Value>> values(List<Event> rows, List<Column> columns) {
            return rows.stream().map(row -> row.values(columns)).toList();
        }
    }

    private record Source(TableSchema table, boolean feed, List<Column> columns, List<Event> rows) {
        List<Event> passing(Filter filter) {
            var byId = Maps.uniqueIndex(columns, Column::id);
            return rows.stream()
                    .filter(row -> Model.passes(filter, row::value, byId::get))
                    .toList();
        }

        ScanRequest request(Filter filter, TopN topN, List<SemiJoin> semiJoins) {
            return new ScanRequest(table.id(), feed, Scans.ids(columns), filter, topN, semiJoins);
        }
    }

    /** Splits of about so many row groups each, which together yield the whole's rows. */
    private static List<Split> divided(Split whole, int groupsEach) {
        List<Split> splits = new ArrayList<>();
        List<Split.Slice> share = new ArrayList<>();
        int room = groupsEach;
        for (Split.Slice slice : whole.slices()) {
            int first = slice.firstGroup();
            int left = (int) Math.ceilDiv(slice.rows(), ParquetWriter.ROW_GROUP_ROWS);
            while (left > room) {
                if (room > 0) {
                    share.add(new Split.Slice(slice.part(), first, first + room));
                }
                splits.add(whole.with(share));
                share = new ArrayList<>();
                first += room;
                left -= room;
                room = groupsEach;
            }
            // Long strings make groups short, so a file may have more of them than its rows suggest.
            share.add(new Split.Slice(slice.part(), first, slice.endGroup()));
            room -= left;
        }
        if (!share.isEmpty()) {
            splits.add(whole.with(share));
        }
        return splits;
    }
}
