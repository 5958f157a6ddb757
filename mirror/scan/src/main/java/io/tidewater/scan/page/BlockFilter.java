package io.tidewater.scan.page;

import io.tidewater.scan.column.ValueTest;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.page.ColumnBuffer;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import java.util.ArrayList;
import java.util.List;

/** A {@link Predicate} for one thread's blocks. Each term reads only the rows that the terms before it have left. */
sealed interface BlockFilter {
    /** Moves the rows that pass to the front, and returns their number. */
    int retain(Block block, int[] rows, int count, Buffers buffers);

    static BlockFilter of(Predicate predicate) {
        return switch (predicate) {
            case Predicate.Within(Column column, var values) ->
                new Within(column, new ValueTest(values, ValueOrder.of(column.type())));
            case Predicate.IsNull(Column column) -> new IsNull(column);
            case Predicate.All(List<Predicate> terms) -> new All(of(terms));
            case Predicate.Any(List<Predicate> terms) -> new Any(of(terms));
        };
    }

    private static List<BlockFilter> of(List<Predicate> terms) {
        List<BlockFilter> filters = new ArrayList<>(terms.size());
        terms.forEach(term -> filters.add(of(term)));
        return filters;
    }

    record Within(Column column, ValueTest test) implements BlockFilter {
        @Override
        public int retain(Block block, int[] rows, int count, Buffers buffers) {
            Verdict verdict = block.verdict(column, test);
            return verdict == Verdict.SOME
                    ? test.retain(buffers.tested(block, column, rows, count), rows)
                    : verdict == Verdict.ALL ? count : 0;
        }
    }

    record IsNull(Column column) implements BlockFilter {
        @Override
        public int retain(Block block, int[] rows, int count, Buffers buffers) {
            ColumnBuffer values = buffers.tested(block, column, rows, count);
            int kept = 0;
            for (int i = 0; i < count; i++) {
                rows[kept] = rows[i];
                kept += values.isNull(i) ? 1 : 0;
            }
            return kept;
        }
    }

    record All(List<BlockFilter> terms) implements BlockFilter {
        @Override
        public int retain(Block block, int[] rows, int count, Buffers buffers) {
            int left = count;
            for (int i = 0; i < terms.size() && left > 0; i++) {
                left = terms.get(i).retain(block, rows, left, buffers);
            }
            return left;
        }
    }

    final class Any implements BlockFilter {
        private final List<BlockFilter> terms;
        private final HiddenRows failed = new HiddenRows();
        private int[] tried = {};

        Any(List<BlockFilter> terms) {
            this.terms = terms;
        }

        @Override
        public int retain(Block block, int[] rows, int count, Buffers buffers) {
            failed.setAll(true);
            tried = tried.length < count ? new int[count] : tried;
            for (BlockFilter term : terms) {
                System.arraycopy(rows, 0, tried, 0, count);
                for (int i = 0, all = term.retain(block, tried, count, buffers); i < all; i++) {
                    failed.show(tried[i]);
                }
            }
            return failed.retainOthers(rows, count);
        }
    }
}
