package io.tidewater.table.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.tidewater.base.Json;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceRole;
import io.tidewater.table.shard.Likeness;
import io.tidewater.table.shard.Likenesses;
import io.tidewater.table.source.SourceScope;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Who may read what at the source, as of one look at its catalog. It is one topic of the database's attributes, with an
 * entry for each role, schema, relation and function. Unlike the other topics, the newest holds for reads at every position.
 * Entries are parsed when first used. Any thread may call.
 */
public final class SourceAccess {
    public static final String TOPIC = "access";

    /** That of a source without roles, or of one that capture has not looked at yet. */
    public static final SourceAccess NONE = new SourceAccess(Attributes.NONE, Definitions.NONE, Set.of());

    /** The kinds of entry. An entry's name is its kind's prefix and an oid. */
    public enum Kind {
        ROLE("role."),
        SCHEMA("schema."),
        RELATION("relation."),
        FUNCTION("function."),
        BUILT_IN("built_in."),
        RELATION_OUTLINE("relation_outline."),
        FUNCTION_OUTLINE("function_outline."),
        /** Of an enum or a composite type. */
        TYPE_OUTLINE("type_outline."),
        /** By a table's oid, of the fields that have been dropped at any depth of its columns' types, if there are any. */
        DROPPED_FIELDS("dropped_fields."),
        /** By a table's oid, of the types that its columns have. */
        COLUMN_TYPES("column_types."),
        /** Under the oid 0, of all operators and casts of the database's own, if there are any. */
        OWN_OPERATORS("own_operators.");

        private final String prefix;

        Kind(String prefix) {
            this.prefix = prefix;
        }

        public String entry(long oid) {
            return prefix + oid;
        }

        /** The entries of this kind, by oid. */
        public Map<Long, String> among(Attributes entries) {
            return entries.topic(prefix.substring(0, prefix.length() - 1)).values().entrySet().stream()
                    .collect(ImmutableMap.toImmutableMap(entry -> Long.valueOf(entry.getKey()), Map.Entry::getValue));
        }
    }

    /** The entry that names the database's history. Oids mean the same in two records only if it is the same. */
    public static final String IDENTITY = "identity";

    /** The topic, within the record, of the names of further sources by their numbers. Each has its history under {@link #IDENTITY}. */
    public static final String SOURCES = "source";

    /** The entry that marks a record as {@link #about} a snapshot of another history. It is never stored. */
    private static final String OTHER_HISTORY = "other_history";

    /** The entry with what {@code ALTER DATABASE … SET} and {@code ALTER ROLE ALL SET} have given, by lower-case name. */
    public static final String SETTINGS = "settings";

    /** The topic, within the record, of when each entry's object was found gone, in seconds since 1970. */
    public static final String DROPPED = "dropped";

    /** @param users the roles with {@code USAGE} */
    public record Schema(String name, Grantees users) {}

    /** @param callers the roles with {@code EXECUTE} */
    public record Function(long schema, long owner, Grantees callers) {}

    /**
     * One of PostgreSQL's functions that everybody could call until that was revoked.
     *
     * @param names its own, and those of its operators
     */
    public record BuiltIn(List<String> names, Grantees callers) {}

    public record Settings(Map<String, String> values) {}

    private record RoleName(int source, String name) {}

    private record Outlines(Map<Long, ObjectOutline> byOid, ListMultimap<Long, Long> oidsByName) {}

    private final Attributes entries;
    private final Definitions definitions;
    private final Set<Integer> lapsedSources;
    private final Map<Set<Integer>, SourceAccess> lapsed = new ConcurrentHashMap<>();
    private final List<SourceScope> furtherSources;
    private final boolean knowsOids;
    private final Supplier<SourceAccess> withoutOids;
    private final Supplier<String> digest = Suppliers.memoize(
            () -> Hashing.sha256().hashBytes(Json.bytes(attributes())).toString());
    private final Supplier<Map<Long, Role>> roles;
    private final Supplier<List<Role>> firstRoles;
    private final Supplier<Map<RoleName, Role>> rolesByName;
    private final Supplier<Map<Long, Schema>> schemas;
    private final Supplier<Map<Long, BuiltIn>> builtIns;
    private final Supplier<Likenesses> likenesses;
    private final Map<Long, Optional<RelationAccess>> relations = new ConcurrentHashMap<>();
    private final Map<Kind, Outlines> outlines = new ConcurrentHashMap<>();
    private final Map<Long, RoleRights> rights = new ConcurrentHashMap<>();

    private SourceAccess(Attributes entries, Definitions definitions, Set<Integer> lapsedSources) {
        this.entries = entries;
        this.definitions = definitions;
        this.lapsedSources = lapsedSources;
        furtherSources = furtherSources(entries.topic(SOURCES));
        knowsOids = entries.get(OTHER_HISTORY).isEmpty();

        withoutOids = Suppliers.memoize(() ->
                new SourceAccess(entries.with(OTHER_HISTORY, Optional.of("true")), Definitions.NONE, lapsedSources));
        roles = Suppliers.memoize(() -> all(Kind.ROLE, Role.class));
        firstRoles = Suppliers.memoize(() -> roles.get().values().stream()
                .filter(role -> SourceScope.ofOid(role.oid()) == 0)
                .toList());
        rolesByName = Suppliers.memoize(() -> Maps.uniqueIndex(
                roles.get().values(), role -> new RoleName(SourceScope.ofOid(role.oid()), role.name())));
        schemas = Suppliers.memoize(() -> all(Kind.SCHEMA, Schema.class));
        builtIns = Suppliers.memoize(() -> all(Kind.BUILT_IN, BuiltIn.class));
        likenesses = Suppliers.memoize(() -> new Likenesses(entries.topic(Likeness.TOPIC)));
    }

    public static SourceAccess of(Attributes database) {
        return NONE.updated(database);
    }

    /** The record in these attributes, which is this very object unless it has changed. */
    public SourceAccess updated(Attributes database) {
        Attributes now = database.topic(TOPIC);
        Definitions defined = now.values().isEmpty() ? Definitions.NONE : new Definitions(database);
        return now.equals(entries) && defined.equals(definitions) ? this : new SourceAccess(now, defined, Set.of());
    }

    /** The functions and views that were published with it. Those that decide who reads what hold at every position too. */
    public Definitions definitions() {
        return definitions;
    }

    /** Those from which {@link #of} makes an equal record. */
    public Attributes attributes() {
        return definitions.entries().withTopic(TOPIC, entries);
    }

    /** The same for equal records, in any process. */
    public String digest() {
        return digest.get();
    }

    public boolean exists() {
        return !entries.values().isEmpty();
    }

    /** Whether capture has been silent on the first source for so long that nobody may read by it. Its roles are the users'. */
    public boolean hasLapsed() {
        return lapsedSources.contains(0);
    }

    /** The same for the source of an object, or for the first. */
    public boolean hasLapsed(long oid) {
        return hasLapsed() || lapsedSources.contains(SourceScope.ofOid(oid));
    }

    SourceAccess lapsed(Set<Integer> sources) {
        return sources.isEmpty()
                ? this
                : lapsed.computeIfAbsent(sources, _ -> new SourceAccess(entries, definitions, sources));
    }

    public Likenesses likenesses() {
        return likenesses.get();
    }

    /** As the owner of a view or a function that all shards have alike, a role stands for its namesake in each. */
    public Optional<RoleRights> roleInEachShard(long oid) {
        Set<Integer> shards = furtherSources.stream()
                .filter(SourceScope::isShard)
                .map(SourceScope::number)
                .collect(Collectors.toSet());
        int source = SourceScope.ofOid(oid);
        return shards.isEmpty() || (source != 0 && !shards.contains(source))
                ? role(oid)
                : role(oid).map(role -> role.reaching(Sets.union(shards, Set.of(0))));
    }

    public List<SourceScope> furtherSources() {
        return furtherSources;
    }

    /** @param listed the topic {@link #SOURCES} */
    public static List<SourceScope> furtherSources(Attributes listed) {
        return listed.values().entrySet().stream()
                .map(entry -> SourceScope.labelled(Integer.parseInt(entry.getKey()), entry.getValue()))
                .toList();
    }

    /** Whether this name is kept for a further source, and means no schema at the first. */
    public boolean isOnlyFurther(String schema) {
        return furtherSources.stream().anyMatch(it -> it.schemaAtSource(schema).isPresent())
                && schemas().entrySet().stream()
                        .noneMatch(it -> it.getValue().name().equals(schema) && SourceScope.ofOid(it.getKey()) == 0);
    }

    /** To a role that is named as a further source is, {@code $user} does not mean that source's schema. */
    public SourceRole searcher(String role, Set<String> closedSchemas) {
        return new SourceRole(role, isOnlyFurther(role) ? "" : role, closedSchemas);
    }

    /** What it says of a snapshot with these attributes. Of one from before the source was restored, it knows objects only by their names. */
    public SourceAccess about(Attributes snapshot) {
        Optional<String> identity = identityIn(snapshot);
        boolean isSame = identity.isEmpty() || identity.equals(entries.get(IDENTITY));
        for (SourceScope source : furtherSources) {
            String entry = IDENTITY + "." + source.number();
            isSame &= snapshot.get(TOPIC + "." + entry).stream()
                    .allMatch(then -> entries.get(entry).stream().allMatch(then::equals));
        }
        return isSame ? this : withoutOids.get();
    }

    /** See {@link #IDENTITY}. */
    public String identity() {
        return entries.get(IDENTITY).orElse("");
    }

    public static Optional<String> identityIn(Attributes database) {
        return identityIn(database, 0);
    }

    static Optional<String> identityIn(Attributes database, int source) {
        return database.get(TOPIC + "." + IDENTITY + (source == 0 ? "" : "." + source));
    }

    /** The settings that a session of the role starts with, over the server's. */
    public Map<String, String> settingsOf(Role role) {
        Map<String, String> all = new HashMap<>(settingsOfDatabase());
        all.putAll(role.settings());
        return all;
    }

    public Map<String, String> settingsOfDatabase() {
        return parse(SETTINGS, Settings.class).map(Settings::values).orElse(Map.of());
    }

    /** Those of the first source. */
    public Collection<Role> roles() {
        return firstRoles.get();
    }

    public Optional<RoleRights> role(long oid) {
        return Optional.ofNullable(roles.get().get(oid)).map(this::rightsOf);
    }

    /** One of the first source. */
    public Optional<RoleRights> role(String name) {
        return role(0, name);
    }

    Optional<RoleRights> role(int source, String name) {
        return Optional.ofNullable(rolesByName.get().get(new RoleName(source, name)))
                .map(this::rightsOf);
    }

    /** By oid. */
    public Map<Long, Schema> schemas() {
        return schemas.get();
    }

    /** A table or view. Empty if it is newer than the record, or was dropped long before. */
    public Optional<RelationAccess> relation(long oid) {
        return knowsOids ? entryOf(oid) : Optional.empty();
    }

    private Optional<RelationAccess> entryOf(long relation) {
        return relations.computeIfAbsent(relation, _ -> parse(Kind.RELATION.entry(relation), RelationAccess.class));
    }

    /** The same, except that in place of one from another history stands its namesake, if nothing restricts that. */
    public Optional<RelationAccess> relation(long oid, String schema, String name) {
        return knowsOids
                ? entryOf(oid)
                : relationNamed(schema, name).filter(it -> it.restriction().isEmpty());
    }

    /** The table or view that has this name now. */
    public Optional<RelationAccess> relationNamed(String schema, String name) {
        return named(Kind.RELATION_OUTLINE, schema, name).flatMap(this::entryOf);
    }

    /** What has taken the name of a table or view that has been dropped. */
    public Optional<RelationAccess> successor(long oid, String schema, String name) {
        return isDropped(Kind.RELATION, oid) ? relationNamed(schema, name) : Optional.empty();
    }

    /** What hides part of a table or view, or of its {@link #successor}, from some roles. */
    public Optional<String> restriction(long oid, String schema, String name) {
        return relation(oid)
                .flatMap(RelationAccess::restriction)
                .or(() -> successor(oid, schema, name).flatMap(RelationAccess::restriction));
    }

    /** So is everything of another history. */
    public boolean isDropped(Kind kind, long oid) {
        return !knowsOids || entries.get(DROPPED + "." + kind.entry(oid)).isPresent();
    }

    /** Releases up to 0.5.0 recorded none. */
    public boolean hasOutlines() {
        return !outlines(Kind.RELATION_OUTLINE).byOid.isEmpty();
    }

    /** Empty if the object is newer than the record, or has been dropped. The oid must be of the record's own history. */
    public Optional<ObjectOutline> outline(Kind kind, long oid) {
        return Optional.ofNullable(outlines(kind).byOid.get(oid));
    }

    /** The oid of the object that has this name now. */
    public Optional<Long> named(Kind kind, String schema, String name) {
        return allNamed(kind, schema, name).stream().findAny();
    }

    /** The same for functions, of which several may share a name. */
    public List<Long> allNamed(Kind kind, String schema, String name) {
        return Stream.concat(Stream.of(SourceScope.FIRST), furtherSources.stream())
                .flatMap(source -> source.schemaAtSource(schema).stream()
                        .flatMap(own -> outlines(kind).oidsByName.get(ObjectOutline.nameOf(own, name)).stream())
                        .filter(oid -> SourceScope.ofOid(oid) == source.number()))
                .toList();
    }

    private Outlines outlines(Kind kind) {
        return outlines.computeIfAbsent(kind, _ -> {
            Map<Long, ObjectOutline> byOid = all(kind, ObjectOutline.class);
            ImmutableListMultimap.Builder<Long, Long> oids = ImmutableListMultimap.builder();
            byOid.forEach((oid, outline) -> oids.put(outline.name(), oid));
            return new Outlines(byOid, oids.build());
        });
    }

    /** A function in SQL. Empty if it is newer than the record, or was dropped long before. */
    public Optional<Function> function(long oid) {
        return parse(Kind.FUNCTION.entry(oid), Function.class);
    }

    public List<BuiltIn> revokedBuiltIns(String name) {
        return builtIns.get().values().stream()
                .filter(it -> it.names().contains(name))
                .toList();
    }

    private RoleRights rightsOf(Role role) {
        return rights.computeIfAbsent(role.oid(), _ -> new RoleRights(role, roles.get(), this, Set.of()));
    }

    private <T> Optional<T> parse(String entry, Class<T> type) {
        return entries.get(entry).map(json -> Json.parse(json.getBytes(UTF_8), type));
    }

    private <T> Map<Long, T> all(Kind kind, Class<T> type) {
        return ImmutableMap.copyOf(
                Maps.transformValues(kind.among(entries), json -> Json.parse(json.getBytes(UTF_8), type)));
    }
}
