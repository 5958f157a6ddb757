-- Ninety days of history. The schema `make` derives a ticket's rows from its number, for this file and for the writers.
CREATE SCHEMA make;
CREATE SEQUENCE make.numbers;

CREATE FUNCTION make.draw(subject int8, fact int, bound int) RETURNS int LANGUAGE sql IMMUTABLE
  RETURN (hashint8extended(subject, fact) & 9223372036854775807) % bound;
CREATE FUNCTION make.tenant(n int8, count int) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN round((1.0605 - make.draw(n, 1, 1000000000) / 1e9::float8 * (1.0605 - (count + 0.5)::float8 ^ -0.1)) ^ -10)::int::text;
CREATE FUNCTION make.key(kind text, n int8) RETURNS uuid LANGUAGE sql IMMUTABLE RETURN md5(kind || n::text)::uuid;
CREATE FUNCTION make.topic(n int) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN ('{billing,login,refund,export,crash,upgrade,delivery,password,invoice,search,mobile,api}'::text[])[n % 12 + 1];

CREATE FUNCTION make.ticket(n int8, tenants int, at timestamptz) RETURNS SETOF tickets LANGUAGE sql STABLE AS $$
  SELECT make.key('ticket', n), workspace_key(make.tenant(n, tenants)), nullif(make.draw(n, 2, 6), 0),
         ('{mail,mail,chat,phone,form}'::text[])[1 + make.draw(n, 3, 5)],
         CASE WHEN solved < now() THEN 'solved' ELSE ('{new,open,pending}'::ticket_state[])[1 + make.draw(n, 4, 3)] END,
         (1 + make.draw(n, 5, 4))::smallint, 'Trouble with ' || make.topic(make.draw(n, 6, 12)) || ' #' || n::text,
         'User' || make.draw(n, 7, 3000)::text || '@' || make.topic(make.draw(n, 8, 5)) || '.example',
         ARRAY[make.topic(make.draw(n, 6, 12)), make.topic(make.draw(n, 9, 12))],
         ('{"country": "' || ('{DE,US,BR,IN,JP,FR}'::text[])[1 + make.draw(n, 10, 6)] || '", "seats": ' || make.draw(n, 11, 400)::text || '}')::jsonb,
         CASE WHEN solved < now() THEN nullif(make.draw(n, 12, 6), 0) END, at, CASE WHEN solved < now() THEN solved END,
         CASE WHEN make.draw(n, 13, 50) = 0 THEN at END
  FROM (SELECT CASE WHEN make.draw(n, 14, 10) > 0 THEN at + make.draw(n, 15, 300000) * interval '1 second' END AS solved) s $$;

CREATE FUNCTION make.messages(n int8, at timestamptz) RETURNS SETOF messages LANGUAGE sql STABLE AS $$
  SELECT make.key('message', n * 32 + i), make.key('ticket', n), i % 2 = 0,
         'About ' || make.topic(make.draw(n * 32 + i, 16, 12)) || ': ' || repeat('please look. ', 1 + make.draw(n * 32 + i, 17, 6)),
         CASE WHEN i % 2 = 0 THEN make.draw(n * 32 + i, 18, 400) * 0.1 END, make.draw(n * 32 + i, 19, 2001) / 1000::float8 - 1,
         least(now(), at + (i - 1) * (60 + make.draw(n, 20, 9000)) * interval '1 second')
  FROM generate_series(1, 1 + make.draw(n, 21, 11)) i $$;

CREATE FUNCTION make.attachments(n int8) RETURNS SETOF attachments LANGUAGE sql STABLE AS $$
  SELECT make.key('file', n * 32 + i), make.key('message', n * 32 + 1),
         ('{image/png,image/jpeg,application/pdf,text/csv}'::text[])[1 + make.draw(n * 32 + i, 22, 4)], make.draw(n * 32 + i, 23, 5000000)::int8
  FROM generate_series(1, make.draw(n, 24, 3)) i $$;

CREATE FUNCTION make.views(n int8, tenants int, at timestamptz) RETURNS SETOF page_views LANGUAGE sql STABLE AS $$
  SELECT n * 32 + i, 'desk-' || make.tenant(n, tenants), '/help/' || make.topic(make.draw(n * 32 + i, 25, 12)) || '/' || make.draw(n * 32 + i, 26, 9)::text,
         make.key('visitor', make.draw(n, 7, 3000)), nullif(make.draw(n * 32 + i, 27, 200), 0), (at AT TIME ZONE 'UTC') - i * interval '70 seconds'
  FROM generate_series(1, make.draw(n, 28, 9)) i $$;

SELECT setval('make.numbers', (:scale * 1e6 / 12)::int8) AS tickets \gset
CREATE TEMPORARY TABLE times AS SELECT n, now() - (1 - n / (:tickets + 1.0)) * interval '2160 hours' AS at FROM generate_series(1::int8, :tickets) n;

INSERT INTO channels VALUES ('mail', 'E-mail', false), ('chat', 'Chat', true), ('phone', 'Phone', true), ('form', 'Web form', false);
INSERT INTO workspaces
SELECT workspace_key(n::text), 'desk-' || n, ('{free,team,business}'::text[])[1 + n % 3],
       ('{UTC,Europe/Madrid,America/Denver,Asia/Seoul}'::text[])[1 + n % 4], now() - interval '100 days'
FROM generate_series(1, :tenants) n;
INSERT INTO agents
SELECT workspace_key(n::text), i, 'Agent ' || i, ('{front,back}'::text[])[i % 3], 20 + make.draw(n * 8 + i, 30, 400) * 0.125
FROM generate_series(1, :tenants) n, generate_series(1, 5) i;
INSERT INTO tickets SELECT made.* FROM times, make.ticket(n, :tenants, at) made;
INSERT INTO messages SELECT made.* FROM times, make.messages(n, at) made;
INSERT INTO attachments SELECT made.* FROM times, make.attachments(n) made;
INSERT INTO page_views SELECT made.* FROM times, make.views(n, :tenants, at) made;
