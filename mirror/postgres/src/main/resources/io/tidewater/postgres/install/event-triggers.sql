-- Only this needs more than an ordinary role.
DO $$
DECLARE event text;
BEGIN
  FOREACH event IN ARRAY ARRAY['ddl_command_start', 'ddl_command_end', 'sql_drop', 'table_rewrite'] LOOP
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '@mirror@_' || event) THEN
      EXECUTE format('CREATE EVENT TRIGGER @mirror@_%s ON %1$s EXECUTE FUNCTION @mirror@.on_ddl()', event);
    END IF;
    IF EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '@mirror@_' || event AND evtenabled <> 'A') THEN
      EXECUTE format('ALTER EVENT TRIGGER @mirror@_%s ENABLE ALWAYS', event);
    END IF;
    -- A dump could not be restored once their owner was no longer a superuser. Role 10 always is one.
    IF current_setting('is_superuser')::boolean AND EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '@mirror@_' || event AND evtowner <> 10) THEN
      EXECUTE format('ALTER EVENT TRIGGER @mirror@_%s OWNER TO %s', event, 10::regrole);
    END IF;
  END LOOP;
END $$;

SELECT
  @mirror@.keep ('triggers_as_installed', @mirror@.trigger_versions ());
