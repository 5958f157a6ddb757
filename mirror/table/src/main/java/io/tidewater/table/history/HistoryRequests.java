package io.tidewater.table.history;

import com.google.common.collect.Streams;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.UserError;
import io.tidewater.objects.Listing;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.FormerColumn;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** What operators have asked of the histories. The committer deletes each request once it has done it. */
public final class HistoryRequests {
    private static final String PREFIX = "history-requests/";

    /**
     * To erase the ended versions that have one of some lists of values in some columns. Without columns, to drop the history.
     *
     * @param askedMicros it covers every commit before this time
     * @param values each with the text of one value for each column
     */
    public record Request(int firstId, long askedMicros, List<String> columns, List<List<String>> values) {
        public boolean drops() {
            return columns.isEmpty();
        }

        public List<Column> columnsIn(TableSchema table) {
            return columns.stream()
                    .map(name -> table.column(name)
                            .orElseThrow(() -> new UserError("%s has no column '%s'.".formatted(table.name(), name))))
                    .toList();
        }

        /** Throws {@link PgException} for a text that is no value of its column's type. */
        public Set<List<Value>> valuesIn(TableSchema table) {
            List<Column> compared = columnsIn(table);
            return values.stream()
                    .map(texts -> Streams.zip(
                                    texts.stream(),
                                    compared.stream(),
                                    (text, column) -> FormerColumn.held(text, column.type()))
                            .toList())
                    .collect(Collectors.toSet());
        }
    }

    private final Environment environment;
    private final ObjectStore store;

    public HistoryRequests(Environment environment, ObjectStore store) {
        this.environment = environment;
        this.store = store;
    }

    /** Returns its key. */
    public String add(Request request) {
        String key = PREFIX + "%020d-%s".formatted(request.askedMicros, environment.newId());
        Retries.createUnique(environment, store, key, Json.bytes(request));
        return key;
    }

    /** Oldest first. */
    public List<String> keys() {
        return new Listing(environment, store, PREFIX, "\\d{20}-.+").all();
    }

    /** Empty once it is done. */
    public Optional<Request> get(String key) {
        return Retries.call(environment, () -> store.get(key)).map(bytes -> Json.parse(bytes, Request.class));
    }
}
