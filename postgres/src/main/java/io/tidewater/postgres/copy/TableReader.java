package io.tidewater.postgres.copy;

import io.tidewater.pgwire.codec.Buffer;
import io.tidewater.pgwire.sql.Quoting;
import io.tidewater.postgres.database.Database;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.database.Links;
import io.tidewater.postgres.database.Tasks;
import io.tidewater.postgres.tables.MirroredTable;
import io.tidewater.postgres.tables.ValueDecoder;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.row.RowWriter;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.postgresql.copy.CopyOut;

/** Reads tables over several connections that share one snapshot. */
final class TableReader implements AutoCloseable {
    private static final int BUNDLE_BYTES = 256 << 10;
    private static final int COPY_HEADER_BYTES = 19;

    private final Links links;
    private final int workers;
    private final ExecutorService threads;
    private final Map<Integer, Link> linkByWorker = new ConcurrentHashMap<>();

    TableReader(Database database, int workers) {
        this.links = new Links(database);
        this.workers = workers;
        this.threads = Executors.newFixedThreadPool(
                workers, Thread.ofPlatform().daemon().name("postgres-copy-", 0).factory());
    }

    /**
     * Returns once all ranges have been passed on. The consumer is called from several threads. After a failure this
     * reader can only be closed.
     */
    void read(String snapshot, MirroredTable table, List<PageRange> ranges, Consumer<RowBundle> consumer) {
        var next = new AtomicInteger();
        var finished = new ExecutorCompletionService<Integer>(threads);
        int started = Math.min(workers, ranges.size());
        for (int i = 0; i < started; i++) {
            int worker = i;
            var _ = finished.submit(() -> {
                Link link = linkByWorker.computeIfAbsent(worker, _ -> links.connect());
                // DDL that waits for the snapshot's owner would make this connection wait for ever behind it.
                link.run(
                        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT %s; SET LOCAL lock_timeout = '10s'; SET LOCAL enable_seqscan = off; SET LOCAL max_parallel_workers_per_gather = 0"
                                .formatted(Quoting.literal(snapshot)));
                for (int range = next.getAndIncrement(); range < ranges.size(); range = next.getAndIncrement()) {
                    readRange(link, table, ranges.get(range), range, consumer);
                }
                link.run("COMMIT");
                return worker;
            });
        }
        try {
            for (int i = 0; i < started; i++) {
                Tasks.await(finished.take());
            }
        } catch (InterruptedException _) {
            throw new CancellationException();
        }
    }

    private static void readRange(
            Link link, MirroredTable table, PageRange range, int index, Consumer<RowBundle> consumer)
            throws SQLException {
        ValueDecoder[] decoders = table.decoders();
        boolean numbered = table.schema().hasRowId();
        CopyOut copy = link.copies().copyOut(query(table, decoders, range));
        var row = new RowWriter();
        var bundle = new ByteOutput();
        int rows = 0;
        int start = COPY_HEADER_BYTES;
        for (byte[] message = copy.readFromCopy(); message != null; message = copy.readFromCopy()) {
            if (Buffer.shortAt(message, start) >= 0) {
                decode(
                        message,
                        start + Short.BYTES,
                        decoders,
                        row.begin(table.schema().columns().size()));
                if (numbered) {
                    row.addLong(0);
                }
                bundle.writeInt(row.length());
                bundle.write(row.buffer(), 0, row.length());
                rows++;
            }
            start = 0;
            if (bundle.size() >= BUNDLE_BYTES) {
                consumer.accept(new RowBundle(index, bundle, rows, false));
                bundle = new ByteOutput(BUNDLE_BYTES + (BUNDLE_BYTES >> 4));
                rows = 0;
            }
        }
        consumer.accept(new RowBundle(index, bundle, rows, true));
    }

    private static void decode(byte[] message, int start, ValueDecoder[] decoders, RowWriter row) {
        int at = start;
        for (ValueDecoder decoder : decoders) {
            int length = Buffer.intAt(message, at);
            at += Integer.BYTES;
            if (length < 0) {
                row.addNull();
            } else {
                decoder.write(decoder.readsBinary(), message, at, length, row);
                at += length;
            }
        }
    }

    private static String query(MirroredTable table, ValueDecoder[] decoders, PageRange range) {
        var columns = new StringJoiner(", ");
        for (int i = 0; i < decoders.length; i++) {
            String name = Quoting.identifier(table.source().columns().get(i).name());
            // concat prints as logical decoding does, which a cast to text does not for every type.
            columns.add(
                    decoders[i].readsBinary()
                            ? name
                            : "CASE WHEN num_nulls(%s) = 0 THEN concat(%s) END".formatted(name, name));
        }
        return "COPY (SELECT %s FROM ONLY %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)') TO STDOUT (FORMAT binary)"
                .formatted(columns, range.relation(), range.firstPage(), range.endPage());
    }

    @Override
    public void close() {

        threads.shutdownNow();
        links.close();
    }
}
