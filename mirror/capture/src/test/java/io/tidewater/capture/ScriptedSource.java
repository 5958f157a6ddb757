package io.tidewater.capture;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.base.UserError;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** A source whose log a test writes, and which remembers the changes that the mirror should end up with. */
final class ScriptedSource implements ChangeSource {
    private static final long YEAR_2100_MICROS = 4_102_444_800_000_000L;

    private static final int RECORDS_PER_READ = 50;

    /** A row's values follow the schema that it was written under. A truncation has none. */
    record Change(long position, long sequence, int tableId, String operation, List<Value> values) {}

    private record LogRecord(long transaction, Consumer<ChangeSink> deliver) {}

    final List<Change> committed = new ArrayList<>();
    volatile boolean leads = true;
    volatile long publishedPosition;
    volatile long pendingRows;

    private final Environment environment;
    private final String identity;
    private final List<LogRecord> log = new ArrayList<>();
    private final Map<Long, List<Change>> open = new HashMap<>();
    private final Map<Long, Long> positions = new HashMap<>();
    private long resumedAfter;
    private int next;

    ScriptedSource(Environment environment, String identity) {
        this.environment = environment;
        this.identity = identity;
    }

    /** It lies after every heartbeat, so that capture has no cause to date a commit later. */
    static long timeOf(long position) {
        return YEAR_2100_MICROS + 1000 * position;
    }

    long position() {
        return positions.size();
    }

    int unreadRecords() {
        return log.size() - next;
    }

    void row(long transaction, TableSchema table, Operation operation, Value... values) {
        RowWriter writer = new RowWriter().begin(values.length);
        Arrays.stream(values).forEach(writer::add);
        byte[] row = writer.toArray();
        note(transaction, table.id(), operation.name(), Arrays.asList(values));
        append(transaction, sink -> sink.row(transaction, table, operation, row, 0, row.length));
    }

    void truncate(long transaction, TableSchema table) {
        note(transaction, table.id(), "TRUNCATE", List.of());
        append(transaction, sink -> sink.truncate(transaction, table));
    }

    /** Takes changes out of what the mirror should end up with. */
    void forgetLast(long transaction, int count) {
        List<Change> changes = open.get(transaction);
        changes.subList(changes.size() - count, changes.size()).clear();
    }

    void commit(long transaction) {
        long position = position() + 1;
        positions.put(transaction, position);
        for (Change change : open.getOrDefault(transaction, List.of())) {
            committed.add(
                    new Change(position, change.sequence(), change.tableId(), change.operation(), change.values()));
        }
        append(
                transaction,
                sink -> sink.commit(
                        transaction,
                        new Position(position),
                        timeOf(position),
                        () -> new SourceCursor(identity, new Position(position), ~position, "")));
    }

    void append(long transaction, Consumer<ChangeSink> deliver) {
        log.add(new LogRecord(transaction, deliver));
    }

    private void note(long transaction, int tableId, String operation, List<Value> values) {
        List<Change> changes = open.computeIfAbsent(transaction, _ -> new ArrayList<>());
        changes.add(new Change(0, changes.size(), tableId, operation, values));
    }

    @Override
    public void resume(Optional<SourceCursor> published) {
        if (published.isPresent() && !published.get().identity().equals(identity)) {
            throw new UserError("The bucket mirrors another database.");
        }
        resumedAfter = published.map(each -> each.position().value()).orElse(0L);
        next = 0;
    }

    @Override
    public boolean read(ChangeSink sink, Duration patience) {
        if (next == log.size()) {
            environment.sleep(patience);
        }
        for (int delivered = 0; delivered < RECORDS_PER_READ && next < log.size(); next++) {
            if (positions.getOrDefault(log.get(next).transaction(), Long.MAX_VALUE) > resumedAfter) {
                log.get(next).deliver().accept(sink);
                delivered++;
            }
        }
        return next == log.size();
    }

    @Override
    public boolean stillLeads() {
        return leads;
    }

    @Override
    public Optional<Position> acknowledgedPosition() {
        return leads ? Optional.of(new Position(position())) : Optional.empty();
    }

    @Override
    public void published(SourceCursor cursor) {
        publishedPosition = cursor.position().value();
    }

    @Override
    public void pendingRows(long rows, Position through) {
        pendingRows = rows;
    }
}
