package io.tidewater.table.access;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSortedSet;
import io.tidewater.table.schema.SourceRole;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.source.SourceScope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * What one role may do at its source, by PostgreSQL's rules. It may do nothing at any other. A session's role also {@linkplain #reach
 * reaches} further sources, where its namesake decides. A record has one object for each role and reach. Any thread may call.
 */
public final class RoleRights {
    private static final long READ_ALL_DATA = 6181;
    private static final long WRITE_ALL_DATA = 6182;

    private final Role role;
    private final Map<Long, Role> roles;
    private final SourceAccess access;

    /** The roles whose privileges it has, itself among them. */
    private final Set<Long> inherited;

    private final Set<Long> assumable;
    private final Supplier<Set<String>> closedSchemas;

    private final int source;
    private final Set<Integer> reach;
    private final Map<Set<Integer>, RoleRights> reaching = new ConcurrentHashMap<>();

    RoleRights(Role role, Map<Long, Role> roles, SourceAccess access, Set<Integer> reach) {
        source = SourceScope.ofOid(role.oid());
        this.reach = reach;
        this.role = role;
        this.roles = roles;
        this.access = access;
        inherited = reachedBy(Role.Membership::inherit);
        assumable = reachedBy(Role.Membership::set);
        closedSchemas = Suppliers.memoize(() -> access.schemas().entrySet().stream()
                .filter(schema -> !mayUseSchema(schema.getKey()))
                .map(schema -> schema.getValue().name())
                .collect(Collectors.toUnmodifiableSet()));
    }

    public Role role() {
        return role;
    }

    /** The numbers of the further sources at which it stands for the role of its name. */
    public Set<Integer> reach() {
        return reach;
    }

    public RoleRights reaching(Set<Integer> sources) {
        return sources.equals(reach)
                ? this
                : reaching.computeIfAbsent(
                        ImmutableSortedSet.copyOf(sources), sorted -> new RoleRights(role, roles, access, sorted));
    }

    /**
     * As a session has it: it reaches the sources where that user could log in and take this role.
     *
     * @param user empty for the cluster's owner, who may take any
     */
    public RoleRights heldBy(Optional<String> user) {
        return access.furtherSources().isEmpty()
                ? this
                : reaching(access.furtherSources().stream()
                        .map(SourceScope::number)
                        .filter(further -> access.role(further, role.name())
                                .filter(taken -> user.isEmpty()
                                        || access.role(further, user.get())
                                                .filter(own ->
                                                        !own.role.isLockedOut() && own.maySetRole(taken.role.oid()))
                                                .isPresent())
                                .isPresent())
                        .collect(Collectors.toSet()));
    }

    /** The role that decides for it at a source. */
    public Optional<RoleRights> at(int other) {
        return other == source
                ? Optional.of(this)
                : reach.contains(other) ? access.role(other, role.name()) : Optional.empty();
    }

    private boolean holdsFor(long oid, Predicate<RoleRights> test) {
        return at(SourceScope.ofOid(oid)).filter(test).isPresent();
    }

    private boolean hasBuiltInRole(long builtIn) {
        return hasPrivilegesOf(SourceScope.oid(source, builtIn));
    }

    public boolean hasPrivilegesOf(long other) {
        return holdsFor(other, it -> it.role.superuser() || it.inherited.contains(other));
    }

    public boolean maySetRole(long other) {
        return holdsFor(other, it -> it.role.superuser() || it.assumable.contains(other));
    }

    public boolean isMemberOf(long other) {
        return holdsFor(
                other, it -> it.role.superuser() || it.reachedBy(_ -> true).contains(other));
    }

    /** A schema that has been dropped keeps nobody out. */
    public boolean mayUseSchema(long oid) {
        SourceAccess.Schema schema = access.schemas().get(oid);
        return schema == null
                || isAmong(schema.users())
                || holdsFor(oid, it -> it.hasBuiltInRole(READ_ALL_DATA) || it.hasBuiltInRole(WRITE_ALL_DATA));
    }

    /** The names of the schemas that its search path passes over. */
    public Set<String> closedSchemas() {
        return closedSchemas.get();
    }

    /** What a search path means to it. */
    public SourceRole searcher() {
        return access.searcher(role.name(), closedSchemas());
    }

    /** The role that its sessions start as: itself, unless the setting {@code role} names one that it may take. */
    public RoleRights startsAs() {
        return Optional.ofNullable(access.settingsOf(role).get("role"))
                .flatMap(access::role)
                .filter(other -> other.role.oid() != role.oid() && maySetRole(other.role.oid()))
                .map(other -> other.heldBy(Optional.of(role.name())))
                .orElse(this);
    }

    /** Whether it may read every column, present and future. */
    public boolean mayReadWhole(RelationAccess relation) {
        return isAmong(relation.readers()) || holdsFor(relation.schema(), it -> it.hasBuiltInRole(READ_ALL_DATA));
    }

    public boolean mayReadColumn(RelationAccess relation, int number) {
        Grantees readers = relation.columnReaders().get(number);
        return mayReadWhole(relation) || (readers != null && isAmong(readers));
    }

    public boolean mayReadAnyColumn(RelationAccess relation) {
        return mayReadWhole(relation)
                || relation.columnReaders().values().stream().anyMatch(this::isAmong);
    }

    /** The policies that it reads the table by, or nothing if it reads every row. Without a permissive one it reads none. */
    public Optional<List<RelationAccess.Policy>> policies(RelationAccess table) {
        boolean exempt = holdsFor(table.schema(), it -> it.role.superuser() || it.role.bypassesRowSecurity())
                || (hasPrivilegesOf(table.owner()) && !table.forced());
        return !table.rowSecurity() || exempt
                ? Optional.empty()
                : Optional.of(table.policies().stream()
                        .filter(policy -> isAmong(policy.roles()))
                        .toList());
    }

    /** Whether it may read all of one table or view that it could of another, were their rows the same. */
    public boolean readsAsMuch(RelationAccess later, RelationAccess earlier) {
        return mayReadWhole(later)
                && (policies(later).isEmpty() || conditions(later).equals(conditions(earlier)));
    }

    private record Condition(boolean permissive, Optional<String> text) {}

    private Optional<Set<Condition>> conditions(RelationAccess table) {
        return policies(table)
                .map(all -> all.stream()
                        .map(policy -> new Condition(
                                policy.permissive(), policy.condition().flatMap(SourceView.Definition::query)))
                        .collect(Collectors.toSet()));
    }

    public boolean isAmong(Grantees grantees) {
        return at(grantees.source())
                .filter(it -> it.role.superuser()
                        || grantees.oids().contains(Grantees.PUBLIC)
                        || it.inherited.stream().anyMatch(grantees.oids()::contains))
                .isPresent();
    }

    private Set<Long> reachedBy(Predicate<Role.Membership> passable) {
        Set<Long> reached = new HashSet<>(Set.of(role.oid()));
        for (Deque<Long> next = new ArrayDeque<>(reached); !next.isEmpty(); ) {
            Optional.ofNullable(roles.get(next.pop())).stream()
                    .flatMap(member -> member.memberships().stream())
                    .filter(passable)
                    .map(Role.Membership::role)
                    .filter(reached::add)
                    .forEach(next::add);
        }
        return reached;
    }

    @Override
    public String toString() {
        return role.name();
    }
}
