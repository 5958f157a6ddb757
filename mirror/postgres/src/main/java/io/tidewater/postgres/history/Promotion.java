package io.tidewater.postgres.history;

import io.tidewater.postgres.connection.Server;
import io.tidewater.postgres.connection.SourceConnection;
import java.util.concurrent.TimeUnit;

/** When a server began its timeline, as far as it shows capture's role. */
final class Promotion {
    /** By which two servers' clocks may differ. */
    private static final long SKEW_MICROS = TimeUnit.SECONDS.toMicros(5);

    private Promotion() {}

    /** The timeline's history file is written at the promotion, and its checkpoints later. */
    static boolean wasWellBefore(SourceConnection link, Server.Run run, long micros) {
        String timeline = run.timeline().substring(run.timeline().indexOf('/') + 1);
        String times = link.test("SELECT has_function_privilege('pg_ls_waldir()', 'EXECUTE')")
                ? "SELECT modification FROM pg_ls_waldir() WHERE name = ? || '.history'"
                : "SELECT checkpoint_time FROM pg_control_checkpoint() WHERE upper(lpad(to_hex(timeline_id), 8, '0')) = ?";
        return link.test(
                "SELECT EXISTS (SELECT FROM (%s) t(at) WHERE extract(epoch FROM at) * 1e6 < ?)".formatted(times),
                timeline,
                micros - SKEW_MICROS);
    }
}
