package io.tidewater.scan;

import io.tidewater.table.vector.ColumnVector;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** Some rows, as one vector of {@code size} values for each requested column. */
public record Batch(int size, List<ColumnVector> columns) {
    /** The same rows in batches of at least one, and at most so many. */
    public Iterator<Batch> cut(int maxRows) {
        if (size > 0 && size <= maxRows) {
            return List.of(this).iterator();
        }
        return IntStream.range(0, Math.ceilDiv(size, maxRows))
                .mapToObj(piece -> {
                    int from = piece * maxRows;
                    int to = Math.min(size, from + maxRows);
                    return new Batch(
                            to - from,
                            columns.stream()
                                    .map(vector -> vector.slice(from, to))
                                    .toList());
                })
                .iterator();
    }
}
