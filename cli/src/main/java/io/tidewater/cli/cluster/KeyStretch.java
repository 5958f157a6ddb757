package io.tidewater.cli.cluster;

import io.tidewater.source.sql.TableRange;
import io.tidewater.table.access.Grants;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.schema.Values;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The rows of a table whose first key column is at least one value and below another. A missing bound is open.
 *
 * @param rows roughly how many there are
 */
record KeyStretch(int tableId, Optional<Value> from, Optional<Value> to, long rows) {
    /** Cuts a table where its files begin, into stretches that together hold every possible key. */
    static List<KeyStretch> of(TableSchema table, Collection<TargetFile> files, long rowsEach) {
        Column first = table.keyColumns().getFirst();
        Comparator<Value> order = ValueOrder.of(first.type());
        var rowsByStart = new TreeMap<Value, Long>(order);
        for (TargetFile file : files) {
            Optional.ofNullable(file.file().stats(first).min())
                    .ifPresent(start -> rowsByStart.merge(start, (long) file.liveRows(), Long::sum));
        }
        List<KeyStretch> stretches = new ArrayList<>();
        Optional<Value> from = Optional.empty();
        long rows = 0;
        for (var start : rowsByStart.entrySet()) {
            if (rows >= rowsEach) {
                stretches.add(new KeyStretch(table.id(), from, Optional.of(start.getKey()), rows));
                from = Optional.of(start.getKey());
                rows = 0;
            }
            rows += start.getValue();
        }
        stretches.add(new KeyStretch(table.id(), from, Optional.empty(), rows));
        return stretches;
    }

    /** The column may have been widened since the cut. */
    Filter inMirror(TableSchema table) {
        Column first = table.keyColumns().getFirst();
        return new Filter.And(Stream.concat(
                        from.stream().map(value -> Filter.above(first.id(), Values.widen(value, first.type()), true)),
                        to.stream().map(value -> Filter.below(first.id(), Values.widen(value, first.type()), false)))
                .toList());
    }

    TableRange inSource(TableSchema table) {
        KeyEncoding keys = KeyEncoding.of(table);
        return new TableRange(
                Grants.firstId(table),
                keys.key(from.stream().toList()).bytes(),
                keys.key(to.stream().toList()).bytes());
    }
}
