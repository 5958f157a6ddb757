package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.copy.SourceDigests;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.postgres.install.Readiness;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An extension protects a table from DDL, or a managed service lacks a function. */
@Slow
class OddSourceTest extends OnEachVersion {
    private static final String PROTECT = """
            CREATE FUNCTION protect() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
              IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_identity = 'public.odd') THEN
                RAISE feature_not_supported USING MESSAGE = 'an extension manages this table';
              END IF;
            END $$;
            CREATE EVENT TRIGGER protect ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION public.protect()""";
    private static final String REFUSAL =
            "public.odd is left out, since preparing it fails: an extension manages this table.";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEventTriggerThatRefusesAllDdlDoesNotStopCapture(boolean superuser) throws IOException {
        Roles.create(rig);
        Roles.as(rig, "owner", "CREATE TABLE users (id int PRIMARY KEY, password text)");
        rig.set("source.exclude_columns", "password");
        Roles.install(rig, superuser);
        rig.sql("GRANT SET ON PARAMETER session_replication_role TO mirror");
        rig.start();
        rig.sql("""
                CREATE FUNCTION forbid() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'the schema is frozen'; END $$;
                CREATE EVENT TRIGGER forbid ON ddl_command_start EXECUTE FUNCTION forbid()""");
        try {
            rig.sql("TRUNCATE users; INSERT INTO users VALUES (1, 'hidden')");
            String file = rig.query("SELECT pg_relation_filenode('users')").getFirst();
            Eventually.until(
                    "the record has the new file",
                    () -> rig.settled()
                            .database()
                            .topic(Exclusions.RECORD)
                            .toString()
                            .contains(file));
            rig.stopCapture();
            rig.sql("INSERT INTO users VALUES (2, 'hidden')");
            rig.startCapture();
            Eventually.until("capture serves", () -> rig.report().serving());

            assertThat(rig.contents()).isEqualTo(Map.of("users", List.of("1", "2")));
        } finally {
            rig.sql("DROP EVENT TRIGGER forbid");
        }
    }

    @Test
    void aTableThatRefusesDdlIsLeftOutAndNamedUntilARestartCanPrepareIt() {
        rig.sql("CREATE TABLE odd AS SELECT 1 AS n; CREATE TABLE plain AS SELECT 1 AS n", PROTECT);

        rig.start();

        rig.awaitProblem(REFUSAL);
        rig.sql("UPDATE odd SET n = 2; INSERT INTO plain VALUES (2)");
        assertThat(rig.contents()).isEqualTo(Map.of("plain", List.of("1", "2")));
        try (SourceDigests source = SourceDigests.take(rig.config(), SourceDatabase.of(rig.config()))) {
            assertThat(source.leftOut()).singleElement().asString().contains(REFUSAL);
        }
        assertThat(Readiness.checkAgain(rig.config())).anyMatch(line -> line.contains("public.odd (refused"));
        rig.sql("DROP EVENT TRIGGER protect");
        rig.stopCaptureButKeepItsDisk();
        rig.startCapture();
        Eventually.until("it is mirrored", () -> rig.contents().containsKey("odd"));
        rig.assertMirrored();
    }

    @Test
    void theApplicationCanCreateAndUpdateSuchATable() {
        rig.sql(PROTECT);
        rig.start();

        rig.sql("CREATE TABLE odd (n int); INSERT INTO odd VALUES (1); UPDATE odd SET n = 2", "UPDATE odd SET n = 3");

        rig.awaitProblem(REFUSAL);
        assertThat(rig.contents()).isEmpty();
        rig.sql("DROP TABLE odd");
        Eventually.until("status is clear", () -> rig.problems().isEmpty());
    }

    @Test
    void captureResumesOnAServerThatCannotTellItsReplayPosition() {
        rig.sql("CREATE TABLE t AS SELECT 1 AS n", unsupported("pg_last_wal_replay_lsn", ""));
        rig.start();
        long history = rig.history();
        rig.stopCaptureButKeepItsDisk();
        rig.sql("INSERT INTO t VALUES (2)");

        rig.startCapture();

        rig.assertMirrored();
        assertThat(rig.history()).isEqualTo(history);
    }

    @Test
    void theCheckNamesAFunctionThatCaptureCannotDoWithout() {
        rig.sql(unsupported("pg_walfile_name", "pg_lsn").replace("RETURNS pg_lsn", "RETURNS text"));

        assertThatThrownBy(() -> Readiness.check(rig.config())).hasMessageContaining("no pg_walfile_name");
    }

    @Test
    void theCheckTriesTheCallsOnSlotsWithoutMakingOne() {
        assertThat(Readiness.check(rig.config())).noneMatch(line -> line.contains("Catches up slowly"));
        rig.sql(unsupported("pg_copy_logical_replication_slot", "name, name, boolean"));
        assertThat(Readiness.check(rig.config())).anyMatch(line -> line.contains("Catches up slowly"));
        assertThat(rig.query("SELECT 1 FROM pg_replication_slots WHERE database = current_database()"))
                .isEmpty();

        rig.sql(unsupported("pg_replication_slot_advance", "name, pg_lsn"));

        assertThatThrownBy(() -> Readiness.check(rig.config()))
                .hasMessageContaining("Capture needs pg_replication_slot_advance");
    }

    private static String unsupported(String function, String parameters) {
        return """
                SET allow_system_table_mods = on; ALTER FUNCTION %1$s(%2$s) RENAME TO hidden;
                CREATE FUNCTION pg_catalog.%1$s(%2$s) RETURNS pg_lsn LANGUAGE plpgsql
                AS $$ BEGIN RAISE feature_not_supported USING MESSAGE = 'this server has no %1$s'; END $$""".formatted(function, parameters);
    }
}
