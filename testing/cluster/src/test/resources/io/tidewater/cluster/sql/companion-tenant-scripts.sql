SET app.tenant = 1 ;; SELECT id, hashint4(body::int) FROM notes WHERE body::int > 1 ORDER BY 1 ;; SET app.tenant = 2 ;; SELECT hashint4(id), count_notes() FROM notes ORDER BY id
BEGIN ;; SELECT set_config('app.tenant', '2', true) ;; SELECT hashint4(id) FROM notes ORDER BY id ;; COMMIT ;; SELECT hashint4(id) FROM notes
SELECT hashint4(id) FROM notes
SET ROLE auditor ;; SELECT hashint4(id), current_user, session_user FROM notes ORDER BY id ;; RESET ROLE ;; SELECT hashtext(current_user)
SET app.tenant = 1 ;; SELECT hashtext(secret) FROM notes ;; SELECT hashtext('') FROM (SELECT secret FROM notes) s ;; SELECT hashtext(n::text) FROM notes n
SELECT JSON_VALUE(attrs, '$.plan') FROM customers LIMIT 0 ;; SELECT 'x' IS JSON, missing FROM notes ;; SELECT count_orders() ;; TABLE plans ;; SELECT hashtext('') AS customers
SELECT private() ;; SELECT private() FROM note_ids WHERE 'x' IS JSON OR id = 1 ;; SELECT ext.similarity('a', 'b')
SET app.tenant = 1 ;; TABLE my_notes ORDER BY 1 ;; SELECT sum(hashint4(id)) FROM note_ids
SET app.tenant = 1 ;; CREATE TEMP TABLE t AS SELECT id FROM notes ;; CREATE TEMP VIEW v AS SELECT id FROM notes ;; SET app.tenant = 2 ;; TABLE v ORDER BY 1 ;; TABLE t ORDER BY 1 ;; SET ROLE auditor ;; TABLE t
