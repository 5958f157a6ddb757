package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.indexes.RunPlanner.Job;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.MirrorState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One run that is being written as {@link IndexTask tasks}: one that sorts a load or two of files, or one for each range of the values
 * that are merged.
 */
final class LargeBuild implements AutoCloseable {
    /** The pages of so many parts show where to cut a merge. */
    private static final int SAMPLED_PARTS = 192;

    private final Workbench bench;
    private final Job job;
    private final List<IndexTask> tasks = new ArrayList<>();
    private final Deque<Integer> waiting = new ArrayDeque<>();
    private final Map<Integer, IndexRun> written = new TreeMap<>();
    private final List<Staging> stagings = new ArrayList<>();
    private Optional<IndexTask.Result> result = Optional.empty();

    LargeBuild(Workbench bench, Job job) {
        this.bench = bench;
        this.job = job;
    }

    Job job() {
        return job;
    }

    /** Empty until it has ended. */
    Optional<IndexTask.Result> result() {
        return result;
    }

    /** Plans the tasks, unless it has. It may be called again after an exception. */
    void plan(MirrorState state) {
        if (!tasks.isEmpty()) {
            return;
        }
        tasks.addAll(job.readsFiles() ? List.of(job.sorting(state, job.files())) : merging(state, job.replaced()));
        IntStream.range(0, tasks.size())
                .boxed()
                .sorted(Comparator.comparingLong(this::storedBytes).reversed())
                .forEach(waiting::add);
    }

    int waitingTasks() {
        return result.isPresent() ? 0 : waiting.size();
    }

    /** The number of a task that is waiting, and no longer does. The largest come first, so that none ends long after the others. */
    int take() {
        return waiting.remove();
    }

    IndexTask task(int number) {
        return tasks.get(number);
    }

    /** What the task reads, at most. */
    long storedBytes(int number) {
        IndexTask task = tasks.get(number);
        return task.merged().isEmpty()
                ? job.index().filesAmong(task.fileIds()).stream()
                        .mapToLong(file -> file.file().length())
                        .sum()
                : task.merged().stream().mapToLong(IndexRun::bytes).sum();
    }

    void retry(int number) {
        waiting.addFirst(number);
    }

    /** @param staging holds the run's objects, and is closed with this build */
    void add(int number, IndexRun run, Staging staging) {
        stagings.add(staging);
        written.put(number, run);
        if (written.size() == tasks.size()) {
            end(new IndexTask.Written(IndexRun.joining(List.copyOf(written.values()))));
        }
    }

    void end(IndexTask.Result last) {
        result = result.or(() -> Optional.of(last));
    }

    @Override
    public void close() {
        stagings.forEach(Staging::close);
    }

    private List<IndexTask> merging(MirrorState state, List<IndexRun> runs) {
        long count = Math.ceilDiv(
                runs.stream().mapToLong(IndexRun::bytes).sum(), bench.limits().mergedBytes());
        if (count <= 1) {
            return List.of(job.merging(state, runs, ValueRange.ALL));
        }
        Column sorted = job.index().definition().sortColumn(job.index().table().schema());
        ValueOrder order = ValueOrder.of(sorted.type());
        List<IndexTask> merges = new ArrayList<>();
        for (ValueRange range : ValueRange.ALL.cut(samplePages(runs, sorted), order, count)) {
            Predicate<DataFile> isRead = part -> range.overlaps(Bounds.of(part, sorted), order);
            merges.add(job.merging(
                    state,
                    runs.stream()
                            .map(run ->
                                    run.with(run.parts().stream().filter(isRead).toList(), List.of()))
                            .toList(),
                    range));
        }
        if (job.index().definition().isChild()) {
            merges.add(job.merging(
                    state,
                    runs.stream().map(run -> run.with(List.of(), run.links())).toList(),
                    ValueRange.ALL));
        }
        return merges;
    }

    /** A part that cannot be read is left for its task to report. */
    private List<Bounds> samplePages(List<IndexRun> runs, Column sorted) {
        List<DataFile> parts = runs.stream()
                .flatMap(run -> run.parts().stream())
                .filter(part -> part.stats(sorted).min() != null)
                .sorted(Comparator.comparing(
                        part -> requireNonNull(part.stats(sorted).min()), ValueOrder.of(sorted.type())))
                .toList();
        int count = Math.min(parts.size(), SAMPLED_PARTS);
        return bench
                .request(
                        IntStream.range(0, count)
                                .mapToObj(at -> parts.get(at * parts.size() / count))
                                .toList(),
                        part -> {
                            try {
                                return RunPage.Stored.open(bench, part, new Dictionaries()).pages(sorted).stream()
                                        .map(RunPage::bounds)
                                        .toList();
                            } catch (MissingFileException | CorruptDataException _) {
                                return List.of(Bounds.of(part, sorted));
                            }
                        })
                .stream()
                .flatMap(List::stream)
                .toList();
    }
}
