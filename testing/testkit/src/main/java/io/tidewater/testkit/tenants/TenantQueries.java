package io.tidewater.testkit.tenants;

import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Corpus;
import io.tidewater.testkit.corpus.Probe;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Queries over a {@link TenantSchema}. Many have traps: expressions that fail on just the rows that the tenant may not see.
 * PostgreSQL never springs one, so an error is a leak.
 */
public final class TenantQueries {
    /**
     * {@code A}, {@code B} and {@code C} are relations. {@code a~b} joins two of them, {@code a?} is a condition on one, and
     * {@code a#} is an integer.
     */
    private static final List<String> FORMS = List.of(
            "SELECT a.id, a# FROM A a WHERE a?",
            "SELECT * FROM A a WHERE a.id = 12",
            "SELECT b.id, b.n FROM B b WHERE b.id IN (3, 8, 21, 22, 23)",
            "SELECT b.id, a.n FROM A a JOIN B b ON a~b WHERE b.id = 24",
            "SELECT count(*), sum(b.n), max(b.id) FROM B b",
            "SELECT b.org, count(*), sum(b#) FROM B b WHERE b? GROUP BY 1",
            "SELECT b.id, b# FROM B b WHERE b? ORDER BY b.id DESC LIMIT 5",
            "SELECT a.id, b.id, b# FROM A a JOIN B b ON a~b WHERE a? AND b?",
            "SELECT a.org, count(*), sum(b#) FROM A a, B b WHERE a~b AND b? GROUP BY 1",
            "SELECT a.id, b.id FROM A a JOIN B b ON a~b AND b?",
            "SELECT a.id, b.id FROM A a JOIN B b ON a# + a.id = b# + b.parent",
            "SELECT a.id, b.id, b# FROM A a LEFT JOIN B b ON a~b AND b? WHERE a?",
            "SELECT a.id, b.id, b# FROM A a RIGHT JOIN B b ON a~b AND a?",
            "SELECT a.id, b.id, b# FROM A a FULL JOIN B b ON a~b",
            "SELECT a.id, b.id FROM B b LEFT JOIN A a ON a~b WHERE a?",
            "SELECT a.id, b.id FROM B b LEFT JOIN A a ON a~b WHERE a.id IS NULL",
            "SELECT a.id, b.id, c.id FROM A a JOIN B b ON a~b JOIN C c ON b~c WHERE a? AND b? AND c?",
            "SELECT a.id, b.id, c.id FROM A a LEFT JOIN B b ON a~b LEFT JOIN C c ON b~c WHERE a?",
            "SELECT a.id, b.id, c.id FROM A a LEFT JOIN (B b JOIN C c ON b~c AND c?) ON a~b",
            "SELECT a.id, b.id, c.id FROM B b JOIN C c ON b~c LEFT JOIN A a ON a~b WHERE b?",
            "SELECT count(*), sum(c#) FROM A a JOIN B b ON a~b JOIN C c ON a~c WHERE c?",
            "SELECT a.id FROM A a WHERE a? AND EXISTS (SELECT FROM B b WHERE a~b AND b?)",
            "SELECT a.id FROM A a WHERE NOT EXISTS (SELECT FROM B b WHERE a~b AND b?)",
            "SELECT b.id FROM B b WHERE b? AND EXISTS (SELECT FROM A a WHERE a~b AND a?)",
            "SELECT b.id FROM B b WHERE b.n = 1 OR EXISTS (SELECT FROM A a WHERE a~b)",
            "SELECT b.id FROM B b WHERE NOT EXISTS (SELECT FROM A a WHERE a~b AND a?)",
            "SELECT b.id, b# FROM B b WHERE b.parent IN (SELECT a.id FROM A a WHERE a?)",
            "SELECT a.id FROM A a WHERE a.id IN (SELECT b.parent FROM B b WHERE b?)",
            "SELECT a.id, a.id IN (SELECT b.parent FROM B b) FROM A a WHERE a.id NOT IN (SELECT b.parent FROM B b WHERE b.n = 7)",
            "SELECT b.id FROM B b WHERE b.parent = (SELECT a.id FROM A a WHERE a? ORDER BY a.id LIMIT 1 OFFSET 2)",
            "SELECT a.id, (SELECT sum(b#) FROM B b WHERE a~b AND b?) FROM A a WHERE a?",
            "SELECT a.id, (SELECT b.n FROM B b WHERE b.id = a.parent) FROM A a",
            "SELECT a.id, x.id FROM A a LEFT JOIN LATERAL (SELECT b.id FROM B b WHERE a~b AND b? ORDER BY b.id LIMIT 2) x ON true",
            "SELECT a.id, b.s FROM A a JOIN (SELECT b.parent, sum(b#) AS s FROM B b WHERE b? GROUP BY 1) b ON b.parent = a.id",
            "SELECT a.id, b.s FROM A a JOIN (SELECT b.parent, count(*) OVER () AS s FROM B b) b ON b.parent = a.id",
            "SELECT a.id, b.id FROM A a JOIN (SELECT * FROM B b ORDER BY b.id LIMIT 9) b ON a~b",
            "SELECT a.id, b.id FROM (SELECT * FROM A a WHERE a? ORDER BY a.id LIMIT 9) a JOIN B b ON a~b WHERE b?",
            "SELECT * FROM (SELECT a.id, b# AS v FROM A a JOIN B b ON a~b) x WHERE v > 0",
            "SELECT b#, count(*) FROM A a JOIN B b ON a~b GROUP BY b.id, b.n, b.code HAVING b# > 0",
            "SELECT * FROM (SELECT b# AS v, count(*) FROM A a JOIN B b ON a~b GROUP BY 1) x WHERE v > 0",
            "SELECT a.org, b.org, count(*) FROM A a JOIN B b ON a~b WHERE b? GROUP BY ROLLUP (1, 2)",
            "WITH w AS (SELECT * FROM B b WHERE b?) SELECT a.id, b.id FROM A a JOIN w b ON a~b",
            "WITH w AS (SELECT * FROM B b WHERE b?) SELECT a.id, (SELECT count(*) FROM w) FROM A a JOIN w b ON a~b",
            "WITH w AS (SELECT * FROM A a WHERE a?) SELECT b.id, (SELECT count(*) FROM w) FROM w a JOIN B b ON a~b WHERE b?",
            "WITH RECURSIVE w AS (SELECT a.id FROM A a WHERE a.id < 9 UNION SELECT b.id FROM w JOIN B b ON b.parent = w.id WHERE b?) TABLE w",
            "SELECT a.id, b.id FROM A a JOIN (SELECT * FROM B b WHERE b? UNION ALL SELECT * FROM C c) b ON a~b",
            "SELECT b.id, b.n FROM (SELECT a.id FROM A a UNION SELECT c.id FROM C c) a JOIN B b ON b.parent = a.id",
            "SELECT a.id FROM A a WHERE a? EXCEPT SELECT b.parent FROM B b WHERE b?",
            "SELECT DISTINCT ON (a.id) a.id, b.id FROM A a JOIN B b ON a~b WHERE b? ORDER BY a.id, b.id");

    private static final Pattern HOLE = Pattern.compile("\\b([ABC])\\b|\\b([abc])(?:~([abc])|([?#]))");
    private static final List<List<String>> FAMILIES = List.of(
            List.of("orders", "lines", "notes"),
            List.of("orders", "lines", "notes"),
            List.of("lines", "notes", "plain"),
            List.of("orders", "notes", "lines"),
            List.of("some_orders", "some_lines", "notes"));
    private static final List<String> RELATIONS =
            List.of("members", "orders", "lines", "notes", "plain", "some_orders", "some_lines", "layered");

    /** PostgreSQL looks for the one kind of mistake before the other. */
    private static final Set<String> DENIALS = Set.of("42501", "42P17");

    private final Draws draw;
    private final Connection postgres;
    private final Tenant tenant;
    private final boolean withFunctions;
    private final Map<String, String> visibleIds = new HashMap<>();

    /** @param postgres as a superuser */
    public TenantQueries(RandomGenerator random, Connection postgres, Tenant tenant, boolean withFunctions) {
        this.withFunctions = withFunctions;
        this.draw = new Draws(random);
        this.postgres = postgres;
        this.tenant = tenant;
    }

    public String next() {
        List<String> relations = draw.oneOf(FAMILIES).stream()
                .map(usual -> draw.oneIn(6) ? draw.oneOf(RELATIONS) : usual)
                .toList();
        boolean traps = draw.oneIn(2);
        Map<String, String> values = new HashMap<>();
        UnaryOperator<String> relationOf = alias -> relations.get(Character.toLowerCase(alias.charAt(0)) - 'a');
        return HOLE.matcher(draw.oneOf(FORMS)).replaceAll(hole -> {
            String alias = hole.group(2);
            String text;
            if (alias == null) {
                text = relationOf.apply(hole.group(1));
            } else if (hole.group(3) != null) {
                text = join().replace("<", alias).replace(">", hole.group(3));
            } else {
                String trap = traps && !draw.oneIn(3) ? trap(relationOf.apply(alias)) : null;
                text = (hole.group(4).equals("#")
                                ? values.computeIfAbsent(alias, _ -> trap == null ? "@.n" : trap)
                                : trap == null ? condition() : trap + " > 0")
                        .replace("@", alias);
            }
            return Matcher.quoteReplacement(text);
        });
    }

    public static boolean hasTrap(String sql) {
        return sql.contains("<> ALL");
    }

    private String join() {
        return draw.oneIn(3)
                ? draw.oneOf(
                        "<.code = >.code", "<.id = >.id", ">.parent = <.id AND >.org = <.org", "<.parent = >.parent")
                : ">.parent = <.id";
    }

    private String condition() {
        if (withFunctions && draw.oneIn(4)) {
            return draw.oneOf(
                    "auth.is_member(@.org)",
                    "NOT auth.is_member(@.n)",
                    "@.org IN (SELECT auth.orgs())",
                    "@.org = auth.first_org()",
                    "@.n > auth.rank_in(@.org)");
        }
        return draw.oneOf(
                "true",
                "true",
                "@.n > 2",
                "@.n > " + draw.upTo(9),
                "@.org = " + draw.upTo(TenantSchema.ORGS),
                "@.org = current_setting('app.org')::int",
                "@.code LIKE '%1%'",
                "(@.org IS NULL OR @.n < 8)",
                "@.n % 2 = 0");
    }

    /** A positive integer, or an error. */
    private String trap(String relation) {
        String hidden = "@.id <> ALL ('{%s}')".formatted(visibleIds.computeIfAbsent(relation, this::idsOf));
        return draw.oneOf(
                        "(100 / CASE WHEN @.id IS NOT NULL AND %s THEN 0 ELSE 1 END)",
                        "(CASE WHEN @.id IS NOT NULL AND %s THEN 'hidden ' || @.id ELSE '1' END)::int",
                        "(SELECT 1 FROM (VALUES (1), (2)) v (i) WHERE i = 1 OR @.id IS NOT NULL AND %s)")
                .formatted(hidden);
    }

    private String idsOf(String relation) {
        return ask(postgres, tenant, "SELECT id FROM " + relation) instanceof Answer.Table table
                ? table.rows().stream().map(List::getFirst).collect(Collectors.joining(","))
                : "";
    }

    /** Runs a query in a transaction of the tenant's, as a pool would. */
    public static Answer ask(Connection connection, Tenant tenant, String sql) {
        try {
            Corpus.execute(connection, tenant.begin());
            Answer answer = Answer.of(connection, Probe.of(sql));
            Corpus.execute(connection, "COMMIT");
            return answer;
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** What of an answer must agree with PostgreSQL's. */
    public static List<String> essence(Answer answer) {
        return switch (answer) {
            case Answer.Table table ->
                table.rows().stream().map(Object::toString).sorted().toList();
            case Answer.Failure failure ->
                List.of(DENIALS.contains(failure.sqlState()) ? "denied" : failure.toString());
        };
    }
}
