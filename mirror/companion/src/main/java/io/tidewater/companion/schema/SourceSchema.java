package io.tidewater.companion.schema;

import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.Relation;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The source's objects at one position, as one user sees them.
 *
 * @param catalog one that checks grants
 * @param describe throws as the mirror would if the user prepared this query
 * @param requireCoexistence throws if the user's rights never went with this definition of a function
 * @param requireViewCoexistence the same for a view
 * @param showsType whether the user's catalog lists one of the source's own types
 */
public record SourceSchema(
        Catalog catalog,
        Attributes database,
        Blueprint blueprint,
        Consumer<String> describe,
        Consumer<SourceFunction> requireCoexistence,
        Consumer<Relation.SourceView> requireViewCoexistence,
        Predicate<UserType> showsType) {
    FunctionCatalog functions() {
        return catalog.sourceFunctions().orElseThrow();
    }
}
