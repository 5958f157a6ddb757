-- After this, DDL of new transactions runs nothing of ours. Event triggers that this role may not drop call an empty function.
CREATE OR REPLACE FUNCTION @mirror@.on_ddl () RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN END $$;

DO $$
DECLARE trigger name;
BEGIN
  PERFORM @mirror@.keep('triggers_as_installed', '{}');
  FOR trigger IN SELECT evtname FROM pg_event_trigger WHERE evtfoid = '@mirror@.on_ddl'::regproc AND pg_has_role(evtowner, 'USAGE') LOOP
    EXECUTE format('DROP EVENT TRIGGER %I', trigger);
  END LOOP;
END $$;
