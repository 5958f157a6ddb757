-- Removes what versions before 0.3.0 installed, once every table within reach has its note.
DO $$ BEGIN
  PERFORM @mirror@.keep('former_notes', coalesce(jsonb_object_agg(key, value), '{}'))
  FROM jsonb_each(@mirror@.former_notes()) WHERE NOT @mirror@.owns(key::oid);
  DROP FUNCTION IF EXISTS @mirror@.prepare, @mirror@.announce_all, @mirror@.note_exclusions, @mirror@.restore_identity, @mirror@.spellings(oid),
    @mirror@.may_use_whole_join, @mirror@.max_held_log;
  BEGIN
    DROP TABLE IF EXISTS @mirror@.settings, @mirror@.excluded_columns, @mirror@.former_identities, @mirror@.history;
  -- pg_dump may hold them for hours. Nothing reads them any more, and capture tries again.
  EXCEPTION WHEN lock_not_available THEN
  END;
END $$;
