package io.tidewater.table.state;

import static java.util.Objects.requireNonNull;

import io.tidewater.log.Epoch;
import io.tidewater.log.LogSlot;
import io.tidewater.table.history.Histories;
import io.tidewater.table.schema.Attributes;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * What the version log says as of one entry. It is immutable, and shares all that did not change with the state before.
 *
 * <p>The target tables stand at {@code applied}. The {@code pending} spans follow on without a gap up to
 * {@link #compacted}, and only the batches after that are read from the metalog. Neither position is ever past a
 * {@code serve_through} that the metalog has published.
 *
 * @param version the entry's slot
 * @param committer the node that wrote it
 * @param clockMillis the log's own clock, which runs while there is a committer and never jumps
 * @param database its attributes, as of {@code applied}
 * @param tables by id, as of {@code applied}
 * @param pending by the last batch of each
 * @param condemned by the version that condemned them
 * @param uses how many times the tables, histories and spans name each object, not counting what the feeds' pages name
 */
public record MirrorState(
        LogSlot version,
        Epoch epoch,
        String committer,
        long clockMillis,
        Checkpoint checkpoint,
        Control control,
        Progress applied,
        long nextFileId,
        Attributes database,
        TreePMap<Integer, TableState> tables,
        VacatedNames vacated,
        Histories histories,
        TreePMap<Long, Span> pending,
        TreePMap<Long, Condemned> condemned,
        PMap<String, Integer> uses) {
    public static final MirrorState EMPTY = new MirrorState(
            LogSlot.ZERO,
            Epoch.ZERO,
            "",
            0,
            Checkpoint.NONE,
            Control.RUNNING,
            Progress.START,
            1,
            Attributes.NONE,
            TreePMap.empty(),
            VacatedNames.NONE,
            Histories.NONE,
            TreePMap.empty(),
            TreePMap.empty(),
            HashTreePMap.empty());

    public Progress compacted() {
        return pending.isEmpty() ? applied : pending.lastEntry().getValue().end();
    }

    public boolean paused() {
        return control.paused();
    }

    public TableState table(int id) {
        return requireNonNull(tables.get(id), () -> "Version %d has no table %d".formatted(version.value(), id));
    }

    /** Those of the objects that no table, span or page names. */
    public List<String> unusedAmong(List<String> objects) {
        return inNoPage(
                objects.stream().filter(object -> !uses.containsKey(object)).toList(), tables.values());
    }

    static List<String> inNoPage(List<String> objects, Collection<TableState> tables) {
        if (objects.isEmpty()) {
            return objects;
        }
        List<ObjectSet> paged = tables.stream()
                .flatMap(table -> table.feed().pages().stream())
                .map(FeedPage::objects)
                .toList();
        return objects.stream()
                .filter(object -> {
                    long hash = ObjectSet.hash(object);
                    return paged.stream().noneMatch(set -> set.hasHash(hash));
                })
                .toList();
    }

    /** All that the tables, spans and pages name, some of them twice. */
    public Stream<String> objects() {
        return Stream.concat(
                uses.keySet().stream(),
                tables.values().stream()
                        .flatMap(table -> table.feed().pages().stream())
                        .flatMap(page -> page.objects().keys().stream()));
    }

    /** The state after the next entry. Throws {@link IllegalStateException} if a change does not fit this one. */
    public MirrorState next(Epoch writerEpoch, VersionEntry entry) {
        return new Fold(this, entry).result(writerEpoch);
    }

    /** The tables' schemas and feeds, but not their files, as they will be once these spans are applied. */
    public Map<Integer, TableState> tablesAfter(Iterable<Span> spans) {
        return new Fold(this, new VersionEntry(committer, clockMillis, checkpoint, applied, List.of())).foresee(spans);
    }
}
