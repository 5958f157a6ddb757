-- Places in the log, and messages to it.
-- For tidewater.min_position: a position that the mirror reaches only with every commit so far.
-- The history is what capture adds to a place in the log, and when the server had started on which it last checked that.
CREATE OR REPLACE FUNCTION @mirror@.current_position () RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER
SET
  search_path = pg_catalog,
  pg_temp AS $$
BEGIN
  IF (@mirror@.history() ->> 'server_start')::timestamptz IS DISTINCT FROM pg_postmaster_start_time() THEN
    RAISE object_not_in_prerequisite_state USING
      MESSAGE = 'the mirror has not yet seen this server since it started', HINT = '`tidewater status` says why.';
  END IF;
  -- Without a shift it adds one, by which the mirror tells this from a plain place in the log. Such a place may be a restored server's.
  RETURN pg_current_wal_insert_lsn() - '0/0' + greatest((@mirror@.history() ->> 'position_shift')::bigint, 1);
END $$;

-- Most other encodings allow text that has no form in UTF-8, and so cannot reach capture.
CREATE OR REPLACE FUNCTION @mirror@.is_convertible (value text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF getdatabaseencoding() = 'UTF8' THEN RETURN true; END IF;
  BEGIN
    PERFORM convert_to(value, 'UTF8');
    RETURN true;
  EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
    RETURN false;
  END;
END $$;

-- Tells a row of the catalog from its other versions, even those of one transaction. The low half is its writer.
CREATE OR REPLACE FUNCTION @mirror@.row_stamp (writer xid, address tid) RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT writer::text::bigint | (((address::text::point)[0]::bigint % 1048576 * 2048 + (address::text::point)[1]::bigint) << 32)
$$;

-- The stream of an open transaction does not say which subtransaction wrote a message, so the prefix ends in its id.
-- The first message makes sure that it has one, and of the ids that a session has locked it is the newest.
CREATE OR REPLACE FUNCTION @mirror@.emit (message json) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  content bytea;
  subtransaction text;
  named bigint;
BEGIN
  IF message->>'kind' = 'view' AND NOT @mirror@.is_convertible(message::text) THEN
    -- Without a heading it is no mirrored view.
    message := json_build_object('kind', 'view', 'oid', message -> 'oid', 'keeps_definition', false);
  ELSIF message->>'kind' IN ('described', 'recomputed') AND current_setting('@mirror@.announcing', true) IS DISTINCT FROM 'on'
    AND NOT @mirror@.is_convertible(message::text)
  THEN
    -- The application's DDL must not fail for that. This closes the table, and capture refuses it when it fails too.
    PERFORM @mirror@.emit(json_build_object('kind', 'rewritten', 'oid', message -> 'oid'));
    message := json_build_object('kind', 'doubted', 'oid', message -> 'oid');
  END IF;
  content := convert_to(message::text, 'UTF8');
  IF message->>'kind' = 'tick' THEN
    PERFORM pg_logical_emit_message(true, @mirror@.message_prefix(), content);
    RETURN;
  END IF;
  PERFORM pg_logical_emit_message(true, '', '');
  SELECT transactionid INTO subtransaction FROM pg_locks
  WHERE locktype = 'transactionid' AND pid = pg_backend_pid() AND mode = 'ExclusiveLock' ORDER BY age(transactionid) LIMIT 1;
  -- A copy of the database has no prefix, and so no message is written.
  INSERT INTO @mirror@.receipts (writer, place, relation, subtransaction, files, written) SELECT pg_current_xact_id(), place,
    CASE WHEN current_setting('@mirror@.announcing', true) = 'on'
        -- Unless it tells that a table leaves the publication.
        AND NOT (message ->> 'kind' = 'described' AND message -> 'table' IS NULL) THEN NULL
      WHEN (message -> 'spellings')::jsonb <> '{}' THEN 0 WHEN message ->> 'kind' = 'functions' THEN 4
      ELSE (message ->> 'oid')::bigint END, subtransaction::xid,
    ARRAY(SELECT value::bigint FROM json_each_text(message -> 'files') UNION ALL SELECT value::bigint FROM json_each_text(message #> '{table,ties,toasts}')
      UNION ALL SELECT unnest(ARRAY[(message ->> 'file')::bigint, reltoastrelid::bigint]) FROM pg_class
      WHERE message ->> 'kind' = 'rewriting' AND oid = (message ->> 'oid')::oid),
    -- Column 0 stands for how the table is stored, and a negative number for the stamp that a materialized view had.
    -- A view has the stamp of the query that the notice tells of.
    ARRAY(SELECT json_object_keys(message -> 'spellings')::bigint UNION ALL SELECT 0 WHERE message ->> 'kind' = 'rewriting'
      UNION ALL SELECT -(message ->> 'found')::bigint WHERE message ->> 'found' <> '0'
      UNION ALL SELECT @mirror@.row_stamp(xmin, ctid) FROM pg_rewrite
      WHERE message ->> 'keeps_definition' = 'false' AND ev_class = (message ->> 'oid')::oid AND rulename = '_RETURN'
      UNION ALL SELECT attnum FROM pg_attribute
      WHERE attrelid = (message ->> 'oid')::oid AND attnum > 0 AND xmin IN (xid(pg_current_xact_id()), subtransaction::xid))
  FROM pg_logical_emit_message(true, @mirror@.message_prefix() || subtransaction, content) place WHERE place IS NOT NULL
  RETURNING relation INTO named;
  IF named >= 16384 THEN
    PERFORM set_config('@mirror@.named', concat(current_setting('@mirror@.named', true), ' ', named), true);
  END IF;
END $$;
