package io.tidewater.scan.run;

import com.google.common.collect.Lists;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.schema.Column;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** A scan whose rows have been found, so that only their output columns remain to be read. */
record FoundScan(List<Hit> hits, TableView view, List<Column> output, Reading reading, ScanCounts counts)
        implements TableScan {
    @Override
    public Optional<ValueSet> values(Column column) {
        return TableScan.valuesOf(
                column,
                Lists.transform(
                        hits,
                        hit -> view.group(hit.part(), hit.group())
                                .column(column)
                                .take(hit.selection().rows())));
    }

    @Override
    public boolean isExact() {
        return true;
    }

    @Override
    public long estimatedRows() {
        return hits.stream().mapToLong(hit -> hit.count()).sum();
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
