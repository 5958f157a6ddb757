package io.tidewater.apply.changes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.keys.KeyCache;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.RollingWriter;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyMerge;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.SortedChanges;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.FormerColumn;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.RowPicks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Rewrites stretches of change logs as few large segments that mean the same, in bounded memory. */
public final class SegmentMerger {
    /** Consecutive steps of one table, and a schema no older than any of them. */
    public record Stretch(TableSchema table, List<Step> steps) {}

    /** Steps that are merged in one pass, or a single step that stays as it is. */
    private record Pass(int stretch, TableSchema table, List<Step> steps, boolean rewrite) {
        Stream<Segment> inputs() {
            return rewrite ? steps.stream().map(Segment.class::cast) : Stream.empty();
        }

        long weight() {
            return inputs().mapToLong(segment -> SegmentMerger.weight(segment, table))
                    .sum();
        }

        LongStream groupBytes() {
            return inputs().mapToLong(segment -> segment.file().groupBytesWith(table.columns()));
        }
    }

    private final Workbench bench;
    private final KeyCache keys;

    public SegmentMerger(Workbench bench, KeyCache keys) {
        this.bench = bench;
        this.keys = keys;
    }

    /**
     * Copies every segment, so that nothing of the objects that capture wrote is needed afterwards.
     *
     * @param passBytes the heap for one pass; less makes more passes, which run side by side and write smaller files
     */
    public List<List<Step>> rewriteAll(List<Stretch> stretches, Staging staging, long passBytes) {
        return merge(stretches, staging, true, passBytes);
    }

    /** Leaves alone the segments that are large or have no small neighbour. */
    public List<List<Step>> rewriteSmall(List<Stretch> stretches, Staging staging) {
        return merge(stretches, staging, false, bench.limits().taskBytes());
    }

    /** A file that is being written takes up to three times its size. */
    static long weightWithOutput(Stretch stretch) {
        return stretch.steps().stream()
                .mapToLong(step -> step instanceof Segment segment
                        ? weight(segment, stretch.table()) + 3L * segment.file().length()
                        : 0)
                .sum();
    }

    private static long weight(Segment segment, TableSchema table) {
        return Inputs.fetchedBytes(segment.file()) + Inputs.openBytes(segment.file(), table.columns());
    }

    private List<List<Step>> merge(List<Stretch> stretches, Staging staging, boolean all, long passBytes) {
        List<Pass> passes = IntStream.range(0, stretches.size())
                .boxed()
                .flatMap(i -> plan(i, stretches.get(i), all, passBytes).stream())
                .toList();
        // Light passes share a task, and so their requests and their pack.
        long share = bench.limits().taskBytes() / 8;
        Map<Boolean, List<Pass>> byHeavy =
                passes.stream().collect(Collectors.partitioningBy(pass -> pass.weight() > share));
        List<List<Pass>> tasks =
                new ArrayList<>(Tiers.within(share, byHeavy.getOrDefault(false, List.of()), Pass::weight));
        byHeavy.getOrDefault(true, List.of()).forEach(pass -> tasks.add(List.of(pass)));
        tasks.sort(Comparator.comparingLong(task -> -task.stream()
                .flatMap(Pass::inputs)
                .mapToLong(segment -> segment.file().length())
                .sum()));

        IdentityHashMap<Pass, List<Step>> merged = new IdentityHashMap<>();
        Iterator<List<Step>> outputs = Iterables.concat(bench.compute(
                        tasks,
                        task -> bench.merge(task.stream().flatMapToLong(Pass::groupBytes), () -> run(task, staging))))
                .iterator();
        tasks.forEach(task -> task.forEach(pass -> merged.put(pass, outputs.next())));
        List<List<Step>> results =
                stretches.stream().<List<Step>>map(_ -> new ArrayList<>()).toList();
        passes.forEach(pass -> results.get(pass.stretch()).addAll(requireNonNull(merged.get(pass))));
        return results;
    }

    private List<Pass> plan(int index, Stretch stretch, boolean all, long budget) {
        Predicate<Step> mergeable = step -> step instanceof Segment segment
                && (all || segment.file().length() < bench.limits().settledBytes());
        return byStoredTypes(stretch).stream()
                .flatMap(alike -> Tiers.within(
                                budget,
                                alike.steps(),
                                step -> mergeable.test(step) ? weight((Segment) step, alike.table()) : budget + 1)
                        .stream()
                        .map(steps -> new Pass(
                                index,
                                alike.table(),
                                steps,
                                mergeable.test(steps.getFirst()) && (all || steps.size() > 2))))
                .toList();
    }

    /** Values stay in the type that they were written in, since a later one may not hold them. */
    private static List<Stretch> byStoredTypes(Stretch stretch) {
        TableSchema table = stretch.table();
        if (table.columns().stream().allMatch(column -> FormerColumn.of(column).isEmpty())) {
            return List.of(stretch);
        }
        List<Stretch> parts = new ArrayList<>();
        for (Step step : stretch.steps()) {
            List<Column> columns = step instanceof Segment segment
                    ? table.columns().stream().map(segment.file()::asStored).toList()
                    : table.columns();
            if (parts.isEmpty() || !parts.getLast().table().columns().equals(columns)) {
                parts.add(new Stretch(
                        new TableSchema(
                                table.id(),
                                table.version(),
                                table.namespace(),
                                table.name(),
                                columns,
                                table.keyColumnIds(),
                                table.attributes()),
                        new ArrayList<>()));
            }
            parts.getLast().steps().add(step);
        }
        return parts;
    }

    private static Stream<DataFile> files(List<Pass> task) {
        return task.stream().flatMap(Pass::inputs).map(Segment::file);
    }

    private List<List<Step>> run(List<Pass> task, Staging staging) {
        Inputs inputs = new Inputs(bench, files(task));
        Outputs outputs = new Outputs(bench, staging::nextKey);
        List<List<Step>> results = task.stream()
                .map(pass -> pass.rewrite() ? rewrite(pass, inputs, outputs) : pass.steps())
                .toList();
        outputs.finish();
        return results;
    }

    private List<Step> rewrite(Pass pass, Inputs inputs, Outputs outputs) {
        TableSchema table = pass.table();
        List<Column> columns = ChangeColumns.of(table);
        KeyEncoding encoding = KeyEncoding.of(table);
        List<Step> inserted = new ArrayList<>();
        List<Step> rewritten = new ArrayList<>();
        int fileBytes = bench.limits().fileBytes();
        RollingWriter inserts = new RollingWriter(
                columns,
                table.keyColumnIds(),
                fileBytes,
                file -> inserted.add(store(table, Segment.Kind.INSERTS, file, outputs)));
        RollingWriter rewrites = new RollingWriter(
                columns,
                table.keyColumnIds(),
                fileBytes,
                file -> rewritten.add(store(table, Segment.Kind.REWRITES, file, outputs)));
        KeyMerge blocks = new KeyMerge(
                encoding,
                pass.inputs().map(segment -> read(inputs, segment, table)).toList());

        boolean continued = false;
        while (blocks.hasNext()) {
            KeyMerge.Merged block = requireNonNull(blocks.next());
            int last = block.keys().size() - 1;
            boolean continues = blocks.hasNext()
                    && block.keys().compare(last, requireNonNull(blocks.peek()).keys(), 0) == 0;
            int[] plain = new SortedChanges(
                            block.keys(), (BytesVector) block.rows().column(columns.size() - 1))
                    .rowsOf(Segment.Kind.INSERTS);
            // An insert at the block's edge is not its key's only change if the next block has the key too.
            int from = continued && plain.length > 0 && plain[0] == 0 ? 1 : 0;
            int to = continues && plain.length > from && plain[plain.length - 1] == last
                    ? plain.length - 1
                    : plain.length;
            split(block.rows(), Arrays.copyOfRange(plain, from, to), inserts, rewrites);
            continued = continues;
        }
        inserts.endFile();
        rewrites.endFile();
        // The two kinds have no key in common. In this order nobody looks for one in the other.
        return Stream.concat(rewritten.stream(), inserted.stream()).toList();
    }

    private static Iterator<RowBlock> read(Inputs inputs, Segment segment, TableSchema table) {
        Set<Integer> stored =
                segment.file().columns().stream().map(ColumnStats::columnId).collect(Collectors.toSet());
        return Iterators.transform(
                inputs.open(segment.file()).blocks(segment.resolve(ChangeColumns.of(table))), block -> {
                    List<ColumnVector> vectors = new ArrayList<>(block.columns());
                    for (int i = 0; i < table.columns().size(); i++) {
                        Column column = table.columns().get(i);
                        if (column.initialDefault().isPresent() && !stored.contains(column.id())) {
                            vectors.set(
                                    i, ChangeColumns.nullWhereNoRow(vectors.get(i), (BytesVector) vectors.getLast()));
                        }
                    }
                    return new RowBlock(vectors);
                });
    }

    private static void split(RowPicks block, int[] plainInserts, RollingWriter inserts, RollingWriter rewrites) {
        if (plainInserts.length == block.size()) {
            inserts.append(block);
        } else if (plainInserts.length == 0) {
            rewrites.append(block);
        } else {
            long[] taken = Bits.allocate(block.size());
            for (int row : plainInserts) {
                Bits.set(taken, row);
            }
            inserts.append(block.take(plainInserts));
            rewrites.append(block.take(Bits.clearBits(taken, block.size())));
        }
    }

    private Segment store(TableSchema table, Segment.Kind kind, EncodedFile encoded, Outputs outputs) {
        DataFile file = outputs.add(encoded);
        ParquetReader reader = ParquetReader.open(file, ByteSource.of(encoded.bytes(), 0));
        if (kind == Segment.Kind.REWRITES) {
            return new Segment(
                    kind, file, keys.learnRewrites(table, file, reader).dead().count(), Optional.empty());
        }
        keys.learn(table, file, reader);
        return new Segment(kind, file, 0, Optional.empty());
    }
}
