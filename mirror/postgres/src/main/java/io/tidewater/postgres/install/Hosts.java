package io.tidewater.postgres.install;

import io.tidewater.postgres.connection.SourceConnection;
import java.util.List;

/** What to know of a hosted PostgreSQL beforehand. Each service is known by a role that it creates. */
final class Hosts {
    private record Note(String role, String sentence) {}

    private static final List<Note> NOTES = List.of(
            new Note(
                    "rds_superuser",
                    "Keeps a blue/green deployment of RDS or Aurora from working, by its slot and its DDL. Run `postgres uninstall` before one, and `postgres install` after."),
            new Note("rds_superuser", "Needs a lasting password. It does not renew the tokens of IAM authentication."),
            new Note(
                    "neon_superuser",
                    "Keeps Neon's compute from scaling to zero. It copies every table again after a branch is restored, or once Neon has dropped a slot that nobody read for about 40 hours."),
            new Note(
                    "neon_superuser",
                    "Needs neon.event_triggers to stay on. A table that is altered without them is closed until it has been copied again."),
            new Note(
                    "azure_pg_admin",
                    "Copies every table again once Azure has dropped its slot: at a failover without pg_failover_slots, or when the disk fills while nobody reads it."));

    private Hosts() {}

    /** Sentences that go on from "Tidewater". */
    static List<String> notes(SourceConnection link) {
        return NOTES.stream()
                .filter(note -> link.test("SELECT to_regrole(?) IS NOT NULL", note.role()))
                .map(Note::sentence)
                .toList();
    }
}
