package io.tidewater.scan.index;

import static java.util.Objects.requireNonNull;

import io.tidewater.table.schema.Column;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How seldom an {@link IndexUse} has found each column of each age to be read, in doublings.
 *
 * @param byColumn for each age, and also for {@link IndexUse#ANY_COLUMN}
 */
record Rarity(List<Column> columns, Map<Integer, List<Integer>> byColumn) {
    /** A column is taken to be an eighth of its page. So it goes before the rest only if fewer of the page's readers need it. */
    private static final int COLUMNS_PER_PAGE = 8;

    /** The columns that are no rarer than this. */
    record Grade(int rarity, List<Column> columns) {}

    /**
     * @param allPasses over all indexes
     * @param former what stays unless it is off by a whole doubling, so that chance moves no pages
     */
    static Rarity of(IndexUse use, List<Column> columns, long allPasses, @Nullable Rarity former) {
        Map<Integer, List<Integer>> before = former == null ? Map.of() : former.byColumn;
        Map<Integer, List<Integer>> byColumn = new HashMap<>();
        List<Integer> any =
                doublings(use.worth(IndexUse.ANY_COLUMN), (double) allPasses, null, before.get(IndexUse.ANY_COLUMN));
        byColumn.put(IndexUse.ANY_COLUMN, any);
        for (Column column : columns) {
            byColumn.put(
                    column.id(),
                    doublings(
                            use.worth(column.id()),
                            (double) allPasses / COLUMNS_PER_PAGE,
                            any,
                            before.get(column.id())));
        }
        return new Rarity(columns, byColumn);
    }

    private static List<Integer> doublings(
            double[] worth, double passes, @Nullable List<Integer> least, @Nullable List<Integer> former) {
        return IntStream.range(0, worth.length)
                .mapToObj(age -> {
                    double exact = Math.max(
                            Math.log(passes / worth[age]) / Math.log(2),
                            least == null ? Integer.MIN_VALUE : least.get(age));
                    return former != null && Math.abs(exact - former.get(age)) < 1
                            ? former.get(age)
                            : Integer.valueOf((int) Math.round(exact));
                })
                .toList();
    }

    /** Ascending. The last has all columns. */
    List<Grade> grades(int age) {
        List<Grade> grades = new ArrayList<>();
        byColumn.values().stream()
                .map(ages -> ages.get(age))
                .distinct()
                .sorted()
                .forEach(rarity -> grades.add(new Grade(
                        rarity,
                        columns.stream()
                                .filter(column -> requireNonNull(byColumn.get(column.id()))
                                                .get(age)
                                        <= rarity)
                                .toList())));
        return grades;
    }
}
