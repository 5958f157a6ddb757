package io.tidewater.maintained;

import io.tidewater.dialect.plan.Slot;
import io.tidewater.scan.run.TableRows;
import io.tidewater.scan.split.Split;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reads the rows of a shape's first table with their partners, at one position. */
final class JoinedTables {
    final Layout layout;
    private final TableReader first;
    private final List<TableReader> partners;
    private final Function<Split, TableRows> open;

    JoinedTables(List<TableReader> tables, Function<Split, TableRows> open) {
        this.open = open;
        first = tables.getFirst();
        partners = tables.subList(1, tables.size());
        layout = new Layout(tables);
    }

    /** Those of the first table that can be in the window. */
    TableRows firstRows(Tables at, long floor) {
        return rows(first, at, floor, towardWindow(at, floor));
    }

    /** Where the window is on a partner, only rows that point within the range of its keys in the window can count. */
    private Filter towardWindow(Tables at, long floor) {
        for (TableReader partner : partners) {
            Slot pointer = partner.table.keyFrom().getFirst();
            if (partner.hasWindow()
                    && first.table.used().contains(pointer)
                    && !pointer.type().kind().isFloat()
                    && partner.nulls(1, 0).getFirst() instanceof LongVector) {
                var keys = new LongSummaryStatistics();
                rows(partner, at, floor, Filter.TRUE)
                        .read(
                                Filter.TRUE,
                                block -> Arrays.stream(((LongVector) block.column(0)).values())
                                        .forEach(keys));
                int column = first.columnId(pointer);
                return Filter.and(
                        Filter.above(column, new Value.OfLong(keys.getMin()), true),
                        Filter.below(column, new Value.OfLong(keys.getMax()), true));
            }
        }
        return Filter.TRUE;
    }

    Join join(Tables at, long floor, Consumer<RowBlock> reader) {
        return new Join(partners, layout, partner -> rows(partner, at, floor, Filter.TRUE), reader);
    }

    TableRows rows(TableReader table, Tables at, long floor, Filter more) {
        return open.apply(at.plan(table.request(Filter.and(table.filter(floor), more))));
    }
}
