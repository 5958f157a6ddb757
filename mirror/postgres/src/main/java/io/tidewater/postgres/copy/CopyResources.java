package io.tidewater.postgres.copy;

import com.google.common.util.concurrent.RateLimiter;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.capture.disk.LocalStore;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.read.PageRange;
import io.tidewater.postgres.read.StandbyChoice;
import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.postgres.rows.RowLimit;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** What the copies share. It lasts while any table awaits one. */
final class CopyResources implements AutoCloseable {
    private static final int PIECES_PER_SECOND = 4;
    private static final int ROWS_PER_PAGE = 200;
    private static final int TABLES_PER_SNAPSHOT = 64;

    final Environment environment;
    final MirrorWriter mirrorWriter;
    final Copier.Requests requests;
    final Copier.Published published;
    final Duration patience;
    final Surveyor surveyor;
    final CopyReaders readers;
    final LockTurns turns;
    final StandbyChoice standbys;

    /** The oids of the tables that a standby has failed to give. */
    final Set<Long> onPrimary = new HashSet<>();

    final LocalStore keys;
    final RateLimiter rowsPerSecond;
    final LongAdder copiedRows;
    final RowLimit rowLimit;
    final int workers;

    /** A low rate makes pieces small, so that they come evenly and tables can take turns. */
    final long pagesPerPiece;

    /** How far the stream has come for tables of one piece. See {@link Copier#step}. */
    long pacedThrough;

    private final Path folder;
    private final AtomicLong files = new AtomicLong();

    CopyResources(
            NodeContext context,
            SourceDatabase database,
            StandbyChoice standbys,
            MirrorWriter mirrorWriter,
            Copier.Requests requests,
            Copier.Published published,
            LongAdder copiedRows) {
        long rate = context.get(Settings.SOURCE_COPY_RATE);
        this.environment = context.environment();
        this.copiedRows = copiedRows;
        this.mirrorWriter = mirrorWriter;
        this.requests = requests;
        this.published = published;
        this.patience = context.get(Settings.SOURCE_MAX_TABLE_WAIT);
        this.rowLimit = RowLimit.of(context.config());
        this.workers = Math.toIntExact(context.get(Settings.SOURCE_COPY_WORKERS));
        this.folder = context.self().dataDir();
        this.surveyor = new Surveyor(database, standbys, requests::tick, TABLES_PER_SNAPSHOT);
        this.standbys = standbys;
        this.readers = new CopyReaders(database, workers);
        this.turns = new LockTurns(database, standbys, requests::tick);
        this.keys = LocalStore.temporary(folder.resolve("copied-keys"));
        this.rowsPerSecond = RateLimiter.create((double) rate);
        this.pagesPerPiece = Math.clamp(rate / PIECES_PER_SECOND / ROWS_PER_PAGE, 1, PageRange.USUAL_PAGES);
    }

    /** Any thread may ask. */
    Path newFile() {
        return folder.resolve("copy-spool-" + files.incrementAndGet());
    }

    @Override
    public void close() {
        try (keys;
                turns;
                readers) {
            surveyor.close();
        }
    }
}
