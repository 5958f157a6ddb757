package io.tidewater.query.system;

import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.CatalogFunction;
import io.tidewater.dialect.Relation;
import io.tidewater.table.schema.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Every relation, for as long as no table's schema changes. */
public final class Namespace {
    private final List<TableSchema> tables;
    private final Map<QualifiedName, Mirrored> mirrored = new HashMap<>();

    public Namespace(List<TableSchema> tables) {
        this.tables = tables;
        // Tables come last, so that one whose own name ends in $changes hides the feed and not the reverse.
        for (boolean feed : new boolean[] {true, false}) {
            for (TableSchema table : tables) {
                var relation = new Mirrored(table, feed);
                var name = new QualifiedName(table.namespace(), relation.name());
                if (SystemSchema.INSTANCE.relation(name) == null) {
                    mirrored.put(name, relation);
                }
            }
        }
    }

    public List<TableSchema> tables() {
        return tables;
    }

    /** What a relation from {@link #catalog} stands for, or null if it is a system table. */
    public @Nullable Mirrored mirrored(Relation relation) {
        return mirrored.get(QualifiedName.of(relation));
    }

    public Catalog catalog(String database, SearchPath path) {
        return new Catalog() {
            @Override
            public String database() {
                return database;
            }

            @Override
            public Optional<Relation> relation(@Nullable String schema, String name) {
                return schema == null ? resolve(name, path) : find(new QualifiedName(schema, name));
            }

            @Override
            public List<CatalogFunction> functions(String name) {
                return SystemSchema.INSTANCE.functions(name);
            }

            @Override
            public boolean appliesFilters(Relation.Table table) {
                return mirrored(table) != null;
            }
        };
    }

    boolean contains(Mirrored relation) {
        return relation.equals(mirrored.get(new QualifiedName(relation.schema().namespace(), relation.name())));
    }

    /** The first schema on the path that has a relation of this name. */
    Optional<String> schemaOf(String name, SearchPath path) {
        return path.withImplicit().stream()
                .filter(schema -> {
                    var qualified = new QualifiedName(schema, name);
                    return mirrored.containsKey(qualified) || SystemSchema.INSTANCE.relation(qualified) != null;
                })
                .findFirst();
    }

    /** Whether a schema of this name exists. */
    public boolean hasSchema(String name) {
        return name.equals("public")
                || SystemSchema.SCHEMAS.contains(name)
                || tables.stream().anyMatch(table -> table.namespace().equals(name));
    }

    private Optional<Relation> resolve(String name, SearchPath path) {
        return schemaOf(name, path).flatMap(schema -> find(new QualifiedName(schema, name)));
    }

    private Optional<Relation> find(QualifiedName name) {
        Mirrored table = mirrored.get(name);
        return Optional.ofNullable(table == null ? SystemSchema.INSTANCE.relation(name) : table.relation());
    }
}
