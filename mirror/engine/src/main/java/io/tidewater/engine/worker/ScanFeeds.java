package io.tidewater.engine.worker;

import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.duckdb.DuckQuery;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.engine.duckdb.RowSource;
import io.tidewater.engine.duckdb.SharedChunks;
import io.tidewater.engine.lane.ScanSource;
import io.tidewater.engine.worker.WorkerProtocol.Need;
import io.tidewater.engine.worker.WorkerProtocol.Then;
import io.tidewater.scan.Scan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Scans for the worker, which has no snapshot and no cache. So its answers are of the read's position, and it starts warm.
 * {@link FedSource} is the other side.
 */
final class ScanFeeds {
    /** Few wake-ups for each row, and yet a block stays in the processor's caches. */
    private static final int BLOCK_BYTES = 2 << 20;

    private record Pass(RowSource.Pass rows, List<DuckType> types) {}

    /** The scans of one run. The worker numbers their passes. */
    final class Feed implements AutoCloseable {
        private final long id = ids.incrementAndGet();
        private final DuckQuery query;
        private final List<Scan> scans;
        private final RunningQuery running;
        private final Map<Long, Pass> passes = new ConcurrentHashMap<>();
        private volatile @Nullable RuntimeException failure;

        private Feed(DuckQuery query, List<Scan> scans, RunningQuery running) {
            this.running = running;
            this.query = query;
            this.scans = scans;
        }

        long id() {
            return id;
        }

        long heldBytes() {
            return passes.values().stream()
                    .mapToLong(pass -> pass.rows.heldBytes())
                    .sum();
        }

        /** The worker learns only that a scan failed. */
        void throwFailure() {
            RuntimeException first = failure;
            if (first != null) {
                throw first;
            }
        }

        @Override
        public void close() {
            feeds.remove(id);
        }

        private synchronized void fail(RuntimeException cause) {
            failure = Objects.requireNonNullElse(failure, cause);
        }

        /** Returns how many threads it can keep busy, or a negative number. */
        private int open(long pass, int scan, int[] columns) {
            try {
                RowSource.Pass rows = new ScanSource(scans.get(scan), running).open(columns);
                List<DuckQuery.Column> all = query.scans().get(scan);
                passes.put(
                        pass,
                        new Pass(
                                rows,
                                Arrays.stream(columns)
                                        .mapToObj(i -> all.get(i).type())
                                        .toList()));
                return rows.parallelism();
            } catch (RuntimeException e) {
                fail(e);
                return -1;
            }
        }
    }

    /** One of the worker's threads, reading its share of a pass. */
    private static final class Reading {
        private final Feed feed;
        private final Pass pass;
        private RowSource.@Nullable Reader reader;

        Reading(Feed feed, long pass) {
            this.feed = feed;
            this.pass = Objects.requireNonNull(feed.passes.get(pass));
        }

        Then fill(SharedChunks memory, int wantedChunks, List<long[]> block) {
            try {
                return feed.running.onCore(() -> read(memory, wantedChunks, block));
            } catch (RuntimeException e) {
                feed.fail(e);
                return Then.FAILED;
            }
        }

        private Then read(SharedChunks memory, int wantedChunks, List<long[]> block) {
            reader = reader == null ? pass.rows.newReader() : reader;
            while (block.size() < wantedChunks && memory.usedBytes() < BLOCK_BYTES) {
                long[] chunk = memory.write(pass.types, reader);
                if (chunk[0] == 0) {
                    return Then.END;
                }
                block.add(chunk);
            }
            return Then.PAUSE;
        }
    }

    private final AtomicLong ids = new AtomicLong();
    private final Map<Long, Feed> feeds = new ConcurrentHashMap<>();

    Feed add(DuckQuery query, List<Scan> scans, RunningQuery running) {
        var feed = new Feed(query, scans, running);
        feeds.put(feed.id, feed);
        return feed;
    }

    /** Answers until the worker hangs up. */
    void serve(Link link, long worker) {
        Reading reading = null;
        try (link) {
            while (true) {
                switch (link.readChoice(Need.class)) {
                    case OPEN_PASS -> openPass(link);
                    case CLOSE_PASS -> closePass(link);
                    case OPEN_READER -> reading = openReader(link, worker);
                    case BLOCK -> reading = sendBlock(link, reading) == Then.PAUSE ? reading : null;
                    case NO_MORE -> reading = null;
                    case COLLATION -> NodeCollations.define(link);
                    case CONFIRMATION -> NodeCollations.confirm(link);
                    case ZONES -> NodeZones.send(link);
                }
                link.flush();
            }
        } catch (Link.Broken _) {
            // If the worker has ended, its runs find out for themselves.
        }
    }

    private void openPass(Link link) {
        Feed feed = feeds.get(link.readLong());
        long pass = link.readLong();
        int scan = link.readInt();
        int[] columns = link.readInts();
        link.writeLong(feed == null ? -1 : feed.open(pass, scan, columns));
    }

    /** A recursion opens one for each step. */
    private void closePass(Link link) {
        Feed feed = feeds.get(link.readLong());
        long pass = link.readLong();
        if (feed != null) {
            feed.passes.remove(pass);
        }
    }

    private @Nullable Reading openReader(Link link, long worker) {
        Feed feed = feeds.get(link.readLong());
        long pass = link.readLong();
        link.adoptChunks(worker, link.readLongs());
        return feed == null ? null : new Reading(feed, pass);
    }

    private static Then sendBlock(Link link, @Nullable Reading reading) {
        int wantedChunks = link.readInt();
        List<long[]> block = new ArrayList<>();
        link.chunks().clear();
        Then then = reading == null ? Then.FAILED : reading.fill(link.chunks(), wantedChunks, block);
        link.writeList(block, link::writeLongs)
                .writeChoice(then)
                .writeBoolean(link.chunks().hasGrown());
        return then;
    }
}
