package io.tidewater.simulation.model;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.base.UserError;
import io.tidewater.capture.ChangeSink;
import io.tidewater.capture.ChangeSource;
import io.tidewater.table.schema.SourceCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.pcollections.TreePMap;

/** A database that never fails: a log for capture to read, and its tables at every position. */
public final class Source {
    private static final long YEAR_2100_MICROS = 4_102_444_800_000_000L;

    private static final int RECORDS_PER_READ = 200;

    private record LogRecord(Transaction transaction, Consumer<ChangeSink> deliver) {}

    private final String identity;
    private final List<LogRecord> log = new ArrayList<>();
    private final NavigableMap<Long, TreePMap<Integer, Table>> history = new TreeMap<>(Map.of(0L, TreePMap.empty()));
    private final NavigableMap<Long, Long> commitTimes = new TreeMap<>(Map.of(0L, 0L));
    private long transactions;
    private long released;
    private long term;

    public Source(String identity) {
        this.identity = identity;
    }

    /** It lies after every heartbeat. Now and then the clock is put back, by more or less than capture passes over in silence. */
    private static long clockAt(long position) {
        long setback = position % 23 == 0 ? 5_000_000 : position % 7 == 0 ? 20_000 : 0;
        return YEAR_2100_MICROS + 1000 * position - setback;
    }

    /** The time that the mirror must give a commit: its own, or else just after the one before. */
    public long commitTime(long position) {
        return commitTimes.floorEntry(position).getValue();
    }

    public long position() {
        return history.lastKey();
    }

    /** Empty if no commit has that position. */
    public Optional<TreePMap<Integer, Table>> at(long position) {
        return Optional.ofNullable(history.get(position));
    }

    public TreePMap<Integer, Table> tables() {
        return history.lastEntry().getValue();
    }

    /** A real source has dropped its log up to here. */
    public long released() {
        return released;
    }

    public Transaction begin() {
        return new Transaction(++transactions);
    }

    public void commit(List<? extends Statement> statements) {
        Transaction transaction = begin();
        statements.forEach(transaction::run);
        transaction.commit(1);
    }

    /** The view of a new leader. Earlier ones can still read and reach the store, and only a quorum check stops them. */
    public ChangeSource elect(Environment environment) {
        return new Leader(environment, ++term);
    }

    /** Its statements reach the log as they are run. The caller keeps transactions from conflicting. */
    public final class Transaction {
        private final long id;
        private final List<Statement> statements = new ArrayList<>();
        private long position = Long.MAX_VALUE;

        private Transaction(long id) {
            this.id = id;
        }

        public void run(Statement statement) {
            statements.add(statement);
            log.add(new LogRecord(this, sink -> statement.deliver(sink, id)));
        }

        /** The committed tables with this transaction's statements on top. */
        public TreePMap<Integer, Table> view() {
            TreePMap<Integer, Table> tables = tables();
            long sequence = 0;
            for (Statement statement : statements) {
                tables = statement.runOn(tables, position, sequence);
                sequence += statement.isChange() ? 1 : 0;
            }
            return tables;
        }

        /** @param gap how far past the last position; PostgreSQL's are sparse */
        public void commit(int gap) {
            position = position() + gap;
            history.put(position, view());
            commitTimes.put(position, Math.max(commitTime(position) + 1, clockAt(position)));
            log.add(new LogRecord(
                    this,
                    sink -> sink.commit(
                            id,
                            new Position(position),
                            clockAt(position),
                            () -> new SourceCursor(identity, new Position(position), ~position, ""))));
        }

        public void rollBack() {
            log.add(new LogRecord(this, sink -> sink.abort(id)));
        }
    }

    private final class Leader implements ChangeSource {
        private final Environment environment;
        private final long ownTerm;
        private long resumedAfter;
        private int next;

        Leader(Environment environment, long ownTerm) {
            this.environment = environment;
            this.ownTerm = ownTerm;
        }

        @Override
        public void resume(Optional<SourceCursor> published) {
            if (published.isPresent() && !published.get().identity().equals(identity)) {
                throw new UserError("The bucket mirrors another database.");
            }
            resumedAfter = published.map(at -> at.position().value()).orElse(0L);
            if (resumedAfter < released) {
                throw new UserError("The log after position %d is gone.".formatted(resumedAfter));
            }
            next = 0;
        }

        @Override
        public boolean read(ChangeSink sink, Duration patience) {
            if (next == log.size()) {
                environment.sleep(patience);
            }
            for (int delivered = 0; delivered < RECORDS_PER_READ && next < log.size(); next++) {
                if (log.get(next).transaction().position > resumedAfter) {
                    log.get(next).deliver().accept(sink);
                    delivered++;
                }
            }
            return next == log.size();
        }

        @Override
        public boolean stillLeads() {
            return ownTerm == term;
        }

        @Override
        public Optional<Position> acknowledgedPosition() {
            return stillLeads() ? Optional.of(new Position(position())) : Optional.empty();
        }

        @Override
        public void published(SourceCursor cursor) {
            released = Math.max(released, cursor.position().value());
        }

        @Override
        public void pendingRows(long rows, Position through) {
            // Throttling belongs to the real source, and is tested there.
        }
    }
}
