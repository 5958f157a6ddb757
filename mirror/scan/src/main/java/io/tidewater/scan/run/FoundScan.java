package io.tidewater.scan.run;

import io.tidewater.base.Work;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** A scan whose rows have been found, so that only their output columns remain to be read. */
record FoundScan(List<Hit> hits, TableView view, List<Column> output, Reading reading, ScanCounts counts)
        implements TableScan {
    @Override
    public Optional<ValueSet> values(Column column) {
        return Work.ifAffordable(() -> {
            List<ColumnVector> vectors = new ArrayList<>();
            long taken = 0;
            for (Hit hit : hits) {
                vectors.add(view.group(hit.part(), hit.group()).column(column).take(hit.rows()));
                Work.charge(vectors.getLast().retainedBytes());
                taken += vectors.getLast().retainedBytes();
            }
            ValueSet values = ValueSet.ofVectors(ValueOrder.of(column.type()), vectors);
            Work.release(taken);
            return values;
        });
    }

    @Override
    public long estimatedRows() {
        return hits.stream().mapToLong(hit -> hit.rows().length).sum();
    }

    @Override
    public Pass open() {
        var taken = new AtomicInteger();
        return new HitPass(
                () -> {
                    reading.cancellation().check();
                    int index = taken.getAndIncrement();
                    return index < hits.size() ? hits.get(index) : null;
                },
                view,
                output,
                reading,
                estimatedRows(),
                () -> 0);
    }
}
