package io.tidewater.query.system;

import com.google.common.base.Throwables;
import io.tidewater.base.Settings;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.access.Rights.Denial;
import java.time.Duration;

/** The errors of those who may not read something. */
public final class Denials {
    /** Enough for capture's next look at the source, and for that to reach this node. */
    private static final Duration NEXT_LOOK = Duration.ofSeconds(5);

    /** Enough for a round of apply. */
    private static final Duration NEXT_POSITION = Duration.ofSeconds(15);

    /** The cause of an error that the next record of the source's access is expected to end. */
    private static final class RecordAwaited extends Exception {
        private static final long serialVersionUID = 1;

        private final Duration patience;

        RecordAwaited(Duration patience) {
            super(null, null, false, false);
            this.patience = patience;
        }
    }

    private Denials() {}

    /** @param what such as {@code table invoices} */
    static PgException of(Denial denial, String what) {
        return switch (denial) {
            case Denial.NotGranted _ -> denied(what);
            case Denial.Unknown _ -> unknown("who may read " + what);
            case Denial.Lapsed _ -> lapsed();
            case Denial.NoRole(var restriction) ->
                denied(what + ": "
                                + restriction
                                        .map("it is under %s, and "::formatted)
                                        .orElse("")
                                + "the source has no role of this user's name, or has locked it out")
                        .withHint("Create that role, or grant it with `tidewater user grant --unrestricted`.");
            case Denial.OnlyInPart(String restriction) ->
                denied("%s: %s cannot be applied to a change feed".formatted(what, restriction));
        };
    }

    static PgException denied(String what) {
        return new PgException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for " + what);
    }

    /** For something that the source has yet to tell. */
    public static PgException unknown(String what) {
        return new PgException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "this node does not know " + what + " at the source",
                        new RecordAwaited(NEXT_LOOK))
                .withHint("Try again in a few seconds. If it lasts, see `tidewater status`.");
    }

    /** For a user that is as at the source. The record may be about to tell of a new role. */
    public static PgException absentRole(String name) {
        return new PgException(
                SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                "role \"%s\" does not exist at the source".formatted(name),
                new RecordAwaited(NEXT_LOOK));
    }

    /** @param mayPass whether the mirror's progress can end it */
    public static PgException redefined(String what, boolean mayPass) {
        return new PgException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        what + " has been changed at the source since this position",
                        new RecordAwaited(mayPass ? NEXT_POSITION : Duration.ZERO))
                .withDetail("Its earlier form could show what the present privileges and policies withhold.")
                .withHint("Read a later position.");
    }

    /** @param mayPass whether the mirror's progress can end it */
    public static PgException unfilled(UnfilledColumn column, boolean mayPass) {
        String rule = "a rule of access to table \"%s\" tests an added column"
                .formatted(column.table().schema().name());
        PgException refusal = column.isOfHistory()
                ? new PgException(SqlState.FEATURE_NOT_SUPPORTED, rule + ", so it cannot be applied to its history")
                : new PgException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "%s, and holds only from its source's position %d".formatted(rule, column.until()),
                        new RecordAwaited(mayPass ? NEXT_POSITION : Duration.ZERO));
        return refusal.withDetail("Until the column had been filled, it could give rows to the wrong reader.");
    }

    public static PgException lapsed() {
        return new PgException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "this node cannot confirm your privileges at the source, because it has not heard from capture")
                .withHint("See `tidewater status`. Privileges are trusted for the setting %s."
                        .formatted(Settings.QUERY_SOURCE_ACCESS_TIMEOUT.name()));
    }

    /** How long it is worth waiting for the error to pass. */
    public static Duration patienceWith(PgException error) {
        return Throwables.getRootCause(error) instanceof RecordAwaited awaited ? awaited.patience : Duration.ZERO;
    }
}
