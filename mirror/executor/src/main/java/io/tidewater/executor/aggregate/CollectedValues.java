package io.tidewater.executor.aggregate;

import io.tidewater.base.Work;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.vector.Bits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The aggregates that give a group's values as they are. */
final class CollectedValues {
    /** PostgreSQL's limit for one value. */
    private static final int MAX_BYTES = 1 << 30;

    private CollectedValues() {}

    static Vector arrays(List<Vector> inputs, int[] groupOfRow, int groups) {
        var grouped = new GroupedRows(groupOfRow, groups, null);
        var results = Appender.of(Representation.BOXED, groups);
        for (int group = 0; group < groups; group++) {
            List<@Nullable Object> elements = new ArrayList<>(grouped.end(group) - grouped.start(group));
            for (int at = grouped.start(group); at < grouped.end(group); at++) {
                Object element = inputs.getFirst().get(grouped.rows[at]);
                Work.charge(Footprint.of(element));
                elements.add(element);
            }
            results.add(elements.isEmpty() ? null : elements);
        }
        return results.vector();
    }

    /** Each text but a group's first follows its own separator. */
    static Vector joinedTexts(List<Vector> inputs, int[] groupOfRow, int groups) {
        var texts = (ByteValues) inputs.getFirst();
        var separators = (ByteValues) inputs.getLast();
        var grouped = new GroupedRows(groupOfRow, groups, texts.nulls());
        long bytes = 0;
        for (int row : grouped.rows) {
            bytes += length(texts, row) + (long) length(separators, row);
        }
        Work.charge(bytes);
        if (bytes >= MAX_BYTES) {
            throw new PgException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the results of string_agg exceed 1 GB");
        }
        byte[] data = new byte[(int) bytes];
        int[] offsets = new int[groups + 1];
        long[] nulls = Bits.allocate(groups);
        int end = 0;
        for (int group = 0; group < groups; group++) {
            int first = grouped.start(group);
            for (int at = first; at < grouped.end(group); at++) {
                end = at == first ? end : copy(separators, grouped.rows[at], data, end);
                end = copy(texts, grouped.rows[at], data, end);
            }
            offsets[group + 1] = end;
            if (first == grouped.end(group)) {
                Bits.set(nulls, group);
            }
        }
        return new ByteValues(
                Representation.TEXT, groups, data, offsets, groups, null, Bits.count(nulls) == 0 ? null : nulls);
    }

    private static int length(ByteValues texts, int row) {
        return texts.isNull(row) ? 0 : texts.end(row) - texts.start(row);
    }

    private static int copy(ByteValues texts, int row, byte[] into, int at) {
        int length = length(texts, row);
        System.arraycopy(texts.data(), texts.start(row), into, at, length);
        return at + length;
    }
}
