package io.tidewater.query.system;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.tidewater.dialect.Relation;
import io.tidewater.pgsql.type.Field;
import io.tidewater.query.system.CatalogRows.Part;
import io.tidewater.query.view.StoredTable;
import io.tidewater.scan.ScanRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Tells a client under which ids the catalog has the column that a field comes from. */
final class ColumnOrigins {
    private static final int RELATIONS_KEPT = 1000;

    private final RelationNamespace namespace;
    private final LoadingCache<Relation, Map<String, Field.Origin>> known;

    ColumnOrigins(RelationNamespace namespace) {
        this.namespace = namespace;
        // By identity, so the columns of one statement's relation share a listing.
        known = CacheBuilder.newBuilder().weakKeys().maximumSize(RELATIONS_KEPT).build(CacheLoader.from(this::list));
    }

    Optional<Field.Origin> of(Relation relation, String column) {
        return Optional.ofNullable(known.getUnchecked(relation).get(column));
    }

    private Map<String, Field.Origin> list(Relation relation) {
        Mirrored table = namespace.mirrored(relation);
        Optional<StoredTable> own = namespace.own().table(relation);
        if (own.isPresent()) {
            return byName(
                    Part.TABLE.oid(own.get().id()), CatalogColumn.of(own.get().schema()));
        } else if (table != null && table.kind() == ScanRequest.Kind.HISTORY) {
            return Map.of();
        } else if (table != null) {
            return table.feed()
                    ? byName(Part.FEED.oid(table.schema()), CatalogColumn.of(table.columns()))
                    : byName(Part.TABLE.oid(table.schema()), CatalogColumn.of(table.schema()));
        } else if (relation instanceof Relation.SourceView) {
            return namespace
                    .views()
                    .find(QualifiedName.of(relation))
                    .map(view -> byName(Part.TABLE.oid(view.id()), CatalogColumn.of(view)))
                    .orElse(Map.of());
        }
        // A system view's columns are found by translating it, which would come here again.
        return relation instanceof Relation.Table
                ? byName(
                        namespace.systemSchema().oid(relation),
                        CatalogColumn.ofSystem(namespace.systemSchema(), relation))
                : Map.of();
    }

    private static Map<String, Field.Origin> byName(long oid, Map<Integer, CatalogColumn> columns) {
        Map<String, Field.Origin> origins = new HashMap<>();
        columns.forEach(
                (number, column) -> origins.put(column.name(), new Field.Origin(oid, number, column.modifier())));
        return origins;
    }
}
