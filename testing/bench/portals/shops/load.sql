-- Ninety days of history. The schema `make` derives a sale's rows from its number, for this file and for the writers.
CREATE SCHEMA make;
CREATE SEQUENCE make.numbers;

CREATE FUNCTION make.draw(subject int8, fact int, bound int) RETURNS int LANGUAGE sql IMMUTABLE
  RETURN (hashint8extended(subject, fact) & 9223372036854775807) % bound;
CREATE FUNCTION make.pick(subject int8, fact int, choices text[]) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN choices[1 + make.draw(subject, fact, cardinality(choices))];
CREATE FUNCTION make.shop(n int8, count int) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN 'shop-' || round((1.0605 - make.draw(n, 1, 1000000000) / 1e9::float8 * (1.0605 - (count + 0.5)::float8 ^ -0.1)) ^ -10)::int::text;
CREATE FUNCTION make.order_id(n int8) RETURNS text LANGUAGE sql IMMUTABLE RETURN 'ord_' || left(md5(n::text), 16);

-- About ten rows for each sale.
CREATE PROCEDURE make.sales(first int8, last int8, tenants int, gap interval) LANGUAGE sql AS $$
  WITH sale AS (SELECT n, make.shop(n, tenants) AS shop, make.order_id(n) AS id, now() - (last - n) * gap AS at FROM generate_series(first, last) n),
  o AS (INSERT INTO orders SELECT id, shop, md5(shop || make.draw(n, 2, 5000))::uuid, make.pick(n, 3, '{paid,paid,sent,sent,open,void}'),
          make.draw(n, 4, 50000) / 100.0,
          jsonb_build_object('channel', make.pick(n, 5, '{web,web,app,till}'), 'discount', make.draw(n, 6, 30),
                             'address', jsonb_build_object('country', make.pick(n, 7, '{DE,US,US,BR,JP}'), 'zip', make.draw(n, 8, 99999))), at FROM sale),
  l AS (INSERT INTO order_lines SELECT n * 8 + i, id, -1 - make.draw(n, 10 + i, 200), 1 + make.draw(n, 20 + i, 4), make.draw(n, 30 + i, 9000)
          FROM sale, generate_series(0, make.draw(n, 9, 5)) i),
  f AS (INSERT INTO refunds SELECT md5('refund' || n)::uuid, n * 8, make.pick(n, 40, '{late,broken,size}'), make.draw(n, 41, 3000) FROM sale WHERE n % 3 = 0),
  p AS (INSERT INTO payments SELECT shop, n, id, make.pick(n, 42, '{card,card,wallet,invoice}'), make.draw(n, 4, 50000), at FROM sale),
  g AS (INSERT INTO products SELECT n, shop, 'Item ' || n, make.draw(n, 43, 9000) / 100.0,
          jsonb_build_object('colour', make.pick(n, 44, '{red,green,blue}')) FROM sale WHERE n % 3 = 1),
  r AS (INSERT INTO reviews SELECT n, shop, 1 + make.draw(n, 45, 5), make.pick(n, 46, '{Quick,Slow,Fine}') || ' delivery of ' || id, at FROM sale WHERE n % 3 = 2),
  v AS (INSERT INTO visits SELECT n * 2 + i, shop, md5(shop || make.draw(n, 47 + i, 9000))::uuid,
          jsonb_build_object('kind', make.pick(n, 50 + i, '{view,view,view,cart,buy}'), 'path', '/p/' || make.draw(n, 52 + i, 300), 'ms', make.draw(n, 54 + i, 4000)), at
          FROM sale, generate_series(0, 1) i),
  c AS (INSERT INTO parcels SELECT n, shop, make.pick(n, 56, '{post,van,bike}'), at,
          CASE WHEN n % 9 > 0 THEN at + make.draw(n, 57, 5000) * interval '1 minute' END FROM sale)
  INSERT INTO mails SELECT n, shop, make.draw(n, 58, 12), n % 4 = 0, at FROM sale
$$;

INSERT INTO shops SELECT 'shop-' || t, 'Shop ' || t, make.pick(t, 1, '{EUR,USD,JPY}') FROM generate_series(1, :tenants) t;
INSERT INTO staff SELECT md5(who || t)::uuid, 'shop-' || t, role
  FROM generate_series(1, :tenants) t, (VALUES ('user ', 'owner'), ('clerk ', 'clerk'), ('packer ', 'clerk')) jobs (who, role);
INSERT INTO products SELECT -n, NULL, 'Stock item ' || n, n, '{"colour": "white"}' FROM generate_series(1, 200) n;
SELECT setval('make.numbers', (:scale * 100000)::int8) AS sales \gset
CALL make.sales(1, :sales, :tenants, interval '90 days' / :sales);
