package io.tidewater.query.server;

import static io.tidewater.query.server.TestServer.failure;
import static io.tidewater.query.server.TestServer.rows;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.peer.IncomingCall;
import io.tidewater.base.peer.QueryPeer.Health;
import io.tidewater.base.peer.Standing;
import io.tidewater.follow.TenantHistory;
import io.tidewater.maintained.ShapedNode;
import io.tidewater.pgwire.server.ScramVerifier;
import io.tidewater.query.server.OwnerNodes.Node;
import io.tidewater.table.access.AccessBulletins;
import io.tidewater.table.access.AccessBulletins.Bulletin;
import io.tidewater.table.access.Grantees;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.RelationAccess;
import io.tidewater.table.access.Role;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.access.User;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceView;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.ResultRows;
import io.tidewater.testkit.Slow;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A session cannot tell that another node has computed its rows. */
@Slow
class TenantOwnersTest {
    private static final String OWNER_LINE = "Tenant's owner: ";
    private static final String BY_TENANT = "tenant = current_setting('app.tenant')::int";
    private static final List<String> QUERIES = List.of(
            "SELECT * FROM orders WHERE tenant = ? ORDER BY id",
            "SELECT o.id, count(l.id), sum(l.amount), avg(l.amount::float8)::numeric(9, 1) FROM orders o LEFT JOIN lines l ON l.order_id = o.id WHERE o.tenant = ? GROUP BY 1 ORDER BY 1",
            "SELECT at::date, at::text, date_trunc('day', at), amount * 1.25 FROM events WHERE tenant = ? AND at > '01/02/1970' ORDER BY id",
            "SELECT tenant || 'é', array_agg(id ORDER BY id), json_agg(amount ORDER BY id), current_user, current_setting('app.x', true) FROM notes WHERE tenant = ?::text GROUP BY 1",
            "SELECT tenant, nullif(id % 3, 0), amount > 40, at - timestamptz 'epoch' FROM files WHERE tenant = lpad(to_hex(?::int), 32, '0')::uuid ORDER BY id",
            "SELECT id, 1 / (id % 17) FROM orders WHERE tenant = ? ORDER BY id",
            "SELECT (SELECT id FROM orders WHERE tenant IN (?, 3) AND id < 20)",
            "SELECT id FROM orders WHERE tenant = ? AND amount > 1000");

    private final Random random = new Random(Long.getLong("seed", 1));
    private final TenantHistory history = new TenantHistory(random);
    private OwnerNodes nodes;
    private Node asker;
    private Node owner;

    @BeforeEach
    void start(@TempDir Path dir) {
        nodes = new OwnerNodes(dir, history);
        asker = nodes.start("always");
        owner = nodes.start("always");
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"live?preferQueryMode=simple", "live?prepareThreshold=-1", "applied?prepareThreshold=0"})
    void everyAnswerAndErrorIsThatOfANodeAlone(String database) throws SQLException {
        List<String> settings = List.of(
                "SET TIME ZONE 'Asia/Kolkata'",
                "SET TIME ZONE -3",
                "SET DateStyle = 'ISO, DMY'",
                "SET DateStyle = 'ISO, MDY'",
                "SET tidewater.java_rows = 0",
                "RESET tidewater.java_rows",
                "SET app.x = 'y'",
                "SET search_path = nowhere, public");
        try (Connection session = asker.connect(database);
                Connection alone = nodes.start("never").connect(database)) {
            for (int round = 0; round < 12; round++) {
                history.advance();
                if (round % 5 == 4) {
                    history.addColumnToOrders();
                }
                String setting = settings.get(random.nextInt(settings.size()));
                rows(session, setting);
                rows(alone, setting);
                for (String query : QUERIES) {
                    int tenant = random.nextInt(TenantHistory.TENANTS);
                    assertThat(outcome(session, query, tenant))
                            .as(query)
                            .isEqualTo(outcome(alone, query, tenant))
                            .noneMatch(row -> row.startsWith("ERROR 0A") || row.startsWith("ERROR 42"));
                }
            }
        }
        assertThat(asker.count("owner_answers")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"RESET tidewater.java_rows", "SET tidewater.java_rows = 0"})
    void explainAnalyzeCountsTheRowsOrMeetsTheErrorOfARunOnEitherNode(String executor) throws SQLException {
        List<String> all = new ArrayList<>();
        try (Connection session = asker.connect("live")) {
            rows(session, executor);
            for (int tenant = 0; tenant < 8; tenant++) {
                history.advance();
                for (String query : QUERIES) {
                    List<String> answer = outcome(session, query, tenant);
                    List<String> lines = outcome(session, "EXPLAIN ANALYZE " + query, tenant);
                    all.addAll(lines);
                    if (answer.stream().anyMatch(row -> row.startsWith("ERROR"))) {
                        assertThat(lines).as(query).isEqualTo(answer);
                    } else {
                        assertThat(lines).as(query).contains("Result rows: " + answer.size());
                        assertThat(lines.get(lines.indexOf("Steps:") + 1))
                                .as(query)
                                .containsPattern(" ms rows=" + answer.size() + "\\b");
                    }
                }
            }
        }
        assertThat(all)
                .contains(OWNER_LINE + "query-1, this node")
                .anyMatch(line -> line.startsWith("Computed by query-2 in "))
                .anyMatch(line -> line.contains("->  Read lines  (time="));
    }

    @ParameterizedTest
    @ValueSource(strings = {"RESET tidewater.java_rows", "SET tidewater.java_rows = 0"})
    void anOwnersAnalysisTellsNothingOfHiddenRows(String executor) throws SQLException {
        history.describe(Attributes.NONE.withTopic(SourceAccess.TOPIC, recordWith(BY_TENANT + " AND id < 150")));
        asker.access.update(users -> users.with(new User(
                UUID.randomUUID(),
                "ana",
                ScramVerifier.forPassword(OwnerNodes.PASSWORD).encoded(),
                "",
                Grants.AS_SOURCE)));
        List.of(asker, owner).forEach(node -> node.mirror.step());
        try (Connection ana = asker.connect("live", "ana");
                Connection unrestricted = asker.connect("live")) {
            rows(ana, "SET app.tenant = " + foreignTenant(unrestricted));
            rows(ana, executor);

            List<String> lines = rows(ana, "EXPLAIN ANALYZE SELECT count(*) FROM orders");

            assertThat(asker.count("owner_answers")).isEqualTo(1);
            assertThat(lines.subList(0, lines.size() - 2))
                    .isEqualTo(rows(ana, "EXPLAIN SELECT count(*) FROM orders"))
                    .noneMatch(line -> line.matches(".*(Route|Rows|Files|Computed|Steps|estimated).*"));
            assertThat(lines.get(lines.size() - 2)).isEqualTo("Result rows: 1");
        }
    }

    @Test
    void anOwnerCountsWhatAPeersStatementCostsEvenIfThatFails() throws SQLException {
        history.advance();
        String failing = "SELECT id / (id - id) FROM orders WHERE tenant = ?";
        String scanned =
                "SELECT scanned_rows FROM tidewater.statements WHERE query LIKE 'SELECT id / %' AND total_work_time > 0";
        try (Connection session = asker.connect("live");
                Connection there = owner.connect("live")) {
            int tenant = foreignTenant(session);
            assertThat(outcome(there, failing, tenant).getFirst()).startsWith("ERROR 22012");
            long once = Long.parseLong(rows(there, scanned).getFirst());
            assertThat(outcome(session, failing, tenant).getFirst()).startsWith("ERROR 22012");

            assertThat(once).isPositive();
            assertThat(rows(session, scanned)).containsExactly("0");
            assertThat(Long.parseLong(rows(there, scanned).getFirst())).isGreaterThan(once);
        }
    }

    @Test
    void ownersComputeAPastPositionThatAnotherNodeHasShown() throws SQLException {
        try (Connection session = asker.connect("live");
                Connection first = owner.connect("live")) {
            for (int tenant = 0; tenant < 8; tenant++) {
                var shown = outcome(first, QUERIES.get(1), tenant);
                rows(
                        session,
                        "SET tidewater.as_of = "
                                + rows(first, "SHOW tidewater.position").getFirst());
                history.advance();
                history.advance();
                assertThat(outcome(session, QUERIES.get(1), tenant)).isEqualTo(shown);
            }
        }
        assertThat(asker.count("owner_answers")).isPositive();
    }

    @Test
    void anOwnerThatKnowsAnotherDefinitionOfAViewDoesNotComputeIt() throws SQLException {
        try (Connection session = asker.connect("live");
                Connection other = owner.connect("live")) {
            rows(other, "CREATE VIEW labelled AS SELECT tenant, 'old' AS label FROM orders");
            rows(session, "BEGIN; CREATE OR REPLACE VIEW labelled AS SELECT tenant, 'new' AS label FROM orders");
            Set<String> labels = new HashSet<>();
            for (int tenant = 0; tenant < 8; tenant++) {
                labels.addAll(rows(session, "SELECT label FROM labelled WHERE tenant = " + tenant));
            }
            assertThat(labels).containsExactly("new");
        }
    }

    @Test
    void aTenantHasOneOwnerHoweverAQueryNamesIt() throws SQLException {
        Set<Optional<String>> owners = new HashSet<>();
        Set<Optional<String>> ownersOfTexts = new HashSet<>();
        Set<Optional<String>> ownersOfUuids = new HashSet<>();
        try (Connection session = asker.connect("live");
                Connection other = owner.connect("live")) {
            for (int tenant = 0; tenant < 8; tenant++) {
                rows(session, "SET app.tenant = " + tenant);
                Optional<String> expected = ownerOf(other, "SELECT * FROM orders WHERE tenant = " + tenant);
                owners.add(expected);
                for (String from : List.of(
                        "orders WHERE " + BY_TENANT,
                        "orders WHERE id = 7 AND tenant = '%d'",
                        "lines l JOIN orders o ON o.id = l.order_id WHERE o.tenant = %d::smallint",
                        "orders WHERE tenant IN (SELECT tenant FROM members WHERE id = 100 + %d)",
                        "events WHERE tenant = %d")) {
                    assertThat(ownerOf(session, "SELECT * FROM " + from.formatted(tenant)))
                            .as(from)
                            .isEqualTo(expected);
                }
                ownersOfTexts.add(ownerOf(session, "SELECT * FROM notes WHERE tenant = '%d'".formatted(tenant)));
                ownersOfUuids.add(
                        ownerOf(session, "SELECT * FROM files WHERE tenant = '%s'".formatted(new UUID(0, tenant))));
            }
            assertThat(owners)
                    .containsOnly(Optional.of("query-1"), Optional.of("query-2"))
                    .isEqualTo(ownersOfTexts)
                    .isEqualTo(ownersOfUuids);
            for (String from : List.of(
                    "orders",
                    "orders WHERE id = 7",
                    "lines WHERE order_id = 7",
                    "orders WHERE tenant = 1 AND random() < 2")) {
                assertThat(ownerOf(session, "SELECT * FROM " + from)).as(from).isEmpty();
            }
        }
    }

    @Test
    void tenantsThatFitEachNodeAreNotDivided() throws SQLException {
        try (Connection session = nodes.start("auto").connect("live")) {
            for (int tenant = 0; tenant < TenantHistory.TENANTS; tenant++) {
                rows(session, ordersOf(tenant));
            }
        }
        assertThat(asker.count("runs_for_peers") + owner.count("runs_for_peers"))
                .isZero();
    }

    @Test
    void anOwnerTranslatesAStatementOnceAndTheAskingNodeComputesNothing() throws SQLException {
        try (Connection session = asker.connect("live")) {
            int tenant = foreignTenant(session);
            for (int run = 0; run < 10; run++) {
                assertThat(outcome(session, QUERIES.getFirst(), tenant)).hasSizeGreaterThan(1);
            }
        }
        assertThat(owner.count("translations")).isEqualTo(1);
        assertThat(asker.count("owner_answers")).isEqualTo(10);
        assertThat(asker.count("java_answers") + asker.count("duckdb_runs")).isZero();
    }

    @Test
    void aShapeOfAllTenantsKeepsOnlyTheRunsThatItAnswers() throws SQLException {
        nodes.policy = _ -> ShapedNode.EAGER;
        Node shaped = nodes.start("always");
        try (Connection session = shaped.connect("live?prepareThreshold=0")) {
            LongSupplier passedOn = () -> {
                long before = shaped.count("owner_answers");
                IntStream.range(0, TenantHistory.TENANTS)
                        .forEach(tenant -> assertThat(
                                        outcome(session, "SELECT sum(amount) FROM orders WHERE tenant = ?", tenant))
                                .noneMatch(row -> row.startsWith("ERROR")));
                return shaped.count("owner_answers") - before;
            };
            rows(session, "SET tidewater.java_rows = 0");
            Eventually.until(
                    "its own shape answers all",
                    () -> passedOn.getAsLong() == 0 && shaped.count("maintained_answers") > 0);
            rows(session, "RESET tidewater.java_rows");
            Eventually.until("small runs go to their owners", () -> passedOn.getAsLong() > 0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunMovesOnIfItsOwnersShapeHasPassedItsPositionUnlessABlockHasFixedThat(boolean inBlock) throws SQLException {
        nodes.close();
        nodes.settings = Map.of("query.java_rows", "0", "query.maintained_memory", "0");
        asker = nodes.start("always");
        nodes.settings = Map.of("query.java_rows", "0");
        nodes.policy = _ -> ShapedNode.EAGER;
        owner = nodes.start("always");
        try (Connection session = asker.connect("live");
                Connection there = owner.connect("live");
                Connection alone = nodes.start("never").connect("live")) {
            String query = "SELECT count(*), sum(amount) FROM orders WHERE tenant = ?";
            int tenant = foreignTenant(session);
            if (inBlock) {
                rows(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            }
            rows(session, ordersOf(tenant));
            String first = rows(session, "SHOW tidewater.position").getFirst();
            owner.beforeAnswer = _ -> {
                owner.beforeAnswer = _ -> {};
                history.advance();
                Eventually.until("the owner has a shape, which starts at a later position", () -> {
                    outcome(there, query, tenant);
                    return owner.count("maintained_answers") > 0;
                });
            };

            List<String> answer = outcome(session, query, tenant);

            String position = rows(session, "SHOW tidewater.position").getFirst();
            assertThat(position.equals(first)).as("it has stayed").isEqualTo(inBlock);
            rows(alone, ordersOf(tenant));
            rows(alone, "SET tidewater.as_of = " + position);
            assertThat(answer).isEqualTo(outcome(alone, query, tenant)).noneMatch(row -> row.startsWith("ERROR"));
            assertThat(asker.count("owner_answers")).isEqualTo(2);
        }
    }

    @Test
    void aBlockKeepsItsPositionAndItsClockHoweverFarTheOwnerMovesOn() throws SQLException {
        try (Connection session = asker.connect("live")) {
            String query =
                    "SELECT *, now() FROM orders WHERE tenant = %d ORDER BY id".formatted(foreignTenant(session));
            rows(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            List<String> first = rows(session, query);
            assertThat(first.getFirst()).endsWith(rows(session, "SELECT now()").getFirst());
            for (int round = 0; round < 12; round++) {
                IntStream.range(0, 6).forEach(_ -> history.advance());
                owner.mirror.step();
                rows(session, "DECLARE c%d CURSOR FOR %s".formatted(round, query));
                assertThat(rows(session, "FETCH 2 FROM c" + round)).isEqualTo(first.subList(0, 2));
                assertThat(rows(session, "FETCH ALL FROM c" + round)).isEqualTo(first.subList(2, first.size()));
            }
            rows(session, "COMMIT");
        }
        assertThat(asker.count("owner_answers")).isGreaterThan(3);
        assertThat(asker.count("owner_declines")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void thePoliciesAreTheAskingNodesWhicheverKnowsNewerOnes(boolean askerIsAhead) throws SQLException {
        history.describe(Attributes.NONE
                .withTopic(SourceAccess.TOPIC, recordWith(BY_TENANT))
                .withTopic(AccessBulletins.TOPIC, Attributes.of(Map.of(AccessBulletins.NUMBER, "1"))));
        new AccessBulletins((askerIsAhead ? asker : owner).store, Environment.SYSTEM)
                .post(new Bulletin(2, 0, recordWith(BY_TENANT + " AND id < 150")));
        asker.access.update(users -> users.with(new User(
                UUID.randomUUID(),
                "ana",
                ScramVerifier.forPassword(OwnerNodes.PASSWORD).encoded(),
                "",
                Grants.AS_SOURCE)));
        for (Node node : List.of(asker, owner)) {
            node.mirror.step();
            node.access.bulletins().refresh();
        }
        try (Connection ana = asker.connect("live", "ana");
                Connection unrestricted = asker.connect("live")) {
            int tenant = foreignTenant(unrestricted);
            rows(ana, "SET app.tenant = " + tenant);
            List<String> visible = rows(
                    unrestricted,
                    "SELECT * FROM orders WHERE tenant = %d AND id < %d ORDER BY id"
                            .formatted(tenant, askerIsAhead ? 150 : 999));

            assertThat(rows(ana, "SELECT * FROM orders ORDER BY id"))
                    .isEqualTo(visible)
                    .isNotEmpty();
            assertThat(rows(unrestricted, ordersOf(tenant)).equals(visible)).isNotEqualTo(askerIsAhead);
            assertThat(rows(ana, ordersOf(tenant))).isEqualTo(visible);
            assertThat(asker.count("owner_answers")).isEqualTo(4);

            rows(ana, "SET app.tenant = " + (tenant + 1));
            assertThat(rows(ana, ordersOf(tenant))).isEmpty();
        }
    }

    @Test
    void aTimeOutEndsTheOwnersWorkToo() throws SQLException {
        CompletableFuture<IncomingCall> stalled = stallOwner();
        try (Connection session = asker.connect("live")) {
            String query = ordersOf(foreignTenant(session));
            rows(session, "SET statement_timeout = 200");
            Eventually.until("a run has got as far as the owner", () -> {
                assertThat(failure(session, query)).isEqualTo("57014");
                return stalled.isDone();
            });
            assertThat(stalled.join().isCancelled()).isTrue();
        }
    }

    @Test
    void aRunThatWaitsForItsOwnerIsListedAndCanBeCancelled() throws SQLException {
        CompletableFuture<IncomingCall> stalled = stallOwner();
        try (Connection session = asker.connect("live");
                Connection watcher = asker.connect("live")) {
            String query = ordersOf(foreignTenant(session));
            var ended = CompletableFuture.supplyAsync(() -> failure(session, query), Environment.SYSTEM.io());
            stalled.join();
            assertThat(rows(watcher, "SELECT query FROM tidewater.queries WHERE lane = 'forwarded'"))
                    .containsExactly(query);
            session.unwrap(PGConnection.class).cancelQuery();
            assertThat(ended.join()).isEqualTo("57014");
            assertThat(stalled.join().isCancelled()).isTrue();
        }
    }

    @Test
    void aRunIsAnsweredThoughItsOwnerFailsOrFallsSilent() throws SQLException {
        try (Connection session = asker.connect("live")) {
            String query = ordersOf(foreignTenant(session));
            List<String> expected = rows(session, query);
            owner.beforeAnswer = _ -> {
                throw new IllegalStateException("The connection has ended");
            };
            assertThat(rows(session, query)).isEqualTo(expected);

            var _ = stallOwner().thenRun(() -> owner.health = Health.SILENT);
            assertThat(rows(session, query)).isEqualTo(expected);
            assertThat(asker.count("owner_hedges")).isEqualTo(2);
            assertThat(ownerOf(session, query)).contains("query-1");
        }
    }

    @Test
    void aLargeResultIsStreamedByTheAskingNodeWhichThenStopsAsking() throws SQLException {
        try (Connection session = asker.connect("live")) {
            int tenant = foreignTenant(session);
            int orders = rows(session, ordersOf(tenant)).size();
            for (int run = 0; run < 2; run++) {
                assertThat(outcome(session, "SELECT lpad(id::text, 1000000) FROM orders WHERE tenant = ?", tenant))
                        .hasSize(orders)
                        .allMatch(row -> row.length() == 1_000_000);
            }
        }
        assertThat(owner.count("runs_for_peers")).isEqualTo(2);
    }

    @Test
    void aNodeThatStartsGetsItsTenantsOnlyOnceItHasFoundThatItLacksNoPages() throws SQLException {
        Node added = nodes.start("always");
        var canAnswer = new AtomicBoolean();
        added.backend.ownTenants().start(canAnswer::get, () -> false);
        try (Connection there = added.connect("live")) {
            assertThat(ownersOfTwenty(there)).doesNotContain("query-3");
            canAnswer.set(true);
            Eventually.until("it has its whole share", () -> {
                added.mirror.step();
                return added.standing().equals(Standing.WHOLE);
            });
            assertThat(ownersOfTwenty(there)).contains("query-3");
        }
    }

    private Set<String> ownersOfTwenty(Connection session) throws SQLException {
        Set<String> owners = new HashSet<>();
        for (int tenant = 0; tenant < 20; tenant++) {
            owners.add(ownerOf(session, ordersOf(tenant)).orElseThrow());
        }
        return owners;
    }

    /** Completes with the first call. */
    private CompletableFuture<IncomingCall> stallOwner() {
        var stalled = new CompletableFuture<IncomingCall>();
        owner.beforeAnswer = call -> {
            stalled.complete(call);
            Eventually.until("the call is cancelled", call::isCancelled);
        };
        return stalled;
    }

    private static String ordersOf(int tenant) {
        return "SELECT * FROM orders WHERE tenant = %d ORDER BY id".formatted(tenant);
    }

    private static int foreignTenant(Connection session) throws SQLException {
        int tenant = 0;
        while (ownerOf(session, ordersOf(tenant)).orElseThrow().equals("query-1")) {
            tenant++;
        }
        return tenant;
    }

    private static Optional<String> ownerOf(Connection session, String query) throws SQLException {
        return rows(session, "EXPLAIN " + query).stream()
                .filter(line -> line.startsWith(OWNER_LINE))
                .map(line -> line.substring(OWNER_LINE.length()).replace(", this node", ""))
                .findAny();
    }

    private static List<String> outcome(Connection session, String query, int tenant) {
        try (PreparedStatement statement = session.prepareStatement(query)) {
            statement.setObject(1, Integer.toString(tenant), Types.OTHER);
            return ResultRows.of(statement.executeQuery());
        } catch (SQLException e) {
            return List.of("ERROR %s %s".formatted(e.getSQLState(), e.getMessage()));
        }
    }

    private static Attributes recordWith(String condition) {
        long ana = 30_000;
        var columns = List.of(new SourceView.InputColumn(1, "id", true), new SourceView.InputColumn(2, "tenant", true));
        var orders = new SourceView.Input(TenantHistory.ORDERS_OID, "public", "orders", columns, false);
        var using = new SourceView.Definition(
                Optional.of(condition), Optional.empty(), List.of(orders), List.of(), Optional.empty());
        var policy = new RelationAccess.Policy("own", true, Grantees.of(ana), Optional.of(using), condition);
        return Attributes.of(Map.of(
                SourceAccess.IDENTITY,
                "first",
                SourceAccess.Kind.ROLE.entry(ana),
                Json.text(new Role(ana, "ana", false, false, true, true, false, true, -1, Map.of(), List.of())),
                SourceAccess.Kind.RELATION.entry(TenantHistory.ORDERS_OID),
                Json.text(new RelationAccess(
                        2200, 10, Grantees.of(ana), Map.of(), false, true, false, List.of(policy)))));
    }
}
