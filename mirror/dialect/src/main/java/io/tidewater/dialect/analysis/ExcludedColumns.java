package io.tidewater.dialect.analysis;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.pgsql.PgException;
import io.tidewater.table.schema.Column;
import java.util.List;
import java.util.stream.Stream;

/**
 * The columns that a statement's tables have at the source and lack here. {@code *} leaves them out. Wherever else their
 * absence could change what a name means, the statement is refused.
 */
public final class ExcludedColumns {
    private final Multiset<String> names = HashMultiset.create();

    /** @param renamed how many of the table's first columns an alias names anew */
    void add(Relation.Table table, List<Relation.Excluded> columns, int renamed) {
        for (Relation.Excluded column : columns) {
            names.add(column.name());
            if (table.columns().stream()
                            .filter(kept -> Column.place(kept.id()) < column.id())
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

    void checkNaturalJoin(FromNamespace both) {
        Stream.concat(
                        both.columns().stream().map(NamedValue::name).filter(this::has),
                        names.stream().filter(name -> names.count(name) > 1))
                .findFirst()
                .ifPresent(name -> {
                    throw refusal("a NATURAL JOIN that may compare", name);
                });
    }

    private static PgException refusal(String what, String column) {
        return PgException.unsupported("%s the excluded column \"%s\"".formatted(what, column));
    }
}
