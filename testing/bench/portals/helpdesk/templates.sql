-- queue tenant
SELECT {each:state|priority|channel|agent}, count(*) FROM kept_tickets
WHERE workspace_id = workspace_key('{tenant}') {each:AND state < 'solved'|AND created_at > {now} - interval '7 days'| } GROUP BY 1 ORDER BY 1

-- inbox tenant
SELECT "tickets".* FROM "tickets" WHERE "tickets"."workspace_id" = workspace_key('{tenant}') AND "tickets"."deleted_at" IS NULL
  {each:AND "tickets"."state" IN ('new', 'open')|AND "tickets"."agent" IS NULL|AND "tickets"."priority" >= {int:2,4}| }
ORDER BY {each:"tickets"."created_at" DESC|"tickets"."priority" DESC, "tickets"."created_at"}, "tickets"."id" LIMIT 25 OFFSET {pick:0|0|25}

-- search tenant
SELECT id, subject, requester FROM kept_tickets WHERE workspace_id = workspace_key('{tenant}')
  AND {each:subject ILIKE '%{pick:refund|login|api}%'|lower(requester) LIKE 'user{int:1,99}%'|{pick:'crash'|'export'} = ANY (tags)|tags && ARRAY['billing', 'invoice']|fields @> '{"country": "DE"}'}
ORDER BY created_at DESC, id LIMIT 20

-- volume tenant
SELECT date_trunc('{each:day|week}', t.created_at AT TIME ZONE w.zone) AS period, count(*) AS opened, count(t.solved_at) AS solved
FROM workspaces w JOIN tickets t ON t.workspace_id = w.id
WHERE w.id = workspace_key('{tenant}') AND t.created_at >= {now} - interval '{each:14|60} days' GROUP BY 1 ORDER BY 1

-- by_field tenant
SELECT fields ->> 'country' AS country, {each:count(*)|sum((fields ->> 'seats')::int)|round(avg(rating), 2)} FROM tickets
WHERE workspace_id = workspace_key('{tenant}') AND created_at >= {now} - interval '{each:7|30} days' GROUP BY 1 ORDER BY 1

-- top_tags tenant
SELECT tag, count(*){each: |, avg(rating::float8)} FROM kept_tickets, unnest(tags) tag
WHERE workspace_id = workspace_key('{tenant}') AND created_at >= {now} - interval '{each:3|30} days' GROUP BY tag ORDER BY 2 DESC, tag LIMIT 8

-- time_to_solve tenant
WITH given AS (SELECT workspace_key('{tenant}') AS workspace, {now} - interval '{each:7|30} days' AS since)
SELECT {each:priority|channel}, percentile_cont(0.5) WITHIN GROUP (ORDER BY hours(solved_at - created_at)), max(solved_at - created_at)
FROM tickets, given WHERE workspace_id = given.workspace AND solved_at >= given.since GROUP BY 1 ORDER BY 1

-- leaderboard tenant
SELECT a.name, count(t.id) AS solved, round(avg(t.rating), 2) AS rating, rank() OVER (ORDER BY count(t.id) DESC)
FROM agents a LEFT JOIN tickets t ON t.workspace_id = a.workspace_id AND t.agent = a.number AND t.solved_at > {now} - interval '{each:1|7|30} days'
WHERE a.workspace_id = workspace_key('{tenant}') GROUP BY a.workspace_id, a.number ORDER BY 4, 1

-- channel_share tenant
SELECT c.{each:label|is_live}, count(*), round(100.0 * count(*) / sum(count(*)) OVER (), 1)
FROM tickets t JOIN channels c ON c.code = t.channel
WHERE t.workspace_id = workspace_key('{tenant}') {each:AND t.created_at >= date_trunc('month', {now})| } GROUP BY 1 ORDER BY 1

-- first_reply tenant
SELECT t.{each:priority|channel}, avg(hours(r.sent_at - t.created_at)), count(*) FILTER (WHERE r.sent_at IS NULL) AS unanswered
FROM tickets t LEFT JOIN LATERAL (SELECT sent_at FROM messages m WHERE m.ticket_id = t.id AND from_agent ORDER BY sent_at LIMIT 1) r ON true
WHERE t.workspace_id = workspace_key('{tenant}') AND t.created_at > {now} - interval '{each:2|14} days' GROUP BY 1 ORDER BY 1

-- labour tenant
SELECT coalesce(a.{each:team|name}, 'none'), sum(m.minutes) AS minutes{each: |, round(sum(m.minutes * a.hourly_rate) / 60, 2) AS cost}
FROM tickets t JOIN messages m ON m.ticket_id = t.id JOIN agents a ON (a.workspace_id, a.number) = (t.workspace_id, t.agent)
WHERE t.workspace_id = workspace_key('{tenant}') AND {each:t.created_at|m.sent_at} >= {now} - interval '14 days' GROUP BY 1 ORDER BY 1

-- mood tenant
SELECT m.sent_at::date, avg(m.sentiment), {each:count(*)|count(DISTINCT m.ticket_id)|avg(length(m.body))} FROM messages m
WHERE m.ticket_id IN (SELECT id FROM tickets WHERE workspace_id = workspace_key('{tenant}') {each:AND priority = 4|AND state = 'pending'})
  AND NOT m.from_agent GROUP BY 1 ORDER BY 1

-- conversations tenant
SELECT t.subject, (SELECT {each:count(*)|max(sent_at)|json_agg(json_build_object('body', body, 'agent', from_agent) ORDER BY sent_at, id)} FROM messages WHERE ticket_id = t.id)
FROM tickets t WHERE t.workspace_id = workspace_key('{tenant}') {each:AND t.state = 'open'| } ORDER BY t.created_at DESC, t.id LIMIT 10

-- waiting tenant
SELECT count(*) FROM kept_tickets t WHERE workspace_id = workspace_key('{tenant}') AND state {each:= 'new'|IN ('open', 'pending')}
  AND {each:NOT| } EXISTS (SELECT 1 FROM messages m WHERE m.ticket_id = t.id AND m.from_agent)

-- storage tenant
SELECT {each:f.mime|split_part(f.mime, '/', 1)|t.channel}, count(*), sum(f.bytes) / 1048576 AS megabytes
FROM attachments f JOIN messages m ON m.id = f.message_id JOIN tickets t ON t.id = m.ticket_id
WHERE t.workspace_id = workspace_key('{tenant}') {each:AND t.created_at > {now} - interval '10 days'| } GROUP BY 1 ORDER BY 1

-- requesters tenant
SELECT {each:lower(requester)|split_part(requester, '@', 2)}, count(*), max(created_at) FROM tickets
WHERE workspace_id = workspace_key('{tenant}') GROUP BY 1 {each:HAVING count(*) > 1| } ORDER BY 2 DESC, 1 LIMIT 10

-- backlog tenant
SELECT day::date, (SELECT count(*) FROM tickets WHERE workspace_id = workspace_key('{tenant}') AND created_at <= day AND (solved_at IS NULL OR solved_at > day))
FROM generate_series(date_trunc('day', {now}) - interval '{each:6|13} days', {now}, interval '1 day') day ORDER BY 1

-- articles tenant
SELECT {each:path|split_part(path, '/', 3)}, count(*) AS views, {each:count(DISTINCT visitor)|round(avg(seconds))} FROM page_views
WHERE workspace = 'desk-{tenant}' AND viewed_at >= ({now} AT TIME ZONE 'UTC') - interval '{each:1|7|30} days' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10

-- traffic tenant
SELECT date_trunc('{each#1:hour|day}', viewed_at), {each:count(*)|count(DISTINCT visitor)} FROM page_views v JOIN workspaces w ON w.slug = v.workspace
WHERE w.id = workspace_key('{tenant}') AND viewed_at >= ({now} AT TIME ZONE 'UTC') - interval '{each#1:2|30} days' GROUP BY 1 ORDER BY 1

-- visits tenant
SELECT count(*) FILTER (WHERE gap IS NULL OR gap > interval '30 minutes') AS visits, count(*) AS views
FROM (SELECT viewed_at - lag(viewed_at) OVER (PARTITION BY visitor ORDER BY viewed_at) AS gap FROM page_views
      WHERE workspace = 'desk-{tenant}' AND viewed_at >= ({now} AT TIME ZONE 'UTC') - interval '{each:1|7} days') gaps

-- report_builder tenant novel
SELECT {novel:state|priority|channel|agent|rating|fields ->> 'country'|tags[1]} AS first,
       {novel:created_at::date|extract(dow FROM created_at)|solved_at IS NULL|to_char(created_at, 'YYYY-MM')|deleted_at IS NULL} AS second,
       {novel:sum|avg|min|max|count}({novel:rating|priority|length(subject)|hours(solved_at - created_at)}) AS value
FROM tickets WHERE workspace_id = workspace_key('{tenant}') AND {novel:priority > 1|channel <> 'mail'|agent IS NOT NULL|rating >= 3|true}
  AND created_at > {now} - interval '{int:1,60} days' GROUP BY 1, 2

-- fleet_volume analyst
SELECT w.{each:plan|zone}, count(*), count(DISTINCT w.id) FROM tickets t JOIN workspaces w ON w.id = t.workspace_id
WHERE t.created_at > {now} - interval '{each:10 minutes|1 day}' GROUP BY 1 ORDER BY 1

-- fleet_mood analyst
SELECT date_trunc('minute', sent_at), {each:avg(sentiment)|sum(minutes)} FROM messages WHERE sent_at > {now} - interval '2 minutes' GROUP BY 1 ORDER BY 1

-- fleet_busiest analyst
SELECT workspace, count(*) FROM page_views WHERE viewed_at > ({now} AT TIME ZONE 'UTC') - interval '{each:5 minutes|1 hour}' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
