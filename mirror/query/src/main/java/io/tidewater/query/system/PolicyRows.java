package io.tidewater.query.system;

import io.tidewater.table.access.Grantees;
import io.tidewater.table.access.RelationAccess;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.Role;
import io.tidewater.table.access.RoleRights;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes the policies for reading: all of them to the owner, and to anyone else those that hold for that user. */
public final class PolicyRows {
    /** After the ids of generated columns. */
    private static final long FIRST_OID = 5L << 29;

    private record Listed(TableSchema table, RelationAccess.Policy policy) {}

    private final Rights rights;
    private final Predicate<SourceView.Definition> isShown;
    private final List<String> users;
    private final List<Listed> listed = new ArrayList<>();

    PolicyRows(List<TableSchema> tables, Rights rights, Predicate<SourceView.Definition> isShown, List<String> users) {
        this.rights = rights;
        this.isShown = isShown;
        this.users = users;
        for (TableSchema table : tables) {
            SourceView.oidOf(table)
                    .flatMap(rights.access()::relation)
                    .flatMap(access -> rights.grants().owner()
                            ? Optional.of(access.policies())
                            : rights.role().flatMap(role -> role.policies(access)))
                    .ifPresent(policies -> policies.forEach(policy -> listed.add(new Listed(table, policy))));
        }
    }

    /** The roles that the policies are shown to name. */
    public Set<Long> roleOids() {
        return listed.stream()
                .flatMap(each -> roles(each.policy()))
                .map(Role::oid)
                .collect(Collectors.toSet());
    }

    /** Fills {@code pg_policy}. */
    public void addByIds(SystemRows out) {
        long oid = FIRST_OID;
        for (Listed each : listed) {
            RelationAccess.Policy policy = each.policy();
            out.add()
                    .with("oid", oid++)
                    .with("polname", policy.name())
                    .with("polrelid", CatalogRows.Part.TABLE.oid(each.table()))
                    .with("polcmd", 'r')
                    .with("polpermissive", policy.permissive())
                    .with(
                            "polroles",
                            isPublic(policy)
                                    ? List.of(Grantees.PUBLIC)
                                    : roles(policy)
                                            .map(role -> PrivilegeRows.oid(role, users))
                                            .toList())
                    .with("polqual", condition(policy).orElse(null));
        }
    }

    /** Fills {@code pg_policies}. */
    public void addByNames(SystemRows out) {
        for (Listed each : listed) {
            RelationAccess.Policy policy = each.policy();
            out.add()
                    .with("schemaname", each.table().namespace())
                    .with("tablename", each.table().name())
                    .with("policyname", policy.name())
                    .with("permissive", policy.permissive() ? "PERMISSIVE" : "RESTRICTIVE")
                    .with(
                            "roles",
                            isPublic(policy)
                                    ? List.of("public")
                                    : roles(policy).map(Role::name).sorted().toList())
                    .with("cmd", "SELECT")
                    .with("qual", condition(policy).orElse(null));
        }
    }

    private static boolean isPublic(RelationAccess.Policy policy) {
        return policy.roles().oids().contains(Grantees.PUBLIC);
    }

    private Stream<Role> roles(RelationAccess.Policy policy) {
        return policy.roles().oids().stream()
                .filter(oid -> rights.role().stream().allMatch(own -> own.isMemberOf(oid)))
                .flatMap(oid -> rights.access().role(oid).stream())
                .map(RoleRights::role);
    }

    private Optional<String> condition(RelationAccess.Policy policy) {
        return policy.condition().filter(isShown).flatMap(SourceView.Definition::query);
    }
}
