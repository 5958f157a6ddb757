package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.slot.SlotReader;
import io.tidewater.postgres.slot.SlotState;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.replication.LogSequenceNumber;

/** A catch-up beside a long transaction. It cannot end before the test lets it, since its rows overfill the queue. */
@Slow
class HandOverTest extends OnEachVersion {
    /** After the type, the relation, a tag, the number of values, and the first one's tag and length. */
    private static final int FIRST_VALUE = 13;

    private static final String SENDERS = """
            FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
            WHERE NOT temporary AND database = current_database() AND query ~ 'streaming ''true'''""";

    private final List<Integer> ids = new ArrayList<>();
    private int written;

    @ParameterizedTest(name = "its sender is ended: {0}")
    @ValueSource(booleans = {false, true})
    void everyCommitComesOnceAroundAStreamThatWasOpenedAhead(boolean ended) throws SQLException {
        rig.sql("CREATE TABLE t (id int, body text)");
        rig.set("source.catch_up_backlog", "64kB");
        rig.install();
        SourceDatabase database = SourceDatabase.of(rig.config());
        long from;
        try (SourceConnection link = database.connect()) {
            link.update("SELECT @mirror@.prepare_table('public.t'::regclass, true)");
            from = SlotState.createAnew(link);
        }
        try (Connection open = rig.connect();
                var reader = new SlotReader(rig.config(), database, from, true)) {
            open.createStatement().execute("BEGIN; INSERT INTO t VALUES (-1)");
            write(10_000, 0);
            write(100, 1 << 20);
            write(10_000, 0);
            reader.start();
            long place = awaitPlaceOfStream();
            if (ended) {
                rig.sql("SELECT pg_terminate_backend(pid, 60000) " + SENDERS);
            }
            while (rig.endOfLog() < place) {
                write(100, 0);
            }
            write(10, 0);
            readThrough(written, reader);
            open.createStatement().execute("COMMIT");
            readThrough(-1, reader);

            assertThat(reader.handOvers()).isEqualTo(ended ? 0 : 1);
            assertThat(reader.failedCatchUps()).isZero();
        }
        assertThat(ids)
                .isEqualTo(IntStream.concat(IntStream.rangeClosed(1, written), IntStream.of(-1))
                        .boxed()
                        .toList());
    }

    /** Each row commits by itself. */
    private void write(int rows, int bytes) {
        rig.sql("DO $$ BEGIN FOR id IN %d..%d LOOP INSERT INTO t VALUES (id, repeat('x', %d)); COMMIT; END LOOP; END $$"
                .formatted(written + 1, written + rows, bytes));
        written += rows;
    }

    private long awaitPlaceOfStream() {
        String query = "SELECT substring(query FROM 'LOGICAL ([^ ]+)') " + SENDERS;
        Eventually.until("a stream is open", () -> !rig.query(query).isEmpty());
        return LogSequenceNumber.valueOf(rig.query(query).getFirst()).asLong();
    }

    private void readThrough(int id, SlotReader reader) {
        Eventually.until("row %d has come".formatted(id), () -> {
            rig.tick();
            while (reader.queue().poll(Duration.ZERO, this::take) > 0) {}
            return !ids.isEmpty() && ids.getLast() == id;
        });
    }

    private void take(byte[] message, int offset) {
        if (message[offset] == 'I') {
            ids.add(Buffer.intAt(message, offset + FIRST_VALUE));
        }
    }
}
