package io.tidewater.query.system;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.table.access.RoleRights;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceRole;
import io.tidewater.table.schema.SourceServer;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** The source's own functions, for as long as no schema changes. */
final class MirroredFunctions {
    private final Attributes database;
    private final MirroredViews views;
    private final Supplier<ImmutableListMultimap<String, SourceFunction>> byName;

    MirroredFunctions(Attributes database, MirroredViews views) {
        this.database = database;
        this.views = views;
        byName = Suppliers.memoize(() -> Multimaps.index(SourceFunction.all(database), SourceFunction::name));
    }

    /** @param inBody gives the session's catalog as a function's body sees it, under another search path */
    FunctionCatalog seenOn(
            SearchPath path, SourceAccess access, Function<SearchPath, Catalog> inBody, Supplier<Catalog> ofWriters) {
        return new FunctionCatalog() {
            @Override
            public List<SourceFunction> named(String name) {
                return byName.get().get(name);
            }

            @Override
            public Optional<SourceFunction> find(long oid) {
                return SourceFunction.find(database, oid);
            }

            @Override
            public List<String> path() {
                if (path.isUnknown()) {
                    throw Convention.SEARCH_PATH.refusal(Convention.UNKNOWN);
                }
                return path.withImplicit();
            }

            @Override
            public Optional<List<ResultColumn>> columnsOf(long relation) {
                return views.columnsOf(relation);
            }

            @Override
            public List<Relation.Bound> inputs(SourceFunction function) {
                return function.body().orElseThrow().definition().inputs().stream()
                        .map(input -> views.bind(
                                input,
                                reason -> FunctionCatalog.refusal(function, reason),
                                () -> FunctionCatalog.outdated(function)))
                        .toList();
            }

            @Override
            public boolean isMirrored(Relation relation) {
                return !relation.equals(SystemSchema.INSTANCE.relation(QualifiedName.of(relation)));
            }

            @Override
            public Catalog ofWriters() {
                return ofWriters.get();
            }

            @Override
            public Catalog within(SourceFunction function, Actor caller) {
                SourceRole role = caller instanceof Actor.Role owner && access.exists()
                        ? access.role(owner.oid())
                                .map(RoleRights::searcher)
                                .orElseThrow(() -> Denials.unknown("the owner of a function"))
                        : path.role();
                String own = function.sql().orElseThrow().settings().get("search_path");
                return inBody.apply(
                        own == null
                                ? new SearchPath(path.named(), role)
                                : SearchPath.parse(own, role, SourceIdentifiers.rulesOf(SourceServer.of(database))));
            }
        };
    }
}
