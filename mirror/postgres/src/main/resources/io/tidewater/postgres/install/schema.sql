-- The schema, and what it remembers. @mirror@ stands for the name that it shares with the publication and the slot.
-- No table holds anything private or lasting: pg_dump must read it, and a FOR ALL TABLES publication would pass a logged one on.
CREATE SCHEMA IF NOT EXISTS @mirror@;

-- Until ddl.sql replaces it, this keeps the event triggers from running what is half installed.
CREATE OR REPLACE FUNCTION @mirror@.on_ddl () RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN END $$;

-- Replaces a function that only holds capture's state. That changes nothing of the application's schema, so if this role
-- may, it does so without firing ordinary event triggers.
CREATE OR REPLACE FUNCTION @mirror@.write_state (statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  former text := current_setting('session_replication_role');
  may_set boolean := has_parameter_privilege('session_replication_role', 'SET');
BEGIN
  PERFORM set_config('session_replication_role', 'replica', true) WHERE may_set;
  EXECUTE statement;
  PERFORM set_config('session_replication_role', former, true) WHERE may_set;
END $$;

-- Keeps a value as a function that returns it. Replacing one holds up no caller, and plans hold it as a constant.
CREATE OR REPLACE FUNCTION @mirror@.keep (name text, value jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE body text := format('SELECT %L::jsonb', value);
BEGIN
  IF NOT EXISTS (SELECT FROM pg_proc WHERE oid = to_regproc('@mirror@.' || name) AND prosrc = body) THEN
    -- This locks it against DROP alone, which then waits, where it would fail on a row that was replaced meanwhile.
    PERFORM pg_get_object_address('function', ARRAY['@mirror@', name], '{}') WHERE to_regproc('@mirror@.' || name) IS NOT NULL;
    PERFORM @mirror@.write_state(format('CREATE OR REPLACE FUNCTION @mirror@.%I() RETURNS jsonb LANGUAGE sql IMMUTABLE AS %L', name, body));
  END IF;
END $$;

SELECT
  @mirror@.keep (name, '{}')
FROM
  unnest(
    ARRAY[
      'settings',
      'history',
      'probe',
      'read_probe',
      'triggers_as_installed',
      'former_notes',
      'aliases',
      'remembered',
      'refusals',
      'wide_positions'
    ]
  ) name
WHERE
  to_regproc('@mirror@.' || name) IS NULL;

-- Releases up to 0.5.0 kept no record of the fields that composite types lost. This has the time at which one was upgraded.
DO $$ BEGIN
  PERFORM @mirror@.keep('fields_watched', CASE WHEN to_regproc('@mirror@.describe_column') IS NULL THEN '{}'
    ELSE jsonb_build_object('since', (extract(epoch FROM clock_timestamp()) * 1e6)::bigint) END)
  WHERE to_regproc('@mirror@.fields_watched') IS NULL;
END $$;

-- Anyone may write a message to the log, so ours carry a prefix that few can read, and have a receipt. A dump has none of
-- a materialized view's rows, so in a restored copy this is null.
CREATE OR REPLACE FUNCTION @mirror@.message_prefix () RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = to_regclass('@mirror@.secret') AND relispopulated) THEN RETURN NULL; END IF;
  RETURN (SELECT prefix FROM @mirror@.secret JOIN pg_database d ON d.oid = database WHERE datname = current_database() LIMIT 1);
END $$;

-- A prefix is never replaced, since the unread log has it. Refreshing the view keeps its row.
CREATE OR REPLACE FUNCTION @mirror@.keep_prefix (wanted text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF @mirror@.message_prefix() IS NOT NULL THEN RETURN; END IF;
  PERFORM set_config('@mirror@.prefix', wanted, true);
  DROP MATERIALIZED VIEW IF EXISTS @mirror@.secret;
  CREATE MATERIALIZED VIEW @mirror@.secret AS
    SELECT oid AS database, coalesce(@mirror@.message_prefix(), current_setting('@mirror@.prefix', true)) AS prefix
    FROM pg_database WHERE datname = current_database();
END $$;

-- Inserting a row makes on_commit run when the transaction commits, which deletes it.
CREATE UNLOGGED TABLE IF NOT EXISTS @mirror@.at_commit (relations oid[], types oid[]);

-- The same for the functions of versions up to 0.3.0, and the lock of whoever installs up to 0.5.0. Altering it would wait for pg_dump.
CREATE UNLOGGED TABLE IF NOT EXISTS @mirror@.commit_hook ();

-- The lock of whoever installs, or changes the settings or the guard's state. It is a view, since ANALYZE locks every table until the commit.
DO $$ BEGIN
  IF to_regclass('@mirror@.install_lock') IS NULL THEN CREATE VIEW @mirror@.install_lock AS SELECT; END IF;
END $$;
