package io.tidewater.testkit.tenants;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Policies that call functions in PL/pgSQL, with drawn bodies. The reader is in {@code app.who}, and may be malformed. */
public final class HelperBodies {
    public static final List<String> READERS = List.of("1", "2", "3", "0", "", "x");
    public static final int ROWS = 6;

    /** All that the bodies can raise. */
    public static final Set<String> ERRORS =
            Set.of("20000", "21000", "22004", "22012", "22P02", "28000", "2F005", "42501", "42704", "P0001");

    /** What the bodies read and call. */
    public static final String SCHEMA = """
        CREATE TABLE staff (who text, shop int, tag text, PRIMARY KEY (who, shop));
        INSERT INTO staff VALUES ('1', 1, '1'), ('2', 2, 'bad'), ('3', 1, '2'), ('3', 3, NULL), ('x', 2, '0');
        CREATE FUNCTION me() RETURNS text STABLE RETURN nullif(current_setting('app.who', true), '');
        CREATE FUNCTION own_shop() RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
          SELECT shop INTO n FROM staff WHERE who = me() ORDER BY shop;
          IF NOT FOUND THEN RAISE 'stranger' USING ERRCODE = '28000'; END IF;
          RETURN n; END $$;
        CREATE FUNCTION own_number() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
          IF me() IS NULL THEN RAISE 'nobody'; END IF; RETURN me(); END $$;
        CREATE FUNCTION own_shops() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
          IF me() = '2' THEN RAISE 'suspended'; END IF;
          RETURN QUERY SELECT shop FROM staff WHERE who = me(); END $$;
        GRANT SELECT ON staff TO PUBLIC""";

    private static final int DEPTH = 2;

    private enum Result {
        TRUTH("bool"),
        NUMBER("int"),
        SET("SETOF int");

        private final String type;

        Result(String type) {
            this.type = type;
        }
    }

    private final Draws draw;
    private final Result result;
    private final boolean takesColumn;
    private final boolean declaresFound;
    private final boolean hasRecord;

    /** How many blocks with handlers lie around the present step. What is refused there is drawn less often. */
    private int handled;

    private HelperBodies(RandomGenerator random) {
        draw = new Draws(random);
        result = draw.oneOf(List.of(Result.values()));
        takesColumn = draw.oneIn(2);
        declaresFound = draw.oneIn(5);
        hasRecord = draw.oneIn(4);
    }

    /** Creates a table of {@link #ROWS} ids, its policy and that one's function. */
    public static String securedTable(RandomGenerator random, String name) {
        return new HelperBodies(random).securedTable(name);
    }

    private String securedTable(String name) {
        String argument = takesColumn
                ? draw.oneOf("org", "org", "org", "6 / (id - 3)")
                : draw.oneOf("1", "2", "NULL", "me()::int");
        return """
            CREATE FUNCTION %1$s_f(wanted int) RETURNS %2$s LANGUAGE plpgsql %3$s AS $$
            %4$s
            %5$s $$;
            CREATE TABLE %1$s AS SELECT id, nullif(id - 1, 5) AS org FROM generate_series(1, %6$d) id;
            ALTER TABLE %1$s ADD PRIMARY KEY (id), ENABLE ROW LEVEL SECURITY; GRANT SELECT ON %1$s TO PUBLIC;
            CREATE POLICY p ON %1$s USING (%7$s)""".formatted(
                        name,
                        result.type,
                        draw.oneOf("", "SECURITY DEFINER"),
                        declarations(),
                        body(),
                        ROWS,
                        policy().replace("@", "%s_f(%s)".formatted(name, argument)));
    }

    private String policy() {
        return switch (result) {
            case TRUTH -> draw.oneOf("@", "@", "NOT @", "@ OR org = 4", "@ IS NOT FALSE", "(SELECT @)");
            case NUMBER -> draw.oneOf("org = @", "org IS DISTINCT FROM @", "@ IS NULL OR org = @", "id <> (SELECT @)");
            case SET ->
                draw.oneOf(
                        "org IN (SELECT @)",
                        "org NOT IN (SELECT @)",
                        "org IN (SELECT @) OR org = 4",
                        "org = ANY (ARRAY(SELECT @))",
                        "EXISTS (SELECT FROM @)",
                        "EXISTS (SELECT FROM @ n WHERE n = org)",
                        "NOT EXISTS (SELECT FROM @ n WHERE n = org)",
                        "NOT EXISTS (SELECT FROM @ n WHERE n = 3)",
                        "id > (SELECT count(*) FROM @)");
        };
    }

    private String declarations() {
        return "DECLARE a int%s; b int%s; t text%s; ok bool; r record; %s"
                .formatted(
                        draw.oneOf("", "", " := 1", " := wanted", " := wanted", " := me()::int"),
                        draw.oneOf("", " := 2", " := a", " := (SELECT max(shop) FROM staff WHERE who = me())"),
                        draw.oneOf("", " := me()", " := current_setting('app.who')"),
                        declaresFound ? "found bool;" : "");
    }

    private String body() {
        return block(
                DEPTH,
                () -> (hasRecord ? fetchRecord() : "")
                        + steps(DEPTH)
                        + steps(DEPTH)
                        + (draw.oneIn(20) ? "" : result == Result.SET ? returnQuery() : leave()));
    }

    private String block(int depth, Supplier<String> steps) {
        int handlers = draw.oneIn(depth == DEPTH ? 5 : 1) ? draw.upTo(2) : 0;
        handled += handlers;
        String text = "BEGIN\n" + steps.get().indent(2);
        handled -= handlers;
        return text + (handlers == 0 ? "" : "EXCEPTION\n") + several(handlers, () -> handler(depth)) + "END;\n";
    }

    private String handler(int depth) {
        String caught = draw.oneOf(
                "OTHERS",
                "OTHERS",
                "data_exception",
                "raise_exception",
                "undefined_object OR division_by_zero",
                "SQLSTATE '22P02'");
        return "WHEN " + caught + " THEN\n" + branch(depth);
    }

    private String branch(int depth) {
        return ((draw.oneIn(2) ? "NULL;\n" : steps(depth - 1)) + draw.oneOf("", "", "", leave(), leave(), raise()))
                .indent(2);
    }

    private String steps(int depth) {
        return several(draw.upTo(2), () -> depth > 0 && draw.oneIn(2) ? compound(depth) : simple());
    }

    private String compound(int depth) {
        return switch (draw.upTo(6)) {
            case 1 -> block(depth - 1, () -> steps(depth - 1) + draw.oneOf("", "", leave()));
            case 2 ->
                "CASE %s WHEN 1, 2 THEN\n%sWHEN 3 THEN\n%s%sEND CASE;\n"
                        .formatted(
                                number(), branch(depth), branch(depth), draw.oneIn(4) ? "" : "ELSE\n" + branch(depth));
            case 3 ->
                "IF %s THEN\n%sELSIF %s THEN\n%sELSE\n%sEND IF;\n"
                        .formatted(truth(), branch(depth), truth(), branch(depth), branch(depth));
            default -> "IF %s THEN\n%sEND IF;\n".formatted(truth(), branch(depth));
        };
    }

    private String simple() {
        return switch (draw.upTo(10)) {
            case 1, 2 -> "%s := %s;\n".formatted(draw.oneOf("a", "b"), number());
            case 3 -> "%s := %s;\n".formatted(declaresFound ? "found" : "ok", truth());
            case 4 -> draw.oneOf("t := a;\n", "t := me();\n", "b := me();\n", risky("a := t;\n", "b := a;\n"));
            case 5 -> "SELECT shop, tag INTO a, %s %s ORDER BY shop, who;\n".formatted(risky("b", "t"), staff());
            case 6 ->
                "SELECT %s INTO b %s;\n".formatted(draw.oneOf(risky("count(*)", "min(shop)"), "max(shop)"), staff());
            case 7 -> "PERFORM 1 %s;\n".formatted(staff());
            case 8 -> "RAISE DEBUG 'at %%', %s%s;\n".formatted(number(), draw.oneIn(5) ? " USING HINT = t" : "");
            default -> result == Result.SET ? returnQuery() : hasRecord ? fetchRecord() : "SELECT b, a INTO a, b;\n";
        };
    }

    private String fetchRecord() {
        return "SELECT shop, tag INTO r FROM staff WHERE %s ORDER BY shop, who;\n"
                .formatted(draw.oneOf("who = me()", "shop = a", "shop = wanted AND who = me()"));
    }

    private String returnQuery() {
        String query = draw.oneOf(
                "SELECT shop " + staff(),
                "SELECT shop " + staff(),
                "SELECT tag::int FROM staff WHERE who = me()",
                "SELECT own_shops()",
                "SELECT " + number());
        return handled > 0 && !draw.oneIn(20) ? "NULL;\n" : "RETURN QUERY " + query + ";\n";
    }

    private String leave() {
        return switch (result) {
            case TRUTH -> "RETURN " + truth() + ";\n";
            case NUMBER -> "RETURN " + (draw.oneIn(8) ? "t" : number()) + ";\n";
            case SET -> "RETURN;\n";
        };
    }

    private String raise() {
        return draw.oneOf(
                "RAISE 'no';\n",
                "RAISE EXCEPTION 'not %', a USING ERRCODE = 'insufficient_privilege';\n",
                "RAISE 'no' USING ERRCODE = '22012';\n");
    }

    private String staff() {
        return "FROM staff WHERE "
                + draw.oneOf(
                        "who = me()",
                        "who = me() AND shop = wanted",
                        "who = t",
                        "shop = a",
                        "shop > b",
                        "shop = me()::int");
    }

    private String number() {
        return switch (draw.upTo(12)) {
            case 1 -> draw.oneOf("me()::int", "current_setting('app.who')::int", "6 / me()::int", "own_number()");
            case 2 -> draw.oneIn(3) ? "current_setting('app.unset')::int" : "coalesce(a, me()::int)";
            case 3 ->
                risky(
                        draw.oneOf(
                                "6 / wanted",
                                "a + 1",
                                "own_shop()",
                                "(SELECT shop FROM staff WHERE who = me())",
                                "(SELECT max(tag::int) FROM staff WHERE who = me())",
                                "(SELECT min(shop) FROM staff WHERE shop >= 2 / wanted)"),
                        "b");
            case 4 -> "(SELECT min(shop) %s)".formatted(staff());
            default -> draw.oneOf("a", "a", "b", "wanted", "1", "3", hasRecord ? "r.shop" : "2");
        };
    }

    private String truth() {
        return switch (draw.upTo(10)) {
            case 1, 2 -> draw.oneOf("FOUND", "NOT found", "ok", "found AND ok", hasRecord ? "r IS NULL" : "true");
            case 3 -> draw.oneOf("", "NOT ") + "EXISTS (SELECT " + staff() + ")";
            case 4, 5 -> draw.oneOf("me() IS NULL", "me() = '2'", "me() ~ '^[1-3]$'", "t <> 'x'", "a = 1 OR b > 1");
            case 6 -> number() + draw.oneOf(" IS NULL", " IS NOT NULL");
            case 7 ->
                draw.oneOf(
                        "wanted IN (SELECT shop " + staff() + ")",
                        "wanted = ANY (string_to_array(me(), ',')::int[])",
                        "a NOT IN (SELECT own_shops())");
            default -> number() + draw.oneOf(" = wanted", " > 1", " <= 2", " IS DISTINCT FROM b");
        };
    }

    /** @param failing for some rows */
    private String risky(String failing, String safe) {
        return handled > 0 && !draw.oneIn(20) ? safe : failing;
    }

    private static String several(int count, Supplier<String> part) {
        return Stream.generate(part).limit(count).collect(Collectors.joining());
    }
}
