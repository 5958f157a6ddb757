package io.tidewater.scan.index;

import com.google.common.math.LongMath;
import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableIndex;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Lists the values of an index. A directory says which a page has if it has only one, or a short range of integers. Other pages are read. */
public final class IndexedValues {
    private IndexedValues() {}

    /** Those with the fewest pages of their own first, and perhaps with a few that have no rows. Empty if they are too many. */
    public static List<Value> of(TableIndex index, Column column, IndexReader reader, int most) {
        ValueOrder order = ValueOrder.of(column.type());
        Set<Value> values = new HashSet<>();
        Map<Value, Long> ownBytes = new HashMap<>();
        var all = new Predicate.Within(column, ValueSet.range(order, null, null));
        for (IndexRun run : index.runs().values()) {
            for (DataFile part : run.parts()) {
                List<IndexReader.Page> unclear = new ArrayList<>();
                for (IndexReader.Page page : reader.pages(run, part, all)) {
                    ColumnStats stats = page.bounds().stats(column);
                    if (stats.min() != null && stats.min().equals(stats.max())) {
                        values.add(stats.min());
                        ownBytes.merge(stats.min(), (long) page.bounds().file().length(), Long::sum);
                    } else if (stats.min() instanceof Value.OfLong(long min)
                            && stats.max() instanceof Value.OfLong(long max)
                            && LongMath.saturatedSubtract(max, min)
                                    < page.bounds().rows() / 2 + 1) {
                        LongStream.rangeClosed(min, max).forEach(value -> values.add(new Value.OfLong(value)));
                    } else {
                        unclear.add(page);
                    }
                }
                reader.stream(unclear, List.of(column), true)
                        .forEach(page -> IntStream.range(0, page.rows())
                                .mapToObj(page.column(column)::value)
                                .forEach(values::add));
                if (values.size() > most) {
                    return List.of();
                }
            }
        }
        return values.stream()
                .sorted(Comparator.comparing((Value value) -> ownBytes.getOrDefault(value, 0L))
                        .thenComparing(order))
                .toList();
    }
}
