package io.tidewater.table.access;

import com.google.common.base.Suppliers;
import io.tidewater.table.schema.SourceRole;
import io.tidewater.table.schema.SourceView;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** What one role may do at the source, by PostgreSQL's rules. A record has one object for each role. Any thread may call. */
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

    RoleRights(Role role, Map<Long, Role> roles, SourceAccess access) {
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

    public boolean hasPrivilegesOf(long other) {
        return role.superuser() || inherited.contains(other);
    }

    public boolean maySetRole(long other) {
        return role.superuser() || assumable.contains(other);
    }

    public boolean isMemberOf(long other) {
        return role.superuser() || reachedBy(_ -> true).contains(other);
    }

    /** A schema that has been dropped keeps nobody out. */
    public boolean mayUseSchema(long oid) {
        SourceAccess.Schema schema = access.schemas().get(oid);
        return schema == null
                || isAmong(schema.users())
                || hasPrivilegesOf(READ_ALL_DATA)
                || hasPrivilegesOf(WRITE_ALL_DATA);
    }

    /** The names of the schemas that its search path passes over. */
    public Set<String> closedSchemas() {
        return closedSchemas.get();
    }

    /** What a search path means to it. */
    public SourceRole searcher() {
        return new SourceRole(role.name(), closedSchemas());
    }

    /** The role that its sessions start as: itself, unless the setting {@code role} names one that it may take. */
    public RoleRights startsAs() {
        return Optional.ofNullable(access.settingsOf(role).get("role"))
                .flatMap(access::role)
                .filter(other -> maySetRole(other.role.oid()))
                .orElse(this);
    }

    /** Whether it may read every column, present and future. */
    public boolean mayReadWhole(RelationAccess relation) {
        return isAmong(relation.readers()) || hasPrivilegesOf(READ_ALL_DATA);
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
        boolean exempt =
                role.superuser() || role.bypassesRowSecurity() || (hasPrivilegesOf(table.owner()) && !table.forced());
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
        return role.superuser()
                || grantees.oids().contains(Grantees.PUBLIC)
                || inherited.stream().anyMatch(grantees.oids()::contains);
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
