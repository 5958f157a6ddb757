package io.tidewater.postgres.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.schema.Notice;
import io.tidewater.table.access.AccessBulletins;
import io.tidewater.table.access.ObjectOutline;
import io.tidewater.table.access.RelationAccess;
import io.tidewater.table.access.RelationAccess.Policy;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.access.SourceAccess.Kind;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks at who may read what in the source. Looks are taken one at a time, so each is newer than the last. They do not
 * pass through the log, so a backlog there holds up no revocation. Any thread may call.
 */
public final class AccessWatch {
    /** The objects' digest reads whole catalogs, and only finds what no event trigger has told of. */
    private static final int REST_PER_WORK = 50;

    /** One statement holds a lock on each table whose policy it has printed. */
    private static final int POLICIES_PER_STATEMENT = 32;

    /** Of those whose texts still hold. The ticks that prove the mirror's freshness wait meanwhile. */
    private static final int REPRINTS_PER_POLL = 512;

    /**
     * @param entries those of the {@link SourceAccess} that the catalog gives
     * @param number rises whenever the entries change or are renewed. It follows the log's end, so it also orders the looks of two captures.
     * @param isPrinted false while some policy has yet to be printed anew
     */
    record Look(AccessCatalog catalog, Attributes entries, long number, boolean isPrinted) {}

    private final Environment environment;
    private final AtomicReference<Notice.@Nullable Access> announced = new AtomicReference<>();

    /** The policies that have not been printed since the last DDL. */
    private final SequencedSet<Long> due = new LinkedHashSet<>();

    private final Attributes published;
    private SourceAccess known;
    private Attributes numbered;
    private long number;
    private long objectsDueNanos;
    private volatile boolean hurried;
    private volatile boolean wantsRenewal;
    private volatile @Nullable Look newest;

    /** @param published the attributes that the mirror has already */
    public AccessWatch(Attributes published, Environment environment) {
        this.environment = environment;
        this.published = published.topic(SourceAccess.TOPIC);
        known = SourceAccess.of(published);
        numbered = AccessRecorder.lookIn(published);
        number = AccessBulletins.numberIn(published);
        objectsDueNanos = environment.nanoTime();
    }

    /** Called about once a second. It looks only if a digest has changed. */
    public synchronized void poll(SourceConnection link) {
        Look last = newest;
        boolean renews = wantsRenewal;
        if (renews) {
            wantsRenewal = false;
            numbered = Attributes.NONE;
        }
        if (last == null
                || AccessCatalog.rolesDigest(link) != last.catalog.rolesDigest()
                || haveObjectsChanged(link, last)) {
            newest = printed(link, AccessCatalog.read(link, last().map(Look::catalog)), REPRINTS_PER_POLL);
        } else if (renews || !last.isPrinted) {
            newest = printed(link, last.catalog, REPRINTS_PER_POLL);
        }
    }

    /** Rises whenever roles or privileges have been found changed. */
    public synchronized long number() {
        return number;
    }

    /** The transaction that is being decoded has DDL on access. */
    public void announce(Notice.Access ddl) {
        announced.updateAndGet(earlier -> earlier != null && earlier.mayNarrow() ? earlier : ddl);
    }

    /** What has been announced since the last call. */
    Optional<Notice.Access> takeAnnounced() {
        return Optional.ofNullable(announced.getAndSet(null));
    }

    /** Gives the next look a higher number than this, unless the published one has that. */
    synchronized void outrank(long other) {
        if (other > number) {
            number = other;
            numbered = Attributes.NONE;
        }
    }

    Optional<Look> last() {
        return Optional.ofNullable(newest);
    }

    /** Has the next poll check the objects too. */
    void hurry() {
        hurried = true;
    }

    /** Has the next poll give a look with a new number, even if nothing has changed. */
    void renew() {
        wantsRenewal = true;
    }

    /** It waits for the source only before the first look. */
    Look newest(SourceConnection link) {
        Look last = newest;
        return last != null ? last : seeing(link, Optional.empty());
    }

    /** A look that sees the work of a transaction, whose commit must be visible. */
    synchronized Look seeing(SourceConnection link, Optional<Integer> transaction) {
        Look look = newest;
        if (look == null || !transaction.map(look.catalog.visible()::sees).orElse(true)) {
            look = printed(link, AccessCatalog.read(link, last().map(Look::catalog)), 0);
            newest = look;
        }
        return look;
    }

    private boolean haveObjectsChanged(SourceConnection link, Look last) {
        long start = environment.nanoTime();
        if (!hurried && start - objectsDueNanos < 0) {
            return false;
        }
        hurried = false;
        long digest = AccessCatalog.objectsDigest(link);
        objectsDueNanos = start + REST_PER_WORK * (environment.nanoTime() - start);
        return digest != last.catalog.objectsDigest();
    }

    /** Prints each policy that lacks a text, and so many of the others that are due. */
    private Look printed(SourceConnection link, AccessCatalog catalog, int reprints) {
        Look last = newest;
        if (last == null || last.catalog.objectsDigest() != catalog.objectsDigest()) {
            due.retainAll(catalog.policies().keySet());
            due.addAll(catalog.policies().keySet());
        }
        Map<Long, Policy> policies = new HashMap<>();
        catalog.policies().forEach((oid, row) -> policies.put(oid, asKnown(row)));
        List<Long> wanted = Stream.concat(
                        due.stream()
                                .filter(oid -> requireNonNull(policies.get(oid))
                                        .condition()
                                        .isEmpty()),
                        due.stream().limit(reprints))
                .distinct()
                .toList();
        wanted.forEach(due::addLast); // One that is locked holds up no other.
        Iterables.partition(wanted, POLICIES_PER_STATEMENT).forEach(oids -> print(link, catalog, oids, policies));

        ListMultimap<Long, Policy> byTable = ArrayListMultimap.create();
        catalog.policies().forEach((oid, row) -> byTable.put(row.relation(), policies.get(oid)));
        Map<String, String> entries = new HashMap<>();
        entries.put(SourceAccess.SETTINGS, Json.text(catalog.settings()));
        catalog.roles().forEach((oid, role) -> entries.put(Kind.ROLE.entry(oid), Json.text(role)));
        catalog.schemas().forEach((oid, schema) -> entries.put(Kind.SCHEMA.entry(oid), Json.text(schema)));
        catalog.functions().forEach((oid, function) -> entries.put(Kind.FUNCTION.entry(oid), Json.text(function)));
        catalog.builtIns().forEach((oid, builtIn) -> entries.put(Kind.BUILT_IN.entry(oid), Json.text(builtIn)));
        catalog.relations().forEach((oid, relation) -> {
            String name = Kind.RELATION.entry(oid);
            entries.put(
                    name,
                    unchanged(name, relation, it -> it.relations().get(oid))
                            .filter(_ -> !relation.rowSecurity())
                            .orElseGet(() ->
                                    Json.text(whole(relation, hasHadColumnReaders(oid, catalog), byTable.get(oid)))));
        });
        long position = catalog.endOfLog() + catalog.positionShift();
        SetMultimap<Long, Long> guardedBy = guardedByOtherTables(catalog, byTable);
        catalog.outlines()
                .forEach((kind, rows) -> rows.forEach((oid, row) -> {
                    String name = kind.entry(oid);
                    List<Policy> inForce = kind == Kind.RELATION_OUTLINE
                                    && requireNonNull(catalog.relations().get(oid))
                                            .rowSecurity()
                            ? byTable.get(oid)
                            : List.of();
                    IntPredicate isTested = column -> tests(inForce, oid, column);
                    Set<Long> guarded = kind == Kind.RELATION_OUTLINE ? guardedBy.get(oid) : Set.of();
                    IntPredicate beginsToGuard = column -> guarded.stream()
                            .anyMatch(other ->
                                    tests(byTable.get(other), oid, column) && !tests(knownInForce(other), oid, column));
                    boolean isUnused = inForce.isEmpty() && guarded.isEmpty();
                    entries.put(
                            name,
                            unchanged(
                                            name,
                                            row,
                                            it -> requireNonNull(it.outlines().get(kind))
                                                    .get(oid))
                                    .filter(_ -> isUnused)
                                    .orElseGet(() -> Json.text(row.after(
                                            outlineKnownAs(name),
                                            position,
                                            isTested,
                                            beginsToGuard,
                                            () -> isUnused
                                                    ? 0
                                                    : ruledUnseen(row, isTested.or(beginsToGuard), position)))));
                }));
        if (!entries.equals(numbered.values())) {
            numbered = Attributes.of(entries);
            number = Math.max(number + 1, catalog.endOfLog());
        }
        var look = new Look(catalog, numbered, number, due.isEmpty());
        known = known.updated(Attributes.NONE.withTopic(SourceAccess.TOPIC, look.entries));
        return look;
    }

    /** For each table, the others whose policies in force read it. */
    private static SetMultimap<Long, Long> guardedByOtherTables(
            AccessCatalog catalog, ListMultimap<Long, Policy> byTable) {
        SetMultimap<Long, Long> guarded = HashMultimap.create();
        catalog.relations()
                .forEach((oid, relation) -> byTable.get(oid).stream()
                        .flatMap(policy -> policy.condition().stream())
                        .flatMap(condition -> condition.inputs().stream())
                        .filter(input -> relation.rowSecurity() && input.oid() != oid)
                        .forEach(input -> guarded.put(input.oid(), oid)));
        return guarded;
    }

    private List<Policy> knownInForce(long table) {
        return known.relation(table)
                .filter(RelationAccess::rowSecurity)
                .map(RelationAccess::policies)
                .orElse(List.of());
    }

    private static boolean tests(List<Policy> policies, long table, int column) {
        return policies.stream().anyMatch(policy -> policy.tests(table, column));
    }

    /** A table may have been loaded from a dump, which keeps only names, or have been made and altered between two looks. */
    private long ruledUnseen(OutlineRow row, IntPredicate isTested, long position) {
        if (known.exists() && row.defaulted().stream().anyMatch(isTested::test)) {
            return position;
        }
        return newest != null
                ? 0
                : known.named(Kind.RELATION_OUTLINE, row.schema(), row.name())
                        .flatMap(oid -> known.outline(Kind.RELATION_OUTLINE, oid))
                        .map(ObjectOutline::ruledSince)
                        .orElse(0L);
    }

    /** The last look's entry, if that was made of an equal row. */
    private Optional<String> unchanged(String name, Object row, Function<AccessCatalog, @Nullable Object> rowIn) {
        return last().filter(look -> row.equals(rowIn.apply(look.catalog))).flatMap(look -> look.entries.get(name));
    }

    /** Parses only this one. */
    private Optional<ObjectOutline> outlineKnownAs(String name) {
        return last().map(Look::entries)
                .orElse(published)
                .get(name)
                .map(text -> Json.parse(text.getBytes(UTF_8), ObjectOutline.class));
    }

    /** An earlier text of the same version holds until there is a newer, since its other names are bound. */
    private Policy asKnown(AccessCatalog.PolicyRow row) {
        return policy(
                row,
                known.relation(row.relation()).stream()
                        .flatMap(table -> table.policies().stream())
                        .filter(policy -> policy.version().equals(version(row)))
                        .findFirst()
                        .flatMap(Policy::condition));
    }

    private void print(SourceConnection link, AccessCatalog catalog, List<Long> oids, Map<Long, Policy> policies) {
        Map<Long, AccessCatalog.PolicyRow> rows = catalog.policies();
        link.query(
                        """
                        SELECT id, definition::text FROM unnest(?::bigint[], ?::text[]) wanted(id, condition),
                          @mirror@.policy_definition(id::oid, condition) definition WHERE definition IS NOT NULL""",
                        found -> Map.entry(
                                found.getLong(1),
                                Json.parse(found.getString(2).getBytes(UTF_8), SourceView.Definition.class)),
                        oids.toArray(Long[]::new),
                        oids.stream()
                                .map(oid -> requireNonNull(rows.get(oid)).condition())
                                .toArray(String[]::new))
                .forEach(found -> {
                    AccessCatalog.PolicyRow row = requireNonNull(rows.get(found.getKey()));
                    policies.put(found.getKey(), policy(row, Optional.of(found.getValue())));
                    due.remove(found.getKey());
                });
    }

    /** Before the first look the database may have been loaded from a dump, which keeps only names. */
    private boolean hasHadColumnReaders(long oid, AccessCatalog catalog) {
        Optional<RelationAccess> namesake = Optional.ofNullable(
                        catalog.outlines().get(Kind.RELATION_OUTLINE))
                .filter(_ -> newest == null)
                .map(rows -> rows.get(oid))
                .flatMap(row -> known.relationNamed(row.schema(), row.name()));
        return Stream.concat(known.relation(oid).stream(), namesake.stream())
                .anyMatch(RelationAccess::hasHadColumnReaders);
    }

    private static RelationAccess whole(RelationAccess read, boolean hasHadColumnReaders, List<Policy> policies) {
        return new RelationAccess(
                read.schema(),
                read.owner(),
                read.readers(),
                read.columnReaders(),
                read.hasHadColumnReaders() || hasHadColumnReaders,
                read.rowSecurity(),
                read.forced(),
                policies.stream().sorted(Comparator.comparing(Policy::name)).toList());
    }

    private static Policy policy(AccessCatalog.PolicyRow row, Optional<SourceView.Definition> condition) {
        return new Policy(row.name(), row.permissive(), row.roles(), condition, version(row));
    }

    private static String version(AccessCatalog.PolicyRow row) {
        return row.condition() + row.spelling();
    }
}
