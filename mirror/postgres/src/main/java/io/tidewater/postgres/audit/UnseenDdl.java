package io.tidewater.postgres.audit;

import static io.tidewater.postgres.audit.Tripwires.SPELLINGS;
import static io.tidewater.postgres.audit.Tripwires.VIEWS;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.tidewater.base.Environment;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.postgres.schema.BriefClosures;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.SourceTable;
import io.tidewater.postgres.schema.UnexplainedFiles;
import io.tidewater.postgres.slot.MessageQueue;
import io.tidewater.postgres.slot.SlotState;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds DDL that fired no event trigger, before any later commit is passed on. The log has no trace of it, so each
 * commit waits for a look at the source's catalog that sees its work. One look serves all the log up to then.
 *
 * <p>That catalog is ahead of the stream. A table for which notices are on their way is therefore judged in full once they have
 * come, and after each of them by {@linkplain FoundTable what the next found} and for what the rest cannot explain. It runs on capture's thread.
 */
final class UnseenDdl {
    private static final Duration LEAST_REST = Duration.ofMillis(20);
    private static final int REST_PER_WORK = 5;

    private final Environment environment;
    private final MirrorCatalog catalog;
    private final Receipts receipts;
    private final Copier.Requests requests;
    private final BiConsumer<MirroredTable, String> onDamage;
    private final ComingTruncations truncations;
    private final UnseenViews views;
    private final UnseenRoutines routines;

    /** By a table's oid, the places of the notices that it waits for. */
    private final Multimap<Long, Long> putOff = HashMultimap.create();

    private final Tripwires tripwires;
    private final BriefClosures closures;
    private final NewNames newNames;

    /** The relations that were created up to this place in the log are on the wires. */
    private long wiredThrough;

    private long lookedThrough;
    private @Nullable VisibleTransactions seen;
    private long leastWorkNanos = Duration.ofMillis(1).toNanos();
    private long judgedNotice;
    private long restedNanos;

    UnseenDdl(
            Environment environment,
            MirrorCatalog catalog,
            Receipts receipts,
            Copier.Requests requests,
            MessageQueue queue,
            BiConsumer<MirroredTable, String> onDamage) {
        this.environment = environment;
        this.restedNanos = environment.nanoTime();
        this.catalog = catalog;
        this.receipts = receipts;
        this.requests = requests;
        this.onDamage = onDamage;
        this.truncations = new ComingTruncations(environment, queue, receipts, requests);
        this.tripwires = new Tripwires(environment);
        this.closures = new BriefClosures(catalog);
        this.newNames = new NewNames(catalog, receipts);
        this.views = new UnseenViews(catalog, receipts, requests, newNames);
        this.routines = new UnseenRoutines(catalog, receipts, requests);
    }

    /** What it changes commits with this transaction. */
    void beforeCommit(int transaction, long endOfCommit) {
        truncations.reached(endOfCommit);
        examine(transaction, endOfCommit);
        checkOwnTruncations();
        closures.beforeCommit(endOfCommit);
        newNames.beforeCommit();
    }

    private void checkOwnTruncations() {
        List<UnexplainedFiles.Replacement> replacements =
                catalog.unexplainedFiles().describedAfterTruncation();
        if (replacements.isEmpty()) {
            return;
        }
        var truncated = new TruncatedFiles(receipts.link());
        for (UnexplainedFiles.Replacement it : replacements) {
            catalog.find(it.leaf())
                    .filter(table -> truncated.leaves().contains(it.leaf()) || lacksEvidence(table.source(), it.leaf()))
                    .filter(_ -> !truncated.descendants(it.leaf(), it.former()).contains(it.file()))
                    .ifPresent(table -> catalog.unexplainedFiles().foundRewritten(table, Set.of(it.leaf())));
        }
    }

    private void examine(int transaction, long endOfCommit) {
        boolean wasSeen = endOfCommit <= lookedThrough && seen != null && seen.sees(transaction);
        if (endOfCommit <= receipts.firstPlace() || (wasSeen && judgedNotice == receipts.lastBrought())) {
            return;
        }
        boolean expectsNew =
                wiredThrough == 0 || (endOfCommit > wiredThrough && judgedNotice != receipts.lastBrought());
        Set<Long> due = expectsNew || !wasSeen ? look(transaction, endOfCommit, expectsNew) : new HashSet<>();
        routines.resume(endOfCommit);
        views.resume(endOfCommit);
        putOff.forEach((oid, place) -> {
            if (!receipts.isAwaited(place, endOfCommit)) {
                due.add(oid);
            }
        });
        if (judgedNotice != receipts.lastBrought()) {
            due.addAll(closures.tables());
        }
        if (!due.isEmpty()) {
            judge(due, endOfCommit);
        }
        judgedNotice = receipts.lastBrought();
    }

    /** The oids of the tables that may have changed since the last look. */
    private Set<Long> look(int transaction, long endOfCommit, boolean expectsNew) {
        environment.sleep(Duration.ofNanos(Math.max(0, restedNanos - environment.nanoTime())));
        SourceConnection link = receipts.link();
        lookedThrough = SlotState.endOfLog(link);
        seen = receipts.awaitVisible(transaction);
        long start = environment.nanoTime();
        Set<Long> changed = tripwires.changes(link, expectsNew);
        long end = environment.nanoTime();
        // Waiting for a processor or the network is no work for the source, and must not be waited for again.
        leastWorkNanos = Math.min(end - start, leastWorkNanos + leastWorkNanos / 8 + 1);
        restedNanos = end + Math.max(LEAST_REST.toNanos(), REST_PER_WORK * leastWorkNanos);
        if (wiredThrough == 0) {
            changed.add(VIEWS);
            catalog.tables().forEach(table -> changed.add(table.source().oid()));
        }
        wiredThrough = expectsNew ? lookedThrough : wiredThrough;
        if (changed.isEmpty()) {
            return changed;
        }
        requests.catalogChanged();
        if (changed.remove(UnseenRoutines.KEY)) {
            routines.check(endOfCommit);
        }
        if (changed.remove(VIEWS)) {
            views.check(endOfCommit);
        }
        boolean respelled = changed.remove(SPELLINGS);
        changed.addAll(catalog.withSpellings().stream()
                .map(MirroredTable::source)
                .filter(table -> respelled
                        || !Collections.disjoint(changed, table.spellings().keySet()))
                .map(SourceTable::oid)
                .toList());
        return changed;
    }

    private void judge(Set<Long> oids, long endOfCommit) {
        Map<Long, Outline> outlines = Outline.of(
                receipts.link(),
                oids.stream()
                        .flatMap(oid -> known(oid).stream())
                        .map(MirroredTable::source)
                        .toList());
        // After the outlines, so that it has the notices of all DDL that they show.
        Multimap<Long, Long> awaited = receipts.awaited(endOfCommit);
        Supplier<Set<Long>> writers = Suppliers.memoize(receipts::writers);
        Supplier<Map<Long, FoundTable>> found =
                Suppliers.memoize(() -> FoundTable.of(receipts.link(), oids, catalog.authorship()));
        BiPredicate<Long, List<Long>> wrote =
                (relation, parts) -> receipts.awaitedDdlWrote(relation, parts, endOfCommit);
        Supplier<Covers> covers = Suppliers.memoize(() -> Covers.awaited(receipts, withPartitions(oids), endOfCommit));
        Supplier<TruncatedFiles> truncated = Suppliers.memoize(() -> new TruncatedFiles(receipts.link()));
        for (long oid : oids) {
            Optional<MirroredTable> table = known(oid);
            List<Long> leaves = table.map(it -> it.source().leaves()).orElse(List.of());
            Stream<Long> spellings =
                    table.filter(it -> !it.source().spellings().isEmpty()).map(_ -> SPELLINGS).stream();
            putOff.replaceValues(
                    oid,
                    Streams.concat(Stream.of(oid), leaves.stream(), spellings)
                            .flatMap(part -> awaited.get(part).stream())
                            .toList());
            Outline now = outlines.get(oid);
            // A description by an older version has no files, and is about to be replaced.
            if (table.isEmpty() || !catalog.files().knowsAll(leaves)) {
                continue;
            }
            Optional<FoundTable> earlier =
                    Optional.ofNullable(putOff.containsKey(oid) ? found.get().get(oid) : null);
            Optional<String> earlierDamage =
                    earlier.flatMap(it -> it.damage(table.get().source(), catalog.authorship()));
            Covers covered = putOff.containsKey(oid) ? covers.get() : Covers.NONE;
            SourceTable known = table.get().source();
            Set<Long> rewritten = rewrittenBesideTruncations(known, now, truncated, endOfCommit);
            closures.set(
                    table.get(),
                    Streams.concat(
                                    staleDescription(known, now, earlier, covered).stream(),
                                    covered.blindSpots(known).stream(),
                                    Stream.of(new BriefClosures.Cause(oid, _ -> true))
                                            .filter(_ -> covered.foundDetachment(known)),
                                    rewrittenBeforeLeaving(known, now, rewritten, awaited, endOfCommit))
                            .toList());
            if (now != null && now.mayBeRefreshedUnseen(table.get().source(), wrote)) {
                requests.announce(oid);
                catalog.copyAgain(table.get(), MirrorCatalog.MAY_BE_REFRESHED);
            } else if (!putOff.containsKey(oid)) {
                compare(table.get(), now);
            } else if (earlierDamage.isPresent()) {
                onDamage.accept(table.get(), earlierDamage.get());
            } else if (now == null) {
                catalog.unexplainedFiles()
                        .foundRewritten(
                                table.get(),
                                withOtherFiles(
                                        table.get().source(),
                                        receipts.seenByAwaitedDdl(leaves, endOfCommit),
                                        endOfCommit));
            } else {
                now.unexplainedDamage(table.get().source(), awaited.keySet(), writers, wrote)
                        .ifPresentOrElse(
                                damage -> onDamage.accept(table.get(), damage),
                                () -> suspectRewrite(table.get(), now, endOfCommit));
            }
            if (now != null) {
                known(oid)
                        .filter(it -> it.id() == table.get().id())
                        .ifPresent(it -> catalog.unexplainedFiles()
                                .foundRewritten(
                                        it,
                                        Sets.intersection(rewritten, now.files().keySet())));
            }
        }
    }

    /** The partitions whose recorded truncations do not lead from the known file to the present one, or to one that DDL found. */
    private Set<Long> rewrittenBesideTruncations(
            SourceTable known, @Nullable Outline now, Supplier<TruncatedFiles> truncated, long endOfCommit) {
        Map<Long, Long> present = now == null ? Map.of() : now.files();
        return known.leaves().stream()
                .filter(leaf -> lacksEvidence(known, leaf))
                .filter(leaf -> catalog.files().of(leaf) != present.getOrDefault(leaf, 0L))
                // Its record may have expired since.
                .filter(leaf ->
                        !catalog.unexplainedFiles().wasPutDownToTruncation(leaf, present.getOrDefault(leaf, 0L)))
                .filter(leaf -> {
                    Set<Long> files =
                            truncated.get().descendants(leaf, catalog.files().of(leaf));
                    return !files.contains(present.getOrDefault(leaf, 0L))
                            && receipts.foundByAwaitedDdl(files, endOfCommit).isEmpty();
                })
                .collect(Collectors.toSet());
    }

    /** Whether only a record of its truncations can show that a leaf with a new file has not been unlogged. */
    private static boolean lacksEvidence(SourceTable table, long leaf) {
        return leaf != table.oid() && !table.ties().toasts().containsKey(leaf);
    }

    /**
     * A table is served only while it is known to be as described: by what the next change of its layout found, or by the
     * catalog if there is none. A description mends all that this alone finds, so nothing is read again for it.
     */
    private Optional<BriefClosures.Cause> staleDescription(
            SourceTable known, @Nullable Outline now, Optional<FoundTable> earlier, Covers covers) {
        Optional<Layout> other = earlier.map(FoundTable::layout)
                .or(() -> Optional.ofNullable(now)
                        .filter(_ -> !covers.changeLayoutOf(known.oid()))
                        .map(Outline::layout))
                .filter(it -> !it.hasNamesOf(known, catalog.authorship().schemaOf(known.oid())) || !it.hasKeyOf(known));
        other.filter(it -> !it.name().equals(known.name())
                        || it.schema() != catalog.authorship().schemaOf(known.oid()))
                .or(() -> Optional.ofNullable(now)
                        .filter(it -> hasLostName(known, it))
                        .map(Outline::layout))
                .ifPresent(it -> newNames.await(it.schema(), it.name(), () -> closures.has(known.oid())));
        if (other.isPresent() || (now != null && hasLostName(known, now))) {
            requests.announce(known.oid());
            return Optional.of(new BriefClosures.Cause(known.oid(), _ -> true));
        }
        return Optional.empty();
    }

    private boolean hasLostName(SourceTable known, Outline now) {
        return now.namesake().isEmpty() && !putOff.containsKey(known.oid());
    }

    /** The partitions that are about to be dropped or detached, and had another file by then. They are closed until they go. */
    private Stream<BriefClosures.Cause> rewrittenBeforeLeaving(
            SourceTable known,
            @Nullable Outline now,
            Set<Long> besideTruncations,
            Multimap<Long, Long> awaited,
            long endOfCommit) {
        List<Long> leaving = known.leaves().stream()
                .filter(leaf -> now != null
                        && !now.files().containsKey(leaf)
                        && leaf != known.oid()
                        && awaited.containsKey(leaf))
                .toList();
        if (leaving.isEmpty()) {
            return Stream.empty();
        }
        Set<Long> rewritten = withOtherFiles(known, receipts.seenByAwaitedDdl(leaving, endOfCommit), endOfCommit);
        Set<Long> truncated = truncations.among(
                Sets.difference(rewritten, known.ties().toasts().keySet()));
        return Sets.difference(rewritten, Sets.difference(truncated, besideTruncations)).stream()
                .map(leaf -> new BriefClosures.Cause(leaf, _ -> true));
    }

    private void suspectRewrite(MirroredTable table, Outline now, long endOfCommit) {
        SourceTable known = table.source();
        Set<Long> replaced = catalog.files().replaced(known.leaves(), now.files());
        boolean redefined = now.redefines(known);
        Set<Long> suspect = UnexplainedFiles.suspects(replaced, known, now.ties(), redefined);
        catalog.unexplainedFiles()
                .found(
                        table,
                        withOtherFiles(known, suspect, endOfCommit),
                        known,
                        now.ties(),
                        now.files(),
                        redefined,
                        truncations::among);
    }

    /** If DDL that is on its way still found a leaf's file or its table for large values, nothing was rewritten before it. */
    private Set<Long> withOtherFiles(SourceTable known, Set<Long> leaves, long endOfCommit) {
        if (leaves.isEmpty()) {
            return leaves;
        }
        Function<Long, List<Long>> marks = leaf -> Stream.concat(
                        Stream.of(catalog.files().of(leaf)),
                        Stream.ofNullable(known.ties().toasts().get(leaf)))
                .toList();
        Set<Long> found = receipts.foundByAwaitedDdl(
                leaves.stream().map(marks).flatMap(List::stream).toList(), endOfCommit);
        return leaves.stream()
                .filter(leaf -> Collections.disjoint(marks.apply(leaf), found))
                .collect(Collectors.toSet());
    }

    private List<Long> withPartitions(Set<Long> oids) {
        return Stream.concat(
                        oids.stream(),
                        oids.stream()
                                .flatMap(oid -> known(oid).stream())
                                .flatMap(table -> table.source().partitionOids().stream()))
                .toList();
    }

    private Optional<MirroredTable> known(long oid) {
        return catalog.find(oid).filter(table -> table.source().oid() == oid);
    }

    /** Nothing is read for a table until its description has come. */
    private void compare(MirroredTable table, @Nullable Outline now) {
        SourceTable known = table.source();
        if (now == null || now.attached()) {
            requests.announce(known.oid());
            onDamage.accept(table, "that it is no table of its own there");
            return;
        }
        if (now.obstacle().isPresent()) {
            requests.announce(known.oid());
            catalog.copyAgain(table, "it is " + now.obstacle().get());
            return;
        }
        Optional<String> damage = now.damage(known);
        if (damage.isPresent()
                || now.redefines(known)
                || !now.ties().toasts().equals(known.ties().toasts())) {
            requests.announce(known.oid());
        }
        if (damage.isPresent()) {
            onDamage.accept(table, damage.get());
            return;
        }
        Set<Long> replaced = catalog.files().replaced(known.leaves(), now.files());
        catalog.noteFiles(now.files());
        catalog.unexplainedFiles()
                .found(table, replaced, known, now.ties(), now.files(), now.redefines(known), truncations::among);
    }
}
