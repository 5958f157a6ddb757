package io.tidewater.postgres.install;

import io.tidewater.postgres.connection.SourceConnection;

/**
 * While nothing is installed, as after {@code uninstall}, another role can take the names of the mirror's schema and
 * publication. Its functions would then run as the mirror's role, so no connection goes on beside them.
 */
public final class Ownership {
    /** An owner is trusted if it could act as this role anyway, or if it was allowed to create the event triggers. */
    private static final String CHECK = """
            DO $$
            DECLARE taken record;
            BEGIN
              FOR taken IN SELECT 'schema' AS kind, (SELECT nspowner FROM pg_namespace WHERE nspname = '@mirror@') AS owner
                UNION ALL SELECT 'publication', pubowner FROM pg_publication WHERE pubname = '@mirror@'
              LOOP
                IF taken.owner IS NULL AND %b THEN
                  RAISE lock_not_available USING MESSAGE = 'the schema @mirror@ was dropped meanwhile';
                ELSIF NOT pg_has_role(taken.owner, current_user, 'MEMBER') AND NOT EXISTS (
                  SELECT FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid JOIN pg_namespace n ON n.oid = pronamespace
                  WHERE nspname = '@mirror@' AND taken.owner IN (nspowner, proowner))
                THEN
                  RAISE insufficient_privilege USING MESSAGE = format(
                    'the %%s @mirror@ belongs to %%s, and Tidewater cannot tell that it made it. Drop it, or connect as that role.',
                    taken.kind, taken.owner::regrole);
                END IF;
              END LOOP;
            END $$""";

    private Ownership() {}

    public static void require(SourceConnection link) {
        link.run(link.named(CHECK.formatted(false)));
    }

    /** Creates the schema if it is missing, so that nobody else can until the transaction ends. */
    static void claim(SourceConnection link) {
        link.run(link.named("CREATE SCHEMA IF NOT EXISTS @mirror@; " + CHECK.formatted(true)));
    }
}
