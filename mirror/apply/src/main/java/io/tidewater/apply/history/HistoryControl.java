package io.tidewater.apply.history;

import com.google.common.collect.Lists;
import io.tidewater.apply.work.Pace;
import io.tidewater.base.Environment;
import io.tidewater.base.RetryPolicy;
import io.tidewater.base.UserError;
import io.tidewater.objects.ObjectStore;
import io.tidewater.pgsql.PgException;
import io.tidewater.table.access.Grants;
import io.tidewater.table.history.Histories;
import io.tidewater.table.history.HistoryRequests;
import io.tidewater.table.history.TableHistory;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.VersionReader;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;

/** Lists, erases from and drops histories by name, from any process that can write to the store. */
public final class HistoryControl {
    private static final RetryPolicy POLL = RetryPolicy.every(Duration.ofMillis(200));

    private final Environment environment;
    private final VersionReader versions;
    private final HistoryRequests requests;

    public HistoryControl(Environment environment, ObjectStore store, UUID mirror) {
        this.environment = environment;
        versions = new VersionReader(environment, store, mirror);
        requests = new HistoryRequests(environment, store);
    }

    public Histories list() {
        return versions.poll().histories();
    }

    /**
     * Returns the request's key.
     *
     * @param columns the table's key if there are none
     */
    public String erase(String tableName, List<String> columns, List<List<String>> values) {
        TableSchema table = table(tableName);
        if (columns.isEmpty() && table.hasRowId()) {
            throw new UserError("%s has no key, so name the columns to go by with --by.".formatted(tableName));
        }
        List<String> compared = columns.isEmpty() ? Lists.transform(table.keyColumns(), Column::name) : columns;
        if (values.isEmpty() || values.stream().anyMatch(listed -> listed.size() != compared.size())) {
            throw new UserError("Give one or more keys, each with a value for " + String.join(", ", compared) + ".");
        }
        var request = new HistoryRequests.Request(Grants.firstId(table), nowMicros(), compared, values);
        try {
            var _ = request.valuesIn(table);
        } catch (PgException e) {
            throw new UserError("That is no key of %s: %s".formatted(tableName, e.getMessage()));
        }
        return requests.add(request);
    }

    /** Returns the request's key. */
    public String drop(String tableName) {
        return requests.add(
                new HistoryRequests.Request(Grants.firstId(table(tableName)), nowMicros(), List.of(), List.of()));
    }

    /** Whether the committer has done the request within that time. */
    public boolean await(String key, Duration patience) {
        Pace deadline = new Pace(environment, patience).restart();
        return POLL.poll(environment, () -> requests.get(key).isEmpty(), done -> done || deadline.isDue());
    }

    private long nowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, environment.now());
    }

    private TableSchema table(String name) {
        List<TableSchema> named = list().tables().values().stream()
                .map(TableHistory::table)
                .filter(table -> name.equals(table.name()) || name.equals(table.namespace() + "." + table.name()))
                .toList();
        if (named.size() != 1) {
            throw new UserError((named.isEmpty()
                            ? "No table %s has a history, or that name has not been applied yet."
                            : "Several tables are called %s. Name one as SCHEMA.NAME.")
                    .formatted(name));
        }
        return named.getFirst();
    }
}
