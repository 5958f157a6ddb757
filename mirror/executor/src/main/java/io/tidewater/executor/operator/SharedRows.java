package io.tidewater.executor.operator;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.PgException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The rows of one of the {@link HeldSides}, with their columns and indexes. All blocks on all threads share them. */
final class SharedRows {
    /** The classes of the errors that a row's value can raise, unlike those that end a run or come from a scan. */
    private static final Set<String> ERRORS_OF_VALUES = Set.of("0A", "21", "22", "23", "42", "P0");

    private final RowSet rows;
    private final Slot[] slots;
    private final HeldSides sides;
    private final Map<Object, Object> derived = new ConcurrentHashMap<>();

    SharedRows(RowSet rows, HeldSides sides) {
        this.rows = rows;
        this.sides = sides;
        slots = rows.slots();
    }

    /** For one block. */
    RowSet view(QueryRun run) {
        return rows.isEmpty()
                ? RowSet.EMPTY
                : rows.view(this, new ColumnGroup(slots, rows.size(), ColumnGroup.Access.ANY_ROWS, new Columns(run)));
    }

    private final class Columns implements ColumnGroup.Source {
        private final QueryRun run;

        Columns(QueryRun run) {
            this.run = run;
        }

        @Override
        public IntFunction<Vector> at(int @Nullable [] chosen, int count, boolean padded) {
            return index -> {
                Slot slot = slots[index];
                Optional<Vector> all = derived(slot, run, (own, _) -> ofAllRows(own, slot));
                if (all.isEmpty()) {
                    // A value fails, perhaps only in a row that has no partner.
                    return Work.briefly(() -> sides.lend(
                            run, _ -> (chosen == null ? rows : rows.take(chosen, count, padded)).column(slot)));
                }
                return chosen == null
                        ? all.get()
                        : padded
                                ? all.get().takeOrNull(chosen, count)
                                : all.get().take(chosen, count);
            };
        }

        @Override
        public Object identity() {
            return SharedRows.this;
        }
    }

    private static Optional<Vector> ofAllRows(RowSet rows, Slot slot) {
        try {
            return Optional.of(rows.columns(new Slot[] {slot})[0]);
        } catch (PgException e) {
            if (!ERRORS_OF_VALUES.contains(e.code().substring(0, 2))) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** What is made of all the rows, once for each key. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // A key always comes with the same maker.
    <T> T derived(Object key, QueryRun run, BiFunction<RowSet, QueryRun, T> maker) {
        Object known = derived.get(key);
        return (T) (known != null ? known : sides.compute(run, whole -> derive(key, whole, maker)));
    }

    private Object derive(Object key, QueryRun whole, BiFunction<RowSet, QueryRun, ?> maker) {
        Object known = derived.get(key);
        if (known == null) {
            known = maker.apply(rows, whole);
            derived.put(key, known);
        }
        return known;
    }

    /** The same rows with a column that rises from row to row. */
    SharedRows numbered(Slot number, QueryRun run) {
        return derived(List.of(number), run, (own, _) -> new SharedRows(own.numbered(number), sides));
    }
}
