package io.tidewater.query.server;

import io.micrometer.core.instrument.Counter;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.shape.Lookup;
import io.tidewater.engine.Answer;
import io.tidewater.engine.JavaAnswer;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.StoredValues;
import io.tidewater.pgsql.PgException;
import io.tidewater.query.system.Mirrored;
import io.tidewater.query.system.RelationNamespace;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Answers each {@link Lookup} straight from its scans. */
record KeyLookups(QueryEngine engine, Counter answered) {
    /** A lookup with the request, still without its filter, for each of its tables. */
    record Prepared(Lookup lookup, List<ScanRequest> requests, List<Slot> outputs) {
        static Optional<Prepared> of(Plan.Select query, RelationNamespace namespace) {
            return Lookup.of(query).flatMap(lookup -> {
                List<ScanRequest> requests = new ArrayList<>();
                for (Lookup.Table table : lookup.tables()) {
                    Mirrored mirrored = namespace.mirrored(table.scan().table());
                    if (mirrored == null || mirrored.feed()) {
                        return Optional.empty();
                    }
                    List<Integer> columns = table.used().stream()
                            .map(slot -> table.scan().column(slot).id())
                            .toList();
                    requests.add(ScanRequest.of(mirrored.schema().id(), columns, Filter.TRUE));
                }
                return Optional.of(new Prepared(lookup, requests, query.slots()));
            });
        }
    }

    /** Empty if its rows are too many or too large. */
    Optional<Answer> answer(Prepared plan, BoundQuery query) {
        Optional<Answer> answer = engine.lookUp(query.running(), () -> run(plan, query))
                .filter(KeyLookups::isSmall)
                .map(rows -> JavaAnswer.of(plan.outputs, rows));
        answer.ifPresent(_ -> answered.increment());
        return answer;
    }

    private static Optional<List<@Nullable Object[]>> run(Prepared plan, BoundQuery query) {
        Cancellation reading = query.fetchingTogether();
        try {
            return plan.lookup.run(
                    Evaluator.of(query.execution()), (table, filter) -> read(plan, table, filter, query, reading));
        } catch (PgException _) {
            // The engine decides whether an operand that fails is needed at all.
            query.running().check();
            return Optional.empty();
        }
    }

    private static Optional<List<@Nullable Object[]>> read(
            Prepared plan, int table, Filter filter, BoundQuery query, Cancellation reading) {
        ScanRequest all = plan.requests.get(table);
        List<Slot> slots = plan.lookup.tables().get(table).used();
        Scan.Cursor cursor = query.scope()
                .snapshot()
                .scan(List.of(ScanRequest.of(all.tableId(), all.columnIds(), filter)), reading)
                .getFirst()
                .open()
                .cursor();
        List<@Nullable Object[]> rows = new ArrayList<>();
        long bytes = 0;
        for (Batch batch; (batch = cursor.next()) != null; ) {
            bytes += textBytes(batch);
            if (rows.size() + batch.size() > Lookup.MAX_ROWS || bytes > QueryEngine.SMALL_RESULT_BYTES) {
                return Optional.empty();
            }
            for (int row = 0; row < batch.size(); row++) {
                @Nullable Object[] values = new Object[slots.size()];
                for (int i = 0; i < values.length; i++) {
                    values[i] = StoredValues.read(
                            batch.columns().get(i), row, slots.get(i).type());
                }
                rows.add(values);
            }
        }
        return Optional.of(rows);
    }

    private static long textBytes(Batch batch) {
        long bytes = 0;
        for (ColumnVector column : batch.columns()) {
            if (column instanceof BytesVector texts) {
                for (int row = 0; row < batch.size(); row++) {
                    bytes += texts.length(row);
                }
            }
        }
        return bytes;
    }

    /** A join repeats values, so an answer can be larger than what was read. */
    private static boolean isSmall(List<@Nullable Object[]> rows) {
        long bytes = 0;
        for (@Nullable Object[] row : rows) {
            for (Object value : row) {
                bytes += value instanceof String text ? text.length() : Long.BYTES;
            }
        }
        return bytes <= QueryEngine.SMALL_RESULT_BYTES;
    }
}
