package io.tidewater.postgres.decode;

import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.postgres.rows.UnfitValueException;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.Notice;
import io.tidewater.postgres.slot.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes the rows of an open transaction to capture ahead of its commit, under the tables that it expects the catalog
 * to have by then. It changes nothing in the catalog. It records what it assumed, and the commit checks that.
 */
final class ExpectedTables {
    /** What the commit must go through, in the transaction's order. */
    sealed interface Step {}

    record Columns(RelationLayout relation) implements Step {}

    record Noticed(LoggedNotice logged, Notice notice) implements Step {}

    record Assumed(long leaf, MirroredTable table) implements Step {}

    record Truncated(Set<Long> leaves) implements Step {}

    private record Target(MirroredTable table, RowEvents events) {}

    /** Later steps wait on disk, with all that follows them. */
    private static final int MAX_STEPS = 10_000;

    private final MirrorCatalog catalog;
    private final MirrorWriter.Early early;
    private final RowEvents.Scratch scratch;
    private final RowEvents.Changes toCapture;
    private final List<Step> steps = new ArrayList<>();
    private final Map<Long, RelationLayout> relations = new HashMap<>();

    /** By the oid of a table or partition, what this transaction's DDL makes of it. Empty if rows cannot go there yet. */
    private final Map<Long, Optional<MirroredTable>> foreseen = new HashMap<>();

    private final Map<Long, Target> targets = new HashMap<>();

    ExpectedTables(MirrorCatalog catalog, MirrorWriter.Early early, RowEvents.Scratch scratch) {
        this.catalog = catalog;
        this.early = early;
        this.scratch = scratch;
        this.toCapture = (table, operation, row) -> {
            early.row(table, operation, row.buffer(), row.length());
            return true;
        };
    }

    List<Step> steps() {
        return steps;
    }

    /** Like {@link #row} and {@link #truncate}, it returns false for what must wait for the commit. */
    boolean add(Step step) {
        if (steps.size() >= MAX_STEPS) {
            return false;
        }
        steps.add(step);
        switch (step) {
            case Columns(RelationLayout relation) -> {
                relations.put(relation.oid(), relation);
                targets.remove(relation.oid());
            }
            case Noticed(var _, Notice notice) -> {
                foresee(notice);
                targets.clear();
            }
            case Assumed _, Truncated _ -> {}
        }
        return true;
    }

    boolean row(char type, Message message) {
        Target target = targets.computeIfAbsent(message.readOid(), this::target);
        try {
            // An update or delete without a key needs the index of rows, which holds only what is committed.
            return target != null
                    && (type == 'I' || !target.table().schema().hasRowId())
                    && target.events().decode(type, message, toCapture);
        } catch (UnfitValueException _) {
            return false;
        }
    }

    boolean truncate(Set<Long> leaves) {
        Map<Integer, MirroredTable> tables = new HashMap<>();
        for (long leaf : leaves) {
            MirroredTable table = lookUp(leaf);
            if (table == null || !leaves.containsAll(table.source().leaves()) || assume(leaf) == null) {
                return false;
            }
            tables.put(table.id(), table);
        }
        if (!add(new Truncated(leaves))) {
            return false;
        }
        tables.values().forEach(early::truncate);
        return true;
    }

    /** Forgets all but the first steps. */
    void rollBack(int keptSteps) {
        List<Step> kept = List.copyOf(steps.subList(0, keptSteps));
        steps.clear();
        relations.clear();
        foreseen.clear();
        targets.clear();
        kept.forEach(this::add);
    }

    /** Whether rows that went early are in their right place, given the table to which their relation belongs now. */
    boolean holds(Assumed assumed, @Nullable MirroredTable now) {
        // A truncation of all partitions went early as one of the table.
        return now != null
                && takesEarlyRows(now)
                && (assumed.table().equals(now)
                        || (assumed.table().differsOnlyInPartitions(now)
                                && steps.stream().noneMatch(Truncated.class::isInstance)));
    }

    /** A table that has changed under the rows that came before the transaction's first notice. */
    Optional<MirroredTable> overtaken() {
        return steps.stream()
                .takeWhile(step -> !(step instanceof Noticed))
                .flatMap(step -> step instanceof Assumed assumed && !holds(assumed, catalog.ownerOf(assumed.leaf()))
                        ? Stream.of(assumed.table())
                        : Stream.empty())
                .findFirst();
    }

    private boolean takesEarlyRows(MirroredTable table) {
        return !catalog.isClosed(table) && early.accepts(table);
    }

    private @Nullable Target target(long leaf) {
        MirroredTable table = assume(leaf);
        RelationLayout relation = relations.get(leaf);
        return table == null || relation == null
                ? null
                : relation.cellsOf(table)
                        .map(cells -> new Target(table, new RowEvents(table, cells, scratch)))
                        .orElse(null);
    }

    private @Nullable MirroredTable assume(long leaf) {
        MirroredTable table = lookUp(leaf);
        return table != null && takesEarlyRows(table) && add(new Assumed(leaf, table)) ? table : null;
    }

    private @Nullable MirroredTable lookUp(long oid) {
        return foreseen.getOrDefault(oid, catalog.find(oid)).orElse(null);
    }

    private void foresee(Notice notice) {
        switch (notice) {
            case Notice.Described described -> {
                MirroredTable known = lookUp(described.oid());
                // A partition is described too, as no table of its own.
                if (known == null || known.source().oid() == described.oid()) {
                    expect(known, Optional.empty());
                    Optional<MirroredTable> next = catalog.foresee(known, described);
                    expect(next.orElse(null), next);
                }
            }
            case Notice.Rewritten(long oid, boolean _) -> expect(lookUp(oid), Optional.empty());
            case Notice.Recomputed recomputed -> expect(lookUp(recomputed.oid()), Optional.empty());
            case Notice.Dropped dropped -> expect(lookUp(dropped.oid()), Optional.empty());
            case Notice.Renamed renamed ->
                catalog.withSpellings().stream()
                        .filter(table -> table.source().isRespelledBy(renamed.spellings()))
                        .forEach(table -> expect(table, Optional.empty()));
            case Notice.Doubted _,
                    Notice.Rewriting _,
                    Notice.Restamped _,
                    Notice.Access _,
                    Notice.Learned _,
                    Notice.View _,
                    Notice.Functions _,
                    Notice.Hiding _,
                    Notice.Routines _,
                    Notice.Domains _,
                    Notice.Listed _,
                    Notice.Tick _ -> {}
        }
    }

    private void expect(@Nullable MirroredTable table, Optional<MirroredTable> outcome) {
        if (table != null) {
            foreseen.put(table.source().oid(), outcome);
            table.source().leaves().forEach(leaf -> foreseen.put(leaf, outcome));
        }
    }
}
