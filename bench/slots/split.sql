-- Run while the traffic does: publishes its tables whole, in three groups, and in three shares of their keys.
CREATE PUBLICATION whole FOR TABLES IN SCHEMA public;
CREATE TEMP VIEW keyed AS
SELECT conrelid::regclass AS name, attname AS key, row_number() OVER (ORDER BY pg_relation_size(conrelid)) AS rank
FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = conkey[1]
WHERE contype = 'p' AND connamespace = 'public'::regnamespace;
SELECT format('CREATE PUBLICATION tables%s FOR TABLE %s', rank % 3, string_agg(name::text, ', ')) FROM keyed GROUP BY rank % 3 \gexec
SELECT format('CREATE PUBLICATION keys%s FOR TABLE %s', share, string_agg(format('%s WHERE (%I %% 3 = %s)', name, key, share), ', '))
FROM keyed, generate_series(0, 2) share GROUP BY share \gexec
SELECT pg_create_logical_replication_slot('ways', 'pgoutput');
