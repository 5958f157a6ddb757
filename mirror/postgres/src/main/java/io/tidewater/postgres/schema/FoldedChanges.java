package io.tidewater.postgres.schema;

import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.MissedChanges;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Tells a feed's readers of the changes that a copy folds into the rows as it finds them. An insert shows among those rows
 * unless something takes it away first. Any other change leaves a gap. The sets are of oids, which outlast a copy.
 */
public final class FoldedChanges {
    /** Among the database's attributes in the stored catalog alone, since release 0.5.0 refuses any new field of that. */
    private static final String STORED_GAPS = "open_gaps";

    private final MirrorWriter mirrorWriter;
    private final Runnable changed;

    /** Listed for the first copy of all, and not yet open. The mirror's history of them begins with their copies. */
    private final Set<Long> firstTables = new HashSet<>();

    /** As the commit in hand created them: empty, and under a name that no feed has had. */
    private final Map<Long, SourceTable> newborn = new HashMap<>();

    /** Those of them that have lost changes in it. */
    private final Set<Long> lateToBegin = new HashSet<>();

    private final Set<Long> withInserts = new HashSet<>();

    /** Their gap is published at once, in case of a crash, and lengthened when the copy ends. */
    private final Set<Long> withGap = new HashSet<>();

    /** Not yet described, and with changes from before they joined the publication. */
    private final Set<Long> arriving = new HashSet<>();

    private boolean hasListing;
    private boolean hasFirstCopyOfAll;

    /** @param changed is told when {@link #stored} would give something new */
    FoldedChanges(MirrorWriter mirrorWriter, Runnable changed) {
        this.mirrorWriter = mirrorWriter;
        this.changed = changed;
    }

    /** Adds what must be stored now to the database's attributes. */
    UnaryOperator<Attributes> stored() {
        Attributes gaps = Attributes.of(withGap.stream().collect(Collectors.toMap(String::valueOf, _ -> "")));
        return database -> database.withTopic(STORED_GAPS, gaps);
    }

    static Attributes without(Attributes stored) {
        return stored.withTopic(STORED_GAPS, Attributes.NONE);
    }

    void endTransaction() {
        newborn.clear();
        lateToBegin.clear();
    }

    /** From now on, a reader may have a position from before a new table. */
    public void firstCopyOfAllHasEnded() {
        hasFirstCopyOfAll = true;
    }

    public void listingHasEnded() {
        hasListing = true;
    }

    public void insert(MirroredTable table) {
        withInserts.add(table.source().oid());
    }

    /** An update or a delete, or a time in which the log had none of the table's changes. */
    public void miss(MirroredTable table) {
        long oid = table.source().oid();
        SourceTable born = newborn.isEmpty() ? null : newborn.get(oid);
        if (born != null && born.hasNameOf(table.source())) {
            if (lateToBegin.add(oid)) {
                mark(table, MissedChanges.BEFORE_THE_FEED);
            }
        } else if (withGap.add(oid)) {
            changed.run();
            mark(table, MissedChanges.WHILE_CLOSED);
        }
    }

    /** By a truncation, or with a partition. */
    public void loseRows(MirroredTable table) {
        if (hasInserts(table)) {
            miss(table);
        }
    }

    boolean hasInserts(MirroredTable table) {
        return withInserts.contains(table.source().oid());
    }

    void awaitUnwatched(long oid) {
        arriving.add(oid);
    }

    /** An earlier run of capture has left the table unfinished. */
    void inherit(MirroredTable table, boolean hadFeed, Attributes stored) {
        insert(table);
        if (stored.get(STORED_GAPS + "." + table.source().oid()).isPresent()) {
            withGap.add(table.source().oid());
        }
        if (!hadFeed) {
            firstTables.add(table.source().oid());
        }
    }

    void join(MirroredTable table, boolean hadFeed) {
        long oid = table.source().oid();
        if (!hadFeed && table.startedEmpty()) {
            newborn.put(oid, table.source());
        } else if (!hadFeed && !hasListing) {
            firstTables.add(oid);
        }
        if (arriving.remove(oid)) {
            mark(table, MissedChanges.WHILE_UNWATCHED);
        }
    }

    /** From now on, the readers of another table's feed are its own. */
    void takeUsedName(long oid) {
        firstTables.remove(oid);
    }

    /** No reader from before this commit can go on. */
    void breakFeed(MirroredTable table) {
        mark(table, MissedChanges.WHILE_CLOSED);
    }

    /** Its copy has ended or been given up, or it is about to be dropped. */
    void endCopy(MirroredTable table) {
        if (withGap.remove(table.source().oid())) {
            mark(table, MissedChanges.WHILE_CLOSED);
        }
    }

    /** Its changes have reached its feed at later positions than their commits. */
    void endHold(MirroredTable table) {
        mark(table, MissedChanges.WHILE_CLOSED);
    }

    /** It has opened, or is gone. */
    void forget(MirroredTable table) {
        firstTables.remove(table.source().oid());
        withInserts.remove(table.source().oid());
    }

    private void mark(MirroredTable table, MissedChanges when) {
        if (hasFirstCopyOfAll || !firstTables.contains(table.source().oid())) {
            mirrorWriter.define(table.missing(when));
            mirrorWriter.define(table);
        }
    }
}
