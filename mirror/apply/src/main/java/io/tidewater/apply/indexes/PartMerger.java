package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Merges the pages of several runs within a range of values, which it divides among threads. */
final class PartMerger {
    /** The bounds of so many pages show where to cut. */
    private static final int SAMPLED_PAGES = 20_000;

    /** So many for each thread, so that none ends long after the others. */
    private static final int SECTIONS_PER_THREAD = 3;

    /** What one thread merges into parts of its own. */
    private record Section(ValueRange range, List<PageMerger.Input> inputs) {}

    private final Workbench bench;
    private final EntryLayout layout;
    private final ValueOrder order;
    private final List<PageMerger.Input> inputs;
    private final IntFunction<StringTable> strings;

    /** @param strings by a column's id, the table that the inputs' codes are read as */
    PartMerger(Workbench bench, EntryLayout layout, List<PageMerger.Input> inputs, IntFunction<StringTable> strings) {
        this.bench = bench;
        this.layout = layout;
        this.inputs = inputs;
        this.strings = strings;
        order = layout.valueOrder();
    }

    /** Returns the parts in their order. */
    List<DataFile> merge(ValueRange range, RunOutput output, List<Value> fences, int threads) {
        List<RunPage> pages = inputs.stream()
                .flatMap(input -> input.pages().stream())
                .filter(page -> range.overlaps(page.bounds(), order))
                .toList();
        long bytes = pages.stream().mapToLong(page -> page.bounds().bytes()).sum();
        long sectionBytes = threads == 1
                ? Math.max(1, bytes)
                : Math.max(bench.limits().partBytes() / 4, bytes / ((long) SECTIONS_PER_THREAD * threads));
        int stride = Math.ceilDiv(pages.size() + 1, SAMPLED_PAGES) | 1;
        List<Bounds> sample = IntStream.range(0, Math.ceilDiv(pages.size(), stride))
                .mapToObj(at -> pages.get(at * stride).bounds())
                .toList();
        List<Section> sections = bench
                .computeAside(
                        range.cut(sample, order, Math.ceilDiv(bytes, sectionBytes)),
                        threads,
                        some -> sections(some, sectionBytes))
                .stream()
                .flatMap(List::stream)
                .toList();
        return bench
                .computeAside(
                        sections,
                        threads,
                        section -> output.write(
                                layout,
                                fences,
                                sections.size() == 1,
                                writer -> new PageMerger(bench, layout, strings, new EntryBuffer(layout))
                                        .merge(section.inputs, section.range, writer)))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** A value with more than a section's bytes ends its range, and the pages that it has to itself make sections of their own. */
    private List<Section> sections(ValueRange range, long sectionBytes) {
        record Placed(PageMerger.Adoption adoption, RunPage page) {}
        List<PageMerger.Input> others = new ArrayList<>();
        List<Placed> ofLast = new ArrayList<>();
        List<PageMerger.Input> all = new ArrayList<>();
        for (PageMerger.Input input : inputs) {
            List<RunPage> pages = input.pages().stream()
                    .filter(page -> range.overlaps(page.bounds(), order))
                    .toList();
            Map<Boolean, List<RunPage>> byLast = pages.stream()
                    .collect(Collectors.partitioningBy(page -> page.bounds()
                            .onlyValue()
                            .filter(value -> value.equals(range.through()))
                            .isPresent()));
            all.add(new PageMerger.Input(pages, input.adoption()));
            others.add(new PageMerger.Input(requireNonNull(byLast.get(false)), input.adoption()));
            requireNonNull(byLast.get(true)).forEach(page -> ofLast.add(new Placed(input.adoption(), page)));
        }
        List<List<Placed>> last =
                Tiers.within(sectionBytes, ofLast, it -> it.page.bounds().bytes());
        if (last.size() <= 1) {
            return List.of(new Section(range, all));
        }
        List<Section> sections = new ArrayList<>(List.of(new Section(range, others)));
        for (List<Placed> some : last) {
            Map<PageMerger.Adoption, List<RunPage>> byInput = new LinkedHashMap<>();
            some.forEach(it ->
                    byInput.computeIfAbsent(it.adoption, _ -> new ArrayList<>()).add(it.page));
            sections.add(new Section(
                    range,
                    byInput.entrySet().stream()
                            .map(input -> new PageMerger.Input(input.getValue(), input.getKey()))
                            .toList()));
        }
        return sections;
    }
}
