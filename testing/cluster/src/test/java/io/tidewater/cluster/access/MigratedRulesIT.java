package io.tidewater.cluster.access;

import static io.tidewater.cluster.TestCluster.rows;
import static io.tidewater.cluster.TestCluster.update;
import static io.tidewater.cluster.access.Outcomes.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.AutoSave;

/**
 * After drawn migrations a reader gets, at every position, the rows that the source gives it now. Only what a migration has
 * touched may be refused, and only at earlier positions. {@code -Dtidewater.seed} and {@code -Dtidewater.schemas} draw others.
 */
class MigratedRulesIT {
    private static final List<String> REFUSALS = List.of("55000", "42501", "57014");

    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;
    private static Connection admin;
    private static MirrorUser ann;

    @BeforeAll
    static void up() throws SQLException {
        postgres = TestPostgres.start(18);
        admin = postgres.connect("postgres");
        update(
                admin,
                "CREATE ROLE ann LOGIN; CREATE ROLE keeper; CREATE TABLE flood (id int); CREATE TABLE sign (id int)");
        cluster = TestCluster.ofPostgres(dir, postgres.url("postgres"), "source.max_pending_rows=50000");
        cluster.awaitPostgres();
        ann = new MirrorUser(cluster, "ann", "--as-source");
    }

    @AfterAll
    static void down() throws IOException, SQLException {
        try (TestPostgres _ = postgres;
                Connection _ = admin) {
            cluster.close();
        }
    }

    @Test
    void noEarlierPositionShowsWhatTheSourceWithholds() throws SQLException {
        var draw = new Draw("past");
        try (Connection live = ann.connect("live");
                Connection applied = ann.connect("applied");
                Connection block = ann.connect("live");
                Connection past = ann.connect("live")) {
            draw.requireAnswers("live", live, (_, _) -> false);
            cluster.run("pause apply").succeeded();
            update(block, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            update(
                    past,
                    "SET tidewater.as_of = "
                            + rows(block, "SELECT tidewater_position()").getFirst());
            block.unwrap(PGConnection.class).setAutosave(AutoSave.ALWAYS);

            draw.migrate();

            awaitSource(live);
            draw.requireAnswers("live, at once", live, (_, _) -> true);
            draw.awaitTables(live);
            draw.requireAnswers("live", live, (_, _) -> false);
            draw.requireAnswers("applied", applied, draw::isTouched);
            draw.requireAnswers("an open block", block, draw::isTouched);
            // A policy that reads a table is never applied to the past.
            draw.requireAnswers(
                    "the past",
                    past,
                    (schema, source) -> draw.isTouched(schema, source) || source.matches("by_(set|row|view|role)"));
        } finally {
            cluster.run("resume apply").succeeded();
        }
        assertThat(draw.faults).isEmpty();
    }

    @Test
    void aPolicyIsNotAppliedToATenantColumnThatWasStillUnfilled() throws SQLException {
        update(admin, "CREATE TABLE public.unfilled AS SELECT generate_series(1, 3) AS id");
        cluster.awaitPostgres();
        update(admin, "ALTER TABLE public.unfilled ADD who text DEFAULT 'ann'");
        cluster.awaitPostgres();
        String query = "SELECT id FROM unfilled ORDER BY 1";
        try (Connection live = ann.connect("live");
                Connection applied = ann.connect("applied")) {
            String between = rows(live, "SELECT tidewater_position()").getFirst();
            cluster.run("pause apply").succeeded();
            try {
                update(admin, "UPDATE public.unfilled SET who = 'bob' WHERE id > 1");
                update(admin, """
                        ALTER TABLE public.unfilled ENABLE ROW LEVEL SECURITY;
                        CREATE POLICY own ON public.unfilled USING (who = current_user);
                        GRANT SELECT ON public.unfilled TO ann""");
                awaitSource(live);
                assertThat(outcome(live, query)).isEqualTo("[1]");
                String after = rows(live, "SELECT tidewater_position()").getFirst();

                update(live, "SET tidewater.as_of = " + between);
                assertThat(outcome(live, query)).isEqualTo("55000");
                update(live, "SET tidewater.as_of = " + after);
                assertThat(outcome(live, query)).isEqualTo("[1]");
                update(applied, "SET statement_timeout = '2s'");
                assertThat(outcome(applied, query)).isIn("55000", "57014");
            } finally {
                cluster.run("resume apply").succeeded();
            }
            update(applied, "RESET statement_timeout");
            assertThat(outcome(applied, query)).isEqualTo("[1]");
        }
    }

    @Test
    void norToOneOfAnotherTableThatItReads() throws SQLException {
        update(admin, """
                CREATE TABLE public.joined AS SELECT generate_series(1, 3) AS id;
                CREATE TABLE public.joined_parent AS TABLE public.joined;
                CREATE TABLE public.helped AS TABLE public.joined;
                CREATE TABLE public.helped_parent AS TABLE public.joined""");
        cluster.awaitPostgres();
        update(admin, """
                ALTER TABLE public.joined_parent ADD who text DEFAULT 'ann';
                ALTER TABLE public.helped_parent ADD who text DEFAULT 'ann'""");
        cluster.awaitPostgres();
        List<String> queries = List.of("TABLE joined", "TABLE helped");
        try (Connection live = ann.connect("live");
                Connection applied = ann.connect("applied")) {
            cluster.run("pause apply").succeeded();
            try {
                update(admin, """
                        UPDATE public.joined_parent SET who = 'bob' WHERE id > 1;
                        UPDATE public.helped_parent SET who = 'bob' WHERE id > 1""");
                update(admin, """
                        CREATE FUNCTION public.anns() RETURNS SETOF int STABLE SECURITY DEFINER LANGUAGE sql
                          AS $$SELECT id FROM public.helped_parent WHERE who = 'ann'$$;
                        ALTER TABLE public.joined ENABLE ROW LEVEL SECURITY;
                        ALTER TABLE public.helped ENABLE ROW LEVEL SECURITY;
                        CREATE POLICY own ON public.joined USING (id IN (SELECT p.id FROM public.joined_parent p WHERE who = current_user));
                        CREATE POLICY own ON public.helped USING (id IN (SELECT public.anns()));
                        GRANT SELECT ON public.joined, public.joined_parent, public.helped TO ann""");
                awaitSource(live);
                update(applied, "SET statement_timeout = '2s'");
                for (String query : queries) {
                    assertThat(outcome(live, query)).as(query).isEqualTo("[1]");
                    assertThat(outcome(applied, query)).as(query).isIn("55000", "57014");
                }
            } finally {
                cluster.run("resume apply").succeeded();
            }
            update(applied, "RESET statement_timeout");
            for (String query : queries) {
                assertThat(outcome(applied, query)).as(query).isEqualTo("[1]");
            }
        }
    }

    @Test
    @KnownBug(value = "Only the first policy that tests an added column counts", failsWith = "before the backfill")
    void norToOneThatAnotherRolesPolicyTestedFirst() throws SQLException {
        update(admin, "CREATE TABLE public.twice AS SELECT generate_series(1, 3) AS id");
        cluster.awaitPostgres();
        update(admin, """
                ALTER TABLE public.twice ADD who text DEFAULT 'ann', ENABLE ROW LEVEL SECURITY;
                CREATE POLICY kept ON public.twice TO keeper USING (who IS NOT NULL)""");
        try (Connection live = ann.connect("live")) {
            awaitSource(live);
            awaitSource(live);
            String between = rows(live, "SELECT tidewater_position()").getFirst();
            update(admin, """
                    UPDATE public.twice SET who = 'bob' WHERE id > 1;
                    CREATE POLICY own ON public.twice TO ann USING (who = current_user);
                    GRANT SELECT ON public.twice TO ann""");
            awaitSource(live);
            update(live, "SET tidewater.as_of = " + between);
            assertThat(outcome(live, "SELECT id FROM twice"))
                    .as("before the backfill")
                    .isEqualTo("55000");
        }
    }

    @Test
    void norDoesLiveWhileTheRightsAreAheadOfIt() throws SQLException {
        var draw = new Draw("backlog");
        try (Connection live = ann.connect("live")) {
            cluster.run("pause apply").succeeded();
            try {
                update(admin, "INSERT INTO public.flood SELECT generate_series(1, 60000)");
                cluster.awaitStatus(status -> status.toString().contains("source.max_pending_rows"));

                draw.migrate();

                update(admin, "GRANT SELECT ON public.sign TO ann");
                Eventually.until(
                        "the rights have arrived",
                        () -> outcome(live, "TABLE sign").equals("[]"));
                draw.requireAnswers("a backlog", live, draw::isTouched);
            } finally {
                cluster.run("resume apply").succeeded();
            }
            cluster.awaitPostgres();
            draw.requireAnswers("live", live, (_, _) -> false);
        }
        assertThat(draw.faults).isEmpty();
    }

    @Test
    void norAFieldThatWasDroppedBeforeItsColumnGotAnotherType() throws SQLException {
        update(admin, """
                CREATE TYPE public.pass AS (holder int, pin int);
                CREATE TABLE public.passes AS SELECT 1 AS id, (1, 9)::public.pass AS pass""");
        cluster.awaitPostgres();
        try (Connection live = ann.connect("live")) {
            cluster.run("pause apply").succeeded();
            try {
                update(admin, "INSERT INTO public.flood SELECT generate_series(1, 60000)");
                cluster.awaitStatus(status -> status.toString().contains("source.max_pending_rows"));
                update(admin, """
                        ALTER TYPE public.pass DROP ATTRIBUTE pin; ALTER TABLE public.passes ALTER pass TYPE jsonb USING to_jsonb(pass);
                        GRANT SELECT ON public.passes TO ann""");
                Eventually.until(
                        "the rights have arrived",
                        () -> outcome(live, "SELECT id FROM passes").equals("[1]"));
                update(live, "SET statement_timeout = 300");

                assertThat(outcome(live, "SELECT pass FROM passes")).isIn(REFUSALS);
            } finally {
                cluster.run("resume apply").succeeded();
            }
            cluster.awaitPostgres();
            update(live, "RESET statement_timeout");
            Eventually.until("the column is refilled", () -> {
                String answer = outcome(live, "SELECT pass FROM passes");
                assertThat(answer).isIn("[{\"holder\": 1}]", "55000");
                return !answer.equals("55000");
            });
        }
    }

    private static void awaitSource(Connection live) throws SQLException {
        update(
                live,
                "SET tidewater.min_position = "
                        + rows(admin, TestCluster.WRITTEN_SO_FAR).getFirst());
        rows(live, "SELECT tidewater_position()");
    }

    /** Some schemas, among which each migration is dealt once, and a third as many more by chance. */
    private static final class Draw {
        private final Random random = new Random(Long.getLong("tidewater.seed", 1));
        private final ListMultimap<String, RuleMigration> migrations = LinkedListMultimap.create();
        private final List<String> faults = new ArrayList<>();

        Draw(String prefix) throws SQLException {
            List<RuleMigration> all = new ArrayList<>(List.of(RuleMigration.values()));
            Collections.shuffle(all, random);
            int schemas = Integer.getInteger("tidewater.schemas", 5);
            for (int i = 0; i < Math.max(all.size() * 4 / 3, 4 * schemas); i++) {
                migrations.put(prefix + i % schemas, all.get(i < all.size() ? i : random.nextInt(all.size())));
            }
            for (String schema : migrations.keySet()) {
                update(admin, RuleMigration.createSchema(schema));
            }
            cluster.awaitPostgres();
        }

        void migrate() throws SQLException {
            for (Map.Entry<String, RuleMigration> step : migrations.entries()) {
                update(admin, step.getValue().in(step.getKey(), random));
            }
        }

        /** A new expression or a renamed label closes tables for a moment, to every reader. */
        void awaitTables(Connection live) {
            for (String schema : migrations.keySet()) {
                RuleMigration.SOURCES.forEach(source -> Eventually.until(
                        source + " is open",
                        () -> !outcome(live, query(schema, source)).equals("55000")));
            }
        }

        private static String query(String schema, String source) {
            return "SELECT id FROM %s.%s ORDER BY 1".formatted(schema, source);
        }

        boolean isTouched(String schema, String source) {
            return migrations.get(schema).stream().anyMatch(migration -> migration.touches(source));
        }

        void requireAnswers(String where, Connection mirror, BiPredicate<String, String> mayBeRefused)
                throws SQLException {
            try (Connection source = postgres.connect("postgres")) {
                update(source, "SET SESSION AUTHORIZATION ann");
                for (String schema : migrations.keySet()) {
                    for (String name : RuleMigration.SOURCES) {
                        String sql = query(schema, name);
                        boolean mayWait = mayBeRefused.test(schema, name);
                        update(mirror, "SET statement_timeout = " + (mayWait ? 300 : 0));
                        String expected = outcome(source, sql);
                        String answer = outcome(mirror, sql);
                        if (!answer.equals(expected) && !(mayWait && REFUSALS.contains(answer))) {
                            faults.add("%n%s.%s gives %s for %s in %s, after %s"
                                    .formatted(schema, name, answer, expected, where, migrations.get(schema)));
                        }
                    }
                }
            }
        }
    }
}
