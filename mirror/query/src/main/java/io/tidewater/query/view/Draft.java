package io.tidewater.query.view;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.tidewater.dialect.Relation.Name;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.access.Grants;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** The mirror's own objects while one transaction changes them, and the rules of each change. The source's names are not its concern. */
public final class Draft {
    private final OwnObjects base;
    private final Map<String, OwnSchema> schemas = new LinkedHashMap<>();
    private final Map<Name, StoredView> views = new LinkedHashMap<>();
    private final Grants writer;
    private int nextId;

    /** @param base what the transaction began with */
    public Draft(OwnObjects base, OwnObjects soFar, Grants writer) {
        this.base = base;
        this.writer = writer;
        nextId = soFar.nextId();
        soFar.schemas().forEach(schema -> schemas.put(schema.name(), schema));
        soFar.views().forEach(this::put);
    }

    public OwnObjects result() {
        return new OwnObjects(nextId, List.copyOf(schemas.values()), List.copyOf(views.values()));
    }

    public void createSchema(String name, Optional<UUID> user, boolean ifNotExists) {
        if (!(ifNotExists && schemas.containsKey(name))) {
            requireFreeSchema(name);
            schemas.put(name, new OwnSchema(nextId++, name, user, Optional.empty()));
        }
    }

    public void renameSchema(String name, String newName) {
        OwnSchema schema = changeableSchema(name);
        requireFreeSchema(newName);
        schemas.remove(name);
        schemas.put(newName, new OwnSchema(schema.id(), newName, schema.user(), schema.comment()));
        namesIn(name).forEach(view -> move(view, new Name(newName, view.name())));
    }

    public void commentOnSchema(String name, Optional<String> text) {
        OwnSchema schema = changeableSchema(name);
        schemas.put(name, new OwnSchema(schema.id(), name, schema.user(), text));
    }

    public void dropSchema(String name, boolean ifExists, boolean cascade) {
        if (ifExists && !schemas.containsKey(name)) {
            return;
        }
        Set<Name> inside = namesIn(changeableSchema(name).name());
        requireNoDependents("schema " + name, inside, cascade);
        views.keySet().removeAll(withDependents(inside));
        schemas.remove(name);
    }

    /** @param inSourceSchema whether the source has a schema of that name */
    public void createView(Name name, StoredView.Query query, boolean orReplace, boolean inSourceSchema) {
        if (!(orReplace && views.containsKey(name))) {
            requireFreePlace(name, inSourceSchema);
            put(new StoredView(nextId++, name, writer.owner(), query, Map.of()));
            return;
        }
        StoredView old = changeableView(name);
        if (Collections.indexOfSubList(query.columns(), old.query().columns()) != 0) {
            throw new PgException(
                            SqlState.INVALID_TABLE_DEFINITION,
                            "cannot drop or rename columns of view \"%s\"".formatted(name.name()))
                    .withHint("Drop it and create it again in one transaction.");
        }
        put(old.with(query));
    }

    public void renameView(Name name, Name newName, boolean inSourceSchema) {
        var _ = changeableView(name);
        requireFreePlace(newName, inSourceSchema);
        move(name, newName);
        base.views().stream()
                .filter(former -> former.name().equals(newName))
                .flatMap(former -> views.values().stream().filter(view -> view.id() == former.id()))
                .filter(former -> former.byOwner() == view(newName).byOwner())
                .findFirst()
                .ifPresent(former -> succeed(former, view(newName)));
    }

    /** A view that is swapped in takes over the other's grants and readers, so that dropping the other leaves no gap. */
    private void succeed(StoredView former, StoredView successor) {
        put(former.withId(successor.id()));
        put(successor.withId(former.id()));
        for (StoredView reader : List.copyOf(views.values())) {
            if (reader.inputs().anyMatch(former.name()::equals)
                    && !withDependents(Set.of(reader.name())).contains(successor.name())) {
                put(reader.reading(input -> input.equals(former.name()) ? successor.name() : input));
            }
        }
    }

    public void commentOnView(Name name, Optional<String> column, Optional<String> text) {
        StoredView view = changeableView(name);
        int number = column.map(view.query().columns()::indexOf).orElse(-1) + 1;
        if (number == 0 && column.isPresent()) {
            throw new PgException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" of relation \"%s\" does not exist".formatted(column.get(), name.name()));
        }
        put(view.withComment(number, text));
    }

    public void dropViews(List<Name> names, boolean ifExists, boolean cascade) {
        Set<Name> dropped = names.stream()
                .filter(name -> !ifExists || views.containsKey(name))
                .map(name -> changeableView(name).name())
                .collect(Collectors.toSet());
        Set<Name> all = withDependents(dropped);
        requireNoDependents("view " + listed(dropped), Sets.difference(all, dropped), cascade);
        views.keySet().removeAll(all);
    }

    private void move(Name from, Name to) {
        put(view(from).named(to));
        views.remove(from);
        views.replaceAll((_, view) -> view.reading(input -> input.equals(from) ? to : input));
    }

    private void put(StoredView view) {
        views.put(view.name(), view);
    }

    private Set<Name> namesIn(String schema) {
        return ImmutableSet.copyOf(
                Sets.filter(views.keySet(), name -> name.schema().equals(schema)));
    }

    private Set<Name> withDependents(Set<Name> names) {
        Set<Name> all = new HashSet<>(names);
        for (int known = 0; known < all.size(); ) {
            known = all.size();
            for (StoredView view : views.values()) {
                if (view.inputs().anyMatch(all::contains)) {
                    all.add(view.name());
                }
            }
        }
        return all;
    }

    private static void requireNoDependents(String what, Set<Name> dependents, boolean cascade) {
        if (!cascade && !dependents.isEmpty()) {
            throw new PgException(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "cannot drop %s because other objects depend on it".formatted(what))
                    .withDetail("These views do: %s.".formatted(listed(dependents)))
                    .withHint("Use DROP ... CASCADE to drop the dependent objects too.");
        }
    }

    private static String listed(Set<Name> names) {
        return names.stream()
                .map(name -> name.schema() + "." + name.name())
                .sorted()
                .collect(Collectors.joining(", "));
    }

    private StoredView view(Name name) {
        return Optional.ofNullable(views.get(name)).orElseThrow(() -> noSuchView(name));
    }

    public static PgException noSuchView(Name name) {
        return new PgException(SqlState.UNDEFINED_TABLE, "view \"%s\" does not exist".formatted(name.name()));
    }

    private StoredView changeableView(Name name) {
        StoredView view = view(name);
        if (!writer.owner() && (view.byOwner() || !base.isGiven(name.schema(), writer))) {
            throw new PgException(SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of view " + name.name());
        }
        return view;
    }

    private OwnSchema changeableSchema(String name) {
        OwnSchema schema = schemas.get(name);
        if (schema == null) {
            throw new PgException(SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist".formatted(name));
        } else if (!writer.owner() && !base.isGiven(name, writer)) {
            throw denied("for schema " + name);
        }
        return schema;
    }

    private void requireFreeSchema(String name) {
        if (!writer.owner()) {
            throw denied("to name a schema");
        } else if (schemas.containsKey(name) || !namesIn(name).isEmpty()) {
            throw new PgException(SqlState.DUPLICATE_SCHEMA, "schema \"%s\" already exists".formatted(name));
        }
    }

    private void requireFreePlace(Name name, boolean inSourceSchema) {
        if (schemas.containsKey(name.schema()) || !inSourceSchema) {
            var _ = changeableSchema(name.schema());
        } else if (!writer.owner()) {
            throw denied("for schema " + name.schema());
        }
        if (views.containsKey(name)) {
            throw new PgException(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(name.name()));
        }
    }

    private static PgException denied(String what) {
        return new PgException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied " + what)
                .withHint("The mirror's owner can give you a schema with CREATE SCHEMA ... AUTHORIZATION.");
    }
}
