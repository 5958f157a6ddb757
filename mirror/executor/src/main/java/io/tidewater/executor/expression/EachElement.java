package io.tidewater.executor.expression;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Rows;
import io.tidewater.executor.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An array with the body in place of each element. The body sees a row for each element of many arrays at once.
 *
 * @param byElementAlone whether nothing else decides the body's value, so that an array which rows share is changed once
 */
record EachElement(Computation array, SqlType elementType, Computation body, boolean byElementAlone)
        implements Computation {
    static final Computation ELEMENT = (rows, _) -> ((ElementRows) rows).elements;

    private static final int ELEMENTS_AT_A_TIME = 1 << 13;

    private record ElementRows(Rows owners, Vector elements) implements Rows {
        @Override
        public int size() {
            return elements.size();
        }

        @Override
        public Vector column(int index) {
            return owners.column(index);
        }

        @Override
        public Rows take(int[] rows) {
            return new ElementRows(owners.take(rows), elements.take(rows));
        }
    }

    @Override
    public Vector compute(Rows rows, Evaluation run) {
        Vector given = array.compute(rows, run);
        if (!byElementAlone) {
            return changed(given.size() == rows.size() ? given : given.repeat(0, rows.size()), rows, run);
        }
        Groups copies = Groups.ofCopies(given);
        return changed(given.take(copies.firstRows()), rows.keep(copies.firstRows()), run)
                .take(copies.ofRows());
    }

    private Vector changed(Vector arrays, Rows rows, Evaluation run) {
        var results = Appender.of(Representation.BOXED, rows.size());
        while (results.size() < rows.size()) {
            addSome(arrays, rows, run, results);
        }
        return results.vector();
    }

    private void addSome(Vector arrays, Rows rows, Evaluation run, Appender results) {
        long held = run.temporaryBytes();
        var elements = Appender.of(elementType, 0);
        var owners = IntStream.builder();
        int end = results.size();
        for (; end < rows.size() && elements.size() < ELEMENTS_AT_A_TIME; end++) {
            if (arrays.get(end) instanceof List<?> list) {
                for (Object element : list) {
                    elements.add(element);
                    owners.add(end);
                }
                run.holdTemporaries(held + elements.retainedBytes());
            }
        }
        Vector changed = elements.size() == 0
                ? elements.vector()
                : body.compute(new ElementRows(rows.take(owners.build().toArray()), elements.vector()), run);
        int next = 0;
        for (int row = results.size(); row < end; row++) {
            if (arrays.get(row) instanceof List<?> list) {
                @Nullable Object[] values = new Object[list.size()];
                for (int i = 0; i < values.length; i++) {
                    values[i] = changed.get(changed.size() == 1 ? 0 : next++);
                    held += Footprint.of(values[i]);
                    run.holdTemporaries(held);
                }
                results.add(Arrays.asList(values));
            } else {
                results.add(null);
            }
        }
    }
}
