package io.tidewater.scan.run;

import com.google.common.collect.AbstractIterator;
import io.tidewater.base.Work;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The scan of one table of a statement, at one of the stages that {@link StatementScans} takes it through. */
public sealed interface TableScan extends Scan permits SplitScan, FoundScan, PageScan, HeldScan {
    /** A set that holds every value of the column that this scan yields, if one is known. */
    Optional<ValueSet> values(Column column);

    static Iterator<Batch> until(Cursor cursor) {
        return new AbstractIterator<>() {
            @Override
            protected @Nullable Batch computeNext() {
                Batch batch = cursor.next();
                return batch == null ? endOfData() : batch;
            }
        };
    }

    /** Empty if there is no memory for the vectors, which are made as they are asked for. */
    static Optional<ValueSet> valuesOf(Column column, Iterable<ColumnVector> lazy) {
        return Work.ifAffordable(() -> {
            List<ColumnVector> vectors = new ArrayList<>();
            long taken = 0;
            for (ColumnVector vector : lazy) {
                vectors.add(vector);
                Work.charge(vector.retainedBytes());
                taken += vector.retainedBytes();
            }
            ValueSet values = ValueSet.ofVectors(ValueOrder.of(column.type()), vectors);
            Work.release(taken);
            return values;
        });
    }
}
