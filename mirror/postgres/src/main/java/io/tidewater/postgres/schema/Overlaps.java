package io.tidewater.postgres.schema;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.tidewater.table.schema.SourceView;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Keeps descriptions true when DDL overlaps. Renaming a schema or an enum, adding a label and granting a column lock no table, so a
 * description can commit after such a change that it did not see, and the change can miss a table that is newer than its
 * statement. Each is amended here, at the later commit. Nobody waits at the source for this.
 */
final class Overlaps {
    private static final String UNJUDGED =
            "its schema was renamed meanwhile, and the settings may leave it out under the new name";

    private final MirrorCatalog catalog;
    private final Authorship authorship;
    private final Respellings respellings;
    private final LongConsumer announceView;

    /** The oids of the tables that the transaction in hand has overlapped on. */
    private final Set<Long> overlapped = new HashSet<>();

    /** Those of them that have a name which the source has not held against the settings. Their copy does that first. */
    private final Set<Long> unjudged = new HashSet<>();

    Overlaps(MirrorCatalog catalog, Respellings respellings, LongConsumer announceView) {
        this.announceView = announceView;
        this.catalog = catalog;
        this.authorship = catalog.authorship();
        this.respellings = respellings;
    }

    Notice.Described amend(Notice.Described notice) {
        Origin origin = notice.origin().orElse(null);
        if (origin == null) {
            return notice;
        }
        boolean overtaken = authorship.isOvertaken(notice.oid(), origin);
        Optional<SourceTable> amended = notice.table()
                .map(table -> overtaken ? withoutRemovedPartitions(table, notice.locked()) : table)
                .map(table -> amend(table, origin, overtaken));
        if (overtaken || !amended.equals(notice.table())) {
            overlapped.add(notice.oid());
        }
        amended.ifPresent(_ -> authorship.note(notice.oid(), origin));
        if (amended.filter(table -> isUnjudged(table, origin)).isPresent() && unjudged.add(notice.oid())) {
            overlapped.add(notice.oid());
            catalog.rowsChanged(notice.oid(), UNJUDGED);
        }
        // An empty table would need no copy.
        Set<Long> empty = unjudged.contains(notice.oid()) ? Set.of() : notice.emptyLeaves();
        return new Notice.Described(
                notice.oid(),
                amended,
                notice.defaults(),
                empty,
                notice.locked(),
                notice.files(),
                notice.origin(),
                notice.zones(),
                notice.unlogged());
    }

    /** Dropping or detaching a partition locks only its own parent. Whoever adds one has locked it. */
    private SourceTable withoutRemovedPartitions(SourceTable described, Set<Long> locked) {
        return catalog.find(described.oid())
                .map(MirroredTable::source)
                .filter(known -> known.oid() == described.oid())
                .map(known -> described.without(
                        Sets.difference(described.partitionOids(), Sets.union(known.partitionOids(), locked))))
                .orElse(described);
    }

    /** Whoever renames a schema describes each table that they see in it, unless it is then left out. */
    private boolean isUnjudged(SourceTable table, Origin origin) {
        return authorship.unseenBy(origin).stream()
                        .anyMatch(change -> change.object() == origin.schema() && change instanceof SharedChange.Schema)
                && catalog.find(table.oid())
                        .filter(known -> known.source().hasNameOf(table))
                        .isEmpty();
    }

    private SourceTable amend(SourceTable described, Origin origin, boolean overtaken) {
        SourceTable table = described;
        for (SharedChange change : Iterables.concat(authorship.unseenBy(origin), authorship.ownChangesOfEnums())) {
            table = Amendments.after(change, table, origin.schema());
            if (change instanceof SharedChange.Labels labels && table.isRespelledBy(labels.labels())) {
                respellings.respelled(labels.labels()); // It may be from before a resume.
            }
        }
        // Which of two overlapping transactions had the last word on privileges, only a fresh description can tell.
        return overtaken
                ? Amendments.restricted(
                        table,
                        catalog.find(table.oid()).map(MirroredTable::source).flatMap(Amendments::restriction))
                : table;
    }

    /**
     * Brings the transaction's changes to the relations that it did not describe, and returns the oids of the tables
     * that should be described afresh.
     */
    Set<Long> endTransaction(Consumer<Notice.Described> describe) {
        Map<Long, SharedChange> changes = authorship.commit();
        if (!changes.isEmpty()) {
            amendTables(changes, describe);
            amendViews(changes);
        }
        Set<Long> doubted = Set.copyOf(overlapped);
        overlapped.clear();
        unjudged.clear();
        return doubted;
    }

    private void amendTables(Map<Long, SharedChange> changes, Consumer<Notice.Described> describe) {
        List<SharedChange> ofEnums =
                changes.values().stream().filter(SharedChange::isOfEnum).toList();
        for (MirroredTable known : catalog.tables()) {
            SourceTable table = known.source();
            long schema = authorship.schemaOf(table.oid());
            Stream<SharedChange> own =
                    Stream.of(schema, table.oid()).flatMap(oid -> Stream.ofNullable(changes.get(oid)));
            for (SharedChange change : Stream.concat(own, ofEnums.stream()).toList()) {
                table = Amendments.after(change, table, schema);
            }
            if (!table.hasNameOf(known.source())) {
                catalog.rowsChanged(table.oid(), UNJUDGED);
            }
            if (!table.equals(known.source())) {
                describe.accept(
                        new Notice.Described(table.oid(), Optional.of(table), Map.of(), Set.of(), Set.of(), Map.of()));
                overlapped.add(table.oid());
            }
        }
    }

    /** The settings may leave a view out under its new name, so it has no definition until the source has judged that. */
    private void amendViews(Map<Long, SharedChange> changes) {
        for (SourceView view : SourceView.all(catalog.database())) {
            if (changes.get(authorship.schemaOf(view.oid())) instanceof SharedChange.Schema schema
                    && !schema.name().equals(view.heading().namespace())) {
                catalog.learn(new Notice.View(
                        view.oid(), Optional.of(view.heading().in(schema.name())), Optional.empty(), false, false));
                announceView.accept(view.oid());
            }
        }
    }
}
