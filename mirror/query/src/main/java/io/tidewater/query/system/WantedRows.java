package io.tidewater.query.system;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.type.Kind;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which rows of a system table a statement can use, as far as their ids and names tell. Ids are longs, and names strings. */
public final class WantedRows {
    private final ListMultimap<String, Set<Object>> lists = ArrayListMultimap.create();

    static boolean canNarrow(Relation.Attribute column) {
        return column.type().is(Kind.OID) || column.type().is(Kind.NAME);
    }

    void narrow(String column, Set<Object> values) {
        lists.put(column, values);
    }

    Set<String> columns() {
        return lists.keySet();
    }

    boolean allows(String column, @Nullable Object value) {
        return lists.get(column).stream().allMatch(values -> value != null && values.contains(value));
    }

    /** The fewest values that any of some columns may have. */
    int fewestValues(Predicate<String> columns) {
        return lists.entries().stream()
                .filter(list -> columns.test(list.getKey()))
                .mapToInt(list -> list.getValue().size())
                .min()
                .orElse(Integer.MAX_VALUE);
    }
}
