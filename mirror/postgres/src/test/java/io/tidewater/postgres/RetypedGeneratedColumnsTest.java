package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Sets;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.GeneratedColumn;
import io.tidewater.table.schema.GeneratedDoubts;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of type casts the stored values of a generated column, which its expression then may not give. */
@Slow
class RetypedGeneratedColumnsTest extends OnEachVersion {
    private static final String COLUMNS = """
            price numeric(10, 2), tax numeric(10, 2) GENERATED ALWAYS AS (price * 0.0825) STORED,
            twice numeric(10, 2) GENERATED ALWAYS AS (price * 2) STORED, whole int GENERATED ALWAYS AS (price) STORED,
            padded varchar(2) GENERATED ALWAYS AS (id::text || '   ') STORED""";
    private static final String RETYPE = """
            ALTER tax TYPE numeric(12, 4), ALTER twice TYPE numeric(12, 4), ALTER whole TYPE bigint, ALTER padded TYPE text""";

    @BeforeEach
    void onlyWhereTheLogLacksThem() {
        assumeTrue(version < 18);
    }

    @Test
    void aColumnIsDoubtedFromTheCommitOnAndThenJudgedByItsValues() {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, %s); INSERT INTO t VALUES (1, 19.99)".formatted(COLUMNS),
                "CREATE TABLE keyless (id int, %s); INSERT INTO keyless VALUES (1, 19.99)".formatted(COLUMNS));
        rig.start();
        int id = table(rig.settled(), "t").id();
        assertThat(differing("t")).isEmpty();

        rig.sql("ALTER TABLE keyless " + RETYPE, "ALTER TABLE t " + RETYPE);
        long retyped = rig.endOfLog();

        assertThat(differing("t")).containsExactly("tax", "padded");
        assertThat(differing("keyless")).containsExactly("tax", "padded");
        assertThat(named(table(rig.at(retyped), "t"), it -> Sets.union(it.unchecked(), it.differing())))
                .contains("tax", "padded")
                .doesNotContain("whole");
        rig.sql("ALTER TABLE t RENAME price TO cost");
        assertThat(differing("t")).containsExactly("tax", "padded");
        assertThat(table(rig.settled(), "t").id()).as("no new copy").isEqualTo(id);
    }

    @Test
    void theCopyFindsAnEarlierChangeAndSoDoesThatOfAnAttachedPartition() {
        rig.sql(
                "CREATE TABLE t (id int PRIMARY KEY, %s); INSERT INTO t VALUES (1, 19.99)".formatted(COLUMNS),
                "CREATE TABLE parent (LIKE t INCLUDING ALL) PARTITION BY RANGE (id)",
                "ALTER TABLE t " + RETYPE,
                "ALTER TABLE parent " + RETYPE,
                "CREATE TABLE rest PARTITION OF parent FOR VALUES FROM (10) TO (9999)",
                "INSERT INTO parent SELECT g, 1 FROM generate_series(10, 2000) g");
        rig.start();
        assertThat(differing("t")).containsExactly("tax", "padded");
        assertThat(differing("parent")).isEmpty();

        rig.sql("ALTER TABLE parent ATTACH PARTITION t FOR VALUES FROM (0) TO (10)");
        assertThat(differing("parent")).containsExactly("tax", "padded");
    }

    @Test
    void aRowThatMovesToAPageAlreadyReadIsComparedToo() {
        rig.set("source.copy_rate", "800"); // Each piece is a page.
        rig.sql("""
                CREATE TABLE t (id int PRIMARY KEY, price numeric(10, 2), note text,
                  tax numeric(10, 2) GENERATED ALWAYS AS (price * 0.0825) STORED);
                INSERT INTO t SELECT g, CASE g WHEN 390 THEN 19.99 ELSE 400 END, repeat('x', 1900) FROM generate_series(1, 400) g;
                ALTER TABLE t ALTER tax TYPE numeric(12, 4); DELETE FROM t WHERE id <= 4""", "VACUUM (INDEX_CLEANUP ON) t");
        CopyGate gate = rig.holdCopy("t", 30);
        rig.install();
        rig.startCapture();
        Eventually.until(
                "a piece is held",
                () -> !rig.query(
                                "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep'")
                        .isEmpty());

        rig.sql("UPDATE t SET note = repeat('y', 1900) WHERE id = 390");
        assertThat(rig.query("SELECT id FROM t WHERE ctid < '(1,0)'")).containsExactly("390");
        gate.open();

        assertThat(differing("t")).containsExactly("tax");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PREPARE TRANSACTION 'generated'"})
    void theCheckAfterAFunctionIsReplacedWaitsForRowsOfItsOldBody(String pause) throws SQLException {
        rig.set("source.audit_interval", "1h");
        rig.sql("""
                CREATE FUNCTION scaled(int) RETURNS int IMMUTABLE RETURN $1 * 2;
                CREATE TABLE t (id int PRIMARY KEY, n int GENERATED ALWAYS AS (scaled(id)) STORED);
                CREATE TABLE idle (LIKE t INCLUDING ALL); INSERT INTO idle VALUES (1)""");
        rig.start();
        assertThat(differing("t")).isEmpty();
        try (Connection slow = rig.connect()) {
            slow.createStatement().execute("BEGIN; INSERT INTO t VALUES (1); " + pause);
            rig.sql("CREATE OR REPLACE FUNCTION scaled(int) RETURNS int IMMUTABLE RETURN $1 * 3");
            assertThat(differing("idle")).containsExactly("n");
            slow.createStatement().execute(pause.isEmpty() ? "COMMIT" : "COMMIT PREPARED 'generated'");
        }

        assertThat(differing("t")).containsExactly("n");
    }

    @Test
    void verifyAndTheAuditFindAValueThatTheExpressionDoesNotGive() throws IOException {
        rig.set("source.audit_interval", "1h");
        rig.sql("CREATE TABLE t (id int PRIMARY KEY, %s); INSERT INTO t VALUES (1, 19.99)".formatted(COLUMNS));
        rig.start();
        rig.assertDigestsMatch();
        rig.unpublished("""
                UPDATE pg_attribute SET attgenerated = '' WHERE attname = 'tax'; UPDATE t SET tax = 9;
                UPDATE pg_attribute SET attgenerated = 's' WHERE attname = 'tax'""");
        assertThatThrownBy(rig::assertDigestsMatch).hasMessageContainingAll("miscomputed columns", "tax");

        rig.stopCapture();
        rig.set("source.audit_interval", "10ms");
        rig.expectRepairs();
        rig.startCapture();
        Eventually.until("the column is refused", () -> differing("t").equals(List.of("tax")));
        rig.assertDigestsMatch();
    }

    /** Forced row security makes capture read through a view of its own. */
    @Test
    void onlyTheOwnerRunsWhatTheExpressionCalls() {
        rig.sql("""
                CREATE ROLE generator; GRANT CREATE ON SCHEMA public TO generator; SET ROLE generator;
                CREATE FUNCTION as_owner(int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS
                  $$ BEGIN ASSERT current_user = 'generator'; RETURN true; END $$;
                CREATE DOMAIN watched AS int CHECK (public.as_owner(VALUE));
                CREATE TABLE t (id int PRIMARY KEY, n int GENERATED ALWAYS AS (id::watched + cardinality('{1}'::watched[])) STORED);
                INSERT INTO t VALUES (1); ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; RESET ROLE""");
        rig.start();

        assertThat(GeneratedColumn.of(table(rig.settled(), "t").attributes())).allMatch(GeneratedColumn::needsCheck);
        assertThat(differing("t")).isEmpty();
    }

    private List<String> differing(String name) {
        Eventually.until(
                "the check has ended",
                () -> GeneratedDoubts.of(table(rig.settled(), name)).unchecked().isEmpty());
        return named(table(rig.settled(), name), GeneratedDoubts::differing);
    }

    private static List<String> named(TableSchema table, Function<GeneratedDoubts, Set<Integer>> ids) {
        return GeneratedColumn.of(table.attributes()).stream()
                .filter(column -> ids.apply(GeneratedDoubts.of(table)).contains(column.id()))
                .map(GeneratedColumn::name)
                .toList();
    }

    private static TableSchema table(Snapshot mirror, String name) {
        return mirror.tables().stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
