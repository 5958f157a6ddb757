package io.tidewater.query.system;

import static java.util.Objects.requireNonNull;

import io.tidewater.pgsql.lexer.NameLength;
import io.tidewater.table.schema.ForeignKey;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Names primary keys as PostgreSQL would, so that each fits a name and no relation or foreign key has it. */
final class KeyNames {
    private final Map<Integer, String> byTable = new HashMap<>();

    KeyNames(
            List<TableSchema> tables,
            List<SourceView> views,
            Function<TableSchema, List<ForeignKey>> foreignKeys,
            NameLength length) {
        Set<QualifiedName> taken = new HashSet<>();
        tables.forEach(table -> taken.add(new QualifiedName(table.namespace(), table.name())));
        views.forEach(view -> taken.add(
                new QualifiedName(view.heading().namespace(), view.heading().name())));
        tables.forEach(table ->
                foreignKeys.apply(table).forEach(key -> taken.add(new QualifiedName(table.namespace(), key.name()))));
        for (TableSchema table : tables) {
            String name = length.join(table.name(), "_pkey");
            for (int n = 1; !taken.add(new QualifiedName(table.namespace(), name)); n++) {
                name = length.join(table.name(), "_pkey" + n);
            }
            byTable.put(table.id(), name);
        }
    }

    String of(TableSchema table) {
        return requireNonNull(byTable.get(table.id()));
    }
}
