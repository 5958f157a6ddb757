package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.key.Key;
import io.tidewater.table.key.Keys;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.RowPicks;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the entries of one load and writes them as parts, on several threads. Each block is sorted by itself first. A thread
 * then gathers one short range of keys after another from all blocks, so that its work stays in the processor's caches.
 */
final class LoadSorter {
    private static final int SAMPLES_PER_RANGE = 64;

    /** A range takes about this share of what one thread may sort. */
    private static final int RANGE_SHARE = 16;

    /** Entries take about so many times more heap than they do in a part. */
    private static final int COMPRESSION = 4;

    private record SortedBlock(RowBlock entries, Keys keys) {}

    private record Sample(SortedBlock block, int row) {}

    private final Workbench bench;
    private final EntryLayout layout;
    private final int threads;
    private final List<SortedBlock> blocks;
    private final long bytes;

    /** @param unsorted is emptied, so that no block is held twice */
    LoadSorter(Workbench bench, EntryLayout layout, List<RowBlock> unsorted, int threads) {
        this.bench = bench;
        this.layout = layout;
        this.threads = threads;
        List<AtomicReference<@Nullable RowBlock>> handed = unsorted.stream()
                .map(block -> new AtomicReference<@Nullable RowBlock>(block))
                .toList();
        unsorted.clear();
        var total = new LongAdder();
        blocks = bench.computeAside(handed, threads, block -> {
            RowBlock sorted = layout.sorted(requireNonNull(block.getAndSet(null)));
            total.add(Entries.flatBytes(sorted));
            Entries.letOthersRun();
            return new SortedBlock(sorted, layout.keys(sorted));
        });
        bytes = total.sum();
    }

    /** @param last takes the last parts, and is left for the caller to finish */
    List<DataFile> write(Supplier<String> names, Outputs last) {
        List<Key> cuts = cuts(bytes / Math.ceilDiv(bench.limits().sortedBytes(), RANGE_SHARE));
        int writers = Math.clamp(bytes / ((long) COMPRESSION * bench.limits().partBytes()), 1, threads);
        List<List<Integer>> shares = Lists.partition(
                IntStream.rangeClosed(0, cuts.size()).boxed().toList(), Math.ceilDiv(cuts.size() + 1, writers));
        return bench
                .computeAside(shares, threads, ranges -> {
                    boolean isLast = ranges.getLast() == cuts.size();
                    var writer = new PartWriter(bench, layout, isLast ? last : new Outputs(bench, names));
                    ranges.forEach(range -> gather(cuts, range, writer));
                    return isLast ? writer.finish() : writer.finishAndStore();
                })
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Where each of about so many ranges but the first begins. Only a value with many entries is cut in two. */
    private List<Key> cuts(long ranges) {
        List<Sample> samples = new ArrayList<>();
        long rows = blocks.stream().mapToLong(block -> block.entries.size()).sum();
        // It is odd, so that blocks of one size are sampled at different places.
        int stride = (int) (rows / Math.max(1, SAMPLES_PER_RANGE * ranges)) | 1;
        int row = 0;
        for (SortedBlock block : ranges > 1 ? blocks : List.<SortedBlock>of()) {

            for (; row < block.entries.size(); row += stride) {
                samples.add(new Sample(block, row));
            }
            row -= block.entries.size();
        }
        samples.sort((one, other) -> one.block.keys.compare(one.row, other.block.keys, other.row));
        Set<Key> cuts = new TreeSet<>();
        int step = Math.max(2, (int) (samples.size() / Math.max(1, ranges)));
        for (int at = step; at < samples.size(); at += step) {
            Sample sample = samples.get(at);
            Sample before = samples.get(at - step / 2);
            Key value = layout.valueKey(sample.block.entries, sample.row);
            cuts.add(
                    value.equals(layout.valueKey(before.block.entries, before.row))
                            ? sample.block.keys.key(sample.row)
                            : value);
        }
        return List.copyOf(cuts);
    }

    /** Any number of entries may have the key at which a range begins. Those need no sorting, and so are never copied together. */
    private void gather(List<Key> cuts, int range, PartWriter writer) {
        List<RowBlock> slices = new ArrayList<>();
        for (SortedBlock block : blocks) {
            int from = range == 0 ? 0 : block.keys.lowerBound(cuts.get(range - 1));
            boolean hasFirstKey =
                    range > 0 && from < block.keys.size() && block.keys.compare(from, cuts.get(range - 1)) == 0;
            if (hasFirstKey) {
                int end = block.keys.upperBound(cuts.get(range - 1));
                writer.add(RowPicks.of(block.entries.slice(from, end)));
                from = end;
            }
            int to = range == cuts.size() ? block.keys.size() : block.keys.lowerBound(cuts.get(range));
            if (from < to) {
                slices.add(block.entries.slice(from, to));
            }
        }
        if (!slices.isEmpty()) {
            writer.add(layout.inOrder(RowBlock.concat(slices)));
        }
    }
}
