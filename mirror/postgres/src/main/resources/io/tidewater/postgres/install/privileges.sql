-- What other roles may use. Default privileges may have given anyone anything, and a trigger or function of theirs in
-- here would run as the definer. So each start takes back all else.
CREATE OR REPLACE FUNCTION @mirror@.fit_privileges () RETURNS void LANGUAGE plpgsql AS $$
DECLARE statement text;
BEGIN
  FOR statement IN WITH
    wanted(privilege, object, role) AS (VALUES
      ('USAGE', 'SCHEMA @mirror@', 'PUBLIC'),
      ('EXECUTE', 'FUNCTION @mirror@.current_position()', 'PUBLIC'),
      -- A migration may create a table's triggers again, the guard among them.
      ('EXECUTE', 'FUNCTION @mirror@.guard()', 'PUBLIC'),
      ('EXECUTE', 'FUNCTION @mirror@.on_truncate()', 'PUBLIC'),
      -- pg_dump locks and reads every table.
      ('SELECT', 'TABLE @mirror@.at_commit', 'PUBLIC'),
      ('SELECT', 'TABLE @mirror@.commit_hook', 'PUBLIC'),
      ('SELECT', 'TABLE @mirror@.findings', 'PUBLIC'),
      ('SELECT', 'TABLE @mirror@.marks', 'PUBLIC'),
      ('SELECT', 'TABLE @mirror@.receipts', 'PUBLIC'),
      ('SELECT', 'TABLE @mirror@.scratch', 'PUBLIC'),
      ('SELECT', 'TABLE @mirror@.view_locks', 'PUBLIC')
      UNION ALL SELECT 'SELECT', 'TABLE ' || blocker, 'PUBLIC' FROM to_regclass('@mirror@.uninstall_before_pg_upgrade') blocker WHERE blocker IS NOT NULL),
    granted AS (
      SELECT privilege_type, object, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
      FROM pg_namespace n, LATERAL (
        SELECT 'SCHEMA @mirror@', nspowner, nspacl
        UNION ALL SELECT 'TABLE ' || oid::regclass, relowner, relacl FROM pg_class WHERE relnamespace = n.oid
        UNION ALL SELECT 'FUNCTION ' || oid::regprocedure, proowner, coalesce(proacl, acldefault('f', proowner))
        FROM pg_proc WHERE pronamespace = n.oid) objects(object, owner, acl), aclexplode(acl)
      WHERE nspname = '@mirror@' AND grantee <> owner)
    SELECT format('REVOKE %s ON %s FROM %s CASCADE', privilege_type, object, role)
    FROM (TABLE granted EXCEPT TABLE wanted) surplus(privilege_type, object, role)
    UNION ALL SELECT format('GRANT %s ON %s TO %s', privilege, object, role) FROM (TABLE wanted EXCEPT TABLE granted) missing
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.refuse () RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN RAISE insufficient_privilege USING MESSAGE = 'only Tidewater writes to this table';
END $$;

-- pg_write_all_data needs no grant.
DO $$
DECLARE own regclass;
BEGIN
  FOREACH own IN ARRAY '{@mirror@.at_commit, @mirror@.commit_hook, @mirror@.findings, @mirror@.marks, @mirror@.receipts, @mirror@.scratch, @mirror@.view_locks}'::regclass[] LOOP
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = own AND tgname = 'refuse') THEN
      EXECUTE format('CREATE TRIGGER refuse BEFORE INSERT OR UPDATE OR DELETE ON %s
        WHEN (NOT has_schema_privilege(%L, %L)) EXECUTE FUNCTION @mirror@.refuse()', own, '@mirror@', 'CREATE');
      EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER refuse', own);
    END IF;
  END LOOP;
END $$;
