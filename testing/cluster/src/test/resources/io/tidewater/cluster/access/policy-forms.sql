-- A table for each form of policy, most with a helper in PL/pgSQL. The reader is in app.shop, and may be malformed.
CREATE SCHEMA forms;
GRANT USAGE ON SCHEMA forms TO alice;
CREATE TYPE forms.rank AS ENUM ('guest', 'clerk', 'boss');
CREATE TABLE forms.staff (who text, shop int, rank forms.rank, code char(4), tag text, PRIMARY KEY (who, shop));
INSERT INTO forms.staff VALUES ('1', 1, 'clerk', 's1', 'a"1'), ('2', 2, 'boss', 's2', 'NULL'), ('3', 1, 'guest', 's1', 'a\1'), ('3', 3, 'clerk', NULL, NULL);
INSERT INTO forms.staff SELECT '9', n, 'guest' FROM generate_series(3, 99) n;
CREATE TABLE forms.list (name text PRIMARY KEY, refusal text);
GRANT SELECT ON forms.staff TO alice;
CREATE FUNCTION forms.me() RETURNS text STABLE RETURN nullif(current_setting('app.shop', true), '');

CREATE PROCEDURE forms.add(name text, policy text, head text = NULL, body text = NULL, refusal text = NULL) LANGUAGE plpgsql AS $add$
BEGIN
  IF head IS NOT NULL THEN EXECUTE format('CREATE FUNCTION forms.%s%s LANGUAGE plpgsql STABLE SET search_path = forms AS %L', name, head, body); END IF;
  EXECUTE format($$CREATE TABLE forms.%1$s AS SELECT i AS id, nullif(i %% 5, 0) AS shop, ('s' || nullif(i %% 5, 0))::char(4) AS code,
      (ARRAY['1', '3', 'hidden', 'a"1', 'a\1', 'NULL'])[i %% 7] AS txt FROM generate_series(1, 35) i;
    ALTER TABLE forms.%1$s ADD PRIMARY KEY (id), ENABLE ROW LEVEL SECURITY; GRANT SELECT ON forms.%1$s TO alice;
    CREATE POLICY p ON forms.%1$s USING (%2$s)$$, name, replace(policy, 'f(', 'forms.' || name || '('));
  INSERT INTO forms.list VALUES (name, refusal);
END $add$;

CALL forms.add('by_text', 'shop = f()', '() RETURNS int', $$BEGIN RETURN current_setting('app.shop'); END;$$);
CALL forms.add('by_exists', 'f(shop)', '(wanted int) RETURNS bool SECURITY DEFINER', $$
  -- A comment; with a semicolon.
  BEGIN RETURN EXISTS (SELECT 1 FROM staff WHERE shop = wanted AND who = me()); END $$);
CALL forms.add('by_into', 'shop = (SELECT f())', '() RETURNS int SECURITY DEFINER', $$
  DECLARE mine int;
  BEGIN
    IF me() IS NULL THEN RAISE EXCEPTION 'who is %?', me() USING ERRCODE = 'invalid_authorization_specification'; END IF;
    SELECT shop INTO mine FROM staff WHERE who = me() ORDER BY shop DESC;
    RAISE NOTICE 'found %', mine;
    RETURN mine;
  END $$);
CALL forms.add('by_rank', 'f(shop)', '(wanted int) RETURNS bool SECURITY DEFINER', $$
  DECLARE held rank; mark text;
  BEGIN
    IF wanted IS NULL THEN RETURN false; ELSIF EXISTS (SELECT FROM staff WHERE who = me() AND rank = 'boss') THEN RETURN true; END IF;
    SELECT rank, tag FROM staff WHERE who = me() AND shop = $1 INTO held, mark;
    RETURN held >= 'clerk' AND mark IS NULL OR held = 'guest';
  END $$);
CALL forms.add('by_variable_on_paths', $$f(shop, 'clerk')$$, '(wanted int, needed text) RETURNS bool SECURITY DEFINER', $$
  DECLARE held rank;
  BEGIN
    SELECT rank INTO held FROM staff WHERE shop = wanted AND who = me();
    IF needed = 'guest' THEN RETURN held IS NOT NULL; ELSIF needed = 'clerk' THEN RETURN held >= 'clerk'; ELSE RETURN false; END IF;
  END $$);
CALL forms.add('by_ban_on_paths', $$f(shop, 'guest')$$, '(wanted int, needed text) RETURNS bool SECURITY DEFINER', $$
  DECLARE banned rank;
  BEGIN
    SELECT rank INTO banned FROM staff WHERE shop = wanted AND who = me();
    IF needed = 'guest' THEN RETURN banned IS NULL OR wanted = 1; END IF;
    RETURN banned IS NULL;
  END $$);
CALL forms.add('by_argument_on_paths', 'f(shop, (SELECT min(shop) FROM forms.staff WHERE who = forms.me()))', '(wanted int, banned int) RETURNS bool', $$
  BEGIN IF me() = '1' THEN RETURN wanted IS DISTINCT FROM banned; END IF; RETURN wanted > coalesce(banned, 0); END $$);
CALL forms.add('by_found', 'NOT f(shop)', '(shop int) RETURNS bool', $$
  BEGIN PERFORM 1 FROM staff s WHERE s.shop = by_found.shop AND who = me(); RETURN NOT FOUND; END $$);
CALL forms.add('by_guard', 'f(txt)', '(path text) RETURNS bool SECURITY DEFINER', $$
  BEGIN
    IF path !~ '^\d$' OR path IS NULL THEN RETURN false; END IF;
    RETURN EXISTS (SELECT FROM staff WHERE shop = path::int AND who = me());
  END $$);
CALL forms.add('by_early_guard', 'f(shop)', '(wanted int) RETURNS bool', $$
  DECLARE given CONSTANT text := current_setting('app.shop', true);
  BEGIN
    IF given !~ '^\d$' THEN RETURN wanted IS NULL; END IF;
    RETURN wanted IN (SELECT shop FROM staff WHERE shop <= given::int);
  END $$);
CALL forms.add('by_handler', 'shop = f()', '() RETURNS int', $$
  BEGIN RETURN current_setting('app.shop')::int;
  EXCEPTION WHEN division_by_zero THEN RETURN 1; WHEN undefined_object OR data_exception THEN RETURN 4; END $$);
CALL forms.add('by_late_cast', 'shop = f()', '() RETURNS int', $$BEGIN RETURN me(); EXCEPTION WHEN OTHERS THEN RETURN 4; END$$);
CALL forms.add('by_inner_block', 'f(shop)', '(wanted int) RETURNS bool', $$
  DECLARE mine int DEFAULT 4;
  BEGIN
    BEGIN mine = current_setting('app.unset'); EXCEPTION WHEN OTHERS THEN NULL; END;
    BEGIN mine := me(); EXCEPTION WHEN SQLSTATE '22P02' THEN NULL; END;
    RETURN wanted = mine;
  END $$);
CALL forms.add('by_unread', 'f(shop)', '(wanted int) RETURNS bool', $$DECLARE n int := me(); BEGIN RETURN wanted = 1; END$$);
CALL forms.add('must', 'f()', '() RETURNS bool', $$
  BEGIN IF NOT EXISTS (SELECT FROM staff WHERE who = me() AND rank > 'guest') THEN RAISE 'no'; END IF; RETURN true; END $$);
CALL forms.add('by_unread_call', 'f(shop)', '(wanted int) RETURNS bool', 'DECLARE x bool; BEGIN SELECT must() INTO x; RETURN wanted = 1; END');
CALL forms.add('by_unread_row', 'f(shop)', '(wanted int) RETURNS bool', $$
  DECLARE n int; BEGIN SELECT tag INTO n FROM staff WHERE who = me() AND shop = 2; RETURN wanted = 1; END $$);
CALL forms.add('by_notice', 'f(shop)', '(wanted int) RETURNS bool', $$
  BEGIN RAISE DEBUG 'for %', me()::int; RETURN true; EXCEPTION WHEN OTHERS THEN RETURN wanted = 1; END $$);
CALL forms.add('by_set', 'shop IN (SELECT f())', '() RETURNS SETOF int SECURITY DEFINER', $$
  BEGIN RETURN QUERY SELECT shop FROM staff WHERE who = me(); END $$);
CALL forms.add('by_sets', 'shop IN (SELECT shop FROM f())', '() RETURNS TABLE (shop int, why text)', $$
  #variable_conflict use_column
  BEGIN
    IF me() = 'x' THEN RAISE 'no'; ELSIF me() IS NULL THEN RETURN; END IF;
    RETURN QUERY SELECT shop, 'own' FROM staff WHERE who = me() AND shop <= me()::int;
    IF NOT FOUND OR me() = '2' THEN RETURN QUERY SELECT 4, 'demo'; END IF;
  END $$);

CALL forms.add('by_count', '(SELECT count(*) FROM forms.staff s WHERE s.shop = by_count.shop AND who = forms.me()) > 0');
CALL forms.add('or_null', 'shop IS NULL OR shop IN (SELECT shop FROM forms.staff WHERE who = forms.me())');
CALL forms.add('or_columns', 'txt = forms.me() OR shop IN (SELECT shop FROM forms.staff WHERE who = forms.me())');
CALL forms.add('or_texts', $$txt = 'hidden' OR txt IN (SELECT tag FROM forms.staff WHERE who = forms.me()) OR txt = (SELECT min(who) FROM forms.staff)$$);
CALL forms.add('or_setting', $$forms.me() = 'x' OR EXISTS (SELECT FROM forms.staff s WHERE s.shop = or_setting.shop AND who = forms.me())$$);
CALL forms.add('padded_text', $$code = CASE forms.me() WHEN '2' THEN 's2 ' WHEN '9' THEN 's1  9' ELSE 's' || forms.me() END$$);
CALL forms.add('padded_char', $$code <> ('s' || forms.me() || '     ')::bpchar$$);
CALL forms.add('padded_join', 'code IN (SELECT code FROM forms.staff WHERE who = forms.me())');
CALL forms.add('or_flag', $$txt = 'hidden' OR shop = forms.me()::int$$);

CALL forms.add('by_record', 'f(shop)', '(wanted int) RETURNS bool SECURITY DEFINER', $$
  DECLARE r record;
  BEGIN
    SELECT * INTO r FROM staff WHERE who = me() AND shop = wanted;
    IF NOT FOUND THEN RETURN wanted = 4; END IF;
    RETURN r.rank > 'guest' AND r IS NOT NULL;
  END $$);
CALL forms.add('by_first_record', 'f(shop)', '(wanted int) RETURNS bool', $$
  DECLARE r record;
  BEGIN
    SELECT shop AS mine, tag INTO r FROM staff WHERE who = me() ORDER BY shop DESC;
    IF r IS NULL THEN RETURN wanted = 4; END IF;
    RETURN r.mine = wanted OR r.tag IS NULL;
  END $$);
CALL forms.add('by_unread_field', 'f(shop)', '(wanted int) RETURNS bool', 'DECLARE r record; BEGIN SELECT must(), 1 AS n INTO r; RETURN wanted = r.n; END');
CREATE DOMAIN forms.shop_no AS int CHECK (VALUE < 5);
CALL forms.add('by_domain', 'shop <= f()', '() RETURNS forms.shop_no', 'BEGIN RETURN me(); END');
CALL forms.add('by_domain_argument', 'f(shop)', '(wanted forms.shop_no) RETURNS bool SECURITY DEFINER', $$
  BEGIN RETURN EXISTS (SELECT FROM staff WHERE shop = wanted AND who = me()); END $$);
CALL forms.add('by_case', 'f(shop)', '(wanted int) RETURNS bool', $$
  BEGIN
    CASE me()
      WHEN '1', '2' THEN RETURN wanted = me()::int;
      WHEN '3' THEN CASE WHEN wanted > 2 THEN RETURN true; ELSE NULL; END CASE;
    END CASE;
    RETURN wanted IS NULL;
  END $$);

CREATE ROLE s1 ROLE alice;
CREATE ROLE s2 BYPASSRLS ROLE s1;
CREATE ROLE s3 LOGIN;
CALL forms.add('by_roles', $$code::text IN (SELECT rolname FROM pg_roles WHERE pg_has_role(current_user, oid, 'member'))$$);
CALL forms.add('by_attribute', $$shop = 1 OR (SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE rolname = 's' || forms.me())$$);
CALL forms.add('by_login', 'EXISTS (SELECT 1 FROM pg_user WHERE usename = code::text AND NOT usesuper)');
CALL forms.add('by_members', $$EXISTS (SELECT FROM pg_auth_members m JOIN pg_roles r ON r.oid = m.roleid JOIN pg_roles u ON u.oid = m.member
  WHERE u.rolname = current_user AND r.rolname = code::text)$$);
CALL forms.add('by_roles_in_helper', 'code::text = ANY (f())', '() RETURNS text[]', $$
  BEGIN RETURN ARRAY(SELECT rolname::text FROM pg_roles WHERE pg_has_role(oid, 'usage')); END $$);

CALL forms.add('asks_as_owner', 'f()', '() RETURNS bool SECURITY DEFINER', $$BEGIN RETURN pg_has_role('s3', 'member'); END$$, 'pg_has_role');
CALL forms.add('unrecorded', '(SELECT rolcreatedb FROM pg_roles WHERE rolname = current_user)', refusal => 'rolcreatedb');
CALL forms.add('whole_role', $$(SELECT to_jsonb(r) ->> 'rolcreatedb' IS NULL FROM pg_roles r WHERE rolname = current_user)$$, refusal => 'pg_roles.*');
CALL forms.add('all_of_role', 'f()', '() RETURNS bool', $$
  DECLARE r record; BEGIN SELECT * INTO r FROM pg_roles WHERE rolname = current_user; RETURN r IS NOT NULL; END $$, 'pg_roles.*');
CALL forms.add('role_is_not_null', '(SELECT r IS NOT NULL FROM pg_roles r WHERE rolname = current_user)', refusal => 'pg_roles.*');
CALL forms.add('loops', 'f()', '() RETURNS bool', 'BEGIN LOOP RETURN true; END LOOP; END', 'it runs LOOP');
CALL forms.add('catches', 'f(txt)', '(t text) RETURNS bool', 'BEGIN RETURN t::int = 1; EXCEPTION WHEN OTHERS THEN RETURN false; END', 'depend on rows');
CALL forms.add('ambiguous', 'f(shop)', '(shop int) RETURNS bool', 'BEGIN RETURN EXISTS (SELECT FROM staff WHERE shop = shop); END', 'is ambiguous');
CALL forms.add('asserts', 'f()', '() RETURNS bool', 'BEGIN PERFORM me()::int; RETURN true; END', 'PERFORM');
