package io.tidewater.table.access;

import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.shard.Shards;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The one rule of what a user may read, for every way of reading.
 *
 * <ol>
 *   <li>The owner reads everything.
 *   <li>Anyone else needs a grant here. A user that is {@linkplain Grants#asSource as at the source} needs one only for feeds and histories.
 *   <li>Such a user, and any user of a table or view with a restriction, also needs the privileges of a role at the source,
 *       and reads by that role's policies. Only {@link Grants#unrestricted} lifts that.
 *   <li>What the source has dropped is no more open than what has taken its name.
 *   <li>What the record does not know yet is closed. So is all that goes by a record which has lapsed.
 * </ol>
 *
 * @param access the newest that is known, whatever the position of the read
 * @param role the source's role that the user acts as, if there is one
 */
public record Rights(Grants grants, SourceAccess access, Optional<RoleRights> role) {
    public static final Rights OWNER = new Rights(Grants.OWNER, SourceAccess.NONE, Optional.empty());

    /** A way of reading. */
    public enum Use {
        /** A query, which policies and column privileges narrow. */
        QUERY,
        /** What tells of all rows and columns: files, counts and sizes. */
        WHOLE,
        FEED,
        /** A query of all versions of the rows. */
        HISTORY
    }

    /**
     * A table or view.
     *
     * @param id what grants know it by
     * @param restriction one that is on it or behind it, whatever the record says of it
     * @param others its oids in further shards, each of which must allow a read too
     */
    public record Target(
            int id, String schema, String name, Optional<Long> oid, Optional<String> restriction, List<Long> others) {
        public Target(int id, String schema, String name, Optional<Long> oid, Optional<String> restriction) {
            this(id, schema, name, oid, restriction, List.of());
        }

        public static Target of(TableSchema table) {
            return new Target(
                    Grants.firstId(table),
                    table.namespace(),
                    table.name(),
                    SourceView.oidOf(table),
                    Grants.restriction(table),
                    Shards.oids(table).stream().skip(1).toList());
        }
    }

    /** Why something may not be read. */
    public sealed interface Denial {
        /** The user lacks a grant here, or the role a privilege at the source. */
        record NotGranted() implements Denial {}

        /** The record is expected to tell soon. */
        record Unknown() implements Denial {}

        /** See {@link SourceAccess#hasLapsed}. */
        record Lapsed() implements Denial {}

        /** It takes a role at the source, and the user has none. */
        record NoRole(Optional<String> restriction) implements Denial {}

        /** The role may read part of it, and this way of reading would show all. */
        record OnlyInPart(String restriction) implements Denial {}
    }

    /** Those of a user who has just connected, and has not taken another role. A role that is locked out counts as none. */
    public static Rights of(String user, Grants grants, SourceAccess access) {
        return new Rights(
                grants,
                access,
                grants.owner()
                        ? Optional.empty()
                        : access.role(user)
                                .filter(own -> !own.role().isLockedOut())
                                .map(own -> own.heldBy(Optional.of(user))));
    }

    /** The same for all users who differ only in their grants here, since those change no plan. */
    public Rights withoutGrants() {
        return new Rights(
                new Grants(
                        grants.owner(),
                        grants.asSource(),
                        Selection.ALL,
                        Selection.ALL,
                        grants.unrestricted(),
                        Selection.ALL),
                access,
                role);
    }

    /** Whether it cannot even be told which tables the user may read, so that no list of them may be shown. */
    public boolean haveLapsed() {
        return grants.asSource() && access.hasLapsed();
    }

    /** Whether the user is as at the source, which has no role for it or has locked that out. It then reads nothing. */
    public boolean lackTheirRole() {
        return grants.asSource() && access.exists() && role.isEmpty();
    }

    /** Whether the user may use what a role of this name owns. */
    public boolean hasPrivilegesOf(String owner) {
        return grants.owner()
                || role.filter(acting -> acting.role().superuser()
                                || access.role(owner)
                                        .filter(other -> acting.hasPrivilegesOf(
                                                other.role().oid()))
                                        .isPresent())
                        .isPresent();
    }

    public boolean allows(Target target, Use use) {
        return denial(target, use).isEmpty();
    }

    public boolean allows(TableSchema table, Use use) {
        return allows(Target.of(table), use);
    }

    /** What it is in each shard. A restriction in one makes the privileges of all count. */
    public List<Target> inEachShard(Target target) {
        return target.others.isEmpty()
                ? List.of(target)
                : Stream.concat(target.oid.stream(), target.others.stream())
                        .map(oid -> new Target(
                                target.id, target.schema, target.name, Optional.of(oid), restriction(target)))
                        .toList();
    }

    public Optional<Denial> denial(Target target, Use use) {
        return target.others.isEmpty() || grants.owner()
                ? denialOfOne(target, use)
                : inEachShard(target).stream()
                        .flatMap(part -> denialOfOne(part, use).stream())
                        .findFirst();
    }

    private Optional<Denial> denialOfOne(Target target, Use use) {
        if (grants.owner()) {
            return Optional.empty();
        } else if (use == Use.HISTORY) {
            return Stream.of(target.schema(), recordedSchemaOf(target))
                            .allMatch(schema -> grants.histories().contains(target.id(), schema))
                    ? denial(target, Use.QUERY)
                    : Optional.of(new Denial.NotGranted());
        } else if (!isGranted(target, target.schema(), use)) {
            return Optional.of(new Denial.NotGranted());
        } else if (!isGranted(target, recordedSchemaOf(target), use)) {
            // It has moved, and either the read or the record may be the older one.
            return Optional.of(new Denial.Unknown());
        } else if (lackTheirRole()) {
            return Optional.of(new Denial.NoRole(Optional.empty()));
        } else if (isUnrestricted(target)) {
            return Optional.empty();
        }
        Optional<RelationAccess> relation = ruleOf(target);
        if (relation.isEmpty()) {
            return access.exists() || goesBySource(target) ? Optional.of(new Denial.Unknown()) : Optional.empty();
        } else if (!goesBySource(target)) {
            return Optional.empty();
        } else if (access.hasLapsed(relation.get().schema())) {
            return Optional.of(new Denial.Lapsed());
        }
        return role.isEmpty()
                ? Optional.of(new Denial.NoRole(restriction(target)))
                : denial(role.get(), relation.get(), use)
                        .or(() -> target.oid()
                                .flatMap(oid -> access.successor(oid, target.schema(), target.name()))
                                .flatMap(next -> denialBySuccessor(role.get(), next, relation.get(), use)));
    }

    /** What the source says of it. */
    public Optional<RelationAccess> ruleOf(Target target) {
        return target.oid()
                .flatMap(oid -> target.restriction().isPresent()
                        ? access.relation(oid)
                        : access.relation(oid, target.schema(), target.name()));
    }

    /** Whether the role's privileges and policies hold for it. */
    public boolean goesBySource(Target target) {
        return !grants.owner()
                && !isUnrestricted(target)
                && (grants.asSource() || restriction(target).isPresent());
    }

    /** What hides part of it from some roles. */
    public Optional<String> restriction(Target target) {
        return target.oid()
                .flatMap(oid -> access.restriction(oid, target.schema(), target.name()))
                .or(target::restriction)
                .or(() -> target.others.stream()
                        .flatMap(oid -> access.relation(oid).flatMap(RelationAccess::restriction).stream())
                        .findFirst());
    }

    /** Whether it may be named in a statement. Grants here take no notice of the source's schemas. */
    public boolean mayUseSchemaOf(Target target) {
        return !grants.asSource()
                || isUnrestricted(target)
                || role.isEmpty()
                || inEachShard(target).stream()
                        .flatMap(part -> ruleOf(part).stream())
                        .allMatch(relation -> role.get().mayUseSchema(relation.schema()));
    }

    private String recordedSchemaOf(Target target) {
        return target.oid()
                .flatMap(access::relation)
                .map(relation -> access.schemas().get(relation.schema()))
                .map(SourceAccess.Schema::name)
                .orElse(target.schema());
    }

    private boolean isGranted(Target target, String schema, Use use) {
        return use == Use.FEED
                ? grants.feeds().contains(target.id(), schema)
                : grants.asSource() || grants.tables().contains(target.id(), schema);
    }

    private boolean isUnrestricted(Target target) {
        return grants.unrestricted().contains(target.id());
    }

    private Optional<Denial> denialBySuccessor(
            RoleRights reader, RelationAccess successor, RelationAccess dropped, Use use) {
        if (grants.asSource() && !reader.mayUseSchema(successor.schema()) && successor.schema() != dropped.schema()) {
            return Optional.of(new Denial.NotGranted());
        }
        return denial(reader, successor, use)
                .or(() -> Optional.of(new Denial.Unknown()).filter(_ -> !reader.readsAsMuch(successor, dropped)));
    }

    private Optional<Denial> denial(RoleRights reader, RelationAccess relation, Use use) {
        if (!reader.mayReadAnyColumn(relation)) {
            return Optional.of(new Denial.NotGranted());
        } else if (use == Use.QUERY) {
            return Optional.empty();
        } else if (grants.asSource() && !reader.mayUseSchema(relation.schema())) {
            return Optional.of(new Denial.NotGranted());
        } else if (reader.policies(relation).isPresent()) {
            return Optional.of(new Denial.OnlyInPart("row security"));
        }
        return reader.mayReadWhole(relation)
                ? Optional.empty()
                : Optional.of(new Denial.OnlyInPart("column privileges"));
    }
}
