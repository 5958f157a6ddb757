package io.tidewater.postgres.schema;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.capture.table.Phase;
import io.tidewater.capture.table.TableStates;
import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.postgres.rows.RowIndex;
import io.tidewater.postgres.rows.UnfitValueException;
import io.tidewater.table.access.Grants;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ChoiceMarks;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Description;
import io.tidewater.table.schema.ExcludedColumn;
import io.tidewater.table.schema.GeneratedColumn;
import io.tidewater.table.schema.SourceNames;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.SourceZones;
import io.tidewater.table.schema.TablePartition;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The mirrored tables at the current place in the log. It turns notices into changes of the mirror's schema.
 *
 * <p>It alone moves tables between {@linkplain Phase phases}. Others tell it what has become of a table's rows, and it
 * picks the remedy: a {@link Refill} where that will do, or else a new copy.
 */
public final class MirrorCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(MirrorCatalog.class);

    /** Why a materialized view is copied again. */
    public static final String MAY_BE_REFRESHED = "it has been refreshed, or may have been";

    /**
     * What is kept in the store.
     *
     * @param unproven absent up to version 0.3.0, which could lose changes, so that it means every table
     */
    @JsonIgnoreProperties("indexes_version") // Up to version 0.4.0.
    public record Stored(
            int nextId,
            List<MirroredTable> tables,
            Attributes database,
            Optional<Set<Integer>> pending,
            List<Absentees.Absentee> absentees,
            Set<String> formerNames,
            Optional<Set<Integer>> unproven,
            Map<Long, Long> files,

            Sightings sightings,
            Authorship.Stored authorship) {
        public static final Stored EMPTY = new Stored(
                1,
                List.of(),
                Attributes.NONE,
                Optional.of(Set.of()),
                List.of(),
                Set.of(),
                Optional.of(Set.of()),
                Map.of(),
                Sightings.NONE,
                Authorship.Stored.NONE);

        public Stored {
            absentees = Objects.requireNonNullElse(absentees, List.of());
            formerNames = Objects.requireNonNullElse(formerNames, Set.of());
            files = Objects.requireNonNullElse(files, Map.of());
            sightings = Objects.requireNonNullElse(sightings, Sightings.NONE);
            authorship = Objects.requireNonNullElse(authorship, Authorship.Stored.NONE);
        }

        /** Up to version 0.2.0 tables were copied in the order of their ids, and only the last finished one was noted. */
        public Stored orCopiedThrough(int id) {
            return new Stored(
                    nextId,
                    tables,
                    database,
                    pending.or(() -> Optional.of(tables.stream()
                            .filter(table -> !table.startedEmpty() && table.id() > id)
                            .map(MirroredTable::id)
                            .collect(Collectors.toSet()))),
                    absentees,
                    formerNames,
                    unproven,
                    files,
                    sightings,
                    authorship);
        }

        public Stored withTables(List<MirroredTable> others) {
            return with(others, database);
        }

        private Stored with(List<MirroredTable> others, Attributes attributes) {
            return new Stored(
                    nextId,
                    others,
                    attributes,
                    pending,
                    absentees,
                    formerNames,
                    unproven,
                    files,
                    sightings,
                    authorship);
        }

        /** Without the entries of its large maps that another has too. */
        public Stored apartFrom(Stored other) {
            return new Stored(
                    nextId,
                    tables,
                    AttributeChange.between(other.database, database).set(),
                    pending,
                    absentees,
                    formerNames,
                    unproven,
                    apart(files, other.files),
                    sightings,
                    new Authorship.Stored(
                            apart(authorship.authors(), other.authorship.authors()), authorship.changes()));
        }

        private static <V> Map<Long, V> apart(Map<Long, V> own, Map<Long, V> other) {
            return Maps.filterEntries(own, entry -> !entry.getValue().equals(other.get(entry.getKey())));
        }

        public boolean isPending(MirroredTable table) {
            return pending.orElseThrow().contains(table.id());
        }
    }

    /**
     * The catalog at one moment. Any thread may read it.
     *
     * @param definitions how often a table had been defined or redefined by then
     */
    public record Frozen(int tables, long definitions, Supplier<Stored> stored) {
        public static Frozen of(Stored catalog) {
            return new Frozen(catalog.tables().size(), 0, () -> catalog);
        }
    }

    private final MirrorWriter mirrorWriter;
    private final Absentees absentees;
    private final Map<Long, MirroredTable> byOid = new HashMap<>();
    private TreePMap<Integer, MirroredTable> byId = TreePMap.empty();

    /** By leaf, the oids of the tables that list it. While a partition moves, its old and its new table both do. */
    private final Multimap<Long, Long> byLeaf = LinkedHashMultimap.create();

    /** The same for partitions at every level. */
    private final Multimap<Long, Long> byPartition = LinkedHashMultimap.create();

    private final FormerNames formerNames;
    private final Successions successions = new Successions();
    private final LeafFiles files;
    private final Authorship authorship;
    private final TableStates states;
    private final FoldedChanges folded;

    /** By table id, the revision at which it was last doubted. */
    private final Map<Integer, Long> unproven = new HashMap<>();

    private final UnexplainedFiles unexplainedFiles = new UnexplainedFiles(this);

    /** The ids under which open transactions have passed on rows of the tables that they create. */
    private final Map<SourceTable, Integer> reservedIds = new HashMap<>();

    /** The ids of the tables whose waiting changes did not outlast a resume. */
    private final Set<Integer> formerlyHeld = new HashSet<>();

    private Attributes database;
    private boolean describedDatabase;

    /** During a new copy of everything. This catalog may come from a backup, and lack tables whose feeds have been read. */
    private boolean copiesAll;

    private int nextId;

    private Sightings sightings;
    private long revision;
    private long definitions;

    public MirrorCatalog(Environment environment, Stored stored, MirrorWriter mirrorWriter) {
        this.states = new TableStates(environment);
        this.mirrorWriter = mirrorWriter;
        this.folded = new FoldedChanges(mirrorWriter, () -> revision++);
        this.absentees = new Absentees(stored.absentees());
        this.database = FoldedChanges.without(stored.database());
        this.nextId = stored.nextId();

        this.sightings = stored.sightings();
        this.formerNames = new FormerNames(stored.formerNames());
        this.files = new LeafFiles(stored.files());
        this.authorship = new Authorship(stored.authorship(), () -> revision++);
        for (MirroredTable table : stored.tables()) {
            put(table);
            states.add(table.id(), stored.isPending(table) ? Phase.COPYING : openPhase(table));
            if (stored.isPending(table) || !table.lacking().isEmpty()) {
                folded.inherit(
                        table, !stored.isPending(table) || formerNames.mayInclude(table.source()), stored.database());
            }
        }
        stored.unproven().orElseGet(byId::keySet).forEach(id -> unproven.put(id, revision));
    }

    /** It costs little however many tables there are, since each commit with DDL takes one and few are ever read. */
    public Frozen freeze() {
        var rest = new Stored(
                nextId,
                List.of(),
                database,
                Optional.of(
                        states.unfinished().stream().filter(states::isClosed).collect(Collectors.toSet())),
                absentees.stored(),
                formerNames.stored(),
                Optional.of(Set.copyOf(unproven.keySet())),
                files.stored(byLeaf.keySet()),
                sightings,
                authorship.stored(oid -> byOid.containsKey(oid)
                        || database.get(SourceView.attributeName(oid)).isPresent()));
        Collection<MirroredTable> tables = byId.values();
        UnaryOperator<Attributes> withGaps = folded.stored();
        return new Frozen(
                byId.size(),
                definitions,
                Suppliers.memoize(() -> rest.with(List.copyOf(tables), withGaps.apply(rest.database()))));
    }

    public Attributes database() {
        return database;
    }

    public List<MirroredTable> tables() {
        return List.copyOf(byOid.values());
    }

    public Authorship authorship() {
        return authorship;
    }

    public LeafFiles files() {
        return files;
    }

    public FoldedChanges folded() {
        return folded;
    }

    public Sightings sightings() {
        return sightings;
    }

    public void note(Sightings now) {
        if (!now.equals(sightings)) {
            sightings = now;
            revision++;
        }
    }

    public void noteFiles(Map<Long, Long> now) {
        if (!files.knowsAll(now.keySet()) || files.wereReplaced(now.keySet(), now)) {
            revision++;
        }
        files.note(now);
    }

    /** Rises whenever {@link #freeze} would give something new. */
    public long revision() {
        return revision;
    }

    /** The table whose rows a relation holds, if exactly one lists it. */
    public @Nullable MirroredTable ownerOf(long leaf) {
        Collection<Long> oids = byLeaf.get(leaf);
        return oids.size() == 1 ? byOid.get(oids.iterator().next()) : null;
    }

    /** The tables that list a relation among their leaves. If several still do when it is written to, a description is stale. */
    public List<MirroredTable> claimantsOf(long leaf) {
        return byLeaf.get(leaf).stream().map(byOid::get).toList();
    }

    /** The table that has this oid, or a partition with it at any level. */
    public Optional<MirroredTable> find(long oid) {
        return withPart(oid).findFirst();
    }

    private Stream<MirroredTable> withPart(long oid) {
        return Streams.concat(Stream.of(oid), byLeaf.get(oid).stream(), byPartition.get(oid).stream())
                .distinct()
                .flatMap(table -> Stream.ofNullable(byOid.get(table)));
    }

    public boolean hasPartitionedTables() {
        return byOid.keySet().stream().anyMatch(oid -> !byLeaf.containsEntry(oid, oid));
    }

    /** What {@link #describe} is likely to make of a table once the notice commits, unless it will need a copy. */
    public Optional<MirroredTable> foresee(@Nullable MirroredTable known, Notice.Described notice) {
        return notice.table().flatMap(now -> {
            if (known != null
                    && (!now.hasNameOf(known.source())
                            || !known.labels().affected(known.source(), now).isEmpty())) {
                return Optional.empty();
            }
            Optional<MirroredTable> altered = known != null
                            && SchemaPlanner.plan(
                                            known, notice, SchemaPlanner.Circumstances.PLAIN, SourceZones.of(database))
                                    instanceof SchemaPlan.Keep keep
                    ? Optional.of(keep.table())
                    : Optional.empty();
            if (altered.isPresent() || !notice.emptyLeaves().containsAll(now.leaves())) {
                return altered;
            }
            // Its feed must begin with a truncation, which would come after the rows that went ahead.
            if (known != null || isUsedName(now) || formerNames.mayInclude(now)) {
                return Optional.empty();
            }
            int id = reservedIds.computeIfAbsent(now, _ -> nextId++);
            return Optional.of(MirroredTable.create(id, now, true, Set.of()).succeeding(firstIdOf(now, null)));
        });
    }

    /**
     * Whether a mirrored table has or has had this one's name, so that somebody may be reading a feed by it. A name that a
     * restore has forgotten does not count: every table's feed begins with a truncation that its reader has yet to reach.
     */
    public boolean isUsedName(SourceTable table) {
        return copiesAll
                || formerNames.remembers(table)
                || byOid.values().stream().anyMatch(it -> it.source().hasNameOf(table));
    }

    public void forgetReservations() {
        reservedIds.clear();
    }

    /** A view of the tables that are not live, by id. */
    public NavigableMap<Integer, MirroredTable> unfinished() {
        return Maps.asMap(states.unfinished(), id -> Objects.requireNonNull(byId.get(id)));
    }

    /** For causes, rests and refusals. Phases change only here. */
    public TableStates states() {
        return states;
    }

    /** See {@link Phase#isClosed}. */
    public boolean isClosed(MirroredTable table) {
        return states.isClosed(table.id());
    }

    /** Whether all its rows have yet to come from the source, so that no doubt about the stored ones matters. */
    public boolean isCopying(MirroredTable table) {
        return states.is(table.id(), Phase.COPYING);
    }

    /** The tables that may have lost changes, as under an earlier version, and have not been compared with the source since. */
    public List<MirroredTable> unproven() {
        return unproven.isEmpty()
                ? List.of()
                : byOid.values().stream().filter(this::isUnproven).toList();
    }

    public boolean isUnproven(MirroredTable table) {
        return unproven.containsKey(table.id());
    }

    public boolean wasDoubtedAfter(MirroredTable table, long earlierRevision) {
        return unproven.getOrDefault(table.id(), earlierRevision) > earlierRevision;
    }

    /** Has every table compared in full. They stay open meanwhile. */
    public void doubtAll() {
        revision++;
        byId.keySet().forEach(id -> unproven.put(id, revision));
        unexplainedFiles.requireComparisons();
    }

    public UnexplainedFiles unexplainedFiles() {
        return unexplainedFiles;
    }

    /** Has the table compared in full. Until then, reads that could meet a row of these leaves fail. */
    void doubt(MirroredTable table, Set<Long> leaves) {
        if (!isCopying(table)) {
            unproven.put(table.id(), ++revision);
            redefine(table, table.withUnverified(Sets.union(table.unverified(), leaves)));
        } else if (!leaves.isEmpty()) {
            copyAgain(table, "it has a new file, and its rows may have changed");
        }
    }

    void open(MirroredTable table, Set<Long> leaves) {
        redefine(table, table.withUnverified(Sets.difference(table.unverified(), leaves)));
    }

    public void markProven(MirroredTable table) {
        unproven.remove(table.id());
        unexplainedFiles.forget(table);
        open(table, table.unverified());
    }

    public boolean isHeld(MirroredTable table) {
        return states.is(table.id(), Phase.HELD);
    }

    /** Closes a table until it is {@linkplain #markCopied marked}. Returns false unless it was live. */
    public boolean hold(MirroredTable table, String cause) {
        if (!states.is(table.id(), Phase.LIVE)) {
            return false;
        }
        states.move(table.id(), Phase.HELD);
        states.explain(table.id(), cause);
        revision++;
        mirrorWriter.setCopying(table, true);
        return true;
    }

    /** The table was held before this resume, so the changes that waited never reach its feed. */
    public void noteLostChanges(int tableId) {
        formerlyHeld.add(tableId);
    }

    public void markCopied(MirroredTable table) {
        folded.endCopy(table);
        if (isHeld(table)) {
            folded.endHold(table);
        }
        if (table.lacking().size() <= 1) {
            folded.forget(table);
        }
        if (isClosed(table)) {
            states.move(table.id(), Phase.LIVE);
            revision++;
            mirrorWriter.setCopying(table, false);
        } else {
            redefine(table, table.lacking().isEmpty() ? table.refilled() : table.withFirstGroupCopied());
        }
    }

    /** The values of these columns changed without row events. */
    public void refill(MirroredTable table, Set<Integer> columnNumbers, String reason) {
        if (isClosed(table) || !table.canRefill(columnNumbers)) {
            copyAgain(table, reason);
        } else {
            LOG.info("Reading {} again for its columns {}: {}", table.source(), columnNumbers, reason);
            redefine(table, table.awaitingRefill(columnNumbers));
            states.explain(table.id(), reason);
        }
    }

    /** These generated columns cannot be used until the source's values have been compared with their expressions. */
    public void check(MirroredTable table, Set<Integer> columnNumbers) {
        if (isClosed(table) || !table.lacking().isEmpty()) {
            copyAgain(table, "the values of a generated column must be checked");
        } else {
            LOG.info("Checking the generated columns {} of {}", columnNumbers, table.source());
            redefine(
                    table,
                    table.withDoubts(table.doubts()
                            .withUnchecked(columnNumbers, table.schema().version() + 1)));
        }
    }

    /** A row of an unfinished table has another value than the column's expression gives. */
    public void differs(int tableId, GeneratedColumn column) {
        MirroredTable table = unfinished().get(tableId);
        if (table == null || table.doubts().differing().contains(column.id())) {
            return;
        }
        if (StoredGenerations.of(table.source()).contains(column)) {
            LOG.warn(
                    "Queries cannot use the generated column {} of {}: its stored values are not those of its expression",
                    column.name(),
                    table.source());
            redefine(table, table.withDoubts(table.doubts().withDiffering(column.id())));
        } else {
            check(table, Set.of(column.id()));
        }
    }

    /**
     * Gives the table its new definition. If it has kept its rows, the plan comes back, and mending their values is the
     * caller's concern. The sets are those of {@link SchemaPlanner.Circumstances}.
     */
    @CanIgnoreReturnValue
    Optional<SchemaPlan.Keep> describe(Notice.Described notice, Set<Long> moved, Set<String> recomputed) {
        MirroredTable known = byOid.get(notice.oid());
        SourceTable now = notice.table().orElse(null);
        if (known != null
                && (now == null ? !notice.unlogged() && !goesOnAsPartition(known) : withholdsColumnOf(known, now))) {
            noteWithdrawal();
        }
        if (now == null) {
            if (known != null) {
                absentees.add(known, false);
                mirrorWriter.define(known.losingChanges());
                drop(known);
            }
            return Optional.empty();
        }
        boolean empty = Sets.union(notice.emptyLeaves(), moved).containsAll(now.leaves());
        if (known == null) {
            create(now, empty, Set.of(), null);
            return Optional.empty();
        }
        var circumstances =
                new SchemaPlanner.Circumstances(isClosed(known), mirrorWriter.indexesRows(known), moved, recomputed);
        SchemaPlan planned = SchemaPlanner.plan(known, notice, circumstances, SourceZones.of(database));
        if (planned instanceof SchemaPlan.Keep keep && !mirrorWriter.reindex(known, keep.table())) {
            planned = new SchemaPlan.Replace(RowIndex.WHY_COPIED);
        }
        switch (planned) {
            case SchemaPlan.Replace(String cause) -> {
                var earlier = new Successions.Earlier(
                        known,
                        Successions.Match.NUMBER,
                        name -> Optional.ofNullable(notice.zoneOf(name, SourceZones.of(database))));
                replace(earlier, now, empty, SchemaPlanner.textColumns(known, now), cause);
                return Optional.empty();
            }
            case SchemaPlan.Keep plan -> {
                if (!now.equals(known.source())) {
                    redefine(known, plan.table());
                }
                return Optional.of(plan);
            }
        }
    }

    /** Whether another table now mirrors its rows, with all its columns. */
    private boolean goesOnAsPartition(MirroredTable known) {
        return withPart(known.source().oid())
                .anyMatch(parent ->
                        parent.id() != known.id() && columnNames(parent).containsAll(columnNames(known)));
    }

    private static Set<String> columnNames(MirroredTable table) {
        return table.schema().sourceColumns().stream().map(Column::name).collect(Collectors.toSet());
    }

    private static boolean withholdsColumnOf(MirroredTable known, SourceTable now) {
        return ExcludedColumn.of(now.attributes()).stream()
                .anyMatch(excluded -> known.schema().sourceColumns().stream()
                        .anyMatch(column -> Column.place(column.id()) == excluded.id()));
    }

    /** Once the source has dropped what was withheld, only this keeps it closed at earlier positions. */
    private void noteWithdrawal() {
        if (excludesAnything()) {
            describeDatabase(ChoiceMarks.afterWithdrawal(database));
        }
    }

    private boolean excludesAnything() {
        return !database.get("exclusions.allow_list").orElse("null").equals("null");
    }

    private void redefine(MirroredTable known, MirroredTable now) {
        remove(known);
        put(now);
        describePartitions(now.source());
        if (!isClosed(now)) {
            states.move(now.id(), openPhase(now));
        }
        if (!now.source().hasNameOf(known.source())) {
            formerNames.add(known.source());
        }
        if (now.schema().version() != known.schema().version()) {
            mirrorWriter.define(now);
        }
    }

    public void learn(Notice.Learned notice) {
        describeDatabase(database.withTopic(notice.topic(), notice.attributes()));
    }

    /** Returns whether the view must be described again. */
    public boolean learn(Notice.View logged) {
        Optional<SourceView> known = SourceView.find(database, logged.oid());
        Notice.View notice = authorship.amend(logged, known);
        authorship.review(notice.oid());
        if (known.isPresent() || !notice.keepsDefinition() || notice.onlyRestricts()) {
            Optional<SourceView> now = notice.heading()
                    .map(heading -> new SourceView(
                            known.map(SourceView::id)
                                    .or(() -> absentees.firstIdOf(notice.oid(), heading.namespace(), heading.name()))
                                    .orElseGet(() -> nextId++),
                            notice.oid(),
                            known.filter(_ -> notice.onlyRestricts())
                                    .map(view -> view.heading().restrictedAs(heading))
                                    .orElse(heading),
                            notice.keepsDefinition() ? known.flatMap(SourceView::definition) : notice.definition()));
            now.ifPresent(view -> absentees.forget(view.oid()));
            describeDatabase(database.with(SourceView.attributeName(notice.oid()), now.map(Json::text)));
        }
        return notice.isDoubted();
    }

    /** It cannot be read until it has been described again. */
    public void doubt(SourceView view) {
        learn(new Notice.View(view.oid(), Optional.of(view.heading()), Optional.empty(), false, false));
    }

    /** The first change says everything, in case the mirror has attributes that this catalog never knew. */
    private void describeDatabase(Attributes learned) {
        if (!learned.equals(database)) {
            Attributes now = database.equals(Attributes.NONE) ? Description.begin(learned) : learned;
            mirrorWriter.describeDatabase(
                    describedDatabase ? AttributeChange.between(database, now) : AttributeChange.replacingAll(now));
            describedDatabase = true;
            database = now;
            revision++;
        }
    }

    private void describePartitions(SourceTable table) {
        Set<Long> leaves = Set.copyOf(table.leaves());
        describePartitions(
                table.oid(),
                table.partitions().stream()
                        .flatMap(partition -> partition.published(table, leaves.contains(partition.oid())).stream())
                        .toList());
    }

    private void describePartitions(long oid, List<TablePartition> partitions) {
        String name = TablePartition.attributeName(oid);
        Optional<String> now =
                Optional.of(partitions).filter(all -> !all.isEmpty()).map(Json::text);
        if (!now.equals(database.get(name))) {
            describeDatabase(database.with(name, now));
        }
    }

    public void learn(Notice.Hiding notice) {
        String topic = SourceNames.NEW.of(notice.writer());
        learn(new Notice.Learned(topic, SourceNames.with(database.topic(topic), notice.namespace(), notice.name())));
    }

    /** Returns false if no mirrored table has this oid. */
    public boolean dropTable(long oid) {
        if (absentees.forget(oid)) {
            revision++;
        }
        MirroredTable table = byOid.get(oid);
        if (table != null) {
            folded.loseRows(table);
            drop(table);
        }
        return table != null;
    }

    public List<MirroredTable> withSpellings() {
        return byOid.values().stream()
                .filter(table -> !table.source().spellings().isEmpty())
                .toList();
    }

    public List<MirroredTable> withPartitionsAmong(Set<Long> oids) {
        return byOid.values().stream()
                .filter(table -> !table.source().without(oids).equals(table.source()))
                .toList();
    }

    /** Their rows are the caller's concern. Returns what is left. */
    public MirroredTable removePartitions(MirroredTable table, Set<Long> oids) {
        MirroredTable rest = table.without(oids);
        redefine(table, rest);
        return rest;
    }

    /** The rows of a table or partition changed without row events. */
    public void rowsChanged(long oid, String reason) {
        withPart(oid)
                .toList()
                .forEach(table -> copyAgain(table, table.source().isMaterializedView() ? MAY_BE_REFRESHED : reason));
    }

    /** The log may lack changes that a table or partition had before it joined the publication. */
    void wasUnwatched(long oid) {
        find(oid).ifPresentOrElse(folded::miss, () -> folded.awaitUnwatched(oid));
    }

    /** Under DDL that went unseen, this transaction's rows may have values that are withheld, here or in another table. */
    public void distrustFeed(MirroredTable table) {
        if (!ExcludedColumn.of(table.schema()).isEmpty() || excludesAnything()) {
            successions.forbid(table);
        }
    }

    public void copyAgain(MirroredTable table, String reason) {
        replace(
                new Successions.Earlier(table, Successions.Match.NUMBER),
                table.source(),
                false,
                table.textColumns(),
                reason);
    }

    public void holdAsText(MirroredTable table, UnfitValueException unfit) {
        Set<Integer> textColumns = new TreeSet<>(table.textColumns());
        textColumns.add(unfit.columnNumber());
        replace(
                new Successions.Earlier(table, Successions.Match.NUMBER),
                table.source(),
                false,
                textColumns,
                String.valueOf(unfit.getMessage()));
    }

    /**
     * Forgets every view and every table, so that each is copied when it is described again.
     *
     * @param sameHistory whether the database is known to have gone on from the last published commit
     * @param sameDatabase whether it is the same one or a physical copy, in which a table keeps its oid
     */
    public void dropAll(boolean sameHistory, boolean sameDatabase) {
        copiesAll = true;
        noteWithdrawal();
        authorship.clear();
        successions.await(byOid.values(), sameHistory, sameDatabase);
        byOid.values().forEach(table -> absentees.add(table, sameHistory));
        SourceView.all(database).forEach(view -> absentees.add(view, sameHistory));
        List.copyOf(byOid.values()).forEach(this::drop);
        describeDatabase(database.withTopic(SourceView.TOPIC, Attributes.NONE));
    }

    /** The new copy that {@link #dropAll} began is about to be published. */
    public void endCopyOfAll() {
        copiesAll = false;
        successions.forget();
    }

    /** Every new copy of a single table begins here. */
    private void replace(
            Successions.Earlier earlier, SourceTable now, boolean empty, Set<Integer> textColumns, String cause) {
        MirroredTable table = earlier.table();
        LOG.info("Copying {} again: {}", now, cause);
        if (empty) {
            folded.loseRows(table);
        }
        retire(table);
        int successor = create(now, empty, textColumns, earlier).id();
        if (empty) {
            folded.forget(table);
        }
        states.passOn(table.id(), successor);
        states.explain(successor, cause);
    }

    @CanIgnoreReturnValue
    private MirroredTable create(
            SourceTable source, boolean empty, Set<Integer> textColumns, Successions.@Nullable Earlier earlier) {
        boolean hadFeed = earlier != null || copiesAll || formerNames.mayInclude(source);
        Integer reserved = empty && !hadFeed ? reservedIds.remove(source) : null;
        Optional<Integer> firstId = firstIdOf(source, earlier == null ? null : earlier.table());
        Optional<Successions.Earlier> predecessor =
                Optional.ofNullable(earlier).or(() -> successions.claim(source, firstId));
        MirroredTable fresh = MirroredTable.create(reserved == null ? nextId++ : reserved, source, empty, textColumns)
                .succeeding(firstId);
        MirroredTable table = predecessor.map(it -> it.keepingLabels(fresh)).orElse(fresh);
        absentees.forget(source.oid());
        put(table);
        states.add(table.id(), empty ? Phase.LIVE : Phase.COPYING);
        mirrorWriter.define(table);
        describePartitions(source);
        predecessor
                .filter(successions::mayPassOn)
                .ifPresent(it -> mirrorWriter.succeed(table, it.table(), it.of(table)));
        if (!empty) {
            mirrorWriter.setCopying(table, true);
        }
        if (hadFeed) {
            mirrorWriter.restartFeed(table);
        }
        folded.join(table, hadFeed);
        return table;
    }

    private Optional<Integer> firstIdOf(SourceTable source, @Nullable MirroredTable earlier) {
        return earlier == null
                ? absentees.firstIdOf(source.oid(), source.namespace(), source.name())
                : Optional.of(Grants.firstId(earlier.schema()));
    }

    private void drop(MirroredTable table) {
        retire(table);
        folded.forget(table);
        states.remove(table.id());
        describePartitions(table.source().oid(), List.of());
    }

    private void retire(MirroredTable table) {
        folded.endCopy(table);
        if (formerlyHeld.remove(table.id()) || isHeld(table)) {
            mirrorWriter.define(table.losingChanges());
        }
        remove(table);
        formerNames.add(table.source());
        unproven.remove(table.id());
        unexplainedFiles.forget(table);
        mirrorWriter.drop(table);
    }

    private static Phase openPhase(MirroredTable table) {
        return table.isPartial() ? Phase.MENDING : Phase.LIVE;
    }

    private void put(MirroredTable table) {
        revision++;
        byId = byId.plus(table.id(), table);
        definitions++;
        byOid.put(table.source().oid(), table);
        table.source()
                .partitions()
                .forEach(it -> byPartition.put(it.oid(), table.source().oid()));
        table.source().leaves().forEach(leaf -> byLeaf.put(leaf, table.source().oid()));
    }

    private void remove(MirroredTable table) {
        revision++;
        byOid.remove(table.source().oid());
        table.source()
                .leaves()
                .forEach(leaf -> byLeaf.remove(leaf, table.source().oid()));
        table.source()
                .partitions()
                .forEach(it -> byPartition.remove(it.oid(), table.source().oid()));
        byId = byId.minus(table.id());
        files.review(table.source().leaves());
        authorship.review(table.source().oid());
    }
}
