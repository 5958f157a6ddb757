package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The functions that an owner can attach to a table never run as the mirror's role, here a superuser. */
@Slow
class OwnersCodeTest extends OnEachVersion {
    /** Sequences count outside transactions. It also tries each way back to the session's own role. */
    private static final String WITNESS = """
            CREATE FUNCTION witness() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
              BEGIN RESET ROLE; EXCEPTION WHEN insufficient_privilege THEN END;
              BEGIN RESET SESSION AUTHORIZATION; EXCEPTION WHEN insufficient_privilege THEN END;
              IF current_setting('application_name') = 'tidewater' THEN
                PERFORM nextval(CASE WHEN current_user = 'postgres' THEN 'tally.as_mirror' ELSE 'tally.as_owner' END);
                SET search_path = public, pg_catalog;
              END IF;
              RETURN 1;
            END $$;
            CREATE FUNCTION one() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN
              RETURN CASE WHEN current_setting(''application_name'') = ''tidewater'' THEN public.witness() ELSE 1 END; END'""";

    @BeforeEach
    void createOwner() {
        rig.sql("""
                DO $$ BEGIN CREATE ROLE tenant; EXCEPTION WHEN duplicate_object THEN END $$;
                CREATE SCHEMA tally; CREATE SEQUENCE tally.as_mirror; CREATE SEQUENCE tally.as_owner;
                GRANT ALL ON SCHEMA public, tally TO tenant; GRANT ALL ON ALL SEQUENCES IN SCHEMA tally TO tenant""", "SET ROLE tenant", WITNESS);
    }

    @Test
    void neitherACopyNorVerifyRunsThem() {
        rig.sql("""
                CREATE TABLE predicate (id int PRIMARY KEY); CREATE INDEX ON predicate (id) WHERE id > one();
                CREATE TABLE expression (id int); CREATE INDEX ON expression ((id + one()));
                CREATE TABLE statistics (id int PRIMARY KEY); CREATE STATISTICS s ON (id + one()) FROM statistics;
                CREATE TABLE checked (id int PRIMARY KEY CHECK (id >= one()));
                CREATE TABLE parted (id int) PARTITION BY RANGE ((id + one())); CREATE TABLE part PARTITION OF parted DEFAULT;
                CREATE TABLE secured (id int PRIMARY KEY); CREATE INDEX ON secured (id) WHERE id > one();
                CREATE DOMAIN positive AS int CHECK (VALUE >= one()); CREATE TYPE mood AS ENUM ('calm');
                CREATE FUNCTION spell(mood) RETURNS text LANGUAGE sql AS 'SELECT public.one()::text'; CREATE CAST (mood AS text) WITH FUNCTION spell AS IMPLICIT;
                CREATE TABLE typed (id positive PRIMARY KEY, m mood DEFAULT 'calm', ms mood[] DEFAULT '{calm}', ps positive[] DEFAULT '{1}');
                CREATE TABLE unreadable (id int PRIMARY KEY); CREATE INDEX ON unreadable (id) WHERE id > one()""");
        for (String table : List.of(
                "predicate", "expression", "statistics", "checked", "parted", "secured", "typed", "unreadable")) {
            rig.sql("INSERT INTO %s SELECT generate_series(1, 100); ANALYZE %1$s".formatted(table));
        }
        rig.sql("""
                ALTER TABLE secured ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY p ON secured USING (id < one());
                REVOKE SELECT ON unreadable FROM tenant; RESET ROLE""");
        rig.start();
        rig.assertMirrored();
        rig.assertDigestsMatch();

        assertThat(rig.query(
                        "SELECT sequencename FROM pg_sequences WHERE schemaname = 'tally' AND last_value IS NOT NULL"))
                .containsExactly("as_owner");
    }

    @Test
    void oneThatFailsHoldsUpOnlyItsOwnTable() {
        rig.sql("""
                CREATE TABLE broken AS SELECT 1 AS id; CREATE INDEX ON broken (id) WHERE id > one();
                CREATE TABLE sound AS SELECT 1 AS id; DROP FUNCTION witness; RESET ROLE""");
        rig.install();
        rig.startCapture();
        Eventually.until("the other table is served", () -> {
            rig.tick();
            return String.join(" ", rig.problems()).contains("public.broken cannot be copied")
                    && rig.published().tables().stream()
                            .anyMatch(table -> MirrorRig.isReadable(rig.published(), table));
        });
        rig.sql("DROP INDEX broken_id_idx");
        Eventually.until("the table is copied", () -> rig.problems().isEmpty());

        rig.assertMirrored();
    }
}
