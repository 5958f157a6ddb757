-- Replica identities.
-- Whether an identity makes PostgreSQL log the old key of each deleted row, and of each row whose key changes.
CREATE OR REPLACE FUNCTION @mirror@.identity_suffices (root oid, key smallint[], leaf oid, kind "char", index name) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF kind <> 'i' AND (kind <> 'd' OR leaf = root) THEN RETURN kind = 'f' OR (kind = 'd' AND key <> '{}'); END IF;
  -- A partition may have kept a primary key of its own, beside a unique one that serves its table's.
  RETURN key <> '{}' AND ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = root AND attnum = ANY (key)) <@ ARRAY(
    SELECT attname FROM pg_index JOIN pg_class c ON c.oid = indexrelid
      JOIN pg_attribute ON attrelid = leaf AND attnum = ANY (indkey[0:indnkeyatts - 1])
    WHERE indrelid = leaf AND CASE kind WHEN 'd' THEN indisprimary AND indimmediate ELSE c.relname = index END);
END $$;

CREATE OR REPLACE FUNCTION @mirror@.identity_index (leaf oid) RETURNS name LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = leaf AND indisreplident LIMIT 1);
END $$;

-- The tables whose owners are about to drop their identity's index concurrently. See await_other_identity.
CREATE OR REPLACE FUNCTION @mirror@.losing_identity () RETURNS SETOF oid LANGUAGE sql AS $$
  SELECT c.oid FROM pg_locks l JOIN pg_class c ON c.oid = objid, pg_stat_get_activity(l.pid) holder
  WHERE locktype = 'advisory' AND classid = '@mirror@'::regnamespace AND objsubid = 2 AND pg_has_role(holder.usesysid, relowner, 'MEMBER')
    AND database IN (SELECT oid FROM pg_database WHERE datname = current_database())
$$;

-- The identity that a leaf needs in place of the given one, or null if that will do.
CREATE OR REPLACE FUNCTION @mirror@.identity_needed (root oid, key smallint[], leaf oid, kind "char", index name) RETURNS "char" LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN CASE
  WHEN @mirror@.identity_suffices(root, key, leaf, kind, index)
    THEN CASE WHEN kind <> 'i' THEN NULL WHEN leaf NOT IN (SELECT @mirror@.losing_identity()) THEN NULL
      WHEN @mirror@.identity_suffices(root, key, leaf, 'd', NULL) THEN 'd' ELSE 'f' END
  -- Other publications may rely on an index, and only FULL serves them too.
  WHEN @mirror@.identity_suffices(root, key, leaf, 'd', NULL) AND (kind = 'n' OR index IS NULL OR @mirror@.has_virtual_column(root)) THEN 'd'
  ELSE 'f' END;
END $$;

CREATE OR REPLACE FUNCTION @mirror@.needs_old_rows (root oid, leaf oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN (
  SELECT @mirror@.identity_needed(root, @mirror@.key(root), leaf, relreplident, @mirror@.identity_index(leaf)) IS NOT DISTINCT FROM 'f'
  FROM pg_class WHERE oid = leaf LIMIT 1);
END $$;

-- The identity that a leaf would have without the mirror.
CREATE OR REPLACE FUNCTION @mirror@.own_identity (leaf pg_class, note @mirror@.table_note, OUT own "char", OUT own_index name) LANGUAGE plpgsql STABLE AS $$
BEGIN
  own := leaf.relreplident;
  own_index := CASE WHEN own = 'i' THEN @mirror@.identity_index(leaf.oid) END;
  -- Unless its owner has since chosen another, the identity that it has is ours.
  IF note.former_identity IS NOT NULL AND (own = 'f' OR (own = 'd' AND note.former_identity <> 'd')) THEN
    -- The owner may have named any index. Before it refused one on an expression, PostgreSQL would run that as the definer.
    own_index := (SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid
      WHERE indrelid = leaf.oid AND (relname = note.former_index OR indkey[0:indnkeyatts - 1] = note.former_key)
        AND indexprs IS NULL AND indpred IS NULL
        AND indisunique AND indimmediate AND indisvalid AND NOT EXISTS (
          SELECT FROM pg_attribute WHERE attrelid = leaf.oid AND attnum = ANY (indkey[0:indnkeyatts - 1]) AND NOT attnotnull)
      ORDER BY indkey[0:indnkeyatts - 1] = note.former_key DESC, relname = note.former_index DESC, oid LIMIT 1);
    own := CASE WHEN own_index IS NOT NULL THEN 'i' WHEN note.former_identity = 'n' THEN 'n' ELSE 'd' END;
  END IF;
END $$;

-- Whether a table or one of its partitions would have REPLICA IDENTITY FULL without the mirror.
CREATE OR REPLACE FUNCTION @mirror@.chose_full_identity (root oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN EXISTS (SELECT FROM pg_class c WHERE oid = ANY (ARRAY(SELECT @mirror@.leaves(root)))
  AND CASE WHEN relreplident = 'f' THEN (@mirror@.own_identity(c, @mirror@.note(c.oid))).own = 'f' END);
END $$;

-- Whether a published table's updates fail, or do not say which row they changed.
CREATE OR REPLACE FUNCTION @mirror@.lacks_identity (leaf oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE root oid := coalesce(pg_partition_root(leaf), leaf);
BEGIN RETURN EXISTS (SELECT FROM pg_class WHERE oid = leaf AND CASE WHEN relkind = 'r' AND relreplident <> 'f' AND @mirror@.is_published(leaf)
  THEN NOT @mirror@.identity_suffices(root, @mirror@.declared_key(root), leaf, relreplident, @mirror@.identity_index(leaf)) END);
END $$;

-- Whether a leaf still has REPLICA IDENTITY FULL for the mirror's sake, which no longer needs it.
CREATE OR REPLACE FUNCTION @mirror@.has_spare_identity (root oid, leaf pg_class) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF leaf.relkind <> 'r' OR leaf.relreplident <> 'f' THEN RETURN false; END IF;
  RETURN (SELECT coalesce(@mirror@.identity_needed(root, @mirror@.key(root), leaf.oid, own, own_index), own) <> 'f'
    FROM @mirror@.own_identity(leaf, @mirror@.note(leaf.oid)));
END $$;

-- What REPLICA IDENTITY FULL breaks in place of an identity that others rely on: where the mirror needs it and, if asked, where it is spare.
CREATE OR REPLACE FUNCTION @mirror@.broken_by_full (root oid, also_spare boolean) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  leaf pg_class;
  key smallint[];
  line oid[];
  identity record;
  clash text;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname <> '@mirror@') AND NOT EXISTS (SELECT FROM pg_subscription_rel) THEN RETURN NULL; END IF;
  key := @mirror@.key(root);
  FOR leaf IN SELECT * FROM pg_class c WHERE oid = ANY (ARRAY(SELECT @mirror@.leaves(root)))
    AND (relreplident <> 'd' OR key = '{}'
      OR relispartition AND EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p' AND conparentid = 0))
    AND EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisunique)
  LOOP
    identity := @mirror@.own_identity(leaf, @mirror@.note(leaf.oid));
    CONTINUE WHEN NOT (also_spare AND leaf.relreplident = 'f')
      AND @mirror@.identity_needed(root, key, leaf.oid, identity.own, identity.own_index) IS DISTINCT FROM 'f';
    CONTINUE WHEN NOT (identity.own_index IS NOT NULL OR (identity.own = 'd'
        AND EXISTS (SELECT FROM pg_index WHERE indrelid = leaf.oid AND indisprimary AND indimmediate)));
    line := leaf.oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(leaf.oid));
    IF identity.own = 'i' AND EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid = ANY (line)) THEN
      RETURN 'the subscription that fills it would stop';
    END IF;
    SELECT format('its %s publication %I would make its updates fail',
      CASE WHEN prattrs IS NOT NULL THEN 'column list in the' ELSE 'generated column, being left out of the' END, pubname) INTO clash
    FROM pg_publication p LEFT JOIN pg_publication_rel ON prpubid = p.oid AND prrelid = ANY (line)
    WHERE (pubupdate OR pubdelete) AND (prattrs IS NOT NULL OR (to_json(p) ->> 'pubgencols' = 'n'
      AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = leaf.oid AND attgenerated = 's' AND NOT attisdropped)
      AND (puballtables OR prrelid IS NOT NULL OR EXISTS (SELECT FROM pg_publication_namespace JOIN pg_class c ON relnamespace = pnnspid
        WHERE pnpubid = p.oid AND c.oid = ANY (line)))))
    ORDER BY pubname LIMIT 1;
    IF FOUND THEN RETURN clash; END IF;
  END LOOP;
  RETURN NULL;
END $$;

-- What keeps a table out of the mirror, if it needs REPLICA IDENTITY FULL.
CREATE OR REPLACE FUNCTION @mirror@.identity_clash (root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN @mirror@.broken_by_full(root, false);
END $$;

-- Sets a leaf's identity, or gives it back the one that it had. Returns its note as it must then be.
-- A spare FULL that does no harm is not worth a wait for an exclusive lock, as behind pg_dump. Capture sees to it later.
CREATE OR REPLACE FUNCTION @mirror@.fit_identity (root oid, key smallint[], leaf pg_class, wanted boolean, full_may_stay boolean, INOUT note @mirror@.table_note) LANGUAGE plpgsql AS $$
DECLARE
  own "char";
  own_index name;
  needed "char";
BEGIN
  SELECT * INTO own, own_index FROM @mirror@.own_identity(leaf, note);
  needed := CASE WHEN wanted THEN @mirror@.identity_needed(root, key, leaf.oid, own, own_index) END;
  IF full_may_stay AND leaf.relreplident = 'f' AND coalesce(needed, own) <> 'f' THEN
    PERFORM FROM pg_locks WHERE locktype = 'relation' AND pid = pg_backend_pid() AND mode = 'AccessExclusiveLock' AND relation IN (root, leaf.oid);
    IF NOT FOUND THEN needed := 'f'; END IF;
  END IF;
  IF coalesce(needed, own) <> leaf.relreplident THEN
    IF NOT @mirror@.try_alter(leaf.oid, 'REPLICA IDENTITY ' || CASE coalesce(needed, own)
      WHEN 'f' THEN 'FULL' WHEN 'd' THEN 'DEFAULT' WHEN 'n' THEN 'NOTHING' ELSE format('USING INDEX %I', own_index) END)
    THEN RETURN; END IF;
  END IF;
  note.former_identity := CASE WHEN needed IS NOT NULL THEN own END;
  note.former_index := CASE WHEN needed IS NOT NULL THEN own_index END;
  note.former_key := (SELECT indkey[0:indnkeyatts - 1] FROM pg_index JOIN pg_class ON oid = indexrelid
    WHERE indrelid = leaf.oid AND relname = note.former_index LIMIT 1);
END $$;
