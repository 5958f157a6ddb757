package io.tidewater.query.system;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.access.Definitions;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Description;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.source.SourceAttributes;
import io.tidewater.table.source.SourceScope;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which of several sources each schema belongs to. The first source may create one that the mirror has given to another. */
final class SchemaOwners {
    private final List<SourceScope> further;
    private final List<SourceScope> undescribed;
    private final Set<String> ofFirst;
    private final Attributes database;

    SchemaOwners(List<TableSchema> tables, Collection<SourceView> views, Attributes database) {
        this.database = database;
        further = SourceAttributes.further(database);
        undescribed = further.stream()
                .filter(it -> !Description.isWhole(SourceAttributes.factsOf(database, it.number())))
                .toList();
        ofFirst = further.isEmpty()
                ? Set.of()
                : Stream.of(
                                tables.stream()
                                        .filter(table -> SourceScope.FIRST.hasId(table.id()))
                                        .map(TableSchema::namespace),
                                views.stream()
                                        .filter(view -> SourceScope.FIRST.hasId(view.id()))
                                        .map(view -> view.heading().namespace()),
                                SourceAccess.of(database).schemas().entrySet().stream()
                                        .filter(schema -> SourceScope.ofOid(schema.getKey()) == 0)
                                        .map(schema -> schema.getValue().name()),
                                new Definitions(database)
                                        .functions().stream()
                                                .filter(function -> SourceScope.ofOid(function.oid()) == 0)
                                                .map(SourceFunction::namespace))
                        .flatMap(schemas -> schemas)
                        .collect(Collectors.toUnmodifiableSet());
    }

    /** Whether the mirror has only one source. */
    boolean isEmpty() {
        return further.isEmpty();
    }

    /** The name that a schema of a further source has there. */
    Optional<String> atFurtherSource(String schema) {
        return ownerOf(schema).flatMap(owner -> owner.schemaAtSource(schema));
    }

    /** Those of the schema's source. */
    Attributes factsOf(String schema) {
        return SourceAttributes.factsOf(
                database, ownerOf(schema).map(SourceScope::number).orElse(0));
    }

    private Optional<SourceScope> ownerOf(String schema) {
        return further.stream()
                .filter(it -> it.schemaAtSource(schema).isPresent())
                .findAny();
    }

    void requireOneOwner(String schema) {
        ownerOf(schema).filter(_ -> ofFirst.contains(schema)).ifPresent(owner -> {
            throw new PgException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "the first source has a schema \"%s\", and the mirror keeps that name for %s"
                                    .formatted(schema, owner))
                    .withHint("Rename the schema, or remove the source and add it under another name.");
        });
    }

    /**
     * Throws if a relation's schema could be that of two sources, or is not that of the function which names it.
     *
     * @param confinedTo the number of that function's source, or 0 for no such limit
     */
    void require(String schema, String relation, int confinedTo) {
        Optional<SourceScope> owner = ownerOf(schema);
        requireOneOwner(schema);
        if (owner.filter(undescribed::contains).isPresent()) {
            throw new PgException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "%s is still being described".formatted(owner.get()))
                    .withHint("Try again in a few seconds.");
        } else if (confinedTo != 0
                && owner.filter(it -> it.number() == confinedTo).isEmpty()) {
            throw PgException.unsupported(
                    "reading %s.%s in a function of a source with a name".formatted(schema, relation));
        }
    }
}
