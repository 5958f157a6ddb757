package io.tidewater.query.system;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.RowSecurity;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.access.Grantees;
import io.tidewater.table.access.RelationAccess;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.RoleRights;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.shard.Shards;
import io.tidewater.table.source.SourceScope;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Tells a translation what the source's privileges and policies mean for each actor in one user's statement. */
record SourceGuard(RelationNamespace namespace, Rights rights) {
    /** The owner of a view or function that the record does not know. No role has this oid. */
    private static final Actor.Role UNKNOWN_OWNER = new Actor.Role(0, "");

    /** @param what as errors call it */
    private record Guarded(String what, Rights.Target target, Optional<RelationAccess> access) {}

    Actor ownerOf(Relation.SourceView view) {
        return guarded(view)
                .flatMap(Guarded::access)
                .map(access -> actor(access.owner()))
                .orElseGet(() -> unknownOwnerOf(view));
    }

    /** Without the record, only the view's description tells whether its owner may read its tables. */
    private Actor unknownOwnerOf(Relation.SourceView view) {
        if (namespace.views().find(QualifiedName.of(view)).stream()
                .anyMatch(described -> !described.heading().permitted())) {
            throw new PgException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied: the owner of view %s may not read all that it reads".formatted(view.name()));
        }
        return UNKNOWN_OWNER;
    }

    Actor ownerOfFunction(long function) {
        return rights.access()
                .function(function)
                .map(known -> actor(known.owner()))
                .or(() -> Optional.<Actor>of(UNKNOWN_OWNER)
                        .filter(_ -> rights.grants().owner() && !rights.access().exists()))
                .orElseThrow(() -> Denials.unknown("the owner of a function"));
    }

    /** A user without a role may call what everybody may. */
    void requireExecute(long oid, String name, Actor caller) {
        List<Long> others = namespace.shards().requireAlike(oid, name, rights);
        requireExecuteOfOne(oid, name, caller);
        others.forEach(other -> requireExecuteOfOne(other, name, caller));
    }

    private void requireExecuteOfOne(long oid, String name, Actor caller) {
        Optional<SourceAccess.Function> function = rights.access().function(oid);
        if (rights.grants().owner() && (function.isEmpty() || caller.equals(Actor.SESSION))) {
            return;
        }
        SourceAccess.Function known = function.orElseThrow(() -> Denials.unknown("who may call function " + name));
        if (!rights.grants().owner() && rights.access().hasLapsed(oid) && SourceScope.ofOid(oid) != 0) {
            throw Denials.lapsed();
        }
        if (!isAmong(known.callers(), caller)) {
            throw Denials.denied("function " + name);
        }
    }

    /** The mirror's overloads are not PostgreSQL's, so one that is revoked closes all of its name. */
    void requireBuiltIn(String name, Actor caller) {
        if (!isOwner(caller)
                && !rights.access().revokedBuiltIns(name).stream().allMatch(it -> isAmong(it.callers(), caller))) {
            throw Denials.denied("function " + name);
        }
    }

    void requireSchemaOf(long oid, String schema, Actor caller) {
        if (!mayUseSchemaOf(oid, caller)) {
            throw Denials.denied("schema " + schema);
        }
    }

    /** No grant here covers a function, so the source's schemas hold for every user. */
    boolean mayUseSchemaOf(long function, Actor caller) {
        return isOwner(caller)
                || rights.access().function(function).stream().allMatch(known -> mayUseSchema(known.schema(), caller));
    }

    private boolean mayUseSchema(long oid, Actor actor) {
        SourceAccess.Schema schema = rights.access().schemas().get(oid);
        return schema == null
                || roleOf(actor, SourceScope.ofOid(oid))
                        .map(it -> it.mayUseSchema(oid))
                        .orElseGet(() -> isAmong(schema.users(), actor));
    }

    private boolean isAmong(Grantees grantees, Actor actor) {
        return roleOf(actor, grantees.source())
                .map(it -> it.isAmong(grantees))
                .orElseGet(() -> grantees.oids().contains(Grantees.PUBLIC));
    }

    private boolean isOwner(Actor actor) {
        return rights.grants().owner() && actor.equals(Actor.SESSION);
    }

    /** A user with grants here has no role at a source that its own does not reach. One that is as at the source has no rights there. */
    private Optional<RoleRights> roleOf(Actor actor, int source) {
        return actor instanceof Actor.Role other
                ? rights.access().roleInEachShard(other.oid())
                : rights.role()
                        .filter(own ->
                                rights.grants().asSource() || own.at(source).isPresent());
    }

    /** A user without a role may use the schemas that everybody may. */
    boolean mayUseSchema(String name, Actor actor) {
        if (isOwner(actor) || !rights.access().exists()) {
            return true;
        }

        List<Boolean> verdicts = rights.access().schemas().entrySet().stream()
                .filter(schema -> schema.getValue().name().equals(name))
                .map(schema -> mayUseSchema(schema.getKey(), actor))
                .toList();
        if (verdicts.isEmpty()) {
            throw Denials.unknown("who may use schema " + name);
        }
        return !verdicts.contains(false);
    }

    Set<String> closedColumns(Relation relation, Actor actor) {
        return guarded(relation).stream()
                .flatMap(guarded -> inEachShard(guarded).stream())
                .flatMap(part -> closedColumns(relation, part, actor).stream())
                .collect(Collectors.toUnmodifiableSet());
    }

    private List<Guarded> inEachShard(Guarded guarded) {
        return guarded.target().others().isEmpty()
                ? List.of(guarded)
                : rights.inEachShard(guarded.target()).stream()
                        .map(part -> new Guarded(guarded.what(), part, rights.ruleOf(part)))
                        .toList();
    }

    private Set<String> closedColumns(Relation relation, Guarded guarded, Actor actor) {
        RoleRights reader = reader(guarded, actor).orElse(null);
        if (reader == null) {
            return Set.of();
        }
        RelationAccess access = guarded.access().orElseThrow();
        if (!reader.mayReadAnyColumn(access)) {
            throw Denials.denied(guarded.what());
        }
        return reader.mayReadWhole(access)
                ? Set.of()
                : columnNames(relation, guarded.target().oid().orElseThrow()).entrySet().stream()
                        .filter(column -> !reader.mayReadColumn(access, column.getKey()))
                        .map(Map.Entry::getValue)
                        .collect(Collectors.toUnmodifiableSet());
    }

    /** By their numbers in the shard or source of that oid. */
    private Map<Integer, String> columnNames(Relation relation, long oid) {
        long first = guarded(relation).orElseThrow().target().oid().orElseThrow();
        Map<Integer, String> names = namespace.views().columnNames(first);
        Optional<TableSchema> table = namespace.views().table(first).filter(_ -> oid != first);
        if (table.isEmpty()) {
            return names;
        }
        // The number of a generated column is not kept for other shards, so it gets one that no privilege names.
        return names.entrySet().stream()
                .collect(Collectors.toMap(
                        it -> table.get()
                                .column(it.getValue())
                                .map(column -> Shards.number(column, oid))
                                .orElse(-it.getKey()),
                        Map.Entry::getValue));
    }

    Optional<RowSecurity> rowSecurity(Relation.Table table, Actor actor) {
        return guarded(table)
                .flatMap(guarded -> guarded.target().others().isEmpty()
                        ? rowSecurity(table, guarded, actor)
                        : ShardPolicies.united(inEachShard(guarded).stream()
                                .collect(ImmutableMap.toImmutableMap(
                                        part -> namespace
                                                .shards()
                                                .nameOf(part.target().oid().orElseThrow()),
                                        part -> rowSecurity(table, part, actor)))));
    }

    private Optional<RowSecurity> rowSecurity(Relation.Table table, Guarded guarded, Actor actor) {
        return reader(guarded, actor)
                .flatMap(reader -> reader.policies(guarded.access().orElseThrow())
                        .map(policies -> new RowSecurity(
                                new Actor.Role(
                                        reader.at(SourceScope.ofOid(
                                                        guarded.target().oid().orElseThrow()))
                                                .orElse(reader)
                                                .role()
                                                .oid(),
                                        reader.role().name()),
                                policies.stream()
                                        .map(policy -> bind(policy, table))
                                        .toList())));
    }

    /** @param qualified whether the statement has named the schema. If not, the search path would have passed over it. */
    void requireSchema(QualifiedName name, boolean qualified) {
        if (rights.grants().asSource()
                && namespace.target(name, rights.access()).stream().anyMatch(it -> !rights.mayUseSchemaOf(it))) {
            throw qualified
                    ? Denials.denied("schema " + name.schema())
                    : new PgException(SqlState.UNDEFINED_TABLE, "relation \"" + name.name() + "\" does not exist");
        }
    }

    /** The role whose privileges and policies hold for this read, if any do. */
    private Optional<RoleRights> reader(Guarded guarded, Actor actor) {
        return switch (actor) {
            case Actor.Session _ -> {
                if (!rights.goesBySource(guarded.target())) {
                    yield Optional.empty();
                }
                rights.denial(guarded.target(), Rights.Use.QUERY).ifPresent(denial -> {
                    throw Denials.of(denial, guarded.what());
                });
                yield rights.role();
            }
            case Actor.Role role -> {
                Optional<RoleRights> known =
                        guarded.access().flatMap(_ -> rights.access().roleInEachShard(role.oid()));
                boolean mayGoWithout =
                        rights.grants().owner() || !rights.access().exists();
                if (known.isEmpty() && (!mayGoWithout || hasRowSecurity(guarded))) {
                    throw Denials.unknown("who may read " + guarded.what());
                }
                yield known;
            }
        };
    }

    private boolean hasRowSecurity(Guarded guarded) {
        return rights.restriction(guarded.target()).equals(Optional.of("row security"));
    }

    private RowSecurity.Policy bind(RelationAccess.Policy policy, Relation.Table table) {
        TableSchema schema = requireNonNull(namespace.mirrored(table)).schema();
        String what = "policy \"%s\" of table \"%s\"".formatted(policy.name(), table.name());
        Function<String, PgException> refusal = reason -> new PgException(
                SqlState.FEATURE_NOT_SUPPORTED, "%s cannot be applied here: %s".formatted(what, reason));
        SourceView.Definition condition = policy.condition()
                .map(it -> schema.isSharded() ? namespace.shards().inFirstTerms(it, rights.access()) : it)
                .orElseThrow(() -> Denials.unknown("the new " + what));
        condition.ownRoutine().ifPresent(routine -> {
            throw refusal.apply("it uses the source's own " + routine);
        });
        String text = condition
                .query()
                .orElseThrow(() -> refusal.apply(condition.omission().orElseThrow()));
        if (!namespace.views().hasRowTypesOf(condition, rights.access().definitions()::function)
                || !namespace.views().hasLabelsOf(text)) {
            throw Denials.unknown("the new " + what);
        }
        List<SourceView.Input> read = MirroredViews.inputsToBind(condition);
        List<Relation.Bound> inputs = read.stream()
                .map(input -> namespace.views().bind(input, refusal, () -> Denials.unknown("the new " + what)))
                .toList();
        int own = read.stream()
                .map(SourceView.Input::oid)
                .toList()
                .indexOf(SourceView.oidOf(schema).orElseThrow());
        return new RowSecurity.Policy(
                policy.name(), policy.permissive(), text, inputs.get(own), inputs, condition.calls());
    }

    private Actor actor(long role) {
        return rights.access()
                .role(role)
                .map(known -> new Actor.Role(role, known.role().name()))
                .orElse(UNKNOWN_OWNER);
    }

    /** Empty for one of the mirror's own relations, and for a feed, which only grants guard. */
    private Optional<Guarded> guarded(Relation relation) {
        Mirrored table = namespace.mirrored(relation);
        boolean isView = relation instanceof Relation.SourceView;
        return !isView && (table == null || table.feed())
                ? Optional.empty()
                : namespace
                        .target(QualifiedName.of(relation), rights.access())
                        .map(target -> new Guarded(
                                (isView ? "view " : "table ") + relation.name(), target, rights.ruleOf(target)));
    }
}
