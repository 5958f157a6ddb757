package io.tidewater.cluster.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.tidewater.cluster.TestCluster;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.corpus.Verdicts;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Queries about collated text get PostgreSQL's answers from a running cluster, with changes pending. Each database also
 * has columns of every provider. {@code -Dcollation.all} adds more databases; see also {@code collation.seed} and
 * {@code collation.each}.
 */
class CollationIT {
    private static final String LIBC = "LOCALE 'en_US.UTF-8'";
    private static final String ICU = "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'";

    static Stream<Arguments> databases() {
        return Stream.of(
                        Arguments.of(15, LIBC),
                        Arguments.of(18, ICU),
                        Arguments.of(15, ICU),
                        Arguments.of(18, LIBC),
                        Arguments.of(15, "LOCALE 'C'"),
                        Arguments.of(15, "LOCALE 'C.UTF-8'"),
                        Arguments.of(18, "LOCALE_PROVIDER builtin BUILTIN_LOCALE 'C.UTF-8'"))
                .limit(Boolean.getBoolean("collation.all") ? Long.MAX_VALUE : 2);
    }

    @ParameterizedTest
    @MethodSource("databases")
    void everyQueryGetsTheSourcesAnswer(int version, String locale, @TempDir Path folder) throws Exception {
        var generator = new CollatedQueries(Long.getLong("collation.seed", 0) + version, version);
        try (var postgres = TestPostgres.start(version, "jit = off")) {
            String database = postgres.createDatabase("TEMPLATE template0", locale);
            try (Connection source = postgres.connect(database)) {
                generator.create(source);
                try (var cluster = TestCluster.ofPostgres(folder, postgres.url(database));
                        Connection live = cluster.mirror("live")) {
                    cluster.awaitPostgres();
                    cluster.run("pause apply").succeeded();
                    generator.change(source);
                    TestCluster.update(
                            live,
                            "SET tidewater.min_position = "
                                    + TestCluster.rows(source, "SELECT pg_current_wal_lsn() - '0/0'")
                                            .getFirst());

                    List<Probe> queries = generator.queries(Integer.getInteger("collation.each", 4));
                    Map<Probe, Answer> expected = Maps.toMap(queries, query -> Answer.of(source, query));
                    for (QueryExecutor executor : QueryExecutor.values()) {
                        executor.chosenIn(live);
                        Verdicts verdicts = Verdicts.of(queries, expected::get, query -> Answer.of(live, query), 0);

                        verdicts.save(Path.of(
                                "target",
                                "differential",
                                "collation-%d-%s-%s.txt".formatted(version, locale.replaceAll("\\W", ""), executor)));
                        assertThat(verdicts.wrong()).as("%s", verdicts).isEmpty();
                        assertThat(verdicts.refused()).as("%s", verdicts).isEmpty();
                        assertThat(verdicts.otherErrors()).as("%s", verdicts).isEmpty();
                        assertThat(verdicts.same())
                                .isGreaterThan(10 * verdicts.failedAlike().size());
                    }
                }
            }
        }
    }
}
