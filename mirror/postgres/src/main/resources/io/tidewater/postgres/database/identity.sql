-- Replica identities.
-- Whether an identity makes PostgreSQL log the old key of each deleted row, and of each row whose key changes.
CREATE OR REPLACE FUNCTION @mirror@.identity_suffices (root oid, leaf oid, kind "char", index name) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE key smallint[] := @mirror@.key(root);
BEGIN
  IF kind <> 'i' THEN RETURN kind = 'f' OR (kind = 'd' AND key <> '{}'); END IF;
  RETURN key <> '{}' AND ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = root AND attnum = ANY (key)) <@ ARRAY(
    SELECT attname FROM pg_index JOIN pg_class c ON c.oid = indexrelid
      JOIN pg_attribute ON attrelid = leaf AND attnum = ANY (indkey[0:indnkeyatts - 1])
    WHERE indrelid = leaf AND c.relname = index);
END $$;

CREATE OR REPLACE FUNCTION @mirror@.identity_index (leaf oid) RETURNS name LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = leaf AND indisreplident);
END $$;

-- The identity that a leaf needs in place of the given one, or null if that will do.
CREATE OR REPLACE FUNCTION @mirror@.identity_needed (root oid, leaf oid, kind "char", index name) RETURNS "char" LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN CASE
  WHEN @mirror@.identity_suffices(root, leaf, kind, index) THEN NULL
  -- Other publications may rely on an index, and only FULL serves them too.
  WHEN @mirror@.key(root) <> '{}' AND (kind = 'n' OR index IS NULL OR @mirror@.has_virtual_column(root)) THEN 'd'
  ELSE 'f' END;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.needs_old_rows (root oid, leaf oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  SELECT @mirror@.identity_needed(root, leaf, relreplident, @mirror@.identity_index(leaf)) IS NOT DISTINCT FROM 'f'
  FROM pg_class WHERE oid = leaf);
END $$;

-- Sets a leaf's identity, or gives it back the one that it had. Returns its note as it must then be.
CREATE OR REPLACE FUNCTION @mirror@.fit_identity (root oid, leaf pg_class, wanted boolean, INOUT note @mirror@.table_note) LANGUAGE plpgsql AS $$
DECLARE
  own "char" := leaf.relreplident;
  own_index name := CASE WHEN own = 'i' THEN @mirror@.identity_index(leaf.oid) END;
  needed "char";
BEGIN
  -- Unless its owner has since chosen another, the identity that it has is ours.
  IF note.former_identity IS NOT NULL AND (own = 'f' OR (own = 'd' AND note.former_identity <> 'd')) THEN
    -- The owner may have named any index. Before it refused one on an expression, PostgreSQL would run that as the definer.
    own_index := (SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid
      WHERE indrelid = leaf.oid AND relname = note.former_index AND indexprs IS NULL AND indpred IS NULL
        AND indisunique AND indimmediate AND indisvalid AND NOT EXISTS (
          SELECT FROM pg_attribute WHERE attrelid = leaf.oid AND attnum = ANY (indkey[0:indnkeyatts - 1]) AND NOT attnotnull));
    own := CASE WHEN own_index IS NOT NULL THEN 'i' WHEN note.former_identity = 'n' THEN 'n' ELSE 'd' END;
  END IF;
  needed := CASE WHEN wanted THEN @mirror@.identity_needed(root, leaf.oid, own, own_index) END;
  note.former_identity := CASE WHEN needed IS NOT NULL THEN own END;
  note.former_index := CASE WHEN needed IS NOT NULL THEN own_index END;
  IF coalesce(needed, own) <> leaf.relreplident THEN
    EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', leaf.oid::regclass, CASE coalesce(needed, own)
      WHEN 'f' THEN 'FULL' WHEN 'd' THEN 'DEFAULT' WHEN 'n' THEN 'NOTHING' ELSE format('USING INDEX %I', own_index) END);
  END IF;
END $$;
