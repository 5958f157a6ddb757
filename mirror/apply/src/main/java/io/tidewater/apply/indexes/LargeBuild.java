package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.indexes.RunPlanner.Job;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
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
 * One run that is being written as {@link IndexTask tasks}. If it is made from files, each load of those is sorted by one task.
 * The runs that this gives, or else those that it replaces, are then merged by one task for each range of values.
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

    /** Plans the next tasks, if all so far are done. It may be called again after an exception. */
    void advance(MirrorState state) {
        if (result.isPresent() || written.size() < tasks.size()) {
            return;
        }
        List<IndexTask> next = tasks.isEmpty() && job.readsFiles()
                ? job.index().loads(bench.limits()).group(job.files()).stream()
                        .map(files -> job.sorting(state, files))
                        .toList()
                : merging(state, tasks.isEmpty() ? job.replaced() : List.copyOf(written.values()));
        tasks.clear();
        written.clear();
        tasks.addAll(next);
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
        if (written.size() == tasks.size()
                && (tasks.size() == 1 || !tasks.getFirst().merged().isEmpty())) {
            List<IndexRun> ranges = List.copyOf(written.values());
            end(new IndexTask.Written(new IndexRun(
                    run.fileIds(),
                    ranges.stream().flatMap(range -> range.parts().stream()).toList(),
                    ranges.stream().flatMap(range -> range.links().stream()).toList(),
                    IndexRun.Labelled.earliest(ranges))));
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
            Predicate<DataFile> isRead = part -> range.overlaps(BoundedFile.of(part, sorted), order);
            merges.add(job.merging(
                    state,
                    runs.stream()
                            .map(run -> new IndexRun(
                                    run.fileIds(),
                                    run.parts().stream().filter(isRead).toList(),
                                    List.of()))
                            .toList(),
                    range));
        }
        if (job.index().definition().isChild()) {
            merges.add(job.merging(
                    state,
                    runs.stream()
                            .map(run -> new IndexRun(run.fileIds(), List.of(), run.links(), run.labelled()))
                            .toList(),
                    ValueRange.ALL));
        }
        return merges;
    }

    /** A part that cannot be read is left for its task to report. */
    private List<BoundedFile> samplePages(List<IndexRun> runs, Column sorted) {
        List<BoundedFile> parts = runs.stream()
                .flatMap(run -> run.parts().stream())
                .map(part -> BoundedFile.of(part, sorted))
                .filter(part -> part.min() != null)
                .sorted(Comparator.comparing(part -> requireNonNull(part.min()), ValueOrder.of(sorted.type())))
                .toList();
        int count = Math.min(parts.size(), SAMPLED_PARTS);
        return bench
                .request(
                        IntStream.range(0, count)
                                .mapToObj(at -> parts.get(at * parts.size() / count))
                                .toList(),
                        part -> {
                            try {
                                return BoundedPage.allOf(bench, part.file(), sorted).stream()
                                        .map(BoundedPage::bounds)
                                        .toList();
                            } catch (MissingFileException | CorruptDataException _) {
                                return List.of(part);
                            }
                        })
                .stream()
                .flatMap(List::stream)
                .toList();
    }
}
