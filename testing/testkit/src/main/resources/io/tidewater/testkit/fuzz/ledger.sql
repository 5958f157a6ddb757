-- The table of ledger.grammar. It fills several of DuckDB's chunks, and only some stretches of it hold the rare values.
CREATE TABLE postings (
    id integer PRIMARY KEY, k integer, qty integer, big bigint, cents numeric(12, 2), large numeric(18, 2), coin numeric(38, 18),
    rails numeric, odd numeric, edge numeric, digits numeric, prisma numeric(65, 30), fine numeric(65, 30), doc jsonb, raw json, line text
);

INSERT INTO postings
SELECT g, g % 7, nullif(a % 23, 5), CASE WHEN g % 3 = 0 THEN a::int8 * b ELSE a % 1000 END, nullif(a % 1000000, 7) / 100.0,
    CASE WHEN g > 4400 THEN (a::int8 * b % 1000000000000000000) * 0.01 ELSE b % 10000 * 0.01 END, (a::numeric * b * (c % 1000)) * 1e-18,
    CASE WHEN g % 13 > 0 THEN round(b % (10 ^ (g % 10))::int8 / 1000.0, abs(c) % 5) END,
    CASE WHEN g % 97 = 0 AND g > 2500
        THEN ('{NaN,Infinity,-Infinity,1e45,-1e-40,123456789012345678901234567890123456789.5,0.000}'::numeric[])[g / 97 % 7 + 1]
        WHEN g % 11 > 0 THEN round(c % 2000 / 8.0, abs(a) % 4) END,
    (('{0,9999,1e4,1e8,1e16,1e18,1e19,1e36,1e38,4294967296,9007199254740992,9223372036854775808,18446744073709551616,
        170141183460469231731687303715884105728,340282366920938463463374607431768211456,13043817825332782212}'::numeric[])[abs(a) % (g / 300 + 2) % 16 + 1] + b % 2)
        * ('{1,-1,1,0.1,-0.0001,1e-18,1e-19,1.00}'::numeric[])[abs(c) % 8 + 1],
    (left((a::numeric * b * c * a * b)::text, abs(a) % (g / 110 + 1) + 2) || 'e-' || abs(b) % (g / 150 + 1))::numeric,
    CASE WHEN g % 17 > 0 THEN c % (10 ^ (g % 9 + 1))::int8 / 100.0 END,
    CASE WHEN g % 5 = 0 THEN a::numeric(65, 30) / (b % 9999 + 10000) ELSE b % 400 / 4.0 END,
    body::jsonb, body::json, line
FROM generate_series(1, 4500) g, hashint4(g) a, hashint4(-g) b, hashint4(g + 9000) c,
    LATERAL (SELECT CASE WHEN g % 19 > 0 THEN concat(
        ('{"","https://www.shop.example/","http://a.b/","Mail ","  ","a\"b\\c","x-x-"}'::text[])[abs(a) % 7 + 1],
        CASE WHEN g > 2048 THEN left(md5(g::text), abs(b) % 20) END,
        CASE WHEN g > 4000 THEN (ARRAY['', 'é', '港😀', E'\n12'])[abs(c) % 4 + 1] END) END) lines(line),
    LATERAL (SELECT CASE WHEN g % 31 = 0 THEN (ARRAY[NULL, '{}', ' [ ] ', '"n"', '7', 'null', '["n", {"n": 1}]', '{"n":1 , "\u006e":2.50}'])[g / 31 % 8 + 1]
        ELSE json_build_object('s', line, 'o', json_build_object('n', b % 50, 's', '}],:', 'l', json_build_array(c % 3, line)),
            (ARRAY['n', 'n', 'n', 'nn', 'é', 'a"b'])[abs(c) % 6 + 1], round(a % 100000 / 100.0, abs(b) % 3), 'i', a % 1000)::text END) bodies(body);

ANALYZE postings;
