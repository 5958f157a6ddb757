package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.NamingColumn;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.testkit.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A regclass or the like prints as a name that changes without a trace in the log, so none is stored. */
@Slow
class NamingColumnsTest extends OnEachVersion {
    @Test
    void noTypeThatHoldsANameIsStored() {
        rig.sql("""
                CREATE TYPE pair AS (n int, r regclass); CREATE DOMAIN pairs AS pair[]; CREATE TYPE plain AS (n int, region text);
                CREATE TYPE span AS RANGE (subtype = regtype); CREATE DOMAIN region AS text;
                CREATE TABLE t (id int PRIMARY KEY, a regclass, b regrole[], c aclitem[], d pairs, e span_multirange, f plain, g region, h oid);
                INSERT INTO t VALUES (1, 't', '{postgres}', '{postgres=r/postgres}', '{"(1,t)"}', '{}', '(1,x)', 'y', 5)""");
        rig.start();
        rig.sql("ALTER TABLE t ADD i regconfig DEFAULT 'english'", "UPDATE t SET h = 6");

        rig.assertDigestsMatch();
        TableSchema table = MirrorRig.table(rig.settled(), "t");

        assertThat(table.sourceColumns()).extracting(Column::name).containsExactly("id", "f", "g", "h");
        assertThat(NamingColumn.of(table)).extracting(NamingColumn::name).containsExactly("a", "b", "c", "d", "e", "i");
    }

    @Test
    void rowsThatAreFoundByANameStayRightWhenNamesAreSwappedAndAreNotCopiedAgain() {
        rig.sql("""
                CREATE SEQUENCE a; CREATE SEQUENCE b; CREATE TABLE keyed (r regclass PRIMARY KEY, n int); CREATE TABLE bag (r regclass, n int);
                INSERT INTO keyed VALUES ('a', 1), ('b', 2); INSERT INTO bag TABLE keyed""");
        rig.start();
        List<Integer> ids = rig.settled().tables().stream().map(TableSchema::id).toList();
        rig.unannounced("ALTER SEQUENCE a RENAME TO c; ALTER SEQUENCE b RENAME TO a");
        rig.sql(
                "UPDATE keyed SET n = 3 WHERE n = 2; DELETE FROM bag WHERE n = 2; DROP SEQUENCE c; DELETE FROM keyed WHERE n = 1");

        assertThat(rig.settled().tables()).extracting(TableSchema::id).isEqualTo(ids);
        assertThat(rig.contents()).containsEntry("keyed", List.of("3")).containsEntry("bag", List.of("1"));
    }

    @Test
    void aColumnComesAndGoesWithItsType() {
        rig.sql("""
                CREATE TYPE pair AS (n int); CREATE TABLE t (id int PRIMARY KEY, r text, p pair);
                INSERT INTO t VALUES (1, 'pg_class', '(1)')""");
        rig.start();
        rig.settled();
        rig.sql("ALTER TABLE t ALTER r TYPE regclass USING 'pg_type'", "ALTER TYPE pair ADD ATTRIBUTE r regtype");
        rig.sql("UPDATE t SET p = '(2,int)'");
        assertThat(rig.contents()).containsEntry("t", List.of("1"));

        rig.sql("ALTER TABLE t ALTER r TYPE text", "ALTER TYPE pair DROP ATTRIBUTE r");
        assertThat(rig.contents()).containsEntry("t", List.of("1|pg_type|(2)"));
    }
}
