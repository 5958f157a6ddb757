package io.tidewater.query.system;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.tidewater.dialect.Relation;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.table.access.RelationAccess;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.Role;
import io.tidewater.table.access.RoleRights;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rows behind {@code has_table_privilege} and the like, which follow from a user's {@link Rights}. */
public record PrivilegeRows(RelationNamespace namespace, Rights rights) {
    private static final long OWNER_OID = 10;

    /** That of {@code pg_database_owner}, whose member no catalog lists. */
    private static final long DATABASE_OWNER_OID = 6171;

    private static final List<String> PREDEFINED_ROLES = Splitter.on(' ')
            .splitToList(
                    "pg_checkpoint pg_database_owner pg_execute_server_program pg_monitor pg_read_all_data pg_read_all_settings pg_read_all_stats pg_read_server_files pg_signal_backend pg_stat_scan_tables pg_write_all_data pg_write_server_files");

    /**
     * @param users the mirror's, with the owner first
     * @param named the oids of the source's roles that are listed even if the user is no member
     */
    public void addRoles(List<String> users, Set<Long> named, SystemRows out) {
        for (int i = 0; i < users.size(); i++) {
            out.add().with("oid", OWNER_OID + i).with("rolname", users.get(i));
        }
        rights.access().roles().stream()
                .filter(role -> named.contains(role.oid())
                        || rights.role().stream().anyMatch(own -> own.isMemberOf(role.oid())))
                .filter(role -> !users.contains(role.name()))
                .forEach(role -> addRole(role, users, out));
    }

    static long oid(Role role, List<String> users) {
        return userOid(role.name(), users).orElse(role.oid() + users.size());
    }

    public static Optional<Long> userOid(String name, List<String> users) {
        int index = users.indexOf(name);
        return index < 0 ? Optional.empty() : Optional.of(OWNER_OID + index);
    }

    private static void addRole(Role role, List<String> users, SystemRows out) {
        out.add()
                .with("oid", oid(role, users))
                .with("rolname", role.name())
                .with("rolinherit", role.inherits())
                .with("rolcanlogin", false)
                .with("rolbypassrls", role.bypassesRowSecurity());
    }

    void addSourceRoles(SystemRows out) {
        for (Role role : rights.access().roles()) {
            out.add()
                    .with("oid", role.oid())
                    .with("rolname", role.name())
                    .with("rolsuper", role.superuser())
                    .with("rolinherit", role.inherits())
                    .with("rolcanlogin", role.canLogIn())
                    .with("rolconnlimit", role.connectionLimit())
                    .with("rolbypassrls", role.bypassesRowSecurity());
        }
    }

    void addSourceMembers(SystemRows out) {
        for (Role role : rights.access().roles()) {
            role.memberships().stream()
                    .filter(membership -> membership.role() != DATABASE_OWNER_OID)
                    .forEach(membership ->
                            out.add().with("roleid", membership.role()).with("member", role.oid()));
        }
    }

    /** For each of the source's roles, what the user's is to it. */
    public void addMemberships(SystemRows out) {
        Optional<RoleRights> own = rights.role();
        for (Role role : rights.access().roles()) {
            out.add()
                    .with("name", role.name())
                    .with("is_member", own.stream().anyMatch(it -> it.isMemberOf(role.oid())))
                    .with("inherits", own.stream().anyMatch(it -> it.hasPrivilegesOf(role.oid())))
                    .with("may_set", own.stream().anyMatch(it -> it.maySetRole(role.oid())));
        }
        // Tools ask about these, and the built-in source has no roles.

        PREDEFINED_ROLES.stream()
                .filter(name -> rights.access().role(name).isEmpty())
                .forEach(name -> out.add()
                        .with("name", name)
                        .with("is_member", false)
                        .with("inherits", false)
                        .with("may_set", false));
    }

    /** Whether what a table has said of the source's roles holds under other rights. Roles that it did not know play no part. */
    public boolean tellTheSameOfRoles(Relation.Table table, Rights others) {
        return switch (table.name()) {
            case "tidewater_memberships" -> membershipsOf(rights).equals(membershipsOf(others));
            case "tidewater_source_pg_roles", "tidewater_source_pg_auth_members" ->
                Set.copyOf(others.access().roles()).containsAll(rights.access().roles());
            default -> true;
        };
    }

    private record Membership(String role, boolean inherits, boolean maySet) {}

    private static Set<Membership> membershipsOf(Rights held) {
        return held.role().stream()
                .flatMap(own -> held.access().roles().stream()
                        .filter(role -> own.isMemberOf(role.oid()))
                        .map(role -> new Membership(
                                role.name(), own.hasPrivilegesOf(role.oid()), own.maySetRole(role.oid()))))
                .collect(Collectors.toSet());
    }

    public void addClosedSchemas(SystemRows out) {
        rights.role()
                .filter(_ -> rights.grants().asSource())
                .ifPresent(
                        role -> role.closedSchemas().forEach(name -> out.add().with("name", name)));
    }

    /** Each usual spelling of the tables and views that the user may not read, as a digest that lists no name. */
    public void addClosedNames(SearchPath path, SystemRows out) {
        Stream.concat(
                        namespace.tables().stream().map(table -> new QualifiedName(table.namespace(), table.name())),
                        namespace.views().all().stream()
                                .map(view -> new QualifiedName(
                                        view.heading().namespace(),
                                        view.heading().name())))
                .filter(name ->
                        namespace.rule(name.schema(), name.name()).apply(rights).isPresent())
                .flatMap(name -> spellings(name, path))
                .forEach(spelling -> out.add().with("digest", digest(spelling)));
    }

    @SuppressWarnings("deprecation") // It must match SQL's md5.
    private static String digest(String name) {
        return Hashing.md5().hashString(name, StandardCharsets.UTF_8).toString();
    }

    private Stream<String> spellings(QualifiedName name, SearchPath path) {
        Stream<String> qualified =
                Stream.of(name.printed(), Quoting.identifier(name.schema()) + "." + Quoting.identifier(name.name()));
        return namespace.schemaOf(name.name(), path).equals(Optional.of(name.schema()))
                ? Stream.concat(
                        qualified, Stream.of(Quoting.identifierIfNeeded(name.name()), Quoting.identifier(name.name())))
                : qualified;
    }

    /** Of each table and view that the user may read only in part, how. */
    public void addPartialRelations(SystemRows out) {
        partialRelations().forEach((relation, partial) -> {
            out.add()
                    .with("relation", relation)
                    .with("number", 0)
                    .with("closed", !partial.isWhole)
                    .with("filtered", partial.isFiltered);
            partial.closed.forEach((number, name) -> out.add()
                    .with("relation", relation)
                    .with("number", number)
                    .with("digest", digest(name))
                    .with("closed", true)
                    .with("filtered", false));
        });
    }

    /**
     * @param isWhole whether the privilege is on the relation, and not only on columns
     * @param closed the names of the columns that the user may not read, by their numbers
     */
    record Partial(boolean isWhole, boolean isFiltered, Map<Integer, String> closed) {}

    /** The tables and views that the user may read only in part, by their ids in the catalog. */
    Map<Long, Partial> partialRelations() {
        Map<Long, Partial> all = new HashMap<>();
        for (TableSchema table : namespace.tables()) {
            partial(Rights.Target.of(table), () -> CatalogColumn.of(table))
                    .ifPresent(it -> all.put(CatalogRows.Part.TABLE.oid(table), it));
        }
        for (SourceView view : namespace.views().all()) {
            partial(namespace.views().target(view, rights.access()), () -> CatalogColumn.of(view))
                    .ifPresent(it -> all.put(CatalogRows.Part.TABLE.oid(view.id()), it));
        }
        return all;
    }

    private Optional<Partial> partial(Rights.Target target, Supplier<Map<Integer, CatalogColumn>> columns) {
        if (!rights.goesBySource(target) || !rights.allows(target, Rights.Use.QUERY)) {
            return Optional.empty();
        }
        RoleRights role = rights.role().orElseThrow();
        RelationAccess access = rights.ruleOf(target).orElseThrow();
        Map<Integer, CatalogColumn> closed = role.mayReadWhole(access)
                ? Map.of()
                : Maps.filterKeys(columns.get(), number -> !role.mayReadColumn(access, number));
        return Optional.of(new Partial(
                        role.mayReadWhole(access),
                        role.policies(access).isPresent(),
                        Map.copyOf(Maps.transformValues(closed, CatalogColumn::name))))
                .filter(it -> !it.isWhole || it.isFiltered);
    }
}
