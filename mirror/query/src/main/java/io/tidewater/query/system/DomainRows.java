package io.tidewater.query.system;

import io.tidewater.table.access.Grants;
import io.tidewater.table.schema.ColumnDomain;
import io.tidewater.table.schema.SourceView;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Lists the domains of the columns that one user may read. */
public final class DomainRows {
    private DomainRows() {}

    public static void fill(RelationNamespace namespace, Grants grants, SystemRows out) {
        namespace.tables().stream()
                .filter(table -> grants.covers(table))
                .forEach(table -> SourceView.oidOf(table)
                        .ifPresent(oid -> add(
                                ColumnDomain.of(namespace.database(), oid).stream()
                                        .filter(domain -> CatalogRows.hasColumns(table, List.of(domain.columnId())))
                                        .toList(),
                                table.id(),
                                id -> CatalogRows.numbers(table, List.of(id)).getFirst(),
                                out)));
        namespace.views().all().stream()
                .filter(view -> namespace.views().isGranted(view, grants))
                .forEach(view -> add(ColumnDomain.of(namespace.database(), view.oid()), view.id(), id -> id, out));
    }

    private static void add(List<ColumnDomain> domains, int relationId, IntUnaryOperator number, SystemRows out) {
        for (ColumnDomain domain : domains) {
            out.add()
                    .with("relation", CatalogRows.Part.TABLE.oid(relationId))
                    .with("number", number.applyAsInt(domain.columnId()))
                    .with("domain_schema", domain.namespace())
                    .with("domain_name", domain.name())
                    .with("not_null", domain.notNull());
        }
    }
}
