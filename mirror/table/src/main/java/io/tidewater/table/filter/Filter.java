package io.tidewater.table.filter;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidewater.table.schema.Value;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A condition on the rows of one table, which a scan evaluates exactly.
 *
 * <p>Values are in their column's physical form and compare as in PostgreSQL: text by its bytes, NaN above every number
 * and equal to itself, and the two zeros alike. Only {@link IsNull} accepts a null. There is no negation, so "unknown"
 * and "false" need not be told apart.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
public sealed interface Filter {
    Filter TRUE = new And(List.of());
    Filter FALSE = new Or(List.of());

    /** A condition on a single column. */
    sealed interface OnColumn extends Filter {
        int columnId();
    }

    record Bound(Value value, boolean inclusive) {}

    /** A missing bound leaves that side open; with neither, this is {@code IS NOT NULL}. */
    record Range(
            int columnId, @Nullable Bound lower, @Nullable Bound upper) implements OnColumn {}

    /**
     * Every other one of the ranges that lie between the edges. A value at an edge lies beyond it.
     *
     * @param edges rising
     * @param startsInside whether the values below the first edge pass
     */
    record Ranges(int columnId, List<Value> edges, boolean startsInside) implements OnColumn {}

    record In(int columnId, List<Value> values) implements OnColumn {
        public In {
            values = List.copyOf(values);
        }
    }

    record NotIn(int columnId, List<Value> values) implements OnColumn {
        public NotIn {
            values = List.copyOf(values);
        }
    }

    record IsNull(int columnId) implements OnColumn {}

    record And(List<Filter> terms) implements Filter {
        public And {
            terms = List.copyOf(terms);
        }
    }

    record Or(List<Filter> terms) implements Filter {
        public Or {
            terms = List.copyOf(terms);
        }
    }

    /** The ids of the columns that it tests, with repeats. */
    static Stream<Integer> testedColumns(Filter filter) {
        return switch (filter) {
            case OnColumn condition -> Stream.of(condition.columnId());
            case And(List<Filter> terms) -> terms.stream().flatMap(Filter::testedColumns);
            case Or(List<Filter> terms) -> terms.stream().flatMap(Filter::testedColumns);
        };
    }

    static List<Filter> conjuncts(Filter filter) {
        return filter instanceof And(List<Filter> terms)
                ? terms.stream().flatMap(term -> conjuncts(term).stream()).toList()
                : List.of(filter);
    }

    static Filter equal(int columnId, Value value) {
        return new In(columnId, List.of(value));
    }

    static Filter above(int columnId, Value value, boolean inclusive) {
        return new Range(columnId, new Bound(value, inclusive), null);
    }

    static Filter below(int columnId, Value value, boolean inclusive) {
        return new Range(columnId, null, new Bound(value, inclusive));
    }

    static Filter notNull(int columnId) {
        return new Range(columnId, null, null);
    }

    /** Text or bytes that start with the prefix. */
    static Filter startsWith(int columnId, byte[] prefix) {
        var lower = new Bound(new Value.OfBytes(prefix), true);
        int length = prefix.length;
        while (length > 0 && prefix[length - 1] == (byte) 0xff) {
            length--;
        }
        if (length == 0) {
            return new Range(columnId, lower, null);
        }
        byte[] successor = Arrays.copyOf(prefix, length);
        successor[length - 1]++;
        return new Range(columnId, lower, new Bound(new Value.OfBytes(successor), false));
    }

    static Filter and(Filter... terms) {
        return new And(List.of(terms));
    }

    static Filter or(Filter... terms) {
        return new Or(List.of(terms));
    }
}
