package io.tidewater.postgres.install;

import com.google.common.collect.ImmutableSet;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Tries the calls of capture that a managed service may lack, refuse or answer otherwise. It changes nothing. */
final class NeededCalls {
    /** No slot can be named {@code -}, and PostgreSQL says so only after it has checked all else. */
    private static final ImmutableSet<String> NO_SUCH_SLOT = ImmutableSet.of("42704", "42602");

    /** Aurora is reported to give another place only at times. */
    private static final int MESSAGES_TRIED = 20;

    private NeededCalls() {}

    /** A sentence on each that capture cannot do without. The link must be in a transaction that will be rolled back. */
    static List<String> problems(SourceConnection link) {
        List<String> problems = failures(
                link,
                "Capture needs %s, which fails. %s",
                "pg_current_wal_insert_lsn()",
                "pg_current_wal_flush_lsn()",
                "pg_current_snapshot()",
                "pg_xact_status(pg_current_xact_id())",
                "pg_get_replication_slots()",
                "pg_stat_get_activity(pg_backend_pid())",
                "pg_relation_filenode('pg_class')",
                "pg_relation_size('pg_class')",
                "pg_logical_emit_message(true, '', '')",
                "pg_create_logical_replication_slot('-', 'pgoutput')",
                "pg_replication_slot_advance('-', '0/1')",
                "pg_drop_replication_slot('-')");
        return problems.isEmpty() && !IntStream.range(0, MESSAGES_TRIED).allMatch(_ -> tellsPlacesOfMessages(link))
                ? List.of(
                        "pg_logical_emit_message does not return the message's place in the log, by which capture tells its own messages from forged ones.")
                : problems;
    }

    /** The same for those that it only works faster with. */
    static List<String> drawbacks(SourceConnection link) {
        return failures(
                link,
                "Catches up slowly, because %s fails. %s",
                "pg_copy_logical_replication_slot('-', '-', true)",
                "pg_logical_slot_peek_binary_changes('-', NULL, NULL)");
    }

    private static boolean tellsPlacesOfMessages(SourceConnection link) {
        String end = "SELECT pg_current_wal_insert_lsn() - '0/0'";
        long before = link.number(end);
        long place = link.number("SELECT pg_logical_emit_message(true, '', '') - '0/0'");
        return before < place && place <= link.number(end);
    }

    private static List<String> failures(SourceConnection link, String sentence, String... calls) {
        List<String> failures = new ArrayList<>();
        for (String call : calls) {
            link.run("SAVEPOINT trial");
            try {
                link.run("SELECT " + call);
            } catch (DatabaseException e) {
                if (!(e.getCause() instanceof SQLException cause && NO_SUCH_SLOT.contains(cause.getSQLState()))) {
                    failures.add(sentence.formatted(call.substring(0, call.indexOf('(')), e.getMessage()));
                }
            }
            link.run("ROLLBACK TO trial; RELEASE trial");
        }
        return failures;
    }
}
