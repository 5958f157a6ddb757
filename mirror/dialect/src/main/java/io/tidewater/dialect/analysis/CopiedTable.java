package io.tidewater.dialect.analysis;

import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.syntax.Source;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** {@code COPY} of a table with no list of columns. It leaves out the generated ones, and so may have none. */
public final class CopiedTable {
    /** No client can send this alias, since a zero byte ends its text. */
    private static final String MARK = "\0";

    private CopiedTable() {}

    public static String query(String table) {
        return "SELECT * FROM %s AS \"%s\"".formatted(table, MARK);
    }

    /** Those of its columns that are copied, if it is such a query. */
    static Optional<List<NamedValue>> columns(Query query, List<NamedValue> all, Catalog catalog) {
        if (!(query.body() instanceof Query.Select select
                && select.from().size() == 1
                && select.from().getFirst() instanceof Source.Table source
                && source.alias() != null
                && source.alias().name().equals(MARK))) {
            return Optional.empty();
        }
        Set<String> generated =
                catalog.relation(source.schema(), source.name()).orElse(null) instanceof Relation.Table table
                        ? catalog.generatedColumns(table)
                        : Set.of();
        return Optional.of(all.stream()
                .filter(column -> !generated.contains(column.name()))
                .toList());
    }
}
