package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Pace;
import io.tidewater.base.Environment;
import io.tidewater.base.RetryPolicy;
import io.tidewater.base.UserError;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.VersionReader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Makes and drops indexes by name, from any process that can write to the store. Each call waits for the committer. */
public final class IndexControl {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final RetryPolicy POLL = RetryPolicy.every(Duration.ofMillis(200));

    private final Environment environment;
    private final ObjectStore store;
    private final VersionReader versions;

    public IndexControl(Environment environment, ObjectStore store, UUID mirror) {
        this.environment = environment;
        this.store = store;
        versions = new VersionReader(environment, store, mirror);
    }

    public void create(String tableName, String column, List<String> included, Optional<String> order) {
        TableState table = table(tableName);
        int columnId = columnId(table, column);
        if (columnId == table.schema().keyColumnIds().getFirst()) {
            throw new UserError("%s is sorted by %s, so it needs no index on it.".formatted(tableName, column));
        }
        IndexRequest request = IndexRequest.create(
                table.id(),
                columnId,
                included.stream().map(name -> columnId(table, name)).toList());
        send(order.map(name -> request.orderedBy(timeId(table, name))).orElse(request));
    }

    private int timeId(TableState table, String name) {
        int id = columnId(table, name);
        if (table.schema().column(id).filter(EntryLayout::isTime).isEmpty()) {
            throw new UserError(
                    "An index can be ordered only by a date or a timestamp, which %s is not.".formatted(name));
        }
        return id;
    }

    public void drop(String tableName, String column) {
        TableState table = table(tableName);
        int columnId = columnId(table, column);
        if (table.indexes().values().stream()
                .noneMatch(index -> index.definition().columnId() == columnId)) {
            throw new UserError("%s has no index on %s.".formatted(tableName, column));
        }
        send(IndexRequest.drop(table.id(), columnId));
    }

    private void send(IndexRequest request) {
        String key = IndexRequests.send(environment, store, request);
        Pace deadline = new Pace(environment, PATIENCE).restart();
        boolean takenUp = POLL.poll(
                environment,
                () -> Retries.call(environment, () -> store.get(key)).isEmpty(),
                gone -> gone || deadline.isDue());
        if (!takenUp) {
            throw new UserError("The request is stored, but no apply node has taken it up. The next that leads will.");
        }
    }

    private TableState table(String name) {
        List<TableState> named = versions.poll().tables().values().stream()
                .filter(table -> name.equals(table.schema().name())
                        || name.equals(table.schema().namespace() + "."
                                + table.schema().name()))
                .toList();
        if (named.isEmpty()) {
            throw notApplied("The mirror has no table " + name);
        }
        if (named.size() > 1) {
            boolean inOneSchema = named.stream()
                            .map(table -> table.schema().namespace())
                            .distinct()
                            .count()
                    == 1;
            throw new UserError((inOneSchema
                            ? "Two tables are called %s until a rename has been applied. Try again then."
                            : "Several schemas have a table %s. Name one as SCHEMA.NAME.")
                    .formatted(name));
        }
        return named.getFirst();
    }

    private int columnId(TableState table, String name) {
        return table.schema()
                .column(name)
                .orElseThrow(() -> notApplied(
                        "%s has no column %s".formatted(table.schema().name(), name)))
                .id();
    }

    /** Names are those of the target tables, so {@code live} may already show one that is missing here. */
    private UserError notApplied(String lack) {
        return new UserError(lack
                + (versions.poll().paused()
                        ? " as of where apply is paused. If it is newer, run `tidewater resume apply` first."
                        : ", or that name has not been applied yet."));
    }
}
