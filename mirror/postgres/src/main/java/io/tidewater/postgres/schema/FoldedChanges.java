package io.tidewater.postgres.schema;

import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.MissedChanges;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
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

    /** In their first copy, under a name that no feed has had. */
    private final Set<Long> neverOpen = new HashSet<>();

    /** As the commit in hand created them: empty, and under a name that no feed has had. */
    private final Map<Long, SourceTable> newborn = new HashMap<>();

    /** Those of them that have lost changes in it. */
    private final Set<Long> lateToBegin = new HashSet<>();

    private final Set<Long> withInserts = new HashSet<>();

    /** Their gap is published at once, in case of a crash, and lengthened when the copy ends. */
    private final Set<Long> withGap = new HashSet<>();

    /** Not yet described, and with changes from before they joined the publication. */
    private final Set<Long> arriving = new HashSet<>();

    /** They came after every table had been listed, so readers may be older even if the first copy of all goes on. */
    private final Set<Long> latecomers = new HashSet<>();

    private boolean hasListing;
    private boolean hasFirstCopyOfAll;

    /** @param changed is told when {@link #storedIn} would give something new */
    FoldedChanges(MirrorWriter mirrorWriter, Runnable changed) {
        this.mirrorWriter = mirrorWriter;
        this.changed = changed;
    }

    Attributes storedIn(Attributes database) {
        return database.withTopic(
                STORED_GAPS, Attributes.of(withGap.stream().collect(Collectors.toMap(String::valueOf, _ -> ""))));
    }

    static Attributes without(Attributes stored) {
        return stored.withTopic(STORED_GAPS, Attributes.NONE);
    }

    /** A table that its own first commit leaves to a copy has never been open either. */
    void endTransaction(MirrorCatalog catalog) {
        newborn.forEach((oid, born) -> catalog.find(oid)
                .filter(table -> catalog.isCopying(table) && born.hasNameOf(table.source()))
                .ifPresent(_ -> neverOpen.add(oid)));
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
            mark(table);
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
            neverOpen.add(table.source().oid());
        }
    }

    void join(MirroredTable table, boolean hadFeed) {
        long oid = table.source().oid();
        if (hasListing && !hasFirstCopyOfAll && !hadFeed) {
            latecomers.add(oid);
        }
        if (arriving.remove(oid)) {
            mark(table, MissedChanges.BEFORE_THE_FEED);
        }
        if (!hadFeed && table.startedEmpty()) {
            newborn.put(oid, table.source());
        } else if (!hadFeed) {
            neverOpen.add(oid);
        }
    }

    /** From now on, the readers of another table's feed are its own. */
    void takeUsedName(long oid) {
        neverOpen.remove(oid);
    }

    /** Its copy has ended or been given up, or it is about to be dropped. */
    void endCopy(MirroredTable table) {
        if (withGap.remove(table.source().oid())) {
            mark(table);
        }
    }

    /** It has opened, or is gone. */
    void forget(MirroredTable table) {
        neverOpen.remove(table.source().oid());
        withInserts.remove(table.source().oid());
    }

    private void mark(MirroredTable table) {
        boolean isNew = neverOpen.contains(table.source().oid());
        mark(table, isNew ? MissedChanges.BEFORE_THE_FEED : MissedChanges.WHILE_CLOSED);
    }

    private void mark(MirroredTable table, MissedChanges when) {
        if (hasFirstCopyOfAll || latecomers.contains(table.source().oid()) || when == MissedChanges.WHILE_CLOSED) {
            mirrorWriter.define(table.missing(when));
            mirrorWriter.define(table);
        }
    }
}
