package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Primary keys that do not tell the mirror which row a change is of. */
@Slow
class UnreliableKeysTest extends OnEachVersion {
    private static final String PARTED =
            "CREATE TABLE t (id int, at int, v text, PRIMARY KEY (id, at)) PARTITION BY LIST (at)";

    @Test
    void twoKeysThatAreOneTextInUtf8StayTwoRows(@TempDir Path folder) throws Exception {
        try (var japanese = new MirrorRig(postgres, folder, "ENCODING EUC_JP TEMPLATE template0")) {
            japanese.sql("CREATE TABLE t (code text PRIMARY KEY, stock int)");
            japanese.start();

            japanese.sql(
                    "INSERT INTO t VALUES (E'\\xad\\xe2', 10), (E'\\x8f\\xa2\\xf1', 20)",
                    "DELETE FROM t WHERE stock = 20");

            assertThat(japanese.contents().get("t")).containsExactly("№|10");
        }
    }

    @Test
    void aDeferrableKeyInOnePartitionCountsAsNoKey() {
        rig.sql(
                PARTED,
                "CREATE TABLE plain PARTITION OF t FOR VALUES IN (2); INSERT INTO t VALUES (5, 2, 'c')",
                "CREATE TABLE old (LIKE t, PRIMARY KEY (id, at) DEFERRABLE)",
                "INSERT INTO old VALUES (1, 1, 'a'), (2, 1, 'b')");
        rig.start();

        rig.sql("ALTER TABLE t ATTACH PARTITION old DEFAULT; UPDATE t SET id = 3 - id WHERE at = 1");
        TableSchema keyless = MirrorRig.table(rig.assertMirrored(), "t");
        assertThat(keyless.hasRowId()).isTrue();

        rig.sql("UPDATE t SET id = 3 - id", "DELETE FROM t WHERE at = 2");
        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id()).isEqualTo(keyless.id());

        rig.sql("ALTER TABLE t DETACH PARTITION old", "INSERT INTO t VALUES (6, 2, 'd')", "UPDATE t SET id = 7");
        assertThat(MirrorRig.table(rig.assertMirrored(), "t").hasRowId()).isFalse();
    }

    @Test
    void aPartitionThatKeepsItsOwnKeyLogsThatOfItsTable() {
        assumeThat(version).isEqualTo(15);
        rig.sql(
                PARTED,
                "CREATE TABLE old (LIKE t, PRIMARY KEY (id), UNIQUE (id, at))",
                "ALTER TABLE t ATTACH PARTITION old DEFAULT");
        rig.start();
        int id = MirrorRig.table(rig.settled(), "t").id();

        rig.sql("INSERT INTO t VALUES (1, 1, 'a'), (2, 1, 'b')", "UPDATE t SET at = 2", "DELETE FROM t WHERE id = 1");

        assertThat(MirrorRig.table(rig.assertMirrored(), "t").id()).isEqualTo(id);
    }
}
