package io.tidewater.query.view;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.tidewater.dialect.Relation.Name;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.query.view.OwnRelation.Sort;
import io.tidewater.table.access.Grants;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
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
    private final Map<Name, OwnRelation> relations = new LinkedHashMap<>();
    private final Map<Integer, List<StoredFile>> files;

    /** By number, the files of the tables that it has written. */
    private final Map<Integer, Map<Long, StoredFile>> edited = new HashMap<>();

    private final long sealedBefore;
    private final Grants writer;
    private int nextId;

    /** @param base what the transaction began with */
    public Draft(OwnObjects base, OwnState soFar, Grants writer) {
        this.base = base;
        this.writer = writer;
        nextId = soFar.objects().nextId();
        soFar.objects().schemas().forEach(schema -> schemas.put(schema.name(), schema));
        soFar.objects().relations().forEach(this::put);
        files = soFar.files();
        sealedBefore = soFar.sealedBefore();
    }

    public OwnState result() {
        List<StoredTable> tables = ImmutableList.copyOf(Iterables.filter(relations.values(), StoredTable.class));
        Map<Integer, List<StoredFile>> kept = new HashMap<>();
        tables.forEach(table -> kept.put(table.storage(), filesOf(table)));
        kept.values().removeIf(List::isEmpty);
        return new OwnState(
                new OwnObjects(
                        nextId,
                        List.copyOf(schemas.values()),
                        ImmutableList.copyOf(Iterables.filter(relations.values(), StoredView.class)),
                        tables),
                kept,
                sealedBefore);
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
        namesIn(name).forEach(inside -> move(inside, new Name(newName, inside.name())));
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
        relations.keySet().removeAll(withDependents(inside));
        schemas.remove(name);
    }

    /** @param inSourceSchema whether the source has a schema of that name */
    public void createView(Name name, StoredView.Query query, boolean orReplace, boolean inSourceSchema) {
        if (!(orReplace && relations.containsKey(name))) {
            requireFreePlace(name, inSourceSchema);
            put(new StoredView(nextId++, name, writer.owner(), query, Map.of()));
            return;
        }
        var old = (StoredView) changeable(name, Sort.VIEW);
        if (Collections.indexOfSubList(query.columns(), old.query().columns()) != 0) {
            throw new PgException(
                            SqlState.INVALID_TABLE_DEFINITION,
                            "cannot drop or rename columns of view \"%s\"".formatted(name.name()))
                    .withHint("Drop it and create it again in one transaction.");
        }
        put(old.with(query));
    }

    public void createTable(StoredTable table, List<StoredFile> rows) {
        requireFreePlace(table.name(), false);
        putWithNewStorage(table.madeBy(nextId++, writer.owner()), rows);
    }

    /** Gives a materialized view other rows, which may have other types. */
    public void refresh(StoredTable seen, StoredTable fresh, List<StoredFile> rows) {
        StoredTable now = sameTable(seen);
        putWithNewStorage(
                fresh.with(now.id(), now.name(), now.comments()).materializing(now.query(), fresh.populated()), rows);
    }

    private void putWithNewStorage(StoredTable table, List<StoredFile> rows) {
        if (Iterables.any(
                relations.values(), other -> other instanceof StoredTable it && it.storage() == table.storage())) {
            throw conflict(table);
        }
        put(table);
        edited.put(table.storage(), new LinkedHashMap<>());
        rewrite(table, List.of(), rows, Origins.NONE);
    }

    /** Takes some of a table's files away, and adds others. Writers that take no file twice do not conflict. */
    public void rewrite(StoredTable seen, List<StoredFile> removed, List<StoredFile> added, Origins origins) {
        StoredTable table = sameTable(seen);
        Map<Long, StoredFile> byNumber = edited.computeIfAbsent(table.storage(), storage -> {
            Map<Long, StoredFile> all = new LinkedHashMap<>();
            files.getOrDefault(storage, List.of()).forEach(file -> all.put(file.number(), file));
            return all;
        });
        if (!removed.stream().allMatch(file -> byNumber.remove(file.number(), file))
                || !added.stream().allMatch(file -> byNumber.putIfAbsent(file.number(), file) == null)) {
            throw conflict(table);
        }
        put(table.from(table.origins().plus(origins)));
    }

    public void truncate(StoredTable seen) {
        put(sameTable(seen).from(Origins.NONE));
        edited.put(seen.storage(), new LinkedHashMap<>());
    }

    /** For a change that would take away rows which another transaction has added since. */
    public void requireUnchanged(StoredTable seen, List<StoredFile> rows) {
        if (!filesOf(sameTable(seen)).equals(rows)) {
            throw conflict(seen);
        }
    }

    private List<StoredFile> filesOf(StoredTable table) {
        Map<Long, StoredFile> written = edited.get(table.storage());
        return written != null ? List.copyOf(written.values()) : files.getOrDefault(table.storage(), List.of());
    }

    private StoredTable sameTable(StoredTable seen) {
        if (relations.get(seen.name()) instanceof StoredTable now && now.storage() == seen.storage()) {
            return (StoredTable) changeable(seen.name(), seen.sort());
        }
        throw conflict(seen);
    }

    private static PgException conflict(StoredTable table) {
        return new PgException(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access due to a concurrent change of %s \"%s\""
                                .formatted(table.sort(), table.name().name()))
                .withHint("Run the transaction again.");
    }

    public void renameColumn(Name name, String column, String newName) {
        if (!(changeable(name) instanceof StoredTable table) || table.query().isPresent()) {
            throw PgException.unsupported("renaming a column of a view");
        }
        int number = numberOf(table, column);
        if (table.columnNames().contains(newName)) {
            throw new PgException(
                    SqlState.DUPLICATE_COLUMN,
                    "column \"%s\" of relation \"%s\" already exists".formatted(newName, name.name()));
        } else if (withDependents(Set.of(name)).size() > 1) {
            throw PgException.unsupported("renaming a column of a table that views depend on");
        }
        List<StoredColumn> columns = new ArrayList<>(table.columns());
        columns.set(number - 1, columns.get(number - 1).named(newName));
        put(table.holding(table.storage(), List.copyOf(columns)));
    }

    public void rename(Name name, Name newName, boolean inSourceSchema) {
        requireFreePlace(newName, changeable(name) instanceof StoredView && inSourceSchema);
        move(name, newName);
        OwnRelation moved = relation(newName);
        base.relations()
                .filter(former -> former.name().equals(newName))
                .flatMap(former -> relations.values().stream().filter(now -> now.id() == former.id()))
                .filter(former -> former.byOwner() == moved.byOwner())
                .findFirst()
                .ifPresent(former -> succeed(former, moved));
    }

    /** A relation that is swapped in takes over the other's grants and readers, so that dropping the other leaves no gap. */
    private void succeed(OwnRelation former, OwnRelation successor) {
        put(former.with(successor.id(), former.name(), former.comments()));
        put(successor.with(former.id(), successor.name(), successor.comments()));
        for (OwnRelation reader : List.copyOf(relations.values())) {
            if (reader.inputs().anyMatch(former.name()::equals)
                    && !withDependents(Set.of(reader.name())).contains(successor.name())) {
                put(reader.reading(input -> input.equals(former.name()) ? successor.name() : input));
            }
        }
    }

    public void comment(Name name, Optional<String> column, Optional<String> text) {
        OwnRelation relation = changeable(name);
        Map<Integer, String> all = new HashMap<>(relation.comments());
        all.compute(column.map(it -> numberOf(relation, it)).orElse(0), (_, _) -> text.orElse(null));
        put(relation.with(relation.id(), name, all));
    }

    public static int numberOf(OwnRelation relation, String column) {
        if (!relation.columnNames().contains(column)) {
            throw new PgException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" of relation \"%s\" does not exist"
                            .formatted(column, relation.name().name()));
        }
        return relation.columnNames().indexOf(column) + 1;
    }

    public void drop(Sort sort, List<Name> names, boolean ifExists, boolean cascade) {
        Set<Name> dropped = names.stream()
                .filter(name -> !ifExists || relations.containsKey(name))
                .map(name -> changeable(name, sort).name())
                .collect(Collectors.toSet());
        Set<Name> all = withDependents(dropped);
        requireNoDependents(sort + " " + listed(dropped), Sets.difference(all, dropped), cascade);
        relations.keySet().removeAll(all);
    }

    private void move(Name from, Name to) {
        OwnRelation moved = relation(from);
        put(moved.with(moved.id(), to, moved.comments()));
        relations.remove(from);
        relations.replaceAll((_, reader) -> reader.reading(input -> input.equals(from) ? to : input));
    }

    private void put(OwnRelation relation) {
        relations.put(relation.name(), relation);
    }

    private Set<Name> namesIn(String schema) {
        return ImmutableSet.copyOf(
                Sets.filter(relations.keySet(), name -> name.schema().equals(schema)));
    }

    private Set<Name> withDependents(Set<Name> names) {
        Set<Name> all = new HashSet<>(names);
        for (int known = 0; known < all.size(); ) {
            known = all.size();
            for (OwnRelation reader : relations.values()) {
                if (reader.inputs().anyMatch(all::contains)) {
                    all.add(reader.name());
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
                    .withDetail("These do: %s.".formatted(listed(dependents)))
                    .withHint("Use DROP ... CASCADE to drop the dependent objects too.");
        }
    }

    private static String listed(Set<Name> names) {
        return names.stream()
                .map(name -> name.schema() + "." + name.name())
                .sorted()
                .collect(Collectors.joining(", "));
    }

    private OwnRelation relation(Name name) {
        return Optional.ofNullable(relations.get(name)).orElseThrow(() -> noSuch("relation", name));
    }

    public static PgException noSuch(String what, Name name) {
        return new PgException(SqlState.UNDEFINED_TABLE, "%s \"%s\" does not exist".formatted(what, name.name()));
    }

    /** The relation of this name, if it is of that sort and the writer may change it. */
    public OwnRelation changeable(Name name, Sort sort) {
        OwnRelation relation = changeable(name);
        if (relation.sort() != sort) {
            throw new PgException(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a %s".formatted(name.name(), sort));
        }
        return relation;
    }

    public OwnRelation changeable(Name name) {
        OwnRelation relation = relation(name);
        if (!writer.owner() && (relation.byOwner() || !base.isGiven(name.schema(), writer))) {
            throw new PgException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of %s %s".formatted(relation.sort(), name.name()));
        }
        return relation;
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
        if (relations.containsKey(name)) {
            throw new PgException(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(name.name()));
        }
    }

    private static PgException denied(String what) {
        return new PgException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied " + what)
                .withHint("The mirror's owner can give you a schema with CREATE SCHEMA ... AUTHORIZATION.");
    }
}
