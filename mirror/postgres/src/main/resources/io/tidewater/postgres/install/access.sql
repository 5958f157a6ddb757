-- Who may read what. Capture reads that from the catalog, and the log only tells it when it must.
CREATE OR REPLACE FUNCTION @mirror@.announce_access (event text, tag text, statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE may_narrow boolean := tag ~ '^(REVOKE|CREATE POLICY|ALTER POLICY|DROP OWNED)$' OR tag ~ '^ALTER' AND statement ~* 'security|owner|schema|SQL function';
BEGIN
  IF event = 'sql_drop' THEN
    may_narrow := EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type = 'policy' AND NOT is_temporary);
    IF NOT EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type ~ '^(policy|table|view|materialized view|function)$' AND NOT is_temporary) THEN RETURN; END IF;
  -- Any ALTER may give the names in a policy's text another meaning.
  ELSIF NOT may_narrow AND tag <> 'GRANT'
      AND NOT (tag ~ '^(ALTER|CREATE (VIEW|FUNCTION|RULE))' AND EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp')) THEN
    RETURN;
  END IF;
  IF @mirror@.message_prefix() IS NULL THEN RETURN; END IF;
  PERFORM @mirror@.emit(json_build_object('kind', 'access', 'may_narrow', may_narrow));
END $$;

CREATE OR REPLACE FUNCTION @mirror@.grantees (acl aclitem[], privilege text) RETURNS bigint[] LANGUAGE sql IMMUTABLE AS $$
  SELECT ARRAY(SELECT grantee::bigint FROM aclexplode(acl) WHERE privilege_type = privilege)
$$;

-- The policies that limit reading. The condition stands for the parsed expression, and the spelling for the names in
-- its text that the mirror cannot bind. Once either changes, an earlier text must not be used.
CREATE OR REPLACE FUNCTION @mirror@.read_policies () RETURNS TABLE (id oid, relation oid, name text, permissive boolean, roles oid[], condition text, spelling text) LANGUAGE sql STABLE AS $$
  SELECT p.oid, polrelid, polname::text, polpermissive, polroles, md5(polqual::text), md5(concat(settings, (
    SELECT string_agg(CASE refclassid
      WHEN 'pg_class'::regclass THEN (SELECT concat(CASE WHEN relkind = 'c' OR strpos(polqual::text, ':varattno 0 ') > 0
        THEN (SELECT sum(xmin::text::bigint) FROM pg_attribute WHERE attrelid = refobjid) END) FROM pg_class WHERE oid = refobjid)
      ELSE concat(pg_describe_object(refclassid, refobjid, 0), (
        SELECT sum(e.xmin::text::bigint) FROM pg_type t JOIN pg_enum e ON enumtypid IN (t.oid, t.typelem) WHERE t.oid = refobjid)) END,
      ' ' ORDER BY refclassid, refobjid)
    FROM (SELECT DISTINCT refclassid, refobjid FROM pg_depend WHERE classid = 'pg_policy'::regclass AND objid = p.oid) uses)))
  FROM pg_policy p JOIN pg_class c ON c.oid = polrelid, md5(@mirror@.settings()::text) settings
  WHERE relrowsecurity AND relpersistence <> 't' AND NOT relispartition AND polcmd IN ('r', '*') AND polqual IS NOT NULL
$$;

-- Why a policy's text must stay here: its literals may be values of what is excluded.
CREATE OR REPLACE FUNCTION @mirror@.policy_exposure (p pg_policy) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  WITH uses AS MATERIALIZED (
    SELECT refobjid AS relation, refobjsubid AS part, relkind FROM pg_depend JOIN pg_class c ON c.oid = refobjid
    WHERE (classid, objid, refclassid) = ('pg_policy'::regclass, p.oid, 'pg_class'::regclass))
  SELECT min(reason) FROM (
    SELECT format('it reads %s, which is not mirrored', @mirror@.qualified_name(relation)) FROM uses
    WHERE CASE WHEN relkind IN ('r', 'p', 'm') THEN @mirror@.obstacle(coalesce(pg_partition_root(relation), relation)) ~ '^(excluded|withheld)' END
    UNION ALL SELECT format('it reads the column %s.%s, which is not mirrored', @mirror@.qualified_name(relation), (hidden).name)
    FROM uses, @mirror@.hidden_columns(relation)
    WHERE NOT allowed AND ((hidden).number = part OR @mirror@.has_whole_row(p.polqual::text, relation))
    UNION ALL SELECT @mirror@.row_exposure(p.polqual::text)
    UNION ALL SELECT format('it uses %s, which may show what is excluded', name) FROM @mirror@.calls_of('pg_policy', p.oid) calls
    WHERE @mirror@.function_exposure(calls.oid::oid) IS NOT NULL
    UNION ALL SELECT excluded FROM @mirror@.excluded_inputs(ARRAY(SELECT relation FROM uses WHERE relkind = 'v'))) reasons(reason));
END $$;

-- Null if the policy has changed again, or others have locked what it reads. Printing locks that, so its names hold afterwards.
CREATE OR REPLACE FUNCTION @mirror@.policy_definition (target oid, condition text) RETURNS json LANGUAGE plpgsql
SET
  DateStyle = 'ISO'
SET
  plan_cache_mode = force_generic_plan
SET
  enable_seqscan = off
SET
  lock_timeout = '5ms' AS $$
DECLARE printed text;
BEGIN
  SELECT pg_get_expr(polqual, polrelid) INTO printed FROM pg_policy WHERE oid = target AND md5(polqual::text) = condition;
  RETURN (
    SELECT CASE WHEN @mirror@.is_convertible(whole::text) THEN whole ELSE '{"omission": "it has text without a form in UTF-8", "inputs": []}' END
    FROM pg_policy p, @mirror@.definition('pg_policy', p.oid, polqual::text, printed, coalesce(@mirror@.policy_exposure(p),
      CASE WHEN octet_length(printed) >= 1000000 THEN 'its definition has 1 MB or more' END)) whole
    WHERE p.oid = target AND md5(polqual::text) = condition AND printed IS NOT NULL);
-- An object that is dropped while the policy is printed fails a cache lookup.
EXCEPTION WHEN lock_not_available OR deadlock_detected OR internal_error OR undefined_table THEN
  RETURN NULL;
END $$;
