package io.tidewater.source;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import io.tidewater.base.Position;
import io.tidewater.base.UserError;
import io.tidewater.capture.ChangeSink;
import io.tidewater.capture.ChangeSource;
import io.tidewater.source.commitlog.Change;
import io.tidewater.source.commitlog.ChangeCodec;
import io.tidewater.source.commitlog.LogRecord;
import io.tidewater.source.commitlog.LogState;
import io.tidewater.source.commitlog.LogState.Head;
import io.tidewater.source.commitlog.Retention;
import io.tidewater.source.replica.Replica;
import io.tidewater.source.schema.Catalog;
import io.tidewater.source.schema.RowCodec;
import io.tidewater.source.schema.Table;
import io.tidewater.source.storage.RowBatch.Span;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Restore;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** A node's own log, as capture reads it. It follows the log with a {@link LogState} of its own. */
final class LogChangeSource implements ChangeSource {
    private final CaptureAuthority leader;
    private final Replica replica;
    private final LogReader.RaftLog log;
    /** The transactions that the sink has chunks of, each with the tables that its own DDL defined, by storage id. */
    private final Map<Long, Map<Integer, TableSchema>> open = new HashMap<>();

    private final RateLimiter questions = RateLimiter.create(4);

    private ReadAhead reader;
    private LogState state = LogState.INITIAL;
    private Catalog indexedCatalog = Catalog.EMPTY;
    private Map<Integer, TableSchema> tablesByStorage = Map.of();
    /** Of the last commit that the metalog or the sink has. */
    private long passedPosition;

    private long passedMicros;
    /** The last entry with nothing but published commits in it. Up to there, only {@link #unfinished} ones matter. */
    private long publishedIndex;

    private Set<Long> unfinished = Set.of();
    /**
     * Transactions that are known to be published or rolled back, so that none of their chunks is wanted. After a failover this spares
     * uploading a giant transaction only to discard it.
     */
    private Set<Long> ignored = Set.of();

    private volatile MirrorIds ids = MirrorIds.UNCHANGED;
    private long heldPosition;
    private OptionalLong heldCommit = OptionalLong.empty();

    LogChangeSource(Replica replica, LogReader.RaftLog log, CaptureAuthority leader) {
        this.replica = replica;
        this.log = log;
        this.leader = leader;
        reader = new ReadAhead(new LogReader(log, 0));
    }

    @Override
    public void resume(Optional<SourceCursor> published) {
        if (!tryResume(published)) {
            throw new UserError("The log cannot continue the mirror, so the leader must copy every table again.");
        }
    }

    /** Like {@link #resume}, but returns false if only a new copy can continue the mirror. Nothing may be read then. */
    boolean tryResume(Optional<SourceCursor> published) {
        ids = published.map(MirrorIds::of).orElse(MirrorIds.UNCHANGED);
        indexedCatalog = Catalog.EMPTY;
        heldPosition = 0;
        heldCommit = OptionalLong.empty();
        Retention.Backlog backlog = replica.backlog();
        LogState lastPublished;
        try {
            lastPublished = findInHistory(published, backlog.reached()).orElse(null);
        } catch (UserError mismatch) {
            leader.historyChecked(false);
            throw mismatch;
        }
        if (lastPublished == null) {
            leader.historyChecked(true);
            return false;
        }
        passedPosition = published.map(at -> at.position().value()).orElse(0L);
        passedMicros = lastPublished.head().commitTimeMicros();
        publishedIndex = lastPublished.index();
        ignored = new HashSet<>(replica.sweeper().rolledBack());
        ignored.addAll(backlog.floor().open().keySet());
        unfinished = Sets.difference(lastPublished.open().keySet(), ignored).immutableCopy();
        state = unfinished.isEmpty() ? lastPublished : backlog.floor();
        reader = new ReadAhead(new LogReader(log, state.index()));
        open.clear();
        leader.historyChecked(true);
        leader.published(passedPosition);
        return true;
    }

    /** As of the last resume. */
    MirrorIds ids() {
        return ids;
    }

    /** Reading ends with the changes of this commit, which has yet to be passed on, and leaves it open for more. */
    void holdCommit(long position) {
        heldPosition = position;
    }

    /** Its transaction, once it has been reached. */
    OptionalLong heldCommit() {
        return heldCommit;
    }

    /** Stops writes if the bucket knows of a commit that the log lacks. */
    void requireReached(Position stored) {
        long newest = replica.state().head().position();
        if (stored.value() > newest) {
            leader.historyChecked(false);
            throw olderThanMirror("ends at position " + newest, stored);
        }
    }

    /** Checks that the cursor is a point of this history, and returns the state after the last entry not beyond it, if that is kept. */
    private Optional<LogState> findInHistory(Optional<SourceCursor> published, LogState start) {
        Head newest = replica.state().head();
        SourceCursor wanted = published.orElse(new SourceCursor(newest.identity(), Position.ZERO, 0, ""));
        if (!wanted.identity().equals(newest.identity())) {
            throw new UserError(
                    "The bucket mirrors another database than this source, whose disks may have been emptied. "
                            + "Restore the source's disks, or start a new cluster on an empty bucket.");
        }
        requireReached(wanted.position());
        if (ids.awaitCopy() || wanted.position().value() < start.head().position()) {
            return Optional.empty();
        }
        LogReader ahead = new LogReader(log, start.index());
        LogState before = start;
        Head found = start.head();
        for (long reached = found.position(); reached < wanted.position().value(); ) {
            LogReader.Indexed next = ahead.next().orElseThrow();
            Outcomes outcomes = new Outcomes();
            LogState after = before.after(next.index(), next.entry(), outcomes);
            for (Head head : outcomes.heads) {
                found = head.position() <= wanted.position().value() ? head : found;
            }
            reached = after.head().position();
            before = reached <= wanted.position().value() ? after : before;
        }
        if (ids.cursorAt(found).historyHash() != wanted.historyHash()) {
            throw olderThanMirror("has other commits up to that position", wanted.position());
        }
        return Optional.of(before);
    }

    private static UserError olderThanMirror(String symptom, Position mirror) {
        return new UserError(("The mirror is at position %d, but the source's log %s, so it came from an old disk. "
                        + "Restore the source's newest disks, or start a new cluster on an empty bucket.")
                .formatted(mirror.value(), symptom));
    }

    @Override
    public boolean read(ChangeSink sink, Duration patience) {
        long applied = replica.state().index();
        try {
            replica.awaitEntryAfter(state.index(), patience);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("Capture was stopped");
        }
        List<ReadAhead.Loaded> entries = reader.next();
        entries.forEach(loaded -> pass(loaded, sink));
        if (leader.isLocal()) {
            return state.index() >= applied;
        }
        // The answer matters only while nothing is being committed, so the leader is seldom asked.
        return entries.isEmpty()
                && questions.tryAcquire()
                && leader.acknowledged().orElse(Long.MAX_VALUE) <= state.head().position();
    }

    private void pass(ReadAhead.Loaded loaded, ChangeSink sink) {
        long index = loaded.index();
        indexTables(state.catalog());
        Outcomes outcomes = new Outcomes();
        state = state.after(index, loaded.entry(), outcomes);
        Iterator<Head> heads = outcomes.heads.iterator();
        for (ReadAhead.OpenBlock block : loaded.blocks()) {
            if (block.records().stream().anyMatch(record -> isWanted(index, record))) {
                block.forEach((record, changes) -> pass(index, record, changes, heads, sink));
            } else {
                block.records().stream()
                        .filter(LogRecord.Commit.class::isInstance)
                        .forEach(_ -> heads.next());
            }
        }
        outcomes.rolledBack.forEach(transaction -> discard(transaction, sink));
    }

    private void pass(long index, LogRecord record, Span changes, Iterator<Head> heads, ChangeSink sink) {
        if (heldCommit.isPresent()) {
            return;
        }
        long transaction = record.transaction();
        switch (record) {
            case LogRecord.Chunk _ -> {
                if (isWanted(index, record)) {
                    var ownTables = open.computeIfAbsent(transaction, _ -> new HashMap<>());
                    ChangeCodec.decode(changes, new Forwarder(transaction, ownTables, sink));
                }
            }
            case LogRecord.Commit _ -> {
                Head head = heads.next();
                if (head.position() <= passedPosition) {
                    discard(transaction, sink);
                    return;
                }
                var ownTables = transaction == LogRecord.UNCHUNKED
                        ? new HashMap<Integer, TableSchema>()
                        : open.remove(transaction);
                ChangeCodec.decode(changes, new Forwarder(transaction, Objects.requireNonNull(ownTables), sink));
                if (head.position() > passedPosition + 1) {
                    var skip = new SkippedPositions.Skip(passedPosition, head.position() - 1);
                    sink.describeDatabase(transaction, skip.added());
                    sink.describeDatabase(
                            transaction, new Restore(skip, passedMicros, head.commitTimeMicros()).added());
                }
                passedMicros = head.commitTimeMicros();
                passedPosition = head.position();
                if (passedPosition == heldPosition) {
                    heldCommit = OptionalLong.of(transaction);
                } else {
                    sink.commit(
                            transaction,
                            new Position(head.position()),
                            head.commitTimeMicros(),
                            () -> ids.cursorAt(head));
                }
            }
            case LogRecord.Abort _ -> {}
        }
    }

    private boolean isWanted(long index, LogRecord record) {
        return record instanceof LogRecord.Chunk(long transaction, var _, var _)
                ? !ignored.contains(transaction) && (index > publishedIndex || unfinished.contains(transaction))
                : index > publishedIndex;
    }

    private void discard(long transaction, ChangeSink sink) {
        if (open.remove(transaction) != null) {
            sink.abort(transaction);
        }
    }

    @SuppressWarnings("ReferenceEquality") // A catalog is replaced whenever it changes, and comparing one is slow.
    private void indexTables(Catalog catalog) {
        if (catalog != indexedCatalog) {
            indexedCatalog = catalog;
            tablesByStorage = catalog.tables().values().stream()
                    .collect(ImmutableMap.toImmutableMap(Table::storageId, table -> ids.inMirror(table.schema())));
        }
    }

    @Override
    public boolean stillLeads() {
        return leader.acknowledged().isPresent();
    }

    @Override
    public Optional<Position> acknowledgedPosition() {
        return leader.acknowledged().stream().mapToObj(Position::new).findAny();
    }

    @Override
    public void published(SourceCursor cursor) {
        leader.published(cursor.position().value());
    }

    @Override
    public void pendingRows(long rows, Position through) {
        leader.captured(through.value(), rows);
    }

    private static final class Outcomes implements LogState.Listener {
        final List<Head> heads = new ArrayList<>();
        final List<Long> rolledBack = new ArrayList<>();

        @Override
        public void committed(LogRecord.Commit commit, Head head) {
            heads.add(head);
        }

        @Override
        public void rolledBack(long transaction) {
            rolledBack.add(transaction);
        }
    }

    /** Hands one record's changes to the sink. */
    private final class Forwarder implements ChangeCodec.Visitor {
        private final long transaction;
        private final Map<Integer, TableSchema> ownTables;
        private final ChangeSink sink;
        private @Nullable TableSchema latest;
        private int latestStorageId;

        Forwarder(long transaction, Map<Integer, TableSchema> ownTables, ChangeSink sink) {
            this.transaction = transaction;
            this.ownTables = ownTables;
            this.sink = sink;
        }

        @Override
        public void row(Operation operation, Span key, Span row, Span committed) {
            int storageId = ByteBuffer.wrap(key.array()).getInt(key.offset());
            if (latest == null || storageId != latestStorageId) {
                latest = ownTables.getOrDefault(storageId, tablesByStorage.get(storageId));
                latestStorageId = storageId;
            }
            sink.row(
                    transaction,
                    Objects.requireNonNull(latest),
                    operation,
                    row.array(),
                    row.offset() + RowCodec.HEADER_BYTES,
                    row.length() - RowCodec.HEADER_BYTES);
        }

        @Override
        public void ddl(Change.Ddl ddl) {
            TableSchema table = ids.inMirror(ddl.table().schema());
            ownTables.put(ddl.table().storageId(), table);
            latest = null;
            switch (ddl.action()) {
                case DEFINE -> sink.defineTable(transaction, table);
                case TRUNCATE -> sink.truncate(transaction, table);
                case DROP -> sink.dropTable(transaction, table.id());
            }
        }
    }
}
