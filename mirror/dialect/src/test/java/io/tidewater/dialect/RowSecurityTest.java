package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.rewrite.Decision;
import io.tidewater.dialect.rewrite.Rewrites;
import io.tidewater.dialect.rewrite.TenantList;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.table.filter.Filter;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.tenants.Tenant;
import io.tidewater.testkit.tenants.TenantQueries;
import io.tidewater.testkit.tenants.TenantSchema;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Policies in the plan, against PostgreSQL. */
@Slow
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RowSecurityTest {
    private static final Tenant ALICE = new Tenant(
            "alice", Map.of("app.org", "1", "app.orgs", "1,2", "app.uid", "00000000-0000-0000-0000-000000000001"));
    private static final String BY_ORG = "org = current_setting('app.org')::int";
    private static final String BY_ORDER = "EXISTS (SELECT FROM orders o WHERE o.id = lines.parent)";
    private static final String BY_LINE = "parent IN (SELECT id FROM lines)";

    private static TestPostgres server;
    private static Connection postgres;
    private static Connection catalog;
    private static DuckDbMirror mirror;

    @BeforeAll
    void start() throws SQLException {
        server = TestPostgres.start(15, "jit = off", "autovacuum = off");
        Corpus.createDatabase(server, "tenants");
        postgres = server.connect("tenants");
        Corpus.execute(postgres, TenantSchema.ROLES + ";" + TenantSchema.TABLES + """
                ; CREATE TABLE many AS SELECT i AS id, 1 + i % 40 AS parent FROM generate_series(1, 9000) i;
                ALTER TABLE many ADD PRIMARY KEY (id);
                CREATE TABLE baits AS SELECT id, CASE org WHEN 1 THEN '7' ELSE 'hidden' END AS txt, CASE org WHEN 1 THEN 70 ELSE -1 END AS n FROM orders;
                ALTER TABLE baits ADD PRIMARY KEY (id), ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON baits USING (id IN (SELECT id FROM orders));
                CREATE TABLE uses AS SELECT m.id, m.parent FROM many m JOIN baits b ON b.id = m.parent WHERE n > 0; ALTER TABLE uses ADD PRIMARY KEY (id);
                CREATE TABLE used AS TABLE baits; ALTER TABLE used ADD PRIMARY KEY (id), ENABLE ROW LEVEL SECURITY;
                CREATE POLICY p ON used USING (id IN (SELECT parent FROM uses));
                GRANT SELECT ON many, baits, uses, used TO PUBLIC; ANALYZE""");
        mirror = mirrorOf(postgres);
        catalog = server.connect("tenants");
        Corpus.execute(catalog, "SET search_path = ''");
    }

    DuckDbMirror mirrorOf(Connection source) throws SQLException {
        return new DuckDbMirror(source);
    }

    @AfterAll
    static void close() throws Exception {
        server.close();
        mirror.close();
    }

    /** {@code -Dseeds=1000} runs more. */
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 12));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void drawnPoliciesRolesAndQueriesGetPostgresAnswers(long seed) throws SQLException {
        var random = new Random(seed * 7919);
        String rules = TenantSchema.rules(random, false);
        Corpus.execute(postgres, rules);
        for (int visit = 0; visit < 4; visit++) {
            Tenant tenant = Tenant.drawn(random);
            var secured = new SecuredCatalog(catalog, mirror, tenant);
            var queries = new TenantQueries(random, postgres, tenant, false);
            for (int i = 0; i < 12; i++) {
                String sql = queries.next();
                assertThat(TenantQueries.essence(secured.answer(sql)))
                        .as("%s%nas %s under%n%s", sql, tenant, rules)
                        .isEqualTo(TenantQueries.essence(TenantQueries.ask(postgres, tenant, sql)));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                BY_ORG,
                "org::text = current_setting('app.org')",
                "uid::text = (SELECT current_setting('app.uid'))",
                "(SELECT current_setting('app.uid', true)::uuid) = uid",
                "org = ANY (string_to_array(current_setting('app.orgs'), ',')::int[])",
                "org::text = ANY (string_to_array(current_setting('app.orgs'), ','))",
                "owner = current_user OR org = current_setting('app.org')::int"
            })
    void aPolicyOnASettingIsTestedByTheScanAlone(String policy) throws SQLException {

        String query = "SELECT count(*) FROM orders WHERE 100 / (n + 1) > 9";
        String secured = under(Map.of("orders", policy)).translate(query).sql();

        assertThat(secured).isEqualTo(under(Map.of()).translate(query).sql());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(l.n * o.n) FROM orders o JOIN lines l ON l.parent = o.id",
                "SELECT o.id, l.n FROM orders o LEFT JOIN lines l ON l.parent = o.id ORDER BY 1 LIMIT 3",
                "SELECT count(*) FROM notes x JOIN lines l ON x.parent = l.id JOIN orders o ON l.parent = o.id",
                "SELECT id FROM orders o WHERE EXISTS (SELECT FROM lines l WHERE l.parent = o.id AND l.n > 3)",
                "SELECT id FROM orders WHERE id IN (SELECT parent FROM lines)",
                "SELECT id FROM lines WHERE parent IN (SELECT id FROM orders WHERE n > 3)",
                "SELECT id FROM lines WHERE parent = (SELECT id FROM orders ORDER BY n, id LIMIT 1)",
                "SELECT (SELECT sum(n * 2) FROM lines l WHERE l.parent = o.id) FROM orders o",
                "WITH o AS (SELECT * FROM orders ORDER BY id LIMIT 5) SELECT l.n FROM o JOIN lines l ON l.parent = o.id"
            })
    void aChildsPolicyVanishesWhereTheQueryJoinsItsParent(String query) throws SQLException {
        String unsecured = under(Map.of()).translate(query).sql();
        SecuredCatalog alice = under(Map.of("orders", BY_ORG, "lines", BY_ORDER, "notes", BY_LINE));

        assertThat(alice.translate(query).sql()).isEqualTo(unsecured);
        assertSame(alice, query);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s OR EXISTS (SELECT FROM plain WHERE owner = current_user AND n > 99)",
                "(SELECT code FROM plain WHERE id = 1) = 'admin' OR %s OR current_user IN (SELECT code FROM plain)",
                "current_user = 'boss' OR %s",
                "(n > 0 AND current_user IN (SELECT code FROM plain)) OR %s",
                "CASE WHEN current_user = 'boss' THEN true ELSE %s END",
                "org = CASE WHEN current_user = 'boss' THEN 1 ELSE (SELECT min(org) FROM members) END"
            })
    void onceItsDecisionsAreMadeAPolicyNarrowsTheScan(String policy) throws SQLException {
        Translation whole = under(Map.of("orders", policy.formatted("org IN (SELECT org FROM members)")))
                .translate("SELECT sum(n) FROM orders");

        Plan.Select plan = whole.analyzed();
        while (Decision.firstIn(plan).isPresent()) {
            plan = Decision.firstIn(plan).orElseThrow().given(false);
        }

        assertThat(scanOf("orders", whole).semiJoins()).isEmpty();
        assertThat(scanOf("orders", Translator.derived(whole, Rewrites.apply(plan), _ -> true))
                        .semiJoins())
                .isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n IN (SELECT n FROM plain)",
                "EXISTS (SELECT FROM plain WHERE id = orders.n)",
                "random() < (SELECT 0.5 FROM plain LIMIT 1)",
                "NOT (n > 0 AND (SELECT true FROM plain LIMIT 1))"
            })
    void whatCanDifferBetweenRowsOrWhereUnknownIsNotFalseIsNoDecision(String other) throws SQLException {
        Translation whole = under(Map.of("orders", BY_ORG + " OR " + other)).translate("TABLE orders");

        assertThat(Decision.firstIn(whole.analyzed())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "org IN (SELECT org FROM members)",
                "EXISTS (SELECT FROM members m WHERE m.org = orders.org)",
                "org = (SELECT min(org) FROM members)",
                "org = ANY (ARRAY(SELECT org FROM members))"
            })
    void onceItsTenantsAreListedAPolicyIsTestedByTheScanAlone(String member) throws SQLException {
        String query = "SELECT count(*) FROM orders WHERE 100 / (n + 1) > 9";
        Translation whole = under(Map.of("orders", "org IS NULL OR " + member)).translate(query);

        Plan.Select listed = TenantList.firstIn(whole.analyzed()).orElseThrow().given(1);

        assertThat(Translator.derived(whole, Rewrites.apply(listed), _ -> true).sql())
                .isEqualTo(under(Map.of()).translate(query).sql());
    }

    @Test
    void aChildsPolicyVanishesThoughItsParentsCouldFail() throws SQLException {
        SecuredCatalog alice = under(Map.of("orders", "lower(owner) = current_user", "lines", BY_ORDER));
        String query = "SELECT sum(l.n) FROM orders o JOIN lines l ON l.parent = o.id";

        assertThat(alice.translate(query).scans()).hasSize(2);
        assertSame(alice, query);
    }

    @Test
    void aConditionThatCanFailWaitsForTheJoinThatStandsForThePolicy() throws SQLException {
        SecuredCatalog alice = under(Map.of("orders", BY_ORG, "lines", BY_ORDER));
        String query = "SELECT l.id FROM orders o JOIN lines l ON l.parent = o.id WHERE 1 / (l.id - 2) >= 0";

        assertThat(alice.translate(query).scans()).hasSize(2);
        assertThat(barriers(alice.translate(query))).isEqualTo(1);
        assertSame(alice, query);
    }

    @Test
    void aChildAloneIsNarrowedByItsParentsKeysAndByItsOwnSafeConditions() throws SQLException {
        SecuredCatalog alice = under(Map.of("orders", BY_ORG, "lines", BY_ORDER));
        Translation translation = alice.translate("SELECT id FROM lines WHERE n = 4 AND code::int > 0");
        ScanPlan lines = scanOf("lines", translation);

        assertThat(barriers(translation)).isEqualTo(1);
        assertThat(lines.semiJoins())
                .extracting(join ->
                        translation.scans().get(join.otherScan()).table().name())
                .containsExactly("orders");
        assertThat(translation.bind(alice).scans())
                .extracting(scan -> scan.filter().toString())
                .allMatch(filter -> filter.startsWith("In["));
    }

    /** Otherwise the error would tell that some hidden order has this id and this n. */
    @Test
    void hiddenRowsDoNotDecideWhichRowsOfAnotherTableAreRead() throws SQLException {
        SecuredCatalog alice = under(Map.of("orders", "lower(owner) = current_user"));
        String query =
                "SELECT s FROM orders o JOIN (SELECT id, sum(1 / (id - 1)) s FROM plain GROUP BY 1) p USING (id) WHERE o.n = 11";

        assertThat(scanOf("plain", alice.translate(query)).semiJoins()).isEmpty();
    }

    /** DuckDB can compute a function for every row of a join's smaller side, also for those that find no partner. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(b.txt::int) FROM many m JOIN baits b ON b.id = m.parent",
                "SELECT sum(b.txt::int) FROM many m JOIN baits b ON b.id = m.parent JOIN orders o ON o.id = b.id",
                "SELECT sum(b.txt::int) FROM many m JOIN orders o ON o.id = m.parent JOIN baits b ON b.id = o.id",
                "SELECT max(to_date(b.txt, 'MM')) FROM many m JOIN orders o ON o.id = m.parent JOIN baits b ON b.id = o.id",
                "SELECT max(chr(b.n)), max(sqrt(b.n)) FROM many m JOIN orders o ON o.id = m.parent JOIN baits b ON b.id = o.id"
            })
    void aFunctionAboveAJoinSeesNoHiddenRow(String query) throws SQLException {
        assertSame(under(Map.of("orders", BY_ORG, "lines", BY_ORDER)), query);
    }

    /** The same where the child is the smaller side of the join that stands for its policy. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(b.txt::int)",
                "max(to_date(b.txt, 'MM'))",
                "max(chr(b.n))",
                "max(sqrt(b.n))",
                "max(b.txt::numeric)",
                "max(ln(b.n))"
            })
    void aFunctionAboveTheJoinToAParentSeesNoHiddenChild(String total) throws SQLException {
        assertSame(under(Map.of()), "SELECT %s FROM uses u JOIN used b ON b.id = u.parent".formatted(total));
    }

    @Test
    void shapesTakeTheTenantAsAParameter() throws SQLException {
        SecuredCatalog alice = under(Map.of("orders", BY_ORG, "lines", BY_ORDER));

        Shape shape = Shape.of(alice.translate("SELECT sum(n) FROM lines").plan());
        assertThat(shape.keys()).hasSize(1);
        assertThat(shape.pinned()).isEmpty();
    }

    @Test
    void aFilterThatRepeatsThePolicyIsTestedOnce() throws SQLException {
        SecuredCatalog alice = under(Map.of("orders", BY_ORG));
        Translation translation =
                alice.translate("SELECT sum(n) FROM orders WHERE org = left(current_setting('app.orgs'), 1)::int");

        assertThat(translation.bind(alice).scans().getFirst().filter()).isInstanceOf(Filter.In.class);
        assertThat(Shape.of(translation.plan()).keys()).hasSize(1);
    }

    @Test
    void oneShapeServesALeftJoinOfTwoTablesWithOnePolicy() throws SQLException {
        SecuredCatalog alice = under(Map.of("orders", BY_ORG, "lines", BY_ORG));

        assertThat(Shape.of(alice.translate("SELECT sum(o.n) FROM lines l LEFT JOIN orders o ON o.id = l.parent")
                                .plan())
                        .pinned())
                .isEmpty();
    }

    @Test
    void aPolicyThatCannotBeTranslatedClosesItsTable() throws SQLException {
        assertThat(under(Map.of("orders", "owner = version()")).answer("SELECT count(*) FROM orders"))
                .isInstanceOfSatisfying(Answer.Failure.class, failure -> {
                    assertThat(failure.sqlState()).isEqualTo("0A000");
                    assertThat(failure.message()).contains("table \"orders\"", "policy \"p0\"", "version");
                });
    }

    @Test
    void policiesThatReadEachOthersTablesAreARecursion() throws SQLException {
        assertThat(under(Map.of("orders", "id IN (SELECT parent FROM lines)", "lines", BY_ORDER))
                        .answer("TABLE lines"))
                .isEqualTo(new Answer.Failure("42P17", "infinite recursion detected in policy for relation \"lines\""));
    }

    private static void assertSame(SecuredCatalog alice, String query) {
        Answer expected = TenantQueries.ask(postgres, ALICE, query);
        assertThat(expected).isInstanceOf(Answer.Table.class);
        assertThat(TenantQueries.essence(alice.answer(query))).isEqualTo(TenantQueries.essence(expected));
    }

    private static ScanPlan scanOf(String table, Translation translation) {
        return translation.scans().stream()
                .filter(scan -> scan.table().name().equals(table))
                .findFirst()
                .orElseThrow();
    }

    private static long barriers(Translation translation) {
        List<Plan> steps = new ArrayList<>();
        translation.plan().walk(steps::add);
        return steps.stream().filter(Barrier::is).count();
    }

    /** @param policies by table. The others have no row security. */
    private static SecuredCatalog under(Map<String, String> policies) throws SQLException {
        for (String table : List.of("members", "orders", "lines", "notes")) {
            Corpus.execute(postgres, """
                    DROP POLICY IF EXISTS p0 ON $; DROP POLICY IF EXISTS p1 ON $; DROP POLICY IF EXISTS p2 ON $; GRANT SELECT ON $ TO alice;
                    ALTER TABLE $ %s ROW LEVEL SECURITY; CREATE POLICY p0 ON $ USING (%s)""".replace("$", table).formatted(
                    policies.containsKey(table) ? "ENABLE" : "DISABLE", policies.getOrDefault(table, "true")));
        }
        return new SecuredCatalog(catalog, mirror, ALICE);
    }
}
