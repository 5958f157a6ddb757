-- Versions before 0.3.0 kept tables. Their rows stand in for notes until every table has been prepared.
DO $$
DECLARE patterns jsonb := (SELECT jsonb_agg(pattern) FROM jsonb_object_keys(@mirror@.settings() -> 'excluded_columns') pattern);
BEGIN
  LOCK TABLE @mirror@.excluded_columns, @mirror@.former_identities IN SHARE MODE;
  PERFORM @mirror@.keep('former_notes', coalesce(jsonb_object_agg(relation::oid, jsonb_build_object(
    'relation', relation::oid, 'hidden', hidden, 'former_identity', kind,
    'former_index', (SELECT relname FROM pg_class WHERE oid = index))), '{}'))
  FROM @mirror@.former_identities FULL JOIN (
    -- They did not record which pattern excluded a column.
    SELECT relation, jsonb_agg(jsonb_build_object('number', number, 'patterns', patterns)) AS hidden
    FROM @mirror@.excluded_columns GROUP BY relation) exclusions USING (relation);
END $$;
