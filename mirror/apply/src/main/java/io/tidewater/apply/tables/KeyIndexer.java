package io.tidewater.apply.tables;

import com.google.common.collect.Lists;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Purge;
import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.keys.KeyCache;
import io.tidewater.apply.keys.KeyRunWriter;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.KeyRun;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the number of places where a key must be sought from growing with the table. Runs of files that are too large to
 * merge again and still overlap, as those of random keys and of scattered updates do, get a key run. Key runs merge in tiers.
 */
public final class KeyIndexer {
    private static final Logger LOG = LoggerFactory.getLogger(KeyIndexer.class);
    private static final int FAN_IN = 4;

    private final Workbench bench;
    private final Committer committer;
    private final KeyCache keys;
    private final DeleteVectors vectors;
    private final Purge purge;
    private final Duration pause;
    /** By table, the id up to which its files have been found to need no key run. */
    private final Map<Integer, Long> checkedThrough = new HashMap<>();

    public KeyIndexer(
            Workbench bench,
            Committer committer,
            KeyCache keys,
            DeleteVectors vectors,
            Purge purge,
            Duration interval) {
        this.purge = purge;
        this.bench = bench;
        this.committer = committer;
        this.keys = keys;
        this.vectors = vectors;
        this.pause = interval.multipliedBy(3);
    }

    /** Writes at most one key run for each table, and returns how long to wait before the next step. */
    public Duration step() {
        boolean worked = false;
        checkedThrough.keySet().retainAll(committer.state().tables().keySet());
        for (int id : committer.state().tables().keySet()) {
            TableState table = committer.state().tables().get(id);
            worked |=
                    table != null && (dropUnused(table) || indexNewFiles(table) || mergeRuns(table) || purgeRun(table));
        }
        return worked ? Duration.ZERO : pause;
    }

    private boolean dropUnused(TableState table) {
        List<KeyRun> unused = table.keyRuns().values().stream()
                .filter(run -> run.fileIds().stream().noneMatch(table.files()::containsKey))
                .toList();
        return !unused.isEmpty() && replace(table, unused, Optional.empty());
    }

    /** Runs only shrink, so the old ones are worth a look only when a large one has joined them. */
    private boolean indexNewFiles(TableState table) {
        Collection<TargetFile> added = table.files()
                .tailMap(checkedThrough.getOrDefault(table.id(), 0L), false)
                .values();
        if (Run.of(added).stream().anyMatch(this::isLarge) && indexFiles(table)) {
            return true;
        }
        if (!added.isEmpty()) {
            checkedThrough.put(table.id(), table.files().lastKey());
        }
        return false;
    }

    private boolean isLarge(Run run) {
        return run.liveBytes() > bench.limits().largestRunBytes();
    }

    private boolean indexFiles(TableState table) {
        Set<Long> covered = table.keyRuns().values().stream()
                .flatMap(run -> run.fileIds().stream())
                .collect(Collectors.toSet());
        List<Run> large = Run.of(table.files().values()).stream()
                .filter(run ->
                        isLarge(run) && !covered.contains(run.files().getFirst().id()))
                .toList();
        Optional<List<Run>> chosen = large.reversed().stream()
                .limit(FAN_IN * FAN_IN)
                .map(run -> large.stream()
                        .filter(other -> other.keys().contains(run.keys().min()))
                        .limit(FAN_IN * FAN_IN)
                        .toList())
                .filter(overlapping -> overlapping.size() > 1)
                .findFirst();
        return chosen.isPresent() && write(table, fitting(table, chosen.get()), List.of());
    }

    /** A merge holds the keys of a row group of each run. It takes two runs at least, and leaves the rest to the next. */
    private List<Run> fitting(TableState table, List<Run> runs) {
        if (KeyEncoding.of(table.schema()).isFixedWidth()) {
            return runs;
        }
        List<Run> first = Tiers.within(
                        bench.limits().taskBytes(),
                        runs,
                        run -> run.files().stream()
                                .mapToLong(file -> KeyCache.keyBytes(file.file()))
                                .max()
                                .orElseThrow())
                .getFirst();
        return runs.subList(0, Math.max(2, first.size()));
    }

    private boolean mergeRuns(TableState table) {
        List<KeyRun> bySize = table.keyRuns().values().stream()
                .sorted(Comparator.comparingLong(KeyRun::bytes).reversed())
                .toList();
        Optional<List<KeyRun>> chosen = Tiers.ripe(bySize, KeyRun::bytes, 1, FAN_IN).stream()
                .map(runs -> runs.subList(0, Math.min(runs.size(), FAN_IN)))
                .filter(runs -> maskBytes(table, runs) <= bench.limits().taskBytes())
                .findFirst();
        return chosen.isPresent() && write(table, List.of(), chosen.get());
    }

    private boolean purgeRun(TableState table) {
        Optional<KeyRun> due = table.keyRuns().values().stream()
                .filter(run -> purge.isDue(table, run.fileIds(), run.objects()))
                .findFirst();
        return due.isPresent() && write(table, List.of(), List.of(due.get()));
    }

    /** A merge holds the deletes of all files that it covers. */
    private static long maskBytes(TableState table, List<KeyRun> runs) {
        return runs.stream()
                .flatMap(run -> run.fileIds().stream())
                .filter(table.files()::containsKey)
                .flatMap(id -> table.file(id).deletes().stored().stream())
                .mapToLong(stored -> 2L * stored.extent().length())
                .sum();
    }

    private boolean write(TableState table, List<Run> fileRuns, List<KeyRun> keyRuns) {
        try (Staging staging = committer.staging()) {
            return replace(
                    table,
                    keyRuns,
                    Optional.of(new KeyRunWriter(bench, keys, staging::nextKey)
                            .write(table, vectors, Lists.transform(fileRuns, Run::files), keyRuns)));
        } catch (MissingFileException | CorruptDataException e) {
            if (keyRuns.isEmpty()) {
                throw e;
            }
            giveUp(committer, table.id(), Lists.transform(keyRuns, KeyRun::id), e);
            return true;
        }
    }

    /** Removes key runs that cannot be read. Their files are then searched themselves, until they get a new one. */
    static void giveUp(Committer committer, int tableId, List<Long> runIds, RuntimeException damage) {
        LOG.warn("Giving up a key run of table {}: {}", tableId, damage.getMessage());
        committer.commit(now -> removals(now, tableId, runIds).toList());
    }

    private static Stream<Change> removals(MirrorState state, int tableId, List<Long> runIds) {
        TableState table = state.tables().get(tableId);
        return runIds.stream()
                .filter(id -> table != null && table.keyRuns().containsKey(id))
                .map(id -> new Change.KeyRunRemoved(tableId, id));
    }

    private boolean replace(TableState table, List<KeyRun> old, Optional<KeyRun> replacement) {
        return committer.commit(now -> !now.tables().containsKey(table.id())
                ? List.of()
                : Stream.<Change>concat(
                                removals(now, table.id(), Lists.transform(old, KeyRun::id)),
                                replacement.stream().map(run -> new Change.KeyRunAdded(table.id(), run)))
                        .toList());
    }
}
