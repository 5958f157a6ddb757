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

-- Capture then reads again what it polls. See CatalogChanges.
CREATE OR REPLACE FUNCTION @mirror@.ask_for_polls () RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO @mirror@.findings SELECT pg_current_xact_id(), pg_current_wal_insert_lsn(), 0, 'null' WHERE @mirror@.message_prefix() IS NOT NULL;
END $$;

-- Tells a row of the catalog from its other versions, even those of one transaction. The low half is its writer.
CREATE OR REPLACE FUNCTION @mirror@.row_stamp (writer xid, address tid) RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT writer::text::bigint | (((address::text::point)[0]::bigint % 1048576 * 2048 + (address::text::point)[1]::bigint) << 32)
$$;

-- The stream of an open transaction does not say which subtransaction wrote a message, so the prefix ends in its id.
-- A row tells that id. pg_locks would too, at a cost that grows with the locks of all sessions.
CREATE OR REPLACE FUNCTION @mirror@.emit (message json) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  -- Each look into plain JSON would parse all of it again.
  fields jsonb := message;
  content bytea;
  subtransaction text;
  mark tid;
  named bigint;
BEGIN
  IF fields ->> 'kind' = 'view' AND NOT @mirror@.is_convertible(message::text) THEN
    -- Without a heading it is no mirrored view.
    message := json_build_object('kind', 'view', 'oid', fields -> 'oid', 'keeps_definition', false);
    fields := message;
  ELSIF fields ->> 'kind' IN ('described', 'recomputed') AND current_setting('@mirror@.announcing', true) IS DISTINCT FROM 'on'
    AND NOT @mirror@.is_convertible(message::text)
  THEN
    -- The application's DDL must not fail for that. This closes the table, and capture refuses it when it fails too.
    PERFORM @mirror@.emit(json_build_object('kind', 'rewritten', 'oid', fields -> 'oid'));
    message := json_build_object('kind', 'doubted', 'oid', fields -> 'oid');
    fields := message;
  END IF;
  content := convert_to(message::text, 'UTF8');
  IF fields ->> 'kind' = 'tick' THEN
    PERFORM pg_logical_emit_message(true, @mirror@.message_prefix(), content);
    RETURN;
  END IF;
  -- pg_restore --clean locks the receipts before the other tables, so another order would deadlock with it.
  LOCK TABLE @mirror@.receipts IN ROW EXCLUSIVE MODE;
  INSERT INTO @mirror@.scratch DEFAULT VALUES RETURNING xmin, ctid INTO subtransaction, mark;
  DELETE FROM @mirror@.scratch WHERE ctid = mark;
  -- A copy of the database has no prefix, and so no message is written.
  INSERT INTO @mirror@.receipts (writer, place, relation, subtransaction, files, written) SELECT pg_current_xact_id(), place,
    CASE WHEN current_setting('@mirror@.announcing', true) = 'on'
        -- Unless it tells that a table leaves the publication.
        AND NOT (fields ->> 'kind' = 'described' AND fields -> 'table' IS NULL) THEN NULL
      WHEN fields -> 'spellings' <> '{}' THEN 0 WHEN fields ->> 'kind' = 'functions' THEN 4
      ELSE (fields ->> 'oid')::bigint END, subtransaction::xid,
    ARRAY(SELECT value::bigint FROM jsonb_each_text(fields -> 'files') UNION ALL SELECT value::bigint FROM jsonb_each_text(fields #> '{table,ties,toasts}')
      UNION ALL SELECT unnest(ARRAY[(fields ->> 'file')::bigint, reltoastrelid::bigint]) FROM pg_class
      WHERE fields ->> 'kind' = 'rewriting' AND oid = (fields ->> 'oid')::oid),
    -- Column 0 stands for how the table is stored, and a negative number for the stamp that a materialized view had.
    -- A view has the stamp of the query that the notice tells of.
    ARRAY(SELECT jsonb_object_keys(fields -> 'spellings')::bigint UNION ALL SELECT 0 WHERE fields ->> 'kind' = 'rewriting'
      UNION ALL SELECT -(fields ->> 'found')::bigint WHERE fields ->> 'found' <> '0'
      UNION ALL SELECT @mirror@.row_stamp(xmin, ctid) FROM pg_rewrite
      WHERE fields ->> 'keeps_definition' = 'false' AND ev_class = (fields ->> 'oid')::oid AND rulename = '_RETURN'
      UNION ALL SELECT attnum FROM pg_attribute
      WHERE attrelid = (fields ->> 'oid')::oid AND attnum > 0 AND xmin IN (xid(pg_current_xact_id()), subtransaction::xid))
  FROM pg_logical_emit_message(true, @mirror@.message_prefix() || subtransaction, content) place WHERE place IS NOT NULL
  RETURNING relation INTO named;
  IF named >= 16384 THEN
    PERFORM set_config('@mirror@.named', concat(current_setting('@mirror@.named', true), ' ', named), true);
  END IF;
END $$;
