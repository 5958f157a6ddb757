package io.tidewater.query.session;

import io.tidewater.pgsql.SqlState;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.system.SearchPath;
import io.tidewater.table.access.Rights;
import java.util.function.Supplier;

/** Tells pg_dump what the catalog makes it leave out. It prints a server's warnings only with {@code --verbose}. */
public final class DumpWarnings {
    private boolean sent;

    public static boolean isDump(Client client) {
        return client.settings().get("application_name").equals("pg_dump");
    }

    /** They go out when the session first reads the rules of views, as each dump does. */
    void sendFor(QueryPlan plan, Client client, Supplier<Rights> rights) {
        if (!sent
                && isDump(client)
                && plan.translation().scans().stream()
                        .anyMatch(scan -> scan.table().name().equals("pg_rewrite"))) {
            sent = true;
            plan.namespace()
                    .catalogRows(rights.get(), SearchPath.EMPTY, true)
                    .leftOutOfDumps()
                    .forEach(warning -> client.notice(SqlState.WARNING, warning));
        }
    }
}
