package io.tidewater.dialect;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.schema.SourceFunction;
import java.util.List;
import java.util.Optional;

/** The source's own functions, as one session sees them. */
public interface FunctionCatalog {
    /** Those of this name in any schema. */
    List<SourceFunction> named(String name);

    Optional<SourceFunction> find(long oid);

    /** The schemas in which a bare name is looked for, with {@code pg_catalog} in its place. */
    List<String> path();

    /** The present columns of the table or view with an oid, if it is mirrored. */
    Optional<List<ResultColumn>> columnsOf(long relation);

    /** @throws PgException if the view with this oid cannot be read */
    Optional<Relation.SourceView> view(long oid);

    /**
     * What the names that are bound in a function mean now.
     *
     * @throws PgException if one is not mirrored
     */
    List<Relation.Bound> inputs(SourceFunction function);

    /** Whether a relation is the source's. The mirror's own, such as its catalogs, tell of the mirror. */
    boolean isMirrored(Relation relation);

    /** What the names in a function's body are looked up in while it runs as an actor. */
    Catalog within(SourceFunction function, Actor caller);

    /** What the names in a policy are looked up in. Its functions and views are the newest, as the policy itself is. */
    Catalog ofPolicies();

    /** An enum that some column has or some function declares, for the source's own texts to name. */
    Optional<SqlType> enumeration(String schema, String name);

    /** What the functions of a stored generated column are looked up in, for any reader. */
    Catalog ofWriters();

    static PgException refusal(SourceFunction function, String reason) {
        return new PgException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "function \"%s\" cannot be called here: %s".formatted(function.name(), reason));
    }

    static PgException outdated(SourceFunction function) {
        return new PgException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "function \"%s\" is being described again after DDL".formatted(function.name()))
                .withHint("Try again in a few seconds.");
    }
}
