package io.tidewater.dialect.analysis;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The columns that a statement's tables have at the source and lack here. {@code *} leaves them out. Wherever else their
 * absence could change what a name means, the statement is refused.
 */
public final class ExcludedColumns {
    private final Multiset<String> names = HashMultiset.create();

    private final Map<String, String> differences = new HashMap<>();

    /** @param renamed how many of the table's first columns an alias names anew */
    void add(Relation.Table table, List<Relation.Excluded> columns, int renamed) {
        for (Relation.Excluded column : columns) {
            names.add(column.name());
            column.difference()
                    .ifPresent(reason -> differences.put(
                            column.name(),
                            "column \"%s\" of table \"%s\" is not the same in all shards: %s"
                                    .formatted(column.name(), table.name(), reason)));
            if (table.columns().stream()
                            .filter(kept -> kept.number() < column.id())
                            .count()
                    < renamed) {
                throw refusal("a list of column aliases that reaches", column.name());
            }
        }
    }

    boolean has(String name) {
        return names.contains(name);
    }

    /** At the source, the name might have been found before the outer column or the table that it stands for here. */
    public void check(Node.Name name, FromNamespace innermost) {
        String first = name.parts().getFirst();
        if (name.parts().size() == 1
                && has(first)
                && FromNamespace.find(innermost.columns(), first).isEmpty()) {
            throw refusal("a name that may mean", first)
                    .withHint("If you mean another column, put its table's name before it.")
                    .at(name.offset());
        }
    }

    /** Says why a name that may be that of a column of only some shards means nothing. */
    public PgException explain(Node.Name name, PgException failure) {
        String column = name.parts().getLast();
        return failure.state() == SqlState.UNDEFINED_COLUMN && differences.containsKey(column)
                ? refusal("", column).at(name.offset())
                : failure;
    }

    void checkNaturalJoin(FromNamespace both) {
        Stream.concat(
                        both.columns().stream().map(NamedValue::name).filter(this::has),
                        names.stream().filter(name -> names.count(name) > 1))
                .findFirst()
                .ifPresent(name -> {
                    throw refusal("a NATURAL JOIN that may compare", name);
                });
    }

    private PgException refusal(String what, String column) {
        return differences.containsKey(column)
                ? new PgException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, differences.get(column))
                : PgException.unsupported("%s the excluded column \"%s\"".formatted(what, column));
    }
}
