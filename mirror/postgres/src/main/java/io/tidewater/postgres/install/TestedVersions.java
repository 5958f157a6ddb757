package io.tidewater.postgres.install;

import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import java.util.Optional;

/** The major versions of PostgreSQL that this release mirrors. A newer one may log changes or print values otherwise. */
public final class TestedVersions {
    private static final int OLDEST = 15;
    private static final int NEWEST = 18;

    private TestedVersions() {}

    /** @throws UserError if the server has another */
    public static void require(SourceConnection link, SourceDatabase database) {
        refusal(link.number("SELECT current_setting('server_version_num')::int / 10000"))
                .ifPresent(reason -> {
                    throw new UserError("%s cannot be mirrored: %s".formatted(database, reason));
                });
    }

    private static Optional<String> refusal(long major) {
        if (major < OLDEST) {
            return Optional.of("it is PostgreSQL %d. Upgrade it to PostgreSQL %d or later.".formatted(major, OLDEST));
        }
        if (major > NEWEST) {
            return Optional.of(
                    "it is PostgreSQL %d, and this release of Tidewater has been tested only with %d to %d. Use a release that supports it."
                            .formatted(major, OLDEST, NEWEST));
        }
        return Optional.empty();
    }
}
