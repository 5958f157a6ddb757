package io.tidewater.query.activity;

import com.google.common.base.Ascii;
import io.tidewater.base.Bill;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.engine.Tenant;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.warm.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a statement. When it ends, it is added to its form's costs, and to the log if that is on. */
public final class StatementRun {
    private static final Logger LOG = LoggerFactory.getLogger("Statements");
    private static final int MAX_LOGGED_CHARACTERS = 64 << 10;

    private record Logged(
            String user,
            Map<String, String> settings,
            String database,
            @Nullable String address,
            int pid,
            String statement,
            List<@Nullable String> parameters,
            long rows,
            double millis,
            @Nullable String error) {}

    private final StatementCosts costs;
    private final Environment environment;
    private final boolean logs;
    private final Client client;
    private final String statement;
    private final long startNanos;
    private final List<@Nullable String> parameters = new ArrayList<>();
    private Tenant tenant;
    private @Nullable StatementForm form;
    private Bill bill = new Bill();
    private @Nullable SqlState error;
    private boolean ended;

    StatementRun(StatementCosts costs, Environment environment, boolean logs, Client client, String statement) {
        this.costs = costs;
        this.environment = environment;
        this.logs = logs;
        this.client = client;
        this.statement = statement;
        startNanos = environment.nanoTime();
        tenant = Tenant.of(client.user());
    }

    /** A statement that fails before this is only logged. */
    public void runs(StatementForm translated, Tenant asker, Bill charged, Values values) {
        form = translated;
        tenant = asker;
        bill = charged;
        for (int i = 0; logs && i < values.size(); i++) {
            try {
                String text = values.text(i);
                parameters.add(text == null ? null : shortened(text));
            } catch (PgException _) {
                // The query fails if it reads that parameter.
                parameters.add("(malformed)");
            }
        }
    }

    public void failed(RuntimeException failure) {
        error = failure instanceof PgException known ? known.state() : SqlState.INTERNAL_ERROR;
    }

    /** Only the first call counts. */
    public void end(long rows) {
        if (ended || Workload.isRehearsal(client)) {
            return;
        }
        ended = true;
        long nanos = environment.nanoTime() - startNanos;
        if (form != null) {
            costs.add(
                    new StatementCosts.Key(client.user(), client.database(), form),
                    new StatementCosts.Cost(1, error == null ? 0 : 1, rows, nanos, nanos, nanos, bill.totals()));
        }
        if (logs) {
            LOG.info(Json.text(new Logged(
                    tenant.user(),
                    tenant.settings(),
                    client.database(),
                    Sessions.addressOf(client),
                    client.processId(),
                    shortened(statement),
                    parameters,
                    rows,
                    nanos / 1e6,
                    error == null ? null : error.code())));
        }
    }

    private static String shortened(String text) {
        return Ascii.truncate(text, MAX_LOGGED_CHARACTERS, "…");
    }
}
