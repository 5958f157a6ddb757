-- What tools ask as they connect or browse.
SELECT t.typname, p.proname = 'array_recv' FROM pg_type t JOIN pg_proc p ON p.oid = t.typreceive WHERE t.typname IN ('int4', '_int4', 'stage', 'citext', 'tenant_id')
SELECT typname, typreceive, typsend::regprocedure FROM pg_type WHERE (typreceive != 0 OR typname = 'aclitem') AND typname IN ('bool', '_date', 'citext')
SELECT typname FROM pg_type WHERE typinput = 'array_in(cstring,oid,integer)'::regprocedure AND typelem = 23
SELECT proname, 'pg_catalog.void'::regtype FROM pg_proc WHERE proname = 'net' AND prorettype::regtype != 'trigger'::regtype
SELECT viewname FROM pg_views WHERE schemaname = 'public' AND definition IS NULL
SELECT character_set_name FROM information_schema.character_sets
SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns WHERE CASE WHEN array_length(parse_ident('public.parcels'), 1) = 2 THEN quote_ident(table_name) = (parse_ident('public.parcels'))[2] AND quote_ident(table_schema) = (parse_ident('public.parcels'))[1] ELSE quote_ident(table_name) = 'parcels' AND quote_ident(table_schema) IN (SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1), array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i, string_to_array(current_setting('search_path'), ',') s) END
SELECT pk.column_name, fk.table_name, fk.column_name, fk.ordinal_position FROM (SELECT DISTINCT constraint_catalog, constraint_schema, unique_constraint_schema, constraint_name, unique_constraint_name FROM information_schema.referential_constraints) c JOIN information_schema.key_column_usage fk USING (constraint_schema, constraint_name) JOIN information_schema.key_column_usage pk ON c.unique_constraint_name = pk.constraint_name AND fk.ordinal_position = pk.ordinal_position WHERE pk.table_name = 'customers'
SELECT parse_ident(' "A ""b" . Cd.e$ '), parse_ident('a.b()', false)
SELECT parse_ident('a.')
SELECT parse_ident('a b')
SELECT setting FROM pg_show_all_settings() WHERE name = 'bytea_output'
SELECT * FROM pg_catalog.pg_get_keywords() k
SELECT utc_offset FROM pg_timezone_names WHERE name = 'Asia/Kolkata'
SELECT * FROM information_schema.element_types WHERE object_name = 'parcels'
SELECT * FROM pg_am WHERE amname IN ('heap', 'btree')
SELECT domain_name, data_type FROM information_schema.domains WHERE domain_name = 'tenant_id'
SELECT datname FROM pg_database WHERE datname = current_database()
SELECT count(*) FROM shop.public.parcels
SELECT to_regclass('nothing'), to_regclass('public.parcels'), to_regnamespace('nothing'), 'auditors'::regrole, pg_has_role('pg_read_all_stats', 'USAGE') IS NULL
SELECT attname FROM pg_attribute WHERE attrelid = '"parcels"'::regclass AND attnum > 0
SELECT c.relname, count(a.attname) FROM pg_class c LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND c.relname = 'notes' AND attnum > 0 WHERE c.relname IN ('notes', 'parcels') GROUP BY 1
SELECT relname FROM pg_class c WHERE relname IN ('notes', 'parcels') AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = 'body')
SELECT proname, oid::regprocedure, oid::regproc, prokind, provolatile, proretset, pronargs, pronargdefaults, proargnames, proargmodes, CASE WHEN proname IN ('net', 'everyone') THEN prosrc END, pg_get_expr(proargdefaults, 0), pg_get_function_identity_arguments(oid) FROM pg_proc WHERE proname IN ('net', 'band', 'heavy', 'everyone')
SELECT 'net(numeric, numeric)'::regprocedure, 'public.band'::regproc
SELECT routine_name, parameter_name, parameter_mode, p.data_type, ordinal_position FROM information_schema.routines JOIN information_schema.parameters p USING (specific_name) WHERE routine_name IN ('net', 'band')
SELECT * FROM pg_policies WHERE policyname = 'audit'
SELECT inhparent::regclass, relname, relkind, relispartition, pg_get_expr(relpartbound, oid), pg_get_partkeydef(inhparent) FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE relname LIKE 'events%'
SELECT * FROM pg_partition_ancestors('events_listed')
-- Everyday SQL.
SELECT lower(email), length(email), left(email, 3), position('ex' IN email), strpos(email, 'ex'), pg_catalog.strpos(email, 'ex'), strpos(email, 'ex'::text) FROM customers
SELECT email LIKE '%@example1.com', email NOT LIKE 'user1%'::text, email ILIKE 'USER1%', email ~ 'example[12]', email !~ 'example1', email SIMILAR TO 'user1%', note LIKE email FROM customers
SELECT split_part(email, 'e', 2), split_part(email, '.', 5), replace(email, 'example', '\&x'), replace(email, 'example', note), translate(email, 'eu', '12') FROM customers
SELECT regexp_match(email, 'e(x)'), regexp_match(email, 'e(x)', 'c'), regexp_replace(email, 'e', '-', 'g'), regexp_split_to_array(email, 'E') FROM customers
SELECT string_agg(email, ',' ORDER BY id) FROM customers
SELECT id FROM customers WHERE email = ANY (ARRAY['User1@Example1.com', 'user2@example2.com']) OR email = ANY ('{user3@example0.com}')
SELECT id, email IN (SELECT note FROM customers), note = ANY (ARRAY[email]) FROM customers
SELECT id, sum(grams) OVER (ORDER BY day RANGE interval '1 month' PRECEDING) FROM parcels
SELECT id, sum(grams) OVER w, min(id) OVER w FROM parcels WINDOW w AS (ORDER BY sent RANGE interval '1 month' PRECEDING)
SELECT id, count(*) OVER (PARTITION BY id % 2 ORDER BY sent DESC RANGE '7 days' PRECEDING) FROM parcels WHERE id <> 7
SELECT id, sum(grams::float8) OVER (ORDER BY day RANGE BETWEEN '2 months' PRECEDING AND '1 month' FOLLOWING) FROM parcels
SELECT id, count(*) OVER (ORDER BY day RANGE BETWEEN UNBOUNDED PRECEDING AND '1 month' PRECEDING) FROM parcels
SELECT day, sum(count(*)) OVER (ORDER BY day RANGE '1 year 1 day' PRECEDING) FROM parcels GROUP BY day
SELECT date_trunc('day', sent), sum(count(*)) OVER (ORDER BY date_trunc('day', sent) RANGE BETWEEN '7 days' PRECEDING AND '1 day' PRECEDING) FROM parcels GROUP BY 1
SELECT count(*) OVER (ORDER BY day RANGE '-1 month' PRECEDING) FROM parcels
-- An offset stays a constant, however often it varies.
SELECT id, count(*) OVER (ORDER BY day RANGE interval '1 days -1 hour' PRECEDING) FROM parcels
SELECT id, count(*) OVER (ORDER BY day RANGE interval '2 days -1 hour' PRECEDING) FROM parcels
SELECT id, count(*) OVER (ORDER BY day RANGE interval '3 days -1 hour' PRECEDING) FROM parcels
SELECT id, count(*) OVER (ORDER BY day RANGE interval '4 days -1 hour' PRECEDING) FROM parcels
SELECT id, count(*) OVER (ORDER BY day RANGE interval '5 days -1 hour' PRECEDING) FROM parcels
SELECT id, count(*) OVER (ORDER BY day RANGE interval '6 days -1 hour' PRECEDING) FROM parcels
SELECT count(*) FROM customers WHERE note ~ '^\d+$' AND note::int > 5
SELECT id FROM customers WHERE attrs ->> 'kind' = 'n' AND (attrs ->> 'v')::numeric > 5
SELECT c.id FROM customers c JOIN parcels p ON c.note ~ '^\d+$' AND c.note::int = p.id
SELECT * FROM events_low
SELECT * FROM events_mid e (a) WHERE a > 0
SELECT * FROM ONLY events_mid
SELECT public.events_listed.id, kind FROM ONLY events_listed
SELECT * FROM events_unlisted
SELECT c.id, n FROM customers c LEFT JOIN events_rest USING (id)
SELECT id::tenant_id + 1, (grams / 7)::price::text, 'abcd'::code::text FROM parcels
SELECT id::small_tenant FROM parcels
SELECT 0::small_tenant
SELECT customer::tenant_id FROM parcels
SELECT 'A'::code
SELECT tableoid::regclass::text, count(*) FROM events GROUP BY 1 ORDER BY 1
SELECT relname, count(*) FROM labels l(x, y) JOIN pg_class c ON c.oid = l.tableoid GROUP BY 1 ORDER BY 1
SELECT count(*) FROM events_mid GROUP BY tableoid ORDER BY 1
SELECT count(*) FROM customers WHERE tableoid = 'customers'::regclass
SELECT schemaname, sequencename, data_type::text, start_value, min_value, max_value, increment_by, cycle, cache_size FROM pg_sequences WHERE schemaname = 'public'
SELECT count(*) FROM parcels p WHERE NOT EXISTS (SELECT FROM customers c WHERE c.note ~ '^\d+$' AND c.note::int = p.id)
SELECT count(*) FROM customers WHERE note !~ '^\d+$' OR note::int > 20
SELECT count(*) FROM customers WHERE id = 1 OR (note ~ '^\d+$' AND note::int > 5)
SELECT relname, relhasrules, relhassubclass FROM pg_class WHERE relname IN ('parcels', 'events', 'events_mid', 'events_low', 'monthly', 'over_monthly') ORDER BY 1
SELECT proname, COALESCE(proallargtypes::regtype[], proargtypes::regtype[])::text[], has_function_privilege(oid, 'EXECUTE') FROM pg_proc WHERE proname IN ('net', 'band', 'heavy', 'everyone') ORDER BY 1
SELECT coalesce(CASE WHEN id % 2 = 0 THEN ARRAY[id]::oid[] END, CASE WHEN id < 4 THEN '1 2'::oidvector::oid[] ELSE NULL::oidvector::oid[] END, ''::oidvector::oid[])::text FROM customers WHERE id < 6 ORDER BY id
