package io.tidewater.testkit.tenants;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Tables with the same columns, so that any query suits any of them. A line's {@code parent} is an order, and a note's is a
 * line. The tables stay the same, and all that says who may read them is drawn.
 */
public final class TenantSchema {
    public static final List<String> READERS = List.of("alice", "bob", "carl", "boss", "keeper");
    static final List<String> SECURED = List.of("members", "orders", "lines", "notes");
    static final List<String> VIEWS = List.of("some_orders", "some_lines", "layered");
    static final int ORGS = 4;

    private static final String COLUMNS = "id, parent, org, owner, code, n, uid";

    /** Bob inherits from staff, and Carl does not. */
    public static final String ROLES = """
            CREATE ROLE staff; CREATE ROLE alice LOGIN; CREATE ROLE bob LOGIN IN ROLE staff; CREATE ROLE carl LOGIN NOINHERIT IN ROLE staff;
            CREATE ROLE boss LOGIN BYPASSRLS; CREATE ROLE keeper LOGIN""";

    public static final String TABLES = """
            CREATE TABLE plain (id int PRIMARY KEY, parent int8, org int, owner text, code text, n int, uid uuid);
            CREATE TABLE members (LIKE plain INCLUDING ALL); CREATE TABLE orders (LIKE plain INCLUDING ALL);
            CREATE TABLE lines (LIKE plain INCLUDING ALL); CREATE TABLE notes (LIKE plain INCLUDING ALL) PARTITION BY HASH (id);
            CREATE TABLE notes_0 PARTITION OF notes FOR VALUES WITH (MODULUS 2, REMAINDER 0);
            CREATE TABLE notes_1 PARTITION OF notes FOR VALUES WITH (MODULUS 2, REMAINDER 1);
            INSERT INTO plain SELECT i, nullif(i * 7 % 45, 3), nullif(i * i % 11 % 5, 0), (ARRAY['alice', 'bob', 'Carl', 'keeper', NULL])[1 + i % 5],
                nullif('c' || i % 37, 'c5'), i * 11 % 13, ('00000000-0000-0000-0000-00000000000' || 1 + i % 3)::uuid FROM generate_series(1, 150) i;
            INSERT INTO members SELECT id, parent, 1 + id % 4, owner, code, n, uid FROM plain WHERE id <= 9;
            INSERT INTO orders SELECT * FROM plain WHERE id <= 40; INSERT INTO lines SELECT * FROM plain WHERE id <= 90;
            INSERT INTO notes SELECT * FROM plain WHERE id > 20;
            ALTER TABLE members OWNER TO keeper; ALTER TABLE orders OWNER TO keeper; ALTER TABLE lines OWNER TO keeper;
            ALTER TABLE notes OWNER TO keeper; GRANT SELECT ON plain TO PUBLIC""";

    /** The functions that policies call if {@code withFunctions} is set. */
    public static final String FUNCTIONS = """
            CREATE SCHEMA auth; GRANT USAGE ON SCHEMA auth TO PUBLIC;
            CREATE FUNCTION auth.jwt() RETURNS jsonb LANGUAGE sql STABLE
              AS $$ SELECT coalesce(nullif(current_setting('request.jwt.claim', true), ''), nullif(current_setting('request.jwt.claims', true), ''))::jsonb $$;
            CREATE FUNCTION auth.uid() RETURNS uuid LANGUAGE sql STABLE
              AS $$ SELECT coalesce(nullif(current_setting('request.jwt.claim.sub', true), ''),
                (nullif(current_setting('request.jwt.claims', true), '')::jsonb ->> 'sub'))::uuid $$;
            CREATE FUNCTION auth.orgs() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public
              AS $$ SELECT org FROM members WHERE uid = auth.uid() $$;
            CREATE FUNCTION auth.is_member(wanted int) RETURNS bool LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public
              AS $$ SELECT EXISTS (SELECT FROM members m WHERE m.org = wanted AND m.uid = auth.uid()) $$;
            CREATE FUNCTION auth.first_org() RETURNS int LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public
              AS $$ SELECT org FROM members WHERE uid = auth.uid() ORDER BY id $$;
            CREATE FUNCTION auth.rank_in(wanted int) RETURNS int LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public
              AS $$ SELECT n FROM members WHERE org = wanted ORDER BY id DESC LIMIT 1 $$""";

    private final Draws draw;
    private final boolean withFunctions;
    private final List<String> statements = new ArrayList<>();

    private TenantSchema(Draws draw, boolean withFunctions) {
        this.draw = draw;
        this.withFunctions = withFunctions;
    }

    /** Statements that replace all policies, views and privileges. */
    public static String rules(RandomGenerator random, boolean withFunctions) {
        var schema = new TenantSchema(new Draws(random), withFunctions);
        for (String table : SECURED) {
            for (int i = 0; i < 3; i++) {
                schema.add("DROP POLICY IF EXISTS p%d ON %s".formatted(i, table));
            }
        }
        schema.add("DROP VIEW IF EXISTS layered, some_orders, some_lines");
        schema.view("some_orders", "orders");
        schema.view("some_lines", "lines");
        schema.view("layered", schema.draw.oneOf("some_orders", "some_lines"));
        SECURED.forEach(schema::secure);
        return String.join(";\n", schema.statements);
    }

    private void add(String statement) {
        statements.add(statement);
    }

    /** Only a barrier has a condition, since without one PostgreSQL too lets a reader's expression see the other rows. */
    private void view(String name, String of) {
        boolean barrier = draw.oneIn(3);
        String where = draw.oneOf(
                "n > 3", "n % 3 > 0", "owner = current_user", "parent IN (SELECT id FROM plain WHERE n > 4)");
        add("CREATE VIEW %s WITH (security_invoker = %s, security_barrier = %s) AS SELECT %s FROM %s%s"
                .formatted(name, draw.oneIn(2), barrier, COLUMNS, of, barrier ? " WHERE " + where : ""));
        add("ALTER VIEW %s OWNER TO %s".formatted(name, draw.oneOf("keeper", "bob", "boss")));
        add("GRANT SELECT ON %s TO PUBLIC".formatted(name));
    }

    private void secure(String table) {
        add("REVOKE ALL ON %s FROM PUBLIC, staff, alice, carl, boss".formatted(table));
        add("GRANT SELECT ON %s TO staff, carl, boss".formatted(table));
        add("GRANT SELECT %s ON %s TO alice".formatted(draw.oneIn(12) ? "(id, parent, org, code, n)" : "", table));
        add("ALTER TABLE %s %s ROW LEVEL SECURITY, %s ROW LEVEL SECURITY"
                .formatted(table, draw.oneIn(10) ? "DISABLE" : "ENABLE", draw.oneOf("FORCE", "NO FORCE")));
        for (int i = 0, count = draw.oneIn(2) ? 1 : draw.upTo(3); i < count; i++) {
            add("CREATE POLICY p%d ON %s AS %s FOR %s TO %s USING (%s)"
                    .formatted(
                            i,
                            table,
                            i > 0 && draw.oneIn(2) ? "RESTRICTIVE" : "PERMISSIVE",
                            draw.oneIn(15) ? "UPDATE" : draw.oneOf("ALL", "SELECT"),
                            i == 0 && !draw.oneIn(8)
                                    ? "PUBLIC"
                                    : draw.oneOf("PUBLIC", "staff", "alice, carl", "keeper, bob"),
                            draw.oneIn(5)
                                    ? "(%s) %s (%s)"
                                            .formatted(condition(table), draw.oneOf("AND", "OR"), condition(table))
                                    : condition(table)));
        }
    }

    private String condition(String table) {
        if (draw.oneIn(60)) {
            return "EXISTS (SELECT FROM %s o WHERE o.id = %s.parent)".formatted(draw.oneOf(SECURED), table);
        }
        return switch (table) {
            case "orders" -> draw.oneIn(3) ? membership(table) : ofRow();
            case "lines" -> draw.oneIn(5) ? ofRow() : ofParent(table, draw.oneIn(6) ? "some_orders" : "orders");
            case "notes" -> draw.oneIn(6) ? membership(table) : ofParent(table, draw.oneOf("lines", "lines", "orders"));
            default -> ofRow();
        };
    }

    private String ofRow() {
        if (withFunctions && draw.oneIn(4)) {
            return draw.oneOf(
                    "(SELECT auth.uid()) = uid",
                    "uid = auth.uid()",
                    "org = (auth.jwt() ->> 'org')::int",
                    "org::text = (SELECT auth.jwt() ->> 'org')",
                    "org IN (SELECT auth.orgs())",
                    "auth.is_member(org)",
                    "org = (SELECT auth.first_org())",
                    "n < auth.rank_in(org)",
                    "pg_has_role('staff', 'USAGE') OR n > 8",
                    "pg_has_role(current_user, 'staff', 'MEMBER')");
        }
        return draw.oneOf(
                "org = current_setting('app.org')::int",
                "org = current_setting('app.org')::int",
                "org = (SELECT nullif(current_setting('app.org', true), '')::int8)",
                "org::text = current_setting('app.org')",
                "org = ANY (string_to_array(current_setting('app.orgs'), ',')::int[])",
                "org::text = ANY (string_to_array(current_setting('app.orgs'), ','))",
                "uid = (SELECT (current_setting('request.jwt.claims')::jsonb ->> 'sub')::uuid)",
                "uid::text = current_setting('request.jwt.claims')::jsonb ->> 'sub'",
                "owner = current_user",
                "lower(owner) = current_user",
                "current_user = 'bob' OR n < 6",
                "CASE WHEN current_user = 'alice' THEN n > 2 ELSE org = current_setting('app.org')::int END",
                "n % 3 <> current_setting('app.org')::int",
                "n > org",
                "true");
    }

    private String membership(String table) {
        return draw.oneOf(
                        "org IN (SELECT m.org FROM members m WHERE m.owner = current_user)",
                        "EXISTS (SELECT FROM members m WHERE m.org = $.org AND m.n < 9)",
                        "org = ANY (ARRAY(SELECT m.org FROM members m))",
                        "org = (SELECT min(m.org) FROM members m)",
                        "NOT EXISTS (SELECT FROM members m WHERE m.org = $.org AND m.uid = $.uid)")
                .replace("$", table);
    }

    private String ofParent(String table, String parent) {
        return draw.oneOf(
                        "EXISTS (SELECT FROM # p WHERE p.id = $.parent)",
                        "EXISTS (SELECT 1 FROM # p WHERE $.parent = p.id)",
                        "parent IN (SELECT p.id FROM # p)",
                        "EXISTS (SELECT FROM # p WHERE p.code = $.code)",
                        "EXISTS (SELECT FROM # p WHERE p.id = $.parent AND p.n > 2)",
                        "EXISTS (SELECT FROM # p WHERE p.id = $.parent AND p.org = current_setting('app.org')::int)",
                        "EXISTS (SELECT FROM # p WHERE p.id = $.parent AND p.org = $.org)",
                        "EXISTS (SELECT FROM # p WHERE p.id = $.parent AND p.n <> $.n)",
                        "EXISTS (SELECT FROM # p JOIN members m USING (org) WHERE p.id = $.parent)")
                .replace("$", table)
                .replace("#", parent);
    }
}
