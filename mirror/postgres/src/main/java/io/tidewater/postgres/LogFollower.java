package io.tidewater.postgres;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Position;
import io.tidewater.base.Settings;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.objects.ObjectStore;
import io.tidewater.pgsql.codec.DateTimes;
import io.tidewater.postgres.access.AccessCourier;
import io.tidewater.postgres.access.AccessRecorder;
import io.tidewater.postgres.audit.PresentRows;
import io.tidewater.postgres.audit.SourceAuditor;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceClock;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.connection.Twins;
import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.copy.CopyProgress;
import io.tidewater.postgres.decode.ChangeDecoder;
import io.tidewater.postgres.decode.LookAhead;
import io.tidewater.postgres.decode.ReplacedValues;
import io.tidewater.postgres.decode.SourceValues;
import io.tidewater.postgres.decode.StreamDoubts;
import io.tidewater.postgres.decode.StreamedTransactions;
import io.tidewater.postgres.history.Bookmark;
import io.tidewater.postgres.history.CatalogStore;
import io.tidewater.postgres.history.PrimaryWatch;
import io.tidewater.postgres.history.Standbys;
import io.tidewater.postgres.history.Timelines;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.read.StandbyChoice;
import io.tidewater.postgres.read.TrailingSnapshots;
import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.postgres.rows.RowIndex;
import io.tidewater.postgres.rows.RowLimit;
import io.tidewater.postgres.rows.RowSearch;
import io.tidewater.postgres.rows.StoredRows;
import io.tidewater.postgres.rows.StreamWaits;
import io.tidewater.postgres.rows.ValueDecoder;
import io.tidewater.postgres.schema.InPlaceDdl;
import io.tidewater.postgres.schema.LateExclusions;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.Notice;
import io.tidewater.postgres.schema.StoredTwins;
import io.tidewater.postgres.slot.Message;
import io.tidewater.postgres.slot.SlotReader;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.LostLog;
import io.tidewater.table.schema.SkippedPositions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the log from one resume to the next failure, on capture's thread. It starts in one of the first two stages:
 *
 * <ol>
 *   <li>REPLAYING reads up to the last published commit, which must be there unchanged.
 *   <li>REBUILDING follows a lost slot or history. Nothing is committed until every table that can be has been
 *       copied, so the mirror serves its old position until the new one is published whole.
 *   <li>FOLLOWING passes on each commit.
 * </ol>
 */
final class LogFollower implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LogFollower.class);
    private static final int BYTES_PER_READ = 2 << 20;

    /** Nothing is published during a read, and under steady commits the queue may never be empty. */
    private static final Duration TIME_PER_READ = Duration.ofMillis(100);

    private static final Duration COPY_PATIENCE = Duration.ofMillis(2);

    private enum Stage {
        REPLAYING,
        REBUILDING,
        FOLLOWING
    }

    private record Commit(long start, long end, long timeMicros) {
        static Commit read(Message message) {
            message.readByte(); // Flags.
            return new Commit(message.readLong(), message.readLong(), message.readLong() + DateTimes.EPOCH_2000_MICROS);
        }
    }

    private final Environment environment;
    private final Start start;
    private final RereadHints hints;
    private final CatalogStore catalogs;
    private final SourceDatabase database;
    private final Timelines lineage;
    private final PrimaryWatch primaryWatch;
    private final MirrorWriter mirrorWriter;
    private final MirrorCatalog catalog;
    private final InPlaceDdl ddl;
    private final Housekeeper housekeeper;
    private final Copier copier;
    private final StreamWaits waits;
    private final SourceValues sourceValues;
    private final ReplacedValues replacedValues;
    private final ChangeDecoder changes;
    private final StreamedTransactions streamed;
    private final SlotReader slot;
    private final Standbys standbys;
    private final StandbyChoice standbyChoice;
    private final Receipts receipts;
    private final Supplier<ExactReader> readers;
    private final RecentReader recentReader;
    private final SourceAuditor auditor;
    private final AccessRecorder access;
    private final SourceClock sourceClock;

    private final Message message = new Message();
    private volatile Stage stage;
    private volatile boolean hasPublished;
    private final LongAdder commits = new LongAdder();
    private final LongAdder rereads = new LongAdder();
    private volatile long publishedPosition;
    private long receivedNanos;
    private volatile long silentNanos;

    private int transaction;
    private long lastCommit;
    private String catalogKey;
    private long savedRevision;
    private boolean complete;
    private boolean mayHaveTwins;

    /** Does the next piece of a streamed transaction's commit, and says whether it was the last. The stream waits for it. */
    private @Nullable BooleanSupplier finishing;

    LogFollower(
            NodeContext context,
            Start start,
            RereadHints hints,
            CatalogStore catalogs,
            MirrorWriter mirrorWriter,
            Supplier<ExactReader> readers) {
        this.environment = context.environment();
        this.receivedNanos = environment.nanoTime();
        Optional<Bookmark> continued = start.continued();
        this.sourceClock = new SourceClock(environment);
        this.start = start;
        this.hints = hints;
        this.catalogs = catalogs;
        this.mirrorWriter = mirrorWriter;
        this.database = start.database();
        this.lineage = start.lineage();
        this.standbys = new Standbys(database);
        this.standbyChoice = new StandbyChoice(database);
        this.receipts = new Receipts(database);
        this.catalog = new MirrorCatalog(environment, start.catalog(), mirrorWriter);
        this.housekeeper = new Housekeeper(database, start.keptAttributes(), this::leaveSlot);
        this.access = new AccessRecorder(
                housekeeper.facts().access(),
                catalog,
                Optional.of(start.history()).filter(_ -> continued.isEmpty() && !start.sameHistory()),
                context.environment(),
                context.get(Settings.TABLES_RETENTION));
        this.primaryWatch = new PrimaryWatch(database, start.server(), lineage, this::doubtPrimary);
        this.copier = new Copier(context, database, standbyChoice, catalog, mirrorWriter, housekeeper, new Published());
        this.waits = new StreamWaits(environment, context.get(Settings.SOURCE_MAX_TABLE_WAIT), copier);
        this.readers = readers;
        this.recentReader = new RecentReader(environment, readers);
        var stored = new StoredRows(environment, mirrorWriter, waits, this::atLastCommit);
        this.ddl =
                new InPlaceDdl(catalog, stored, new LateExclusions(catalog, receipts::link), housekeeper::announceView);
        boolean binary = !hints.needsText && start.catalog().tables().stream().allMatch(MirroredTable::readsBinary);
        this.slot = new SlotReader(context.config(), database, start.from(), binary);
        this.auditor = new SourceAuditor(
                context.config(),
                database,
                standbyChoice,
                receipts,
                catalog,
                housekeeper,
                slot.queue(),
                new Published());
        var lookAhead = new LookAhead(slot.queue(), RowLimit.of(context.config()));
        var rowsByKey = new PresentRows(context.config(), database, catalog, receipts);
        this.replacedValues = new ReplacedValues(
                environment,
                new TrailingSnapshots(database, housekeeper::tick),
                rowsByKey,
                mirrorWriter.omittedValues(),
                receipts,
                catalog);
        this.sourceValues = new SourceValues(
                environment,
                rowsByKey,
                slot.queue(),
                lookAhead,
                housekeeper::tick,
                context.get(Settings.SOURCE_MAX_TABLE_WAIT));
        var doubts = new StreamDoubts(
                receipts, catalog, continued.map(Bookmark::commit).orElse(start.from()));
        this.changes = new ChangeDecoder(
                catalog,
                ddl,
                mirrorWriter,
                copier,
                housekeeper::announce,
                housekeeper.facts(),
                lookAhead,
                sourceValues,
                replacedValues,
                new RowSearch(environment, mirrorWriter, waits, stored, hints.indexing, recentReader::last),
                hints.indexing,
                RowLimit.of(context.config()),
                database.messagePrefix(),
                receipts,
                waits,
                doubts,
                () -> stage == Stage.REBUILDING);
        this.streamed = new StreamedTransactions(
                database, context.self().dataDir(), catalog, mirrorWriter, changes, lookAhead, doubts);
        this.lastCommit = start.from();
        this.catalogKey = continued.map(Bookmark::catalog).orElse("");
        // A catalog of version 0.2.0 is whole only with its own bookmark, so no other may name it.
        this.savedRevision = continued.filter(last -> last.copiedThrough() == 0).isPresent() ? catalog.revision() : -1;
        this.complete = continued.filter(Bookmark::complete).isPresent();
        if (complete) {
            catalog.folded().firstCopyOfAllHasEnded();
        }
        this.stage = continued.isPresent()
                ? Stage.REPLAYING
                : start.recovery().isPresent() ? Stage.REBUILDING : Stage.FOLLOWING;
    }

    /** A PostgreSQL that is shutting down waits for the slot's reader to go. */
    private void leaveSlot() {
        slot.close();
        standbys.close();
        receipts.close();
    }

    private void doubtPrimary(ResumeRequest doubt) {
        hints.doubtsPrimary = true;
        housekeeper.fail(doubt);
    }

    /**
     * Called once. If it fails, this follower must still be closed.
     *
     * @param unindexed the tables whose rows the index lacks
     */
    void begin(List<MirroredTable> unindexed, ObjectStore store) {
        var courier = new AccessCourier(housekeeper.facts().access(), access, store, environment);
        housekeeper.background("postgres-access", () -> courier.run(() -> publishedPosition));
        standbys.connect();
        receipts.connect();
        mayHaveTwins = Twins.canOccur(receipts.link());
        if (stage == Stage.REBUILDING) {
            catalog.dropAll(start.sameHistory(), start.sameDatabase());
            catalog.learn(new Notice.Learned(LostLog.TOPIC, start.markOfLostLog()));
        }
        catalog.learn(new Notice.Learned(
                SkippedPositions.TOPIC, start.skippedPositions().attributes()));
        start.continued().ifPresent(last -> {
            if (last.positionShift() < start.positionShift()) {
                mirrorWriter.noteRestart(start.server().run().startedMicros());
            }
            Supplier<Snapshot> mirror =
                    Suppliers.memoize(() -> readers.get().withPartialCopiesAt(new Position(last.position())));

            last.copies().stream()
                    .filter(CopyProgress::losesAll)
                    .forEach(copy -> catalog.noteLostChanges(copy.tableId()));
            for (MirroredTable table : unindexed) {

                if (!waits.finishOrHold(table, mirrorWriter.loadIndex(mirror.get(), table), RowIndex.WHY_NEEDED)) {
                    catalog.copyAgain(table, RowIndex.WHY_NEEDED);
                }
            }
            last.copies().forEach(copy -> copier.resume(copy, mirror));
        });
        if (stage != Stage.REPLAYING) {
            hints.unstreamedThrough = 0; // It was a place in another history.
        }
        // While rebuilding, having to read a transaction again would start all copies over.
        slot.streamAfter(stage == Stage.REBUILDING ? Long.MAX_VALUE : hints.unstreamedThrough);
        slot.start();
        primaryWatch.start();
        housekeeper.start(
                catalog.tables().stream().map(table -> table.source().oid()).toList());
    }

    void read(Duration patience) {
        housekeeper.check();
        boolean copied = stage != Stage.REPLAYING && copier.step(lastCommit);
        Duration wait = copied ? Duration.ZERO : catalog.unfinished().isEmpty() ? patience : COPY_PATIENCE;
        try {
            decode(wait);
        } catch (ValueDecoder.TextNeeded e) {
            throw switchToText(e);
        } catch (DatabaseException e) {
            throw e.isMissingFunction() && !hints.needsText ? switchToText(e) : e;
        }
    }

    private ResumeRequest switchToText(RuntimeException cause) {
        hints.needsText = true;
        return new ResumeRequest("the stream switches to text: " + cause.getMessage());
    }

    private void decode(Duration wait) {
        long began = environment.nanoTime();
        for (int bytes = 0; bytes < BYTES_PER_READ; ) {
            if (finishing != null && !finishing.getAsBoolean()) {
                return;
            }
            finishing = null;
            int taken = slot.queue().poll(bytes == 0 ? wait : Duration.ZERO, this::take);
            receivedNanos = taken > 0 ? environment.nanoTime() : receivedNanos;
            silentNanos = environment.nanoTime() - receivedNanos;
            if (taken == 0 || receivedNanos - began > TIME_PER_READ.toNanos()) {
                return;
            }
            bytes += taken;
        }
    }

    private void take(byte[] bytes, int offset) {
        if (streamed.take(message, bytes, offset)) {
            return;
        }
        char type = message.of(bytes, offset).readByte();
        switch (type) {
            case 'B' -> {
                long startOfCommit = message.readLong();
                message.readLong(); // The time, which the commit repeats.
                transaction = message.readInt();
                changes.begin(transaction, startOfCommit, stage == Stage.REPLAYING);
                if (!hints.followsChoice
                        && stage == Stage.FOLLOWING
                        && housekeeper.lockWait().isPresent()) {
                    ddl.excludeAhead();
                }
            }
            case 'C' -> commit(Commit.read(message));
            case 'c' -> commitStreamed(message.readInt(), Commit.read(message));
            default -> changes.take(type, message);
        }
    }

    private void commitStreamed(int id, Commit commit) {
        boolean replaying = stage == Stage.REPLAYING;
        transaction = id;
        try {
            // Unless it streams it, PostgreSQL skips an empty transaction. So a resume could not find that one again.
            boolean counts = streamed.commit(id, commit.start(), commit.end(), replaying) || replaying;
            finishing = () -> {
                boolean done = streamed.replay(BYTES_PER_READ);
                if (done && counts) {
                    commit(commit);
                }
                return done;
            };
        } catch (StreamedTransactions.ReadAgain e) {
            rereads.increment();
            hints.unstreamedThrough = commit.end();
            if (e.hasBegun()) {
                throw new ResumeRequest(String.valueOf(e.getMessage()));
            }
            LOG.info("Later commits wait: {}", e.getMessage());
            slot.readAgain(lastCommit, commit.end(), streamed.messagesOf(id));
            streamed.abortAll();
        }
    }

    private Optional<Snapshot> atLastCommit() {

        return stage == Stage.FOLLOWING
                ? recentReader.at(new Position(start.positionOf(lastCommit)))
                : Optional.empty();
    }

    private void commit(Commit commit) {
        ddl.endTransaction().forEach(housekeeper::announce);
        recentReader.expire();
        long end = commit.end();
        long timeMicros = commit.timeMicros();
        long previous = lastCommit;
        lastCommit = end;
        if (stage == Stage.REPLAYING) {
            checkAgainstPublished(end, timeMicros);
            return;
        }
        hints.indexing.goesOn();
        copier.atCommit(end);
        auditor.excludeUnseenDdl(transaction, end);
        complete |= changes.hasListed() && (stage == Stage.REBUILDING ? copier.hasOnlyRefusedLeft() : copier.isDone());
        if (stage == Stage.REBUILDING && !complete) {
            slot.confirm(previous); // A crash starts this copy over, so nobody reads that log again.
            return;
        }
        if (stage == Stage.REBUILDING) {
            copier.startOver("the slot has not held the log that its copy would resume from");
            catalog.endCopyOfAll();
            stage = Stage.FOLLOWING;
            slot.streamAfter(end);
        }
        if (complete) {
            catalog.folded().firstCopyOfAllHasEnded();
        }
        if (!hints.followsChoice) {
            hints.followsChoice = housekeeper.isChoiceInForce(catalog.database());
        }
        if (mayHaveTwins) {
            StoredTwins.doubtOnce(catalog, start.continued().isPresent());
        }
        long position = end + start.positionShift();
        if (savedRevision != catalog.revision()) {
            auditor.catalogChangedIn(transaction);
        }
        if (hasPublished && changes.hasListed()) {
            auditor.beforeCommit(end);
        }
        access.beforeCommit(receipts.link(), transaction, position);
        if (savedRevision != catalog.revision()) {
            catalogKey = catalogs.stage(position, catalog.freeze());
            savedRevision = catalog.revision();
        }
        var bookmark = new Bookmark(
                start.history(),
                start.run(),
                lineage,
                start.server().run().started(),
                start.positionShift(),
                previous,
                end,
                timeMicros,
                catalogKey,
                copier.progress(),
                mirrorWriter.nextRowId(),
                complete,
                0,
                Optional.empty());
        if (changes.isReplicated()) {
            mirrorWriter.noteReplicatedCommit(sourceClock.nowMicros(receipts.link()));
        }
        mirrorWriter.commit(position, timeMicros, () -> bookmark.toCursor(start.identity()));
        commits.increment();
        waits.committed();
    }

    private void checkAgainstPublished(long end, long timeMicros) {
        Bookmark published = start.published().orElseThrow();
        if (end == published.commit() && timeMicros == published.commitTime()) {
            stage = Stage.FOLLOWING;
        } else if (end >= published.commit()) {
            hints.lostHistory = OptionalLong.of(published.history());
            throw new ResumeRequest("the database's log does not hold the last published commit");
        }
    }

    /** Returns once no failover can lose the commit. Any thread may call it. */
    void awaitStandbys(Bookmark bookmark) {
        standbys.await(bookmark.commit());
    }

    /** Any thread may call it. */
    void published(Bookmark bookmark) {
        if (bookmark.history() == start.history() && stage == Stage.FOLLOWING) {
            publishedPosition = bookmark.position();
            hasPublished = true;
            slot.confirm(bookmark.restartPoint());
        }
    }

    /** See {@link io.tidewater.capture.ChangeSource#acknowledgedPosition}. */
    CompletableFuture<Long> acknowledgedPosition() {
        return housekeeper.nextLogEnd().thenApply(end -> end + start.positionShift());
    }

    /** Any thread may ask. */
    Progress progress() {
        return new Progress(
                start.recovery().filter(_ -> !hasPublished),
                Streams.concat(auditor.status().stream(), copier.status().stream())
                        .toList(),
                housekeeper.lockWait(),
                standbys.problem().or(receipts::problem),
                primaryWatch.problems(),
                housekeeper.health(),
                start.positionShift(),
                commits.sum(),
                copier.copiedRows(),
                auditor.comparedRows(),
                auditor.repairs(),
                slot.catchUps(),
                slot.failedCatchUps(),
                slot.handOvers(),
                slot.standbyStretches(),
                standbyChoice.reads(),
                replacedValues.reads(),
                slot.stalls(),
                Duration.ofNanos(silentNanos),
                slot.queue().streamedMessages(),
                rereads.sum());
    }

    record Progress(
            Optional<String> recovery,
            List<String> copies,
            Optional<String> lockWait,
            Optional<String> standbyWait,
            List<String> hostProblems,
            Optional<Housekeeper.Health> health,
            long positionShift,
            long commits,
            long copiedRows,
            long auditedRows,
            long auditRepairs,
            long catchUps,
            long failedCatchUps,
            long handOvers,
            long standbyStretches,
            long standbyReads,
            long trailingReads,
            long stalls,
            Duration streamSilence,
            long streamedMessages,
            long rereads) {}

    private final class Published implements SourceAuditor.Mirror, Copier.Published {
        @Override
        public boolean takesCommits() {
            return stage != Stage.REBUILDING;
        }

        @Override
        public Snapshot atLastCommit() {
            mirrorWriter.drain();
            return recentReader.withPartialCopiesAt(new Position(positionOf(lastCommit)));
        }

        @Override
        public ExactReader open() {
            return readers.get();
        }

        @Override
        public long publishedPosition() {
            return publishedPosition;
        }

        @Override
        public long positionOf(long placeInLog) {
            return start.positionOf(placeInLog);
        }
    }

    @Override
    public void close() {
        try (primaryWatch;
                slot;
                standbys;
                standbyChoice;
                receipts;
                auditor;
                streamed;
                sourceValues;
                replacedValues;
                housekeeper) {
            copier.close();
        }
    }
}
