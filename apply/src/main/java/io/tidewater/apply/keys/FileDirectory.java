package io.tidewater.apply.keys;

import com.google.common.collect.Lists;
import io.tidewater.apply.work.Limits;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.state.KeyRun;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which of a table's files may hold given keys, without a look at each of them. It shelves the files by key now and then,
 * and looks one by one only at those that came later. One thread at a time uses it.
 */
public final class FileDirectory {
    private static final int SHELF_FILES = 128;

    private record Shelf(KeyRange keys, List<Long> fileIds) {}

    private final int mostUnshelved;
    private List<Shelf> shelves = List.of();
    private long lastShelvedId;
    private List<KeyRun> runs = List.of();
    private Set<Long> inRuns = Set.of();

    public FileDirectory(Limits limits) {
        mostUnshelved = limits.recentFiles();
    }

    /** Brings it up to a committed version of the table. */
    public void follow(TableState table) {
        List<KeyRun> current = table.keyRuns().values().stream()
                .sorted(Comparator.comparingLong(KeyRun::bytes).reversed())
                .toList();
        if (!current.equals(runs)) {
            runs = current;
            inRuns = current.stream().flatMap(run -> run.fileIds().stream()).collect(Collectors.toSet());
        }
        if (table.files().tailMap(lastShelvedId, false).size() > mostUnshelved) {
            List<TargetFile> sorted = table.files().values().stream()
                    .sorted(Comparator.comparing(file -> file.file().keys().min()))
                    .toList();
            shelves = Lists.partition(sorted, SHELF_FILES).stream()
                    .map(files -> new Shelf(
                            files.stream()
                                    .map(file -> file.file().keys())
                                    .reduce(KeyRange::span)
                                    .orElseThrow(),
                            files.stream().map(TargetFile::id).toList()))
                    .toList();
            lastShelvedId = table.files().lastKey();
        }
    }

    /** The largest first. */
    List<KeyRun> keyRuns() {
        return runs;
    }

    /** Those of the files that no key run covers and whose range passes the test, and perhaps others. */
    Stream<TargetFile> candidates(NavigableMap<Long, TargetFile> files, Predicate<KeyRange> test) {
        Stream<TargetFile> shelved = shelves.stream()
                .filter(shelf -> test.test(shelf.keys()))
                .flatMap(shelf -> shelf.fileIds().stream())
                .flatMap(id -> Stream.ofNullable(files.get(id)));
        return Stream.concat(shelved, files.tailMap(lastShelvedId, false).values().stream())
                .filter(file -> !inRuns.contains(file.id()));
    }
}
