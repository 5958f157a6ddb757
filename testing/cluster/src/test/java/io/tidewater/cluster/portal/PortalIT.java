package io.tidewater.cluster.portal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.tidewater.bench.portal.Pool;
import io.tidewater.bench.portal.Pools;
import io.tidewater.bench.portal.Portal;
import io.tidewater.bench.portal.Reply;
import io.tidewater.bench.portal.Request;
import io.tidewater.bench.portal.Template;
import io.tidewater.bench.portal.Visit;
import io.tidewater.bench.portal.Visitors;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every template of Kestrel's portal, on a small copy of its data. */
class PortalIT {
    private static final int TENANTS = 100;
    private static final int SMALL_TENANT = 20;
    private static final Pattern RETURNED = Pattern.compile("returned=(\\d+)");
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final List<Template> TEMPLATES = Portal.kestrel().templates();

    @TempDir
    static Path dir;

    private static Primary primary;
    private static Mirror mirror;

    @BeforeAll
    static void up() throws SQLException {
        primary = new Primary(Portal.kestrel(), new Primary.Size(0.05, TENANTS), List.of("jit = off"));
        primary.load(Portal.kestrel().replicaIndexes());
        mirror = new Mirror(dir, primary, List.of("apply.interval=1s"));
    }

    @AfterAll
    static void down() throws IOException {
        try (Primary _ = primary) {
            mirror.close();
        }
    }

    @Test
    void everyTemplateGetsPostgresAnswerUnderRowSecurity() throws SQLException {
        mirror.cluster().awaitPostgres();
        var checks = new Checks();
        checks.compare(
                Checks.tour(TEMPLATES, TENANTS, new Random(1)), mirror.address(), Address.of(primary.postgres()));
        assertThat(checks.faults()).isEmpty();
        assertThat(checks.counts().get(Checks.Verdict.RIGHT)).isGreaterThan(TEMPLATES.size());
    }

    @Test
    void javaCanRunEveryTemplate() throws SQLException {
        mirror.cluster().awaitPostgres();
        var random = new Random(1);
        try (var tenants = new Pool(mirror.address().tenants(), 1, PATIENCE);
                var analysts = new Pool(mirror.address().owner(), 1, PATIENCE)) {
            for (Template template : TEMPLATES) {
                String sql = "EXPLAIN VERBOSE " + template.fill(TENANTS, Instant.now(), random);
                Reply plan =
                        (template.ofAnalyst() ? analysts : tenants).ask(new Request(template, sql, TENANTS, TENANTS));

                assertThat(plan.toString())
                        .as(template.name())
                        .contains("Shared as")
                        .doesNotContain("Java cannot run");
            }
        }
    }

    /** Within a pass, each template has the choices that it had before. */
    @Test
    void noTemplateIsTranslatedForEachTenantOrMoment() throws SQLException {
        mirror.cluster().awaitPostgres();
        try (var tenants = new Pool(mirror.address().tenants(), 1, PATIENCE);
                var analysts = new Pool(mirror.address().owner(), 1, PATIENCE)) {
            long before = -1;
            for (int pass = 1; translations() > before; pass++) {
                assertThat(pass).as("passes that needed translations").isLessThan(15);
                before = translations();
                int tenant = 1000 + pass;
                for (Template template : TEMPLATES) {
                    String sql = "EXPLAIN "
                            + template.fill(
                                    tenant,
                                    Instant.now(),
                                    new Random(template.name().hashCode()));
                    assertThat((template.ofAnalyst() ? analysts : tenants)
                                    .ask(new Request(template, sql, tenant, tenant)))
                            .isInstanceOf(Reply.Rows.class);
                }
            }
            assertThat(before).isGreaterThan(TEMPLATES.size());
        }
    }

    private static long translations() {
        return mirror.cluster().reports().stream()
                .mapToLong(node ->
                        node.gauges().getOrDefault("translations_total", 0).longValue())
                .sum();
    }

    @Test
    void answersUnderWritesAreRightAtTheirPositions() throws IOException, SQLException {
        var checks = new Checks();
        var visitors = new Visitors(TEMPLATES, Visitors.Audience.everyone(TENANTS), 1, 1);
        try (var replay = new Replay(primary, 300)) {
            mirror.cluster().awaitPostgres();
            try (Pools pools = mirror.address().connect(8, 2, PATIENCE);
                    var _ = primary.write(30)) {
                for (int kept = 0; kept < 100; ) {
                    Visit visit = visitors.visit(pools, 100, Duration.ofSeconds(1));
                    replay.keep(visit);
                    kept += visit.answersAtOnePosition().size();
                }
            }
            replay.check(checks);
        }
        assertThat(checks.faults()).isEmpty();
        assertThat(checks.counts().get(Checks.Verdict.RIGHT)).isGreaterThan(30);
    }

    @Test
    void aSmallTenantsScansYieldNoMoreRowsWhenTheOthersGrow() throws SQLException {
        Instant now = Instant.now();
        Map<String, List<Long>> before = rowsYielded(now);
        primary.sql("""
                CREATE TEMP VIEW copies AS
                  SELECT *, shipment_id - n * 1e9::int8 AS id, tracking_code || n AS code
                  FROM shipments, generate_series(1, 4) n WHERE customer_id <> %d AND shipment_id > 0;
                INSERT INTO line_items SELECT id, line_no, sku, category, description, quantity, unit_price, amount, l.weight_kg, l.updated_at
                  FROM copies JOIN line_items l USING (shipment_id);
                INSERT INTO invoices SELECT id, invoice_no || n, i.customer_id, terms, subtotal, tax, total, issued_at, due_at, i.updated_at
                  FROM copies JOIN invoices i USING (shipment_id);
                INSERT INTO depot_events SELECT r.id - n * 1e9::int8, r.depot_id, code, note, amount, recorded_at
                  FROM copies JOIN depot_events r ON reference = tracking_code;
                INSERT INTO carrier_charges SELECT r.id - n * 1e9::int8, r.depot_id, code, note, amount, recorded_at
                  FROM copies JOIN carrier_charges r ON reference = tracking_code;
                INSERT INTO container_claims SELECT r.id - n * 1e9::int8, r.depot_id, code, note, amount, recorded_at
                  FROM copies JOIN container_claims r ON reference = tracking_code;
                INSERT INTO shipments
                  SELECT id, customer_id, depot_id, region, service_level, status, origin, destination, code, weight_kg, booked_at, updated_at FROM copies;
                INSERT INTO customers SELECT customer_id + n * 1000, name || ' ' || n, town, region, credit_limit, joined_at
                  FROM customers, generate_series(1, 4) n;
                ANALYZE""".formatted(SMALL_TENANT));
        Map<String, List<Long>> after = rowsYielded(now);
        assertThat(Maps.filterValues(
                        Maps.difference(before, after).entriesDiffering(),
                        rows -> grew(rows.leftValue(), rows.rightValue())))
                .isEmpty();
    }

    /** A scan of few rows is not narrowed by its joins. */
    private static boolean grew(List<Long> before, List<Long> after) {
        return IntStream.range(0, before.size()).anyMatch(scan -> after.get(scan) > Math.max(before.get(scan), 64));
    }

    /** By template, and then by scan. */
    private static Map<String, List<Long>> rowsYielded(Instant now) throws SQLException {
        mirror.cluster().awaitPostgres();
        Map<String, List<Long>> yielded = new TreeMap<>();
        try (Pools pools = mirror.address().connect(1, 1, PATIENCE)) {
            for (Template template :
                    TEMPLATES.stream().filter(each -> !each.ofAnalyst()).toList()) {
                String sql = "EXPLAIN ANALYZE " + template.fill(SMALL_TENANT, now, new Random(1));
                Reply plan = pools.analysts().ask(new Request(template, sql, SMALL_TENANT, SMALL_TENANT));
                List<Long> rows = RETURNED.matcher(plan.toString())
                        .results()
                        .map(found -> Long.valueOf(found.group(1)))
                        .toList();
                assertThat(rows).as("%s: %s", template.name(), plan).isNotEmpty();
                yielded.put(template.name(), rows);
            }
        }
        return yielded;
    }
}
