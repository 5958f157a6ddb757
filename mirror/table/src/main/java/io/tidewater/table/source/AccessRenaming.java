package io.tidewater.table.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import io.tidewater.base.Json;
import io.tidewater.table.access.Grantees;
import io.tidewater.table.access.ObjectOutline;
import io.tidewater.table.access.RelationAccess;
import io.tidewater.table.access.Role;
import io.tidewater.table.access.SourceAccess;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Puts the entries of a further source's record of access beside those of the first, with oids that none of those has. */
record AccessRenaming(SourceScope source, DefinitionRenaming definitions) {
    /** Empty for what the first source alone decides: settings, and who may call PostgreSQL's own functions. */
    Optional<Map.Entry<String, String>> entry(String name, String json) {
        if (name.equals(SourceAccess.IDENTITY)) {
            return Optional.of(Map.entry(SourceAccess.IDENTITY + "." + source.number(), json));
        }
        String[] parts = name.split("\\.", 2);
        if (parts[0].equals(SourceAccess.DROPPED)) {
            return Optional.of(Map.entry(SourceAccess.DROPPED + "." + withOid(parts[1]), json));
        }
        return Arrays.stream(SourceAccess.Kind.values())
                .filter(kind -> kind.entry(0).equals(parts[0] + ".0"))
                .findAny()
                .flatMap(kind -> value(kind, json.getBytes(UTF_8)))
                .map(value -> Map.entry(withOid(name), Json.text(value)));
    }

    private String withOid(String name) {
        int start = name.indexOf('.') + 1;
        return name.substring(0, start) + source.oid(Long.parseLong(name.substring(start)));
    }

    private Optional<Object> value(SourceAccess.Kind kind, byte[] json) {
        return switch (kind) {
            case ROLE -> Optional.of(role(Json.parse(json, Role.class)));
            case SCHEMA -> {
                var schema = Json.parse(json, SourceAccess.Schema.class);
                yield Optional.of(new SourceAccess.Schema(source.schema(schema.name()), grantees(schema.users())));
            }
            case RELATION -> Optional.of(relation(Json.parse(json, RelationAccess.class)));
            case FUNCTION -> {
                var function = Json.parse(json, SourceAccess.Function.class);
                yield Optional.of(new SourceAccess.Function(
                        source.oid(function.schema()), source.oid(function.owner()), grantees(function.callers())));
            }
            case BUILT_IN -> Optional.empty();
            case RELATION_OUTLINE, FUNCTION_OUTLINE, TYPE_OUTLINE, DROPPED_FIELDS, COLUMN_TYPES, OWN_OPERATORS ->
                Optional.of(Json.parse(json, ObjectOutline.class).in(source.number()));
        };
    }

    private Role role(Role role) {
        return new Role(
                source.oid(role.oid()),
                role.name(),
                role.superuser(),
                role.bypassesRowSecurity(),
                role.inherits(),
                role.canLogIn(),
                role.hasExpired(),
                role.mayConnect(),
                role.connectionLimit(),
                Map.of(),
                DefinitionRenaming.each(
                        role.memberships(), it -> new Role.Membership(source.oid(it.role()), it.inherit(), it.set())));
    }

    private RelationAccess relation(RelationAccess relation) {
        return new RelationAccess(
                source.oid(relation.schema()),
                source.oid(relation.owner()),
                grantees(relation.readers()),
                new TreeMap<>(Maps.transformValues(relation.columnReaders(), this::grantees)),
                relation.hasHadColumnReaders(),
                relation.rowSecurity(),
                relation.forced(),
                DefinitionRenaming.each(
                        relation.policies(),
                        policy -> new RelationAccess.Policy(
                                policy.name(),
                                policy.permissive(),
                                grantees(policy.roles()),
                                policy.condition().map(definitions::printed),
                                policy.version())));
    }

    private Grantees grantees(Grantees grantees) {
        return grantees.in(source.number());
    }
}
