package io.tidewater.dialect;

import io.tidewater.dialect.collation.Collations;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.SourceEncoding;
import io.tidewater.pgsql.lexer.NameRules;
import io.tidewater.pgsql.type.Field;
import io.tidewater.table.schema.SourceDomain;
import io.tidewater.table.schema.SourceRoutine;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a query may name. Nothing else can be reached through a translation. */
public interface Catalog {
    /**
     * Finds a table or view. May throw to deny access.
     *
     * @param schema null to use the search path
     */
    Optional<Relation> relation(@Nullable String schema, String name);

    /** Called for each name that the reader needs a grant for, before anything is learned of it. Throws to deny access. */
    default void requireGrant(@Nullable String schema, String name) {}

    /** Called for each name that a statement or a function's quoted body spells out. Throws if its schema may not be used. */
    default void requireSchema(@Nullable String schema, String name, Actor actor) {}

    /** Throws unless the caller may run the source's function with this oid. */
    default void requireExecute(long function, String name, Actor caller) {}

    /** The same for its schema, if a statement or a quoted body spells that out. */
    default void requireSchemaOf(long function, String schema, Actor caller) {}

    /** Whether a search path finds the function for this caller. */
    default boolean mayUseSchemaOf(long function, Actor caller) {
        return true;
    }

    /** Throws if the source has revoked the caller's {@code EXECUTE} on a built-in function, or an operator's, of this name. */
    default void requireBuiltIn(String name, Actor caller) {}

    /** As whom a {@code SECURITY DEFINER} function runs. */
    default Actor ownerOfFunction(long function) {
        return Actor.SESSION;
    }

    /** Whether the session has inherited the values that the source gives to the application's own settings. */
    default boolean inheritsCustomSettings() {
        return true;
    }

    /** Whether what such a function reads needs the session's grants, if its call does. Nothing here grants a function. */
    default boolean needsGrantsInDefiners() {
        return false;
    }

    /** Whose privileges and policies hold within a view that is not {@code security_invoker}. */
    default Actor ownerOf(Relation.SourceView view) {
        return Actor.SESSION;
    }

    /**
     * The policies by which the actor reads a table, or nothing if it reads every row.
     *
     * @throws io.tidewater.pgsql.PgException if they cannot be applied here
     */
    default Optional<RowSecurity> rowSecurity(Relation.Table table, Actor actor) {
        return Optional.empty();
    }

    /** What the query of a view of the mirror's own may name, and with which rights. */
    default Catalog within(Relation.OwnView view) {
        return this;
    }

    /** With the types that its query now gives them. */
    default List<ResultColumn> columnsOf(Relation.OwnView view) {
        throw new IllegalArgumentException("This catalog has no view " + view.name());
    }

    /** The name of the source's database, if it is known. */
    default Optional<String> sourceDatabase() {
        return Optional.empty();
    }

    /** The setting {@code row_security}. If it is off, a statement fails where policies would apply. */
    default boolean appliesPolicies() {
        return true;
    }

    /**
     * The present names of the columns of a table or view that the actor may not refer to.
     *
     * @throws io.tidewater.pgsql.PgException 42501 if a role of the source may read none of it
     */
    default Set<String> closedColumns(Relation relation, Actor actor) {
        return Set.of();
    }

    /** The schema in which the search path finds one of the source's own types. */
    default Optional<String> schemaOfType(String name) {
        return Optional.of("public");
    }

    /** Throws if this is the catalog of a function, and the object belongs to another source. */
    default void requireOfSameSource(String schema, String name) {}

    /** The search path. */
    default List<String> searchedSchemas() {
        return List.of("public");
    }

    /** Whether the operators of a type in this schema are found. */
    default boolean findsOperatorsOf(String schema) {
        return searchedSchemas().contains(schema);
    }

    /** How the catalog knows a column. */
    default Optional<Field.Origin> origin(Relation relation, String column) {
        return Optional.empty();
    }

    /** The name that may stand before a schema's. */
    default String database() {
        return "";
    }

    /** Whether the table's scans yield no row that fails their filter, so that a translation need not test it again. */
    default boolean appliesFilters(Relation.Table table) {
        return false;
    }

    /** Whether all the table's rows are in partitions, which {@code ONLY} leaves out. */
    default boolean isPartitioned(Relation.Table table) {
        return false;
    }

    /** The names of the shards, if the relation is a table or view of theirs. A feed is not. */
    default List<String> shardsOf(Relation relation) {
        return List.of();
    }

    /** An expression over the table's columns that gives a row's {@code tableoid}, if one is known. */
    default Optional<String> tableOid(Relation.Table table) {
        return Optional.empty();
    }

    /** The major version of PostgreSQL whose answers are wanted. */
    default int sourceVersion() {
        return 15;
    }

    default SourceEncoding sourceEncoding() {
        return SourceEncoding.named("UTF8");
    }

    default NameRules nameRules() {
        return NameRules.UTF8;
    }

    /** By each name that a label of the enum has had, the present one. */
    default Map<String, String> formerLabels(SqlType type) {
        return Map.of();
    }

    default Collations collations() {
        return Collations.BUILT_IN;
    }

    default List<Relation.Computed> computedColumns(Relation.Table table) {
        return List.of();
    }

    /** The names of its generated columns, be they stored or computed. */
    default Set<String> generatedColumns(Relation.Table table) {
        return Set.of();
    }

    default List<Relation.Excluded> excludedColumns(Relation.Table table) {
        return List.of();
    }

    /** The source's own operators or casts of this name that the search path finds. */
    default List<SourceRoutine> routines(String name) {
        return List.of();
    }

    /** Empty if the source has none of its own. */
    default Optional<FunctionCatalog> sourceFunctions() {
        return Optional.empty();
    }

    /** The overloads of a function that the server defines. They take the place of built-in ones of that name. */
    default List<CatalogFunction> functions(String name) {
        return List.of();
    }

    /** The relation of {@code pg_catalog} whose rows one of the server's functions returns, whatever its arguments are. */
    default Optional<String> relationOfFunction(String name, int arguments) {
        return Optional.empty();
    }

    /** Whether the actor may name the schema's domains. */
    default boolean mayUseSchema(String schema, Actor actor) {
        return true;
    }

    default Optional<SourceDomain> domain(String schema, String name) {
        return Optional.empty();
    }

    /** Finds a partition of a table. Throws if the actor cannot read it by that name. */
    default Optional<Relation.Partition> partition(@Nullable String schema, String name, Actor actor) {
        return Optional.empty();
    }

    /** Whether a user has created it in the mirror. */
    default boolean isOwn(Relation relation) {
        return relation instanceof Relation.OwnView;
    }
}
