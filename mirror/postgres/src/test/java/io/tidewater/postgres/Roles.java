package io.tidewater.postgres;

import io.tidewater.testkit.TestPostgres;

/** The roles of a test's database. They belong to the server, so its tests share them. */
final class Roles {
    private Roles() {}

    /**
     * Installs the mirror as the role {@code mirror}, a member of {@code owner}, who may create tables. {@code reader} may
     * read everything, and {@code stranger} nothing.
     *
     * @param superuser whether {@code mirror} stays one afterwards
     */
    static void install(MirrorRig rig, boolean superuser) {
        create(rig);
        rig.sql(
                "ALTER ROLE mirror SUPERUSER",
                "GRANT CREATE ON DATABASE %s TO mirror"
                        .formatted(rig.query("SELECT current_database()").getFirst()));
        rig.set("source.url", rig.url().replace(TestPostgres.USER + "@", "mirror@"));
        rig.install();
        if (!superuser) {
            rig.sql("ALTER ROLE mirror NOSUPERUSER");
        }
    }

    static void create(MirrorRig rig) {
        rig.sql("""
                DO $$ BEGIN
                  CREATE ROLE owner; CREATE ROLE reader IN ROLE pg_read_all_data; CREATE ROLE stranger;
                  CREATE ROLE mirror LOGIN REPLICATION IN ROLE owner;
                EXCEPTION WHEN duplicate_object THEN END $$;
                GRANT CREATE ON SCHEMA public TO owner""");
    }

    /** Runs each statement as a transaction of its own, in a session of that role. */
    static void as(MirrorRig rig, String role, String... statements) {
        rig.sql("SET SESSION AUTHORIZATION " + role);
        try {
            rig.sql(statements);
        } finally {
            rig.sql("RESET SESSION AUTHORIZATION");
        }
    }
}
