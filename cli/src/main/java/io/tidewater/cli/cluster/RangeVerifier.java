package io.tidewater.cli.cluster;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.objects.ObjectStore;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.source.SourceSnapshot;
import io.tidewater.source.sql.TableRange;
import io.tidewater.table.RowDigest;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.VersionReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;

/**
 * Compares the built-in source with the mirror, a wave of key ranges at a time. All waves are at one position, unless
 * cleanup removes a file that it needs. The rest is then compared at a newer one, so no retention is too short.
 */
final class RangeVerifier {
    private static final long MOST_ROWS_PER_RANGE = 4_000_000;
    /** A sample of a small table would otherwise be all of it. */
    private static final int RANGES_TO_SAMPLE_FROM = 100;

    private static final long ROWS_PER_WAVE = 128_000_000;
    private static final int MOST_FAILURES_IN_A_ROW = 10;
    /** A small range's time is all spent waiting for the store, while a large one has many threads of its own. */
    private static final int SMALL_AT_ONCE = 32;

    private static final int LARGE_AT_ONCE = 4;

    private final ClusterConfig config;
    private final ObjectStore store;
    private final double share;
    private final Map<String, RowDigest> inSource = new HashMap<>();
    private final Map<String, RowDigest> inMirror = new HashMap<>();
    private final List<Long> positions = new ArrayList<>();
    private final List<KeyStretch> left = new ArrayList<>();
    private boolean planned;
    private long waveRows = ROWS_PER_WAVE;
    private int failures;

    /** @param share of each table's ranges, drawn at random */
    RangeVerifier(ClusterConfig config, ObjectStore store, double share) {
        this.config = config;
        this.store = store;
        this.share = share;
    }

    Verifier.Result verify() throws SQLException {
        while (true) {
            try {
                compareAtOnePosition();
                return Verifier.compare(List.copyOf(positions), inSource, inMirror);
            } catch (CompletionException e) {
                Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
                if (!isExpiry(cause) || ++failures == MOST_FAILURES_IN_A_ROW) {
                    throw new UserError("Cannot read the mirror: " + cause.getMessage(), e);
                }
                waveRows = failures > 1 ? waveRows / 4 : waveRows;
            }
        }
    }

    private static boolean isExpiry(Throwable failure) {
        return failure instanceof MissingFileException
                || (failure instanceof ReadException read && read.reason() == ReadException.Reason.EXPIRED);
    }

    private void compareAtOnePosition() throws SQLException {
        ExactReader reader = Verifier.reader(config, store);
        try (Connection connection = new Addresses(config).connectToSource(new Properties());
                SourceSnapshot source = SourceSnapshot.take(connection)) {
            Snapshot mirror = Verifier.snapshotAt(reader, source.position());
            Map<Integer, TableSchema> tables =
                    mirror.tables().stream().collect(Collectors.toMap(TableSchema::id, table -> table));
            if (!planned) {
                plan(mirror.tables());
            }
            left.removeIf(stretch -> !tables.containsKey(stretch.tableId()));
            do {
                List<KeyStretch> wave = nextWave();
                var mirrored = CompletableFuture.supplyAsync(
                        () -> digests(reader, mirror, tables, wave), Environment.SYSTEM.io());
                List<TableRange> ranges = wave.stream()
                        .map(stretch -> stretch.inSource(Objects.requireNonNull(tables.get(stretch.tableId()))))
                        .toList();
                Map<String, RowDigest> stored = source.digests(ranges);
                mirrored.join().forEach((name, digest) -> inMirror.merge(name, digest, RowDigest::plus));
                stored.forEach((name, digest) -> inSource.merge(name, digest, RowDigest::plus));
                wave.clear();
                failures = 0;
                if (!positions.contains(source.position())) {
                    positions.add(source.position());
                }
            } while (!left.isEmpty());
        }
    }

    /** A sample always has the table's last range, where new keys tend to be. */
    private void plan(List<TableSchema> tables) {
        MirrorState state = new VersionReader(Environment.SYSTEM, store, config.id()).poll();
        for (TableSchema table : tables) {
            var applied = state.tables().get(table.id());
            List<KeyStretch> all = new ArrayList<>(
                    applied == null
                            ? KeyStretch.of(table, List.of(), 1)
                            : KeyStretch.of(applied.schema(), applied.files().values(), rowsEach(applied.liveRows())));
            Collections.shuffle(all.subList(0, all.size() - 1), Environment.SYSTEM.random());
            left.addAll(all.reversed().subList(0, (int) Math.ceil(share * all.size())));
        }
        planned = true;
    }

    private long rowsEach(long tableRows) {
        return share == 1 ? MOST_ROWS_PER_RANGE : Math.clamp(tableRows / RANGES_TO_SAMPLE_FROM, 1, MOST_ROWS_PER_RANGE);
    }

    /** A view of the first ranges that are left. */
    private List<KeyStretch> nextWave() {
        int count = 0;
        for (long rows = 0; count < left.size() && rows <= waveRows; count++) {
            rows += left.get(count).rows();
        }
        return left.subList(0, count);
    }

    /** Names every table, as the source does. */
    private static Map<String, RowDigest> digests(
            ExactReader reader, Snapshot mirror, Map<Integer, TableSchema> tables, List<KeyStretch> wave) {
        Map<String, RowDigest> digests = new HashMap<>();
        tables.values().forEach(table -> digests.put(Verifier.name(table), RowDigest.EMPTY));
        var room = new Semaphore(SMALL_AT_ONCE, true);
        Environment.SYSTEM
                .inParallel(wave, stretch -> {
                    TableSchema table = Objects.requireNonNull(tables.get(stretch.tableId()));
                    int weight = stretch.rows() > MOST_ROWS_PER_RANGE / 4 ? SMALL_AT_ONCE / LARGE_AT_ONCE : 1;
                    room.acquireUninterruptibly(weight);
                    try {
                        return Map.entry(Verifier.name(table), reader.digest(mirror, table, stretch.inMirror(table)));
                    } finally {
                        room.release(weight);
                    }
                })
                .forEach(part -> digests.merge(part.getKey(), part.getValue(), RowDigest::plus));
        return digests;
    }
}
