package io.tidewater.apply.tables;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tidewater.apply.changes.Schemas;
import io.tidewater.apply.changes.SegmentMerger;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.indexes.CommandedIndexes;
import io.tidewater.apply.keys.ColumnCache;
import io.tidewater.apply.keys.FileDirectory;
import io.tidewater.apply.keys.KeyCache;
import io.tidewater.apply.keys.PrefixFinder;
import io.tidewater.apply.keys.RowFinder;
import io.tidewater.apply.keys.UnreadableRunException;
import io.tidewater.apply.strays.RoundWatch;
import io.tidewater.apply.strays.StrayBook;
import io.tidewater.apply.work.Masks;
import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Turn;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Span;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The only one who changes the target files. Applying spans and adopting compacted files take turns, so each sees all
 * deletes of the other, and neither ever has to start again because of the other.
 */
public final class Applier {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration STORE_DELETES_EVERY = Duration.ofMinutes(1);
    private static final int VECTORS_AT_ONCE = 256;

    private record FileName(int tableId, long fileId) {}

    private final Workbench bench;
    private final Committer committer;
    private final KeyCache keys;
    private final ColumnCache columns;
    private final DeleteVectors vectors;
    private final StrayBook strays;
    private final Turn turn;
    private final Pace storeDeletes;
    private final Map<Integer, FileDirectory> directories = new ConcurrentHashMap<>();
    private final Set<FileName> touched = new LinkedHashSet<>();

    public Applier(
            Workbench bench,
            Committer committer,
            KeyCache keys,
            ColumnCache columns,
            DeleteVectors vectors,
            StrayBook strays) {
        this.bench = bench;
        this.committer = committer;
        this.keys = keys;
        this.columns = columns;
        this.vectors = vectors;
        this.strays = strays;
        turn = new Turn(bench);
        storeDeletes = new Pace(bench.environment(), STORE_DELETES_EVERY);
    }

    /** Applies at most one round, and returns how long to wait before the next step. */
    public Duration step() {
        MirrorState state = committer.state();
        if (state.paused() || state.pending().isEmpty()) {
            return POLL;
        }
        try {
            turn.take(this::applyRound);
        } catch (UnreadableRunException e) {
            KeyIndexer.giveUp(committer, e.tableId(), List.of(e.runId()), e);
        }
        if (storeDeletes.tick()) {
            turn.take(this::storeDeletes);
        }
        return Duration.ZERO;
    }

    /**
     * Puts compacted files in the place of their inputs, and deletes in them the rows that were deleted meanwhile.
     *
     * @param alongside further changes for the same entry, from the state before it and the changes to the files
     */
    boolean adopt(List<Rewrite.Result> results, BiFunction<MirrorState, List<Change>, Stream<Change>> alongside) {
        return turn.take(() -> {
            MirrorState state = committer.state();
            List<TableEdit> edits = results.stream()
                    .flatMap(result -> replace(state, result).stream())
                    .toList();
            return commit(now -> {
                List<Change> changes = TableEdit.changes(edits, now.nextFileId());
                return Stream.concat(changes.stream(), alongside.apply(now, changes))
                        .toList();
            });
        });
    }

    private boolean applyRound() {
        MirrorState state = committer.state();
        directories.keySet().retainAll(state.tables().keySet());
        List<Span> spans = Tiers.within(
                        bench.limits().roundRows(),
                        Lists.newArrayList(Iterables.limit(state.pending().values(), 64)),
                        Span::rows)
                .getFirst();
        try {
            return applyRound(state, spans);
        } catch (MissingFileException | CorruptDataException e) {
            // A table that has lost a file is copied again, and a round that drops it need not read it.
            List<Span> all = List.copyOf(state.pending().values());
            int end = IntStream.range(spans.size(), all.size())
                    .filter(i -> all.get(i).schemaChanges().stream().anyMatch(SchemaChange.Drop.class::isInstance))
                    .max()
                    .orElseThrow(() -> e);
            return applyRound(state, all.subList(0, end + 1));
        }
    }

    private boolean applyRound(MirrorState state, List<Span> spans) {
        var watch = new RoundWatch(bench, columns, vectors, state);
        List<TableEdit> edits =
                bench.compute(Schemas.after(state, spans).stretches(spans), stretch -> apply(state, stretch, watch));
        watch.finish((table, values) -> liveKeys(state, edits, table, values));
        // While apply was paused, however briefly, these spans may have been merged into others.
        return commit(now -> now.paused()
                        || !spans.stream()
                                .allMatch(span -> span.equals(
                                        now.pending().get(span.end().batch().value())))
                ? List.of()
                : Streams.concat(
                                Stream.of(new Change.Applied(
                                        spans.getLast().end().batch().value())),
                                TableEdit.changes(edits, now.nextFileId()).stream(),
                                CommandedIndexes.carriedOver(now, spans),
                                strays.afterRound(now, spans, watch).stream())
                        .toList());
    }

    private Set<Value> liveKeys(MirrorState state, List<TableEdit> edits, TableSchema table, List<Value> values) {
        NavigableMap<Long, TargetFile> files = edits.stream()
                .filter(edit -> edit.tableId() == table.id())
                .findFirst()
                .map(TableEdit::filesAfter)
                .orElse(state.table(table.id()).files());
        return new PrefixFinder(bench, keys, table, files, values).live(directory(state, table.id()), vectors);
    }

    private FileDirectory directory(MirrorState state, int tableId) {
        FileDirectory directory = directories.computeIfAbsent(tableId, _ -> new FileDirectory(bench.limits()));
        Optional.ofNullable(state.tables().get(tableId)).ifPresent(directory::follow);
        return directory;
    }

    private TableEdit apply(MirrorState state, SegmentMerger.Stretch stretch, RoundWatch watch) {
        TableSchema table = stretch.table();
        TableEdit edit = new TableEdit(state, table.id(), vectors);
        List<RowFinder.Sought> sought = new ArrayList<>();
        IdentityHashMap<DataFile, Mask> dead = new IdentityHashMap<>();
        for (Step step : stretch.steps()) {
            switch (step) {
                case Truncation _ -> {
                    edit.files().keySet().forEach(edit::remove);
                    sought.clear();
                    watch.truncates(table.id());
                }
                case Segment segment -> {
                    DataFile file = segment.file();
                    KeyCache.Outline outline = keys.outline(table, segment);
                    if (segment.kind() == Segment.Kind.REWRITES) {
                        sought.add(new RowFinder.Sought(
                                file, RoaringBitmap.flip(outline.fresh().bitmap(), 0L, file.rows()), edit.nextId()));
                    }
                    dead.put(file, outline.dead());
                    edit.add(file, outline.dead(), Lineage.of(segment));
                }
            }
        }
        if (!sought.isEmpty()) {
            new RowFinder(bench, keys, vectors, table, edit.files(), directory(state, table.id()))
                    .watchedBy(watch.replaces(table, edit.files(), file -> requireNonNull(dead.get(file))))
                    .find(sought, edit.hidden());
        }
        return edit.settle(bench);
    }

    /**
     * The live rows of a table have distinct keys, so a key says where a row went. That map takes no memory, whatever the
     * size of the job, and need not travel from the node that did it.
     */
    private Optional<TableEdit> replace(MirrorState state, Rewrite.Result result) {
        Rewrite job = result.job();
        TableState table = state.tables().get(job.table().id());
        if (table == null
                || job.inputs().stream().noneMatch(input -> table.files().containsKey(input.id()))) {
            return Optional.empty();
        }
        TableEdit edit = new TableEdit(state, table.id(), vectors);
        result.files().forEach(file -> edit.add(file, Mask.NONE, job.lineage()));
        List<RowFinder.Sought> sought = new ArrayList<>();
        long survivors = 0;
        for (TargetFile input : job.inputs()) {
            TargetFile current = table.files().get(input.id());
            int live = current == null ? 0 : current.liveRows();
            if (live < input.liveRows()) {
                RoaringBitmap deleted = current == null
                        ? RoaringBitmap.bitmapOfRange(0, input.file().rows())
                        : vectors.mask(current.deletes()).bitmap();
                sought.add(new RowFinder.Sought(
                        input.file(),
                        RoaringBitmap.andNot(
                                deleted, vectors.mask(input.deletes()).bitmap()),
                        edit.nextId()));
            }
            if (current != null) {
                edit.remove(input.id());
            }
            survivors += live;
        }
        new RowFinder(bench, keys, vectors, table.schema(), edit.addedFiles(), new FileDirectory(bench.limits()))
                .find(sought, edit.hidden());
        long carried = edit.settle(bench).addedFiles().values().stream()
                .mapToLong(TargetFile::liveRows)
                .sum();
        checkState(
                carried == survivors,
                "Compaction of %s would leave %s rows of %s",
                table.schema().name(),
                carried,
                survivors);
        return Optional.of(edit);
    }

    /** Moves deletes that have grown large out of the state, so that checkpoints and readers' memory stay small. */
    private boolean storeDeletes() {
        MirrorState state = committer.state();
        List<Change> changes = new ArrayList<>();
        try (Staging staging = committer.staging()) {
            Outputs outputs = new Outputs(bench, staging::nextKey);
            List<FileName> large = touched.stream()
                    .filter(name -> file(state, name)
                            .filter(file -> file.deletes().recent().retainedBytes()
                                    >= bench.limits().recentDeleteBytes())
                            .isPresent())
                    .toList();
            for (List<FileName> names : Lists.partition(large, VECTORS_AT_ONCE)) {
                Map<Long, Mask> masks = Masks.of(
                        bench,
                        vectors,
                        Lists.transform(names, name -> file(state, name).orElseThrow()));
                for (FileName name : names) {
                    Mask mask = requireNonNull(masks.get(name.fileId()));
                    Deletes.Stored stored = new Deletes.Stored(outputs.add(Deletes.Stored.encode(mask)), mask.count());
                    vectors.remember(stored, mask);
                    changes.add(new Change.DeletesStored(name.tableId(), name.fileId(), stored));
                }
            }
            outputs.finish();
            touched.clear();
            return committer.commit(_ -> changes);
        }
    }

    private static Optional<TargetFile> file(MirrorState state, FileName name) {
        return Optional.ofNullable(state.tables().get(name.tableId()))
                .map(table -> table.files().get(name.fileId()));
    }

    private boolean commit(Function<MirrorState, List<Change>> decide) {
        return committer.commit(now -> {
            List<Change> changes = decide.apply(now);
            for (Change change : changes) {
                if (change instanceof Change.RowsDeleted deleted) {
                    touched.add(new FileName(deleted.tableId(), deleted.fileId()));
                } else if (change instanceof Change.FileAdded added
                        && added.file().deletes().count() > 0) {
                    touched.add(new FileName(added.tableId(), added.file().id()));
                }
            }
            return changes;
        });
    }
}
