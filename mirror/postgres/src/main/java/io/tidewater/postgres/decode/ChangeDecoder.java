package io.tidewater.postgres.decode;

import static java.util.Objects.requireNonNull;

import io.tidewater.capture.table.PartialUpdate;
import io.tidewater.capture.table.RowParts;
import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.facts.FactWriter;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.rows.IndexingBudget;
import io.tidewater.postgres.rows.MirrorWriter;
import io.tidewater.postgres.rows.OmittedValues;
import io.tidewater.postgres.rows.RowIndex;
import io.tidewater.postgres.rows.RowLimit;
import io.tidewater.postgres.rows.RowScan;
import io.tidewater.postgres.rows.RowSearch;
import io.tidewater.postgres.rows.StreamWaits;
import io.tidewater.postgres.rows.UnfitValueException;
import io.tidewater.postgres.schema.FunctionChange;
import io.tidewater.postgres.schema.InPlaceDdl;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.Notice;
import io.tidewater.postgres.slot.Message;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import io.tidewater.table.schema.Refill;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Sends each event inside a transaction where it belongs: to the mirror, to the copy of its table, or nowhere. */
public final class ChangeDecoder {
    private static final String MISFIT = "a change is too large, or does not fit the rows that the mirror has";

    private final MirrorCatalog catalog;
    private final InPlaceDdl ddl;
    private final MirrorWriter mirrorWriter;
    private final Copier copier;
    private final LongConsumer announce;
    private final FactWriter facts;
    private final LookAhead lookAhead;
    private final SourceValues sourceValues;
    private final ReplacedValues replacedValues;
    private final RowSearch search;
    private final IndexingBudget budget;
    private final String noticePrefix;
    private final Receipts receipts;
    private final StreamWaits waits;
    private final BooleanSupplier isRebuilding;
    private final DoubtfulNotices doubtful;
    private final StreamDoubts streamDoubts;
    private final Map<Long, RelationLayout> relations = new HashMap<>();
    private final Map<Long, RowEvents> decoders = new HashMap<>();
    private final RowEvents.Scratch scratch;
    private final RowLimit limit;
    private final Router router = new Router();
    private long catalogRevision = -1;

    private int transaction;
    private long startOfCommit;
    private boolean alreadyPublished;
    private boolean replicated;
    private boolean listed;

    /** Whether the change in hand goes to the copier instead of the mirror. */
    private boolean isDiverted;

    /** Why the change in hand cannot be passed on, should it turn out so. */
    private String misfit = MISFIT;

    /**
     * @param announce asks for a fresh description of the table with an oid
     * @param facts takes the same requests for the database's attributes
     * @param isRebuilding whether everything is being copied, so that nobody sees a table being copied again
     */
    public ChangeDecoder(
            MirrorCatalog catalog,
            InPlaceDdl ddl,
            MirrorWriter mirrorWriter,
            Copier copier,
            LongConsumer announce,
            FactWriter facts,
            LookAhead lookAhead,
            SourceValues sourceValues,
            ReplacedValues replacedValues,
            RowSearch search,
            IndexingBudget budget,
            RowLimit limit,
            String noticePrefix,
            Receipts receipts,
            StreamWaits waits,
            StreamDoubts streamDoubts,
            BooleanSupplier isRebuilding) {
        this.waits = waits;
        this.streamDoubts = streamDoubts;
        this.isRebuilding = isRebuilding;
        this.receipts = receipts;
        this.lookAhead = lookAhead;
        this.limit = limit;
        this.sourceValues = sourceValues;
        this.replacedValues = replacedValues;
        this.search = search;
        this.budget = budget;
        this.scratch = new RowEvents.Scratch(limit);
        this.catalog = catalog;
        this.mirrorWriter = mirrorWriter;
        this.copier = copier;
        this.announce = announce;
        this.facts = facts;
        this.noticePrefix = noticePrefix;
        this.ddl = ddl;
        this.doubtful = new DoubtfulNotices(catalog, ddl, announce, facts);
    }

    /** Takes the changes of a table to where they belong. One that cannot wait for its rows holds the table, and goes there. */
    private final class Router implements RowEvents.Changes {
        private long leaf;
        private byte[] message = {};

        @Override
        public boolean accept(MirroredTable table, Operation operation, RowWriter row) {
            if (!isDiverted
                    && operation == Operation.DELETE
                    && table.schema().hasRowId()
                    && !mirrorWriter.indexesRows(table)) {
                RowSearch.Outcome outcome =
                        search.delete(table, row.toArray(), () -> lookAhead.deletedRows(table, relations));
                if (outcome == RowSearch.Outcome.DELETED) {
                    return true;
                } else if (!mayIndex(table, outcome == RowSearch.Outcome.INDEX_HELD)) {
                    return false;
                } else if (isDiverted || mirrorWriter.indexesRows(table)) {
                    budget.goesOn(); // Otherwise it stands until the first commit after the resume.
                }
            }
            if (isDiverted) {
                if (operation != Operation.DELETE) {
                    replacedValues.queued(table, row::toArray, true);
                }
                copier.change(table, startOfCommit, transaction, operation, row);
                return true;
            }
            return mirrorWriter.row(table, operation, row.buffer(), 0, row.length());
        }

        @Override
        public boolean accept(MirroredTable table, PartialUpdate update) {
            if (update.omitted().stream()
                    .anyMatch(index ->
                            Refill.since(table.schema().columns().get(index)).isPresent())) {
                return misfit("an update left out a large value of a column that is being read again");
            }
            Optional<byte[]> whole = !isDiverted && mirrorWriter.omittedValues().knows(table, update)
                    ? Optional.empty()
                    : sourceValues.complete(
                            table, new SourceValues.Logged(transaction, leaf, message, update), relations);
            if (whole.isEmpty() && isDiverted && catalog.isHeld(table)) {
                whole = waits.ifPatient(() -> replacedValues.completeHeld(table, leaf, update));
            }
            if (whole.isPresent()) {
                boolean moves = update.changesKey(table.schema());
                return whole.get().length <= limit.bytes()
                        && (!moves || pass(table, Operation.DELETE, update.formerKey()))
                        && pass(table, moves ? Operation.INSERT : Operation.UPDATE, whole.get());
            }
            if (!mayComplete(table, update)) {
                return false;
            }
            if (isDiverted) {
                replacedValues.queued(table, update::row, false);
            }
            boolean fits = isDiverted
                    ? copier.change(table, startOfCommit, transaction, update, () -> upcomingKeys(table))
                    : mirrorWriter.update(table, update, () -> upcomingKeys(table), limit);
            return fits || misfit("an update left out a large value that the mirror lacks, or makes its row too large");
        }

        private boolean pass(MirroredTable table, Operation operation, byte[] row) {
            RowWriter writer = scratch.row.begin(table.schema().columns().size());
            RowParts.values(table.schema(), row, 0).forEach(writer::add);
            return accept(table, operation, writer);
        }
    }

    /** @param published whether the mirror has this transaction, so that only a resumed copy still needs it */
    public void begin(int id, long commitStart, boolean published) {
        transaction = id;
        startOfCommit = commitStart;
        alreadyPublished = published;
        replicated = false;
        sourceValues.begin(commitStart);
        replacedValues.begin(commitStart);
    }

    public void take(char type, Message message) {
        switch (type) {
            case 'I', 'U', 'D' -> row(type, message);
            case 'T' -> truncate(message.readTruncated());
            case 'R' -> relation(RelationLayout.read(message));
            case 'M' -> LoggedNotice.read(message, noticePrefix).ifPresent(this::notice);
            case 'O' -> noteOrigin();
            case 'Y' -> {} // A type's name.
            default -> throw unknown(type);
        }
    }

    void noteOrigin() {
        replicated = true;
    }

    /** Whether the transaction has a replication origin, whose time PostgreSQL sends in place of its own. */
    public boolean isReplicated() {
        return replicated;
    }

    RowEvents.Scratch newScratch() {
        return new RowEvents.Scratch(limit);
    }

    static IllegalStateException unknown(char type) {
        return new IllegalStateException("PostgreSQL sent a message of the unknown type " + type);
    }

    /** Whether every table has been described. */
    public boolean hasListed() {
        return listed;
    }

    void notice(LoggedNotice logged) {
        if (logged.isTick()) {
            return;
        }
        receipts.brought(logged.place);
        if (alreadyPublished) {
            return;
        }
        switch (receipts.judge(transaction, logged.place)) {
            case GENUINE -> follow(logged.notice());
            case DOUBTFUL -> followUnproven(logged, this::doubt);
            case OLD -> followUnproven(logged, this::follow);
            case FORGED -> {}
        }
    }

    /** A forgery may parse and make no sense. These failures, unlike the store's or the database's, would come at every resume. */
    private static void followUnproven(LoggedNotice logged, Consumer<Notice> follower) {
        try {
            follower.accept(logged.doubtfulNotice());
        } catch (NullPointerException
                | IllegalArgumentException
                | IllegalStateException
                | IndexOutOfBoundsException
                | NoSuchElementException e) {
            throw new UnreadableNotice(e);
        }
    }

    private void doubt(Notice notice) {
        streamDoubts.noticed(notice, startOfCommit);
        doubtful.follow(notice);
    }

    private void follow(Notice notice) {
        streamDoubts.noticed(notice, startOfCommit);
        switch (notice) {
            case Notice.Described described -> ddl.describe(described);
            case Notice.Renamed renamed -> ddl.renamed(renamed);
            case Notice.Rewritten rewritten -> ddl.rewritten(rewritten);
            case Notice.Recomputed recomputed -> ddl.recomputed(recomputed);
            case Notice.Rewriting rewriting -> catalog.files().explain(rewriting);
            case Notice.Restamped restamped -> ddl.restamped(restamped);
            case Notice.Dropped dropped -> ddl.dropped(dropped);
            case Notice.Doubted(long oid) -> announce.accept(oid);
            case Notice.Access access -> facts.access().announce(access);
            case Notice.Learned learned -> catalog.learn(learned);
            case Notice.View view -> {
                if (catalog.learn(view)) {
                    facts.doubtView(view.oid());
                }
            }
            case Notice.Functions functions ->
                FunctionChange.apply(functions.changes(), catalog).forEach(facts::doubtFunction);
            case Notice.Hiding hiding -> doubtful.hide(hiding);
            case Notice.Routines routines -> doubtful.add(routines);
            case Notice.Domains domains -> doubtful.doubt(domains);
            case Notice.Listed _ -> {
                listed = true;
                catalog.folded().listingHasEnded();
                doubtful.listed();
            }
            case Notice.Tick _ -> {}
        }
    }

    void relation(RelationLayout relation) {
        relations.put(relation.oid(), relation);
        decoders.remove(relation.oid());
        copier.unlisted().forget(relation.oid());
    }

    /** The table that a change of this relation's rows goes to, if any. */
    @Nullable
    MirroredTable writing(Long leaf) {
        ddl.writing(leaf);
        return catalog.ownerOf(leaf);
    }

    private void row(char type, Message message) {
        Long leaf = message.readOid();
        MirroredTable table = writing(leaf);
        if (table == null) {
            stray(leaf);
            return;
        }
        isDiverted = catalog.isClosed(table) || table.lacks(leaf);
        if (isDiverted) {
            fold(type, table);
        }
        if (isDiverted ? !copier.wants(table, leaf, startOfCommit, alreadyPublished) : alreadyPublished) {
            return;
        }
        try {
            RowEvents events = decoderOf(leaf, table);
            router.leaf = leaf;
            router.message = message.array();
            misfit = events == null ? "its columns in the log are not those of its description" : MISFIT;
            if (events == null || !events.decode(type, message, router)) {
                announce.accept(table.source().oid());
                catalog.copyAgain(table, misfit);
                fold(type, catalog.find(leaf).orElseThrow());
            }
        } catch (UnfitValueException e) {
            catalog.holdAsText(table, e);
            fold(type, catalog.find(leaf).orElseThrow());
        }
    }

    private void fold(char type, MirroredTable table) {
        if (!isFolding(table)) {
            return;
        }
        if (type == 'I') {
            catalog.folded().insert(table);
        } else {
            catalog.folded().miss(table);
        }
    }

    /**
     * A table without a key is indexed from its rows as of a published commit. If the commit in hand has changed it, that takes
     * a resume. Where that would lose much, or end in a hold anyway, the table is held or copied instead. Returns false for the copy.
     */
    private boolean mayIndex(MirroredTable table, boolean isSlow) {
        Optional<RowScan> scan = isSlow || isRebuilding.getAsBoolean() ? Optional.empty() : search.indexing(table);
        if (scan.isPresent()) {
            boolean goesOn = waits.finishOrHold(table, scan.get(), RowIndex.WHY_NEEDED);
            isDiverted = catalog.isClosed(table);
            return goesOn || misfit(RowIndex.WHY_NEEDED);
        }
        isDiverted = (isSlow || copier.wouldLoseMuch()) && copier.hold(table, RowIndex.WHY_NEEDED);
        return !(isRebuilding.getAsBoolean() && mirrorWriter.startIndexing(table)) || misfit(RowIndex.WHY_NEEDED);
    }

    /** The same for the first update that leaves out large values. A slow look for those holds the table too. */
    private boolean mayComplete(MirroredTable table, PartialUpdate update) {
        OmittedValues values = mirrorWriter.omittedValues();
        if (isRebuilding.getAsBoolean()) {
            return !values.startTracking(table) || misfit(OmittedValues.WHY_NEEDED);
        }
        if (isDiverted || values.knows(table, update)) {
            return true;
        } else if (!values.tracks(table) && (lookAhead.isReplaying() || !mirrorWriter.trackFromHere(table))) {
            isDiverted = copier.wouldLoseMuch() && copier.hold(table, OmittedValues.WHY_NEEDED);
            return true;
        }
        if (waits.ifPatient(() -> replacedValues.note(table, router.leaf, update, () -> upcomingKeys(table)))
                .isPresent()) {
            return true;
        }
        try (RowScan scan = values.lookUp(table, update, upcomingKeys(table))) {
            if (waits.attempt(table, scan) != RowScan.Outcome.UNFINISHED) {
                return true;
            }
            isDiverted = copier.hold(table, OmittedValues.WHY_NEEDED);
            return isDiverted
                    || waits.lastAttempt(table, scan) != RowScan.Outcome.UNFINISHED
                    || misfit(OmittedValues.WHY_NEEDED);
        }
    }

    private boolean misfit(String reason) {
        misfit = reason;
        return false;
    }

    private void stray(long leaf) {
        if (!alreadyPublished) {
            copier.unlisted().changed(leaf, listed);
        }
    }

    void noteTruncation(Set<Long> leaves) {
        ddl.noteTruncation(leaves);
    }

    private void truncate(Set<Long> leaves) {
        ddl.settle();
        noteTruncation(leaves);
        leaves.stream().filter(leaf -> catalog.ownerOf(leaf) == null).forEach(this::stray);
        for (MirroredTable table : leaves.stream()
                .map(catalog::ownerOf)
                .filter(Objects::nonNull)
                .distinct()
                .toList()) {
            if (catalog.isCopying(table) && isFolding(table)) {
                catalog.folded().loseRows(table);
            }
            if (!wants(table)) {
                continue;
            }
            if (!leaves.containsAll(table.source().leaves()) || !table.lacking().isEmpty()) {
                ddl.truncated(table, leaves);
            } else if (catalog.isClosed(table)) {
                copier.truncated(table);
            } else {
                mirrorWriter.truncate(table);
            }
        }
        ddl.emptied(leaves);
    }

    /** Whether the changes that do not go straight to the mirror may get no entries. A new copy of everything has its own gap. */
    private boolean isFolding(MirroredTable table) {
        return !alreadyPublished && !catalog.isHeld(table) && !isRebuilding.getAsBoolean();
    }

    private boolean wants(MirroredTable table) {
        return catalog.isClosed(table)
                ? copier.wants(table, table.source().leaves().getFirst(), startOfCommit, alreadyPublished)
                : !alreadyPublished;
    }

    private List<byte[]> upcomingKeys(MirroredTable table) {
        return lookAhead.formerKeys(table, relations, message -> sourceValues.serves(router.leaf, message));
    }

    private @Nullable RowEvents decoderOf(Long leaf, MirroredTable table) {
        if (catalogRevision != catalog.revision()) {
            catalogRevision = catalog.revision();
            decoders.clear();
        }
        RowEvents known = decoders.get(leaf);
        if (known != null) {
            return known;
        }
        requireNonNull(relations.get(leaf))
                .cellsOf(table)
                .ifPresent(cells -> decoders.put(leaf, new RowEvents(table, cells, scratch)));
        return decoders.get(leaf);
    }
}
