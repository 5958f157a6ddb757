package io.tidewater.query.system;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.query.system.CatalogRows.Part;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ColumnDomain;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;

/**
 * The domains in the columns of some tables and views. Their names follow DDL after some seconds, so the base type of a
 * column's own domain is taken from the column, and one that no longer fits has none.
 */
final class Domains {
    /** @param base the first type under it that is no domain */
    record Domain(UserType identity, SqlType base, int modifier, boolean notNull, Optional<QualifiedName> parent) {}

    private final Map<QualifiedName, Domain> byName = new LinkedHashMap<>();

    /** By {@code attrelid} and {@code attnum}. */
    private final Table<Long, Integer, QualifiedName> ofColumns = HashBasedTable.create();

    Domains(Attributes database, List<TableSchema> tables, Collection<SourceView> views) {
        for (TableSchema table : tables) {
            SourceView.oidOf(table).stream()
                    .flatMap(oid -> ColumnDomain.of(database, oid).stream())
                    .filter(domain -> domain.held().isPresent() || !hasLostDomain(table, domain.columnId()))
                    .forEach(domain -> add(domain, Part.TABLE.oid(table), CatalogColumn.of(table)));
        }
        for (SourceView view : views) {
            ColumnDomain.of(database, view.oid())
                    .forEach(domain -> add(domain, Part.TABLE.oid(view.id()), CatalogColumn.of(view)));
        }
    }

    private static boolean hasLostDomain(TableSchema table, int number) {
        return table.sourceColumns().stream()
                .anyMatch(column -> column.number() == number
                        && column.attributes().get("domain").isEmpty());
    }

    private void add(ColumnDomain declared, long relation, NavigableMap<Integer, CatalogColumn> columns) {
        CatalogColumn column = columns.get(declared.columnId());
        if (column == null) {
            return;
        }
        SqlType base = declared.held().map(held -> SqlType.parse(held.type())).orElse(column.type());
        int modifier = declared.held().map(ColumnDomain.Base::modifier).orElse(column.modifier());
        var name = new QualifiedName(declared.namespace(), declared.name());
        Domain known = byName.get(name);
        if (known != null && known.base.oid() != base.oid()) {
            return;
        }
        // A column that is computed may lack the modifier.
        if (known == null || known.modifier < 0) {
            char delimiter = base.scalar().identity().delimiter();
            byName.put(
                    name,
                    new Domain(
                            new UserType(name.schema(), name.name(), false, delimiter, false),
                            base,
                            modifier,
                            declared.notNull(),
                            declared.parent().map(parent -> new QualifiedName(parent.namespace(), parent.name()))));
        }
        if (declared.held().isEmpty()) {
            ofColumns.put(relation, declared.columnId(), name);
        }
    }

    Optional<Domain> parentOf(Domain domain) {
        return domain.parent.map(byName::get).filter(parent -> parent.base.oid() == domain.base.oid());
    }

    Collection<Domain> all() {
        return byName.values();
    }

    boolean has(QualifiedName name) {
        return byName.containsKey(name);
    }

    Optional<Domain> of(long relation, int attnum) {
        return Optional.ofNullable(ofColumns.get(relation, attnum)).map(byName::get);
    }
}
