package io.tidewater.cluster.access;

import com.google.common.collect.ImmutableSet;
import java.util.List;
import java.util.Random;

/** A change of what decides the rows of a reader, in a schema that has one relation or function for each kind of rule. No row changes. */
enum RuleMigration {
    DROP_AND_ADD_A_COLUMN("ALTER TABLE members DROP note; ALTER TABLE members ADD note text", "by_set", "by_row"),
    ADD_COLUMNS("ALTER TABLE members ADD c# int; ALTER TABLE docs ADD c# int; ALTER TABLE by_label ADD c# int"),
    SWAP_COLUMNS_OF_A_HELPER(swap("ALTER TABLE members RENAME", "org", "invited_by"), "by_set", "by_row"),
    SWAP_COLUMNS_OF_A_BODY(swap("ALTER TABLE docs RENAME", "org", "alt"), "picked()"),
    SWAP_COLUMNS_OF_A_POLICY(swap("ALTER TABLE by_column RENAME", "org", "alt")),
    SWAP_FIELDS(swap("ALTER TYPE claim RENAME ATTRIBUTE", "org", "home"), "by_claim"),
    SWAP_LABELS("""
            ALTER TYPE level RENAME VALUE 'public' TO 'other'; ALTER TYPE level RENAME VALUE 'internal' TO 'public';
            ALTER TYPE level RENAME VALUE 'other' TO 'internal'""", "by_label", "labelled()"),
    RENAME_A_LABEL("""
            DO $$ BEGIN EXECUTE format('ALTER TYPE stage RENAME VALUE %L TO ''l#''', enum_first(NULL::stage)); END $$""", "by_stage"),
    ADD_A_LABEL("ALTER TYPE level ADD VALUE 'l#' BEFORE 'secret'"),
    CHANGE_A_VIRTUAL_COLUMN("ALTER TABLE by_virtual ALTER open SET EXPRESSION AS (id = ?)", "by_virtual"),
    NARROW_AND_GRANT_A_VIEW(
            "CREATE OR REPLACE VIEW unshown AS SELECT id FROM docs WHERE id = ?; GRANT SELECT ON unshown TO ann",
            "unshown"),
    NARROW_AND_GRANT_A_VIEW_OF_CONSTANTS(
            "CREATE OR REPLACE VIEW listed AS SELECT ? AS id; GRANT SELECT ON listed TO ann", "listed"),
    NARROW_AND_GRANT_A_FUNCTION("""
            CREATE OR REPLACE FUNCTION told() RETURNS TABLE (id int) LANGUAGE sql AS 'SELECT ?'; GRANT EXECUTE ON FUNCTION told TO ann""", "told()"),
    NARROW_AND_GRANT_A_FUNCTION_OF_THE_COMPANION("""
            CREATE OR REPLACE FUNCTION looped() RETURNS TABLE (id int) LANGUAGE plpgsql AS 'BEGIN FOR n IN 1..1 LOOP id := ?; RETURN NEXT; END LOOP; END';
            GRANT EXECUTE ON FUNCTION looped TO ann""", "looped()"),
    NARROW_A_HELPER(
            "CREATE OR REPLACE FUNCTION visible(n int) RETURNS bool LANGUAGE sql AS 'SELECT n = ?'; GRANT SELECT ON filtered TO ann",
            "by_helper",
            "filtered"),
    MOVE_A_FILTER_FROM_A_POLICY_TO_A_VIEW("""
            CREATE OR REPLACE VIEW over_policy AS SELECT id FROM kept WHERE id = ?; ALTER POLICY p ON kept USING (true)""", "over_policy"),
    SWAP_A_VIEW("""
            CREATE VIEW fresh AS SELECT id FROM docs WHERE id = ?; ALTER VIEW allowed RENAME TO former#; ALTER VIEW fresh RENAME TO allowed""", "lent()", "by_view"),
    SHADOW_A_VIEW("CREATE OR REPLACE VIEW common AS SELECT ? AS id", "searched()"),
    MASK_THE_TABLE_OF_A_VIEW("""
            ALTER TABLE people RENAME TO raw#; CREATE VIEW people AS SELECT id FROM raw# WHERE id = ?;
            CREATE OR REPLACE VIEW masked AS SELECT id FROM people; GRANT SELECT ON masked TO ann""", "masked"),
    SWAP_THE_TABLES_OF_A_VIEW("""
            ALTER TABLE many RENAME TO swapped; ALTER TABLE few RENAME TO many; ALTER TABLE swapped RENAME TO few;
            CREATE OR REPLACE VIEW surplus AS SELECT id FROM many EXCEPT SELECT id FROM few; GRANT SELECT ON surplus TO ann""", "surplus"),
    OVERLOAD_A_FUNCTION(
            "CREATE OR REPLACE FUNCTION mask(n int) RETURNS int LANGUAGE sql AS 'SELECT ?'; GRANT SELECT ON overloaded TO ann",
            "overloaded"),
    OVERLOAD_A_BUILT_IN(
            "CREATE OR REPLACE FUNCTION round(n int) RETURNS int LANGUAGE sql AS 'SELECT ?'; GRANT SELECT ON rounded TO ann",
            "rounded"),
    OVERLOAD_OFF_THE_PATH("CREATE OR REPLACE FUNCTION @_base.abs(n int) RETURNS int LANGUAGE sql AS 'SELECT ?'"),
    DROP_A_FIELD("ALTER TYPE card DROP ATTRIBUTE IF EXISTS pin; GRANT SELECT ON cards TO ann", "cards"),
    DROP_AN_INNER_FIELD("ALTER TYPE code DROP ATTRIBUTE IF EXISTS pin; GRANT SELECT ON safes TO ann", "safes"),
    DROP_A_FIELD_OF_A_ROW_TYPE("ALTER TABLE lock DROP IF EXISTS pin; GRANT SELECT ON gates TO ann", "gates"),
    DROP_A_FIELD_OF_A_RENAMED_TYPE("""
            DO $$ BEGIN EXECUTE format('ALTER TYPE %s RENAME TO badge#', (SELECT pg_typeof(id) FROM badges)); END $$;
            ALTER TYPE badge# DROP ATTRIBUTE IF EXISTS pin; GRANT SELECT ON badges TO ann""", "badges"),
    NARROW_AND_GRANT_A_VIEW_OF_THE_COMPANION(
            "CREATE OR REPLACE VIEW tagged AS SELECT xmlelement(name a, ?)::text AS id; GRANT SELECT ON tagged TO ann",
            "tagged"),
    GRANT_WHAT_IS_UNCHANGED("GRANT SELECT ON marked, absolute, claimed TO ann"),
    RECREATE_A_VIEW("DROP VIEW shown; CREATE VIEW shown AS SELECT id FROM docs", "shown"),
    RECREATE_A_VIEW_AS_IT_WAS(
            "DROP VIEW report; CREATE VIEW report AS SELECT id FROM docs; GRANT SELECT ON report TO ann", "report"),
    RECREATE_A_FUNCTION("""
            DROP FUNCTION everything;
            CREATE FUNCTION everything() RETURNS TABLE (id int) LANGUAGE sql SECURITY DEFINER AS 'SELECT id FROM @.docs WHERE id = ?'""", "everything()"),
    REBUILD_A_TABLE("CREATE TABLE fresh AS TABLE model; DROP TABLE model; ALTER TABLE fresh RENAME TO model", "model"),
    REBUILD_A_TABLE_UNDER_A_POLICY("""
            CREATE TABLE fresh AS TABLE facts; DROP TABLE facts; ALTER TABLE fresh RENAME TO facts; GRANT SELECT ON facts TO ann;
            ALTER TABLE facts ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON facts USING (id = ?)""", "facts"),
    REBUILD_A_TABLE_AS_IT_WAS(
            "CREATE TABLE fresh AS TABLE totals; DROP TABLE totals; ALTER TABLE fresh RENAME TO totals; GRANT SELECT ON totals TO ann",
            "totals"),
    SWAP_ROLES(
            "ALTER ROLE @_staff RENAME TO other; ALTER ROLE @_guests RENAME TO @_staff; ALTER ROLE other RENAME TO @_guests"),
    LEAVE_A_ROLE("REVOKE @_staff FROM ann");

    /** What the reader asks for. */
    static final List<String> SOURCES = List.of(
            "by_set",
            "by_row",
            "by_column",
            "by_claim",
            "by_label",
            "by_stage",
            "by_virtual",
            "by_helper",
            "by_view",
            "by_role",
            "picked()",
            "labelled()",
            "told()",
            "lent()",
            "searched()",
            "looped()",
            "everything()",
            "shown",
            "unshown",
            "listed",
            "filtered",
            "over_policy",
            "report",
            "model",
            "facts",
            "totals",
            "masked",
            "surplus",
            "overloaded",
            "rounded",
            "absolute",
            "cards",
            "safes",
            "claimed",
            "gates",
            "badges",
            "tagged",
            "marked");

    private static final String SCHEMA = """
            CREATE SCHEMA @; GRANT USAGE ON SCHEMA @ TO ann; SET search_path = @; CREATE ROLE @_staff ROLE ann; CREATE ROLE @_guests;
            CREATE TYPE level AS ENUM ('public', 'internal', 'secret'); CREATE TYPE stage AS ENUM ('new', 'old', 'gone');
            CREATE TYPE claim AS (org int, home int);
            CREATE TABLE members (who text PRIMARY KEY, note text, org int, invited_by int); INSERT INTO members VALUES ('ann', '', 1, 2);
            CREATE TABLE docs AS SELECT g AS id, g AS org, 4 - g AS alt, (enum_range(NULL::level))[g] AS level, (enum_range(NULL::stage))[g] AS stage
              FROM generate_series(1, 3) g;
            CREATE VIEW allowed AS SELECT id FROM docs; CREATE SCHEMA @_base; CREATE VIEW @_base.common AS SELECT id FROM docs;
            CREATE FUNCTION memberships() RETURNS SETOF members LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT * FROM @.members WHERE who = session_user';
            CREATE FUNCTION me() RETURNS members LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT * FROM @.members WHERE who = session_user';
            CREATE FUNCTION claims() RETURNS claim LANGUAGE sql STABLE AS 'SELECT 1, 2';
            CREATE FUNCTION visible(n int) RETURNS bool LANGUAGE sql AS 'SELECT true';
            CREATE FUNCTION told() RETURNS TABLE (id int) LANGUAGE sql AS 'SELECT 9'; REVOKE EXECUTE ON FUNCTION told FROM PUBLIC;
            CREATE FUNCTION looped() RETURNS TABLE (id int) LANGUAGE plpgsql AS 'BEGIN FOR n IN 1..1 LOOP id := 9; RETURN NEXT; END LOOP; END';
            REVOKE EXECUTE ON FUNCTION looped FROM PUBLIC;
            DO $$ DECLARE rule record; BEGIN
              FOR rule IN VALUES ('picked', 'docs WHERE org = 1'), ('labelled', 'docs WHERE level = ''public'''), ('lent', 'allowed'), ('everything', 'docs') LOOP
                EXECUTE format('CREATE FUNCTION %s() RETURNS TABLE (id int) LANGUAGE sql SECURITY DEFINER AS %L', rule.column1, 'SELECT id FROM @.' || rule.column2);
              END LOOP;
              FOR rule IN VALUES ('by_set', 'org IN (SELECT m.org FROM memberships() m)'), ('by_row', 'org = (me()).org'), ('by_column', 'org = 1'),
                  ('by_claim', 'org = (claims()).org'), ('by_label', 'level = ''public'''), ('by_stage', 'stage = ''new'''), ('by_virtual', 'open'),
                  ('by_helper', 'visible(id)'), ('by_view', 'id IN (SELECT lent())'), ('kept', 'id = 1'),
                  ('by_role', 'id = 1 OR pg_has_role(''@_staff'', ''member'')') LOOP
                EXECUTE format('CREATE TABLE %s (LIKE docs, PRIMARY KEY (id), open bool GENERATED ALWAYS AS (id > 0) VIRTUAL); INSERT INTO %1$s TABLE docs;
                  ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON %1$s USING (%s)', rule.column1, rule.column2);
              END LOOP;
            END $$;
            CREATE FUNCTION searched() RETURNS TABLE (id int) LANGUAGE sql SECURITY DEFINER SET search_path = @, @_base AS 'TABLE common';
            CREATE VIEW shown AS SELECT id FROM docs; CREATE VIEW report AS SELECT id FROM docs;
            CREATE VIEW over_policy AS SELECT id FROM kept; ALTER VIEW over_policy OWNER TO keeper; GRANT SELECT ON kept TO keeper;
            CREATE TABLE model AS SELECT id FROM docs; CREATE TABLE facts AS TABLE model; CREATE TABLE totals AS TABLE model;
            GRANT SELECT ON ALL TABLES IN SCHEMA @ TO ann; REVOKE SELECT ON docs, members, kept, allowed FROM ann;
            CREATE VIEW unshown AS SELECT id FROM docs; CREATE VIEW listed AS SELECT 9 AS id; CREATE VIEW filtered AS SELECT id FROM docs WHERE visible(id);
            CREATE TABLE people AS TABLE model; CREATE VIEW masked AS SELECT id FROM people;
            CREATE TABLE many AS TABLE model; CREATE TABLE few AS SELECT 1 AS id; CREATE VIEW surplus AS SELECT id FROM many EXCEPT SELECT id FROM few;
            CREATE FUNCTION mask(n bigint) RETURNS int LANGUAGE sql AS 'SELECT n::int';
            CREATE FUNCTION by_mask(n int) RETURNS int LANGUAGE sql AS 'SELECT @.mask(n)';
            CREATE FUNCTION by_round(n int) RETURNS int LANGUAGE sql SET search_path = @ AS 'SELECT round(n)::int';
            CREATE FUNCTION by_abs(n int) RETURNS int LANGUAGE sql SET search_path = @ AS 'SELECT abs(n)';
            CREATE VIEW overloaded AS SELECT by_mask(id) AS id FROM docs; CREATE VIEW rounded AS SELECT by_round(id) AS id FROM docs;
            CREATE VIEW absolute AS SELECT by_abs(id) AS id FROM docs;
            CREATE TYPE card AS (holder int, pin int); CREATE TABLE cards AS SELECT (1, 9)::card AS id;
            CREATE TYPE code AS (holder int, pin int); CREATE TYPE safe AS (codes code[]); CREATE TABLE safes AS SELECT ROW(ARRAY[(1, 9)::code])::safe AS id;
            CREATE TABLE lock (holder int, pin int); GRANT SELECT ON lock TO ann; CREATE TABLE gates AS SELECT (1, 9)::lock AS id;
            CREATE TYPE badge AS (holder int, pin int); CREATE TABLE badges AS SELECT (1, 9)::badge AS id;
            CREATE TYPE pair AS (a int, b int); CREATE TABLE claimed AS SELECT (1, 2)::pair AS id;
            CREATE VIEW tagged AS SELECT xmlelement(name a, 9)::text AS id; CREATE VIEW marked AS SELECT xmlelement(name a, 9)::text AS id""";

    private final String sql;
    private final ImmutableSet<String> touched;

    /** @param sql with {@code @} for the schema, {@code #} for a new number and {@code ?} for the id of a row */
    RuleMigration(String sql, String... touched) {
        this.sql = sql;
        this.touched = ImmutableSet.copyOf(touched);
    }

    /** It needs the roles {@code ann}, who is the reader, and {@code keeper}. */
    static String createSchema(String name) {
        return SCHEMA.replace("@", name);
    }

    String in(String schema, Random random) {
        return ("SET search_path = @; " + sql)
                .replace("@", schema)
                .replace("#", Integer.toString(random.nextInt(Integer.MAX_VALUE)))
                .replace("?", Integer.toString(random.nextInt(1, 4)));
    }

    /** Whether an earlier position may refuse one of the {@link #SOURCES} because of it. */
    boolean touches(String source) {
        return touched.contains(source);
    }

    private static String swap(String rename, String one, String other) {
        return "%1$s %2$s TO swapped; %1$s %3$s TO %2$s; %1$s swapped TO %3$s".formatted(rename, one, other);
    }
}
