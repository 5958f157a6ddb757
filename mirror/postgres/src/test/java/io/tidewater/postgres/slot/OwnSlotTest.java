package io.tidewater.postgres.slot;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Role;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestNodes;
import io.tidewater.testkit.TestPostgres;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A plain advance fails this only before 15.13, 16.9 and 17.5. See {@link TestPostgres#start} for trying such a release. */
@Slow
class OwnSlotTest {
    @AutoClose
    static final TestPostgres POSTGRES = TestPostgres.start(15);

    enum Move {
        SKIP,
        ADVANCE,
        DECODE
    }

    @ParameterizedTest
    @EnumSource
    void anOpenTransactionKeepsTheCatalogThatItWroteUnder(Move move, @TempDir Path folder) {
        SourceDatabase database = SourceDatabase.of(ClusterConfig.generate(
                TestNodes.onLoopback(Role.CAPTURE, 1, folder),
                Map.of("source.url", POSTGRES.url(POSTGRES.createDatabase()))));
        try (SourceConnection link = database.connect();
                SourceConnection open = database.connect()) {
            link.run(
                    link.named(
                            "CREATE TYPE public.mood AS ENUM ('calm'); CREATE TABLE public.t (m public.mood); CREATE PUBLICATION @mirror@ FOR TABLE public.t"));
            long start = SlotState.createAnew(link);
            link.run("BEGIN; ALTER TYPE public.mood RENAME VALUE 'calm' TO 'serene'");
            open.run("BEGIN; SET LOCAL idle_in_transaction_session_timeout = 0; INSERT INTO public.t VALUES ('calm')");
            link.run("COMMIT");
            for (int step = 0; step < 4; step++) {
                link.run("CHECKPOINT");
                long place = link.number("SELECT pg_logical_emit_message(true, '', '') - '0/0'");
                try (SourceConnection unused = database.connectForReplication(Map.of())) {
                    switch (move) {
                        case SKIP -> OwnSlot.skip(unused, place, true);
                        case ADVANCE -> OwnSlot.advance(unused, place);
                        case DECODE -> OwnSlot.decodeUpTo(unused, place);
                    }
                }
                assertThat(SlotState.findUnused(link).orElseThrow().confirmed())
                        .isEqualTo(place)
                        .isGreaterThan(start);
            }
            link.run("VACUUM pg_enum");
            open.run("COMMIT");

            assertThat(link.query("""
                    SELECT encode(data, 'escape') FROM pg_logical_slot_get_binary_changes('@mirror@', NULL, NULL,
                      'proto_version', '1', 'publication_names', '@mirror@')""", row -> row.getString(1))).anyMatch(message -> message.endsWith("calm"));
        } finally {
            try (SourceConnection link = database.connect()) {
                SlotState.drop(link); // It would keep the next test's rows.
            }
        }
    }
}
