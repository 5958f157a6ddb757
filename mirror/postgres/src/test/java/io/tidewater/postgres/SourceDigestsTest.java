package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.copy.SourceDigests;
import io.tidewater.postgres.read.TableChanged;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.testkit.Slow;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** DDL after the snapshot of {@code verify} or the audit must not pass for a difference, nor writes for DDL. */
@Slow
class SourceDigestsTest extends OnEachVersion {
    @Test
    void rowsThatAUserSeesCountThoughTheyAreNotInTheTablesFile() {
        rig.sql("CREATE TABLE t AS SELECT 1 AS v; CREATE TABLE elsewhere AS SELECT 2 AS v");
        rig.start();
        Snapshot mirror = rig.assertMirrored();

        try (SourceDigests source = SourceDigests.take(rig.config(), SourceDatabase.of(rig.config()))) {
            rig.sql("ALTER TABLE elsewhere INHERIT t"); // The snapshot does not show why.

            Map<String, Long> rows = new HashMap<>();
            source.compute(mirror.tables()).forEach((table, digest) -> rows.put(table.name(), digest.rows()));
            assertThat(rows).isEqualTo(Map.of("t", 2L, "elsewhere", 1L));
        }
    }

    @Test
    void equalValuesUnderOtherNamesOrTypesDiffer() {
        rig.sql("CREATE TABLE t AS SELECT 1 AS kept, 2 AS renamed, 3 AS widened");
        rig.start();
        Snapshot before = rig.assertMirrored();
        rig.sql("ALTER TABLE t RENAME renamed TO other; ALTER TABLE t ALTER widened TYPE bigint");

        try (SourceDigests source = SourceDigests.take(rig.config(), SourceDatabase.of(rig.config()))) {
            assertThat(source.misdeclared(MirrorRig.table(before, "t"))).containsExactly("other", "renamed", "widened");
            assertThat(source.misdeclared(MirrorRig.table(rig.settled(), "t"))).isEmpty();
        }
    }

    @Test
    void aTableThatNeedsAKeyForItsVirtualColumnIsNotPassedOver() {
        assumeTrue(version >= 18);
        rig.sql("CREATE TABLE t AS SELECT 1 AS v");
        rig.start();
        rig.sql("ALTER TABLE t ADD twice int GENERATED ALWAYS AS (v * 2)");
        rig.caughtUp();

        try (SourceDigests source = SourceDigests.take(rig.config(), SourceDatabase.of(rig.config()))) {
            assertThat(source.leftOut()).singleElement().asString().contains("public.t is in need of a primary key");
        }
        rig.awaitProblem("public.t is in need of a primary key");

        rig.sql("ALTER TABLE t ADD PRIMARY KEY (v)");
        assertThat(rig.contents()).containsOnlyKeys("t");
    }

    @Test
    void ddlSinceTheSnapshotIsToldFromWrites() {
        Map<String, String> changes = Map.of(
                "dropped", "DROP TABLE dropped",
                "emptied", "TRUNCATE emptied",
                "thinned", "DROP TABLE thinned_1",
                "relabelled", "ALTER TYPE state RENAME VALUE 'new' TO 'open'",
                "widened", "ALTER TYPE pair ADD ATTRIBUTE c int",
                "swapped", "ALTER TABLE swapped RENAME v TO old; ALTER TABLE swapped ADD v int");
        rig.sql("""
                CREATE TYPE state AS ENUM ('new'); CREATE TYPE pair AS (a int, b int); CREATE TYPE size AS ENUM ('s');
                CREATE TABLE dropped AS SELECT 1 AS v; CREATE TABLE emptied AS TABLE dropped; CREATE TABLE swapped AS TABLE dropped;
                CREATE TABLE relabelled AS SELECT 'new'::state AS v; CREATE TABLE widened AS SELECT (1, 2)::pair AS v;
                CREATE TABLE thinned (v int) PARTITION BY LIST (v); CREATE TABLE thinned_1 PARTITION OF thinned DEFAULT;
                INSERT INTO thinned VALUES (1);
                CREATE TABLE written (id int PRIMARY KEY, v size, note text) PARTITION BY LIST (id);
                CREATE TABLE written_1 PARTITION OF written DEFAULT""");
        rig.start();
        Snapshot before = rig.assertMirrored();

        try (SourceDigests source = SourceDigests.take(rig.config(), SourceDatabase.of(rig.config()))) {
            changes.values().forEach(rig::sql);
            rig.sql("INSERT INTO written SELECT generate_series(1, 1000), 's'", "VACUUM ANALYZE written");

            changes.keySet()
                    .forEach(name -> assertThatThrownBy(
                                    () -> source.requireUnchanged(MirrorRig.table(before, name)), name)
                            .isInstanceOf(TableChanged.class));
            assertThatCode(() -> source.requireUnchanged(MirrorRig.table(before, "written")))
                    .doesNotThrowAnyException();
        }
    }
}
