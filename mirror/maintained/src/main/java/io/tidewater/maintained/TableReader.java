package io.tidewater.maintained;

import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.pushdown.ScanConditions;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.scan.ScanRequest;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.ColumnVector;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads one table of a shape. A block has the table's key columns first, and then the others that the shape uses. */
final class TableReader {
    final Shape.Table table;
    final TableSchema schema;
    final List<Integer> columnIds;
    private final Optional<Expr> windowValue;
    private final Filter own;

    TableReader(Shape shape, Shape.Table table, TableSchema schema) {
        this.table = table;
        this.schema = schema;
        columnIds = Stream.concat(
                        schema.keyColumnIds().stream(),
                        table.used().stream()
                                .map(slot -> table.scan().column(slot).id()))
                .distinct()
                .toList();
        windowValue = shape.window()
                .map(Shape.Window::value)
                .filter(_ -> table.outer().isEmpty());
        own = filterOf(table.filter());
    }

    int keyWidth() {
        return schema.keyColumnIds().size();
    }

    int columnId(Slot slot) {
        return table.scan().column(slot).id();
    }

    /** Whether every joined row has its window's value from a row of this table. */
    boolean hasWindow() {
        return windowValue
                .filter(value -> table.used().containsAll(value.slots()))
                .isPresent();
    }

    /** Passes just the rows that satisfy the table's own conditions, though it may pass some below the floor. */
    Filter filter(long floor) {
        return windowValue
                .filter(_ -> floor > Long.MIN_VALUE)
                .map(value -> Comparison.AT_LEAST.apply(value, new Expr.Constant(floor, value.type())))
                .map(bound -> Filter.and(own, filterOf(List.of(bound))))
                .orElse(own);
    }

    Filter filterOf(List<Expr> conditions) {
        return ScanConditions.filter(table.scan(), conditions, Evaluator.OF_CONSTANTS);
    }

    ScanRequest request(Filter filter) {
        return ScanRequest.of(schema.id(), columnIds, filter);
    }

    /** So many rows of nulls in the first columns. */
    List<ColumnVector> nulls(int columns, int rows) {
        return columnIds.stream()
                .limit(columns)
                .map(id -> ColumnVector.repeat(
                        schema.columns().get(schema.indexOf(id)).type(), null, rows))
                .toList();
    }
}
