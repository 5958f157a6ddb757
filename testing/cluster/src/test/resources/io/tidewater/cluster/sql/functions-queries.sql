SELECT id, to_unit(km, unit), to_unit(km, 'mi'), to_unit(temp, 'F'), to_unit(temp, unit), to_unit(id, 'F') FROM trips ORDER BY id
SELECT org, to_unit(sum(km), 'mi'), round(to_unit(avg(km), 'km'), 2), sum(to_unit(km, 'km')) FROM trips GROUP BY org HAVING or_zero(max(km)) > 1 ORDER BY org
SELECT id, to_unit(km - lag(km) OVER (ORDER BY id), 'mi'), to_unit((SELECT max(km) FROM trips), unit) FROM trips ORDER BY id
SELECT to_unit(km, 'km') > 30, count(*) FROM trips GROUP BY to_unit(km, 'km') > 30 ORDER BY 1
SELECT to_unit(NULL::numeric, 'km'), to_unit(1.5, NULL), to_unit('2.5', 'F'), or_zero(NULL), strict_or_zero(NULL), strict_or_zero(1.50)
SELECT id, or_zero(km), strict_or_zero(km), within(km, 10), within(km, org, 20), NOT within(km, org, 20), within(50, km, org) FROM trips ORDER BY id
SELECT id FROM trips WHERE within(km, 10, 40) ORDER BY id
SELECT id FROM trips WHERE NOT within(50, km, org) ORDER BY id
SELECT id, ratio(km, 0), ratio(km, org - 1), ratio(1, 0), whole(km), whole(2.5), spelt(id) FROM trips ORDER BY id
SELECT id, exceeds(org - 1, 3), org = 1 OR 10 / (org - 1) > 3, id > 1 AND org <> 2 AND 10 / (org - 2) <> 5 AND 10 / (10 / (org - 2) - 5) < 0 FROM trips ORDER BY id
SELECT count(*) FILTER (WHERE exceeds(id % 3, 5)), bool_or(unit ~ '^[0-9]+$' AND unit::int > 1) FROM trips WHERE NOT exceeds(org - 1, 3)
SELECT org, min(org) > 1 AND 10 / (min(org) - 1) > 3, lag(org) OVER (ORDER BY org) > 1 AND 10 / (lag(org) OVER (ORDER BY org) - 1) > 5 FROM trips GROUP BY org ORDER BY org
SELECT above_free('team'::plan), above_free(CAST('free' AS public.plan)), above_free(lower('FIRM')::plan)
SELECT slug(named_like('C%')), slug(slug(named_like('A%')))
SELECT whole(1e10)
SELECT whole('x')
SELECT seven(count(*)::int) FROM trips
SELECT spelt(unnest(ARRAY[1, 2])), strict_or_zero(unnest(ARRAY[1, NULL, 3, 4]))
SELECT strict_or_zero(unnest(ARRAY[1, NULL, 3]))
SELECT sum(abs(gap(random()))), min(gaps(random(), random())), max(gaps(random(), random())), count(DISTINCT dice()) FROM trips
SELECT count(*) FROM trips WHERE dice() = dice()
SELECT greet('a'), greet('a', 'Hi'), greet('a', mark => '?'), greet(mark := '.', who := name), public.greet('b') FROM orgs ORDER BY id
SELECT greet()
SELECT greet(whom => 'a')
SELECT greet('a', who => 'b')
SELECT greet(who => 'a', 'b')
SELECT greet(1)
SELECT greet('a') OVER ()
SELECT id, total(1), total(id, km, 2.500), total(VARIADIC ARRAY[1, 2]), total(VARIADIC ns => ARRAY[km]) FROM trips ORDER BY id
SELECT total()
SELECT id, ifnull(org, 0), ifnull(unit, 'none'), ifnull(km, 0.0), pair(id, km), pair('a', 'b'), last_of(tags) FROM trips ORDER BY id
SELECT ifnull(1, 2.5)
SELECT ifnull('a', 'b')
SELECT last_of(1)
SELECT kind(1), kind(1::int8), kind(1.5), kind('a'), kind(NULL), kind(code), kind(plan), kind(current_date), kind(1, 2), kind(1, 2, 3), kind(1::int2) FROM orgs ORDER BY id
SELECT kind(1, VARIADIC ARRAY[2]), auth.kind(1), twin(1, 2), twin(b => 1, a => 2), torn(1, 1.5)
SELECT twin(1)
SELECT torn(1, 1)
SELECT uid()
SELECT id, round(temp, 1), round(km, 1), round(id, 1), round(temp), round(round(round(temp, 3), 2), 1), upper(unit), public.upper(unit), length(id), length(unit) FROM trips ORDER BY id
SELECT id, is_paid(plan), is_paid('team'), plan = best_plan(), best_plan()::text, shout(name) FROM orgs ORDER BY id
SELECT is_paid('gold')
SELECT id, before(name COLLATE "C", 'a'), before('a', 'B'), before(code, name) FROM orgs ORDER BY id
SELECT id, day_of(at), day_of(at, 'Asia/Tokyo'), bucket('week', at), nested(km) FROM trips ORDER BY id
SELECT id, org_name(org), shadowed(id), longest(org), second_trip(org), trip_count(org), has_trips(id), share(org) FROM trips ORDER BY id
SELECT org_name(2), org_name(NULL), org_name(99), longest(1), second_trip(2), trip_count(NULL), trip_count(99), reported(2)
SELECT org_name(org), count(*) FROM trips GROUP BY org_name(org) ORDER BY org_name(org) COLLATE "C"
SELECT DISTINCT trip_count(org) FROM trips ORDER BY trip_count(org)
SELECT org, org_name(org), org_name(min(org)), trip_count(count(*)::int - 11) FROM trips GROUP BY org ORDER BY org
SELECT id FROM trips WHERE org_name(org) = 'Ash' AND has_trips(org) ORDER BY id
SELECT o.id, t.id FROM orgs o LEFT JOIN trips t ON t.km = longest(o.id) ORDER BY 1, 2
SELECT id, org_name(trip_count(org) - 10), first_tag(tags), first_tag('{}'), caption(t), caption(t.*), reported(id) FROM trips t ORDER BY id
SELECT * FROM trips_of(1) ORDER BY id
SELECT array_agg(id) FROM trips_of(2, at_most => 3)
SELECT o.id, t.id, t.km FROM orgs o LEFT JOIN LATERAL trips_of(o.id + 1, 2) t ON true ORDER BY 1, 2
SELECT o.id, t.n, t.ordinality FROM orgs o, trips_of(o.id, o.id) WITH ORDINALITY t(n) ORDER BY 1, 2
SELECT * FROM daily(1) WHERE km > 10 ORDER BY day
SELECT count(*) FROM daily(NULL)
SELECT t.id, d.* FROM trips t, daily(t.org) d WHERE t.id < 7 ORDER BY 1, 2
SELECT *, paid_orgs FROM paid_orgs() ORDER BY 1
SELECT p, s.step, s FROM paid_orgs() p, upto(p) s ORDER BY 1, 2
SELECT * FROM upto(3) WITH ORDINALITY ORDER BY 1
SELECT paid_orgs()
SELECT count(*) FROM trips WHERE org IN (SELECT paid_orgs())
SELECT count(*) FROM trips WHERE org = ANY (ARRAY(SELECT public.paid_orgs() AS id))
SELECT id, upto(id) FROM orgs ORDER BY 1, 2
SELECT (daily(1)).* ORDER BY 1
SELECT id FROM orgs WHERE paid_orgs() = id
SELECT o.id, e.* FROM orgs o, extremes(o.id + 1) e ORDER BY 1
SELECT id, (extremes(id + 1)).low, extremes(id + 1) IS NULL, extremes(id)::text FROM orgs ORDER BY id
SELECT * FROM span_of(1.26)
SELECT id, (span_of(km)).high, (trip(id + 1)).unit, (trip(99)).id FROM trips ORDER BY id
SELECT * FROM trip(3)
SELECT * FROM trip(99)
SELECT *, n FROM spelt(4) n
SELECT * FROM trip_report ORDER BY id
SELECT * FROM daily_report ORDER BY id, day
SELECT by_path(), own_path(), no_path(), kind(1)
SELECT auth.uid(), auth.jwt() ->> 'role', (SELECT auth.uid()) IS NULL
SELECT org_name(org + 1), count(*), sum(org + 1) FROM trips GROUP BY org + 1 ORDER BY org + 1
SELECT org_name(org + 1), org FROM trips GROUP BY org + 1
SELECT id, divides(org, 2), divides(org, NULL), divides(0, org) FROM trips ORDER BY id
SELECT id, triangle(id), next_pair(id), "Odd name"("A b" => id) FROM orgs ORDER BY id
SELECT o.id, p.* FROM orgs o, padded(o.id) p ORDER BY 1, 2, 3
SELECT t.id, o, (SELECT min(n) FROM orgs_from(t.org) n) FROM trips t LEFT JOIN orgs_from(t.org) o ON o > 2 WHERE t.id < 7 ORDER BY 1, 2
SELECT (SELECT * FROM orgs_from(1) LIMIT 1), ARRAY(SELECT orgs_from(2))
SELECT org_name(org), count(*) FROM trips GROUP BY ROLLUP (org_name(org)) ORDER BY 1, 2
SELECT id, sum(trip_count(org)) OVER (PARTITION BY org_name(org) ORDER BY id) FROM trips ORDER BY id
SELECT less_two(), less_two(NULL), less_two(7), no_price()
SELECT less_two(0)
SELECT less_two(2)
SELECT sum(less_two(id + 2)), taxed(sum(id) / 7.0), sum(taxed(id / 7.0)) FROM orgs
SELECT less_two(id) FROM orgs
SELECT taxed(NULL)
SELECT priced(NULL), priced(1.239)
SELECT taxed(9999)
SELECT * FROM signed('ab  ', 2) ORDER BY 2
SELECT * FROM signed('abc', 2)
SELECT * FROM signed('ab', 3)
