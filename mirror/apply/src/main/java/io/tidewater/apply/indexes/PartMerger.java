package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.key.Key;
import io.tidewater.table.key.KeyMerge;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Extent;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the parts of several runs within a range of values, which it divides among threads. A page that one value fills is
 * copied unopened, so most of a large tenant's rows are encoded only once. Its pages are then in no order among themselves.
 */
final class PartMerger {
    /** Makes one input's entries fit for the result. */
    interface Adoption {
        RowBlock adopt(RowBlock entries);

        /** Empty if the page has to be opened. */
        default Optional<EncodedFile> copy(DataFile page, ParquetReader reader) {
            return Optional.empty();
        }
    }

    record Input(List<DataFile> parts, Adoption adoption) {}

    private record Part(int input, BoundedFile bounds) {}

    private record Page(int input, BoundedPage listed) {
        BoundedFile bounds() {
            return listed.bounds();
        }
    }

    /** What one thread merges into parts of its own. */
    private record Section(ValueRange range, List<Page> pages) {
        long bytes() {
            return pages.stream().mapToLong(page -> page.bounds().bytes()).sum();
        }

        boolean hasSmallReads() {
            return bytes() < pages.stream().map(Page::input).distinct().count() * MOST_WINDOW_BYTES / 2;
        }
    }

    private static final int MOST_WINDOW_BYTES = 4 << 20;

    /** For each thread. More would only queue on the node's link. */
    private static final int REQUESTS_AT_ONCE = 8;

    private final Workbench bench;
    private final Supplier<String> names;
    private final EntryLayout layout;
    private final ValueOrder order;
    private final List<Input> inputs;

    PartMerger(Workbench bench, Supplier<String> names, EntryLayout layout, List<Input> inputs) {
        this.bench = bench;
        this.names = names;
        this.layout = layout;
        this.inputs = inputs;
        order = ValueOrder.of(layout.sortColumn().type());
    }

    List<DataFile> merge(ValueRange range, int threads) {
        List<Page> pages = pagesIn(range);
        long bytes = pages.stream().mapToLong(page -> page.bounds().bytes()).sum();
        long sectionBytes = Math.max(
                bench.limits().partBytes(),
                Math.min(bytes / threads, bench.limits().taskBytes() / 4));
        List<Section> sections =
                range.cut(Lists.transform(pages, Page::bounds), order, Math.ceilDiv(bytes, sectionBytes)).stream()
                        .flatMap(some -> sections(some, pages, sectionBytes))
                        .toList();
        Map<Extent, PageStream.Page> fetched = fetchTogether(sections, pages);
        long room = bench.limits().loadBytes()
                - fetched.keySet().stream().mapToLong(Extent::length).sum();
        return bench
                .computeAside(
                        sections, Math.clamp(room / threadBytes(), 1, threads), section -> write(section, fetched))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** With many inputs a section has little of each, but its neighbours' pages follow its own. So they share requests, as far as memory allows. */
    private Map<Extent, PageStream.Page> fetchTogether(List<Section> sections, List<Page> all) {
        Set<Extent> wanted = new HashSet<>();
        long room = bench.limits().loadBytes() / 2;
        for (Section section : sections) {
            if (section.hasSmallReads() && section.bytes() <= room) {
                room -= section.bytes();
                section.pages.forEach(page -> wanted.add(page.bounds().extent()));
            }
        }
        List<BoundedPage> pages = all.stream()
                .map(Page::listed)
                .filter(page -> wanted.contains(page.bounds().extent()))
                .toList();
        return PageStream.fetchAll(bench, pages, MOST_WINDOW_BYTES).stream()
                .collect(Collectors.toMap(page -> page.bounds().extent(), page -> page));
    }

    /** The most that a thread holds: what it has fetched and encoded, and a decoded page of each input. */
    private long threadBytes() {
        return bench.limits().taskBytes() / 4
                + inputs.stream()
                        .mapToLong(input -> input.parts.stream()
                                .mapToInt(DataFile::groupBytes)
                                .max()
                                .orElse(0))
                        .sum();
    }

    /** By input, and in each one's order. */
    private List<Page> pagesIn(ValueRange range) {
        List<Part> parts = IntStream.range(0, inputs.size())
                .boxed()
                .flatMap(input -> inputs.get(input).parts.stream()
                        .map(part -> new Part(input, BoundedFile.of(part, layout.sortColumn()))))
                .filter(part -> range.overlaps(part.bounds, order))
                .toList();
        return bench
                .request(
                        parts,
                        part -> BoundedPage.allOf(bench, part.bounds.file(), layout.sortColumn()).stream()
                                .filter(page -> range.overlaps(page.bounds(), order))
                                .map(page -> new Page(part.input, page))
                                .toList())
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** A value with more than a section's bytes ends its range, and the pages that it fills make sections of their own. */
    private Stream<Section> sections(ValueRange range, List<Page> all, long sectionBytes) {
        List<Page> pages = all.stream()
                .filter(page -> range.overlaps(page.bounds(), order))
                .toList();
        Predicate<Page> isLast = page -> filling(page.bounds())
                .filter(value -> value.equals(range.through()))
                .isPresent();
        List<List<Page>> last = Tiers.within(
                sectionBytes,
                pages.stream().filter(isLast).toList(),
                page -> page.bounds().bytes());
        return last.size() <= 1
                ? Stream.of(new Section(range, pages))
                : Stream.concat(Stream.of(pages.stream().filter(isLast.negate()).toList()), last.stream())
                        .map(some -> new Section(range, some));
    }

    /** The value that has the page to itself, unless merging would give it much larger ones. */
    private Optional<Value> filling(BoundedFile page) {
        return page.onlyValue().filter(_ -> PartWriter.isHalfFull(bench.limits(), layout, page.file()));
    }

    private List<DataFile> write(Section section, Map<Extent, PageStream.Page> fetched) {
        var writer = new PartWriter(bench, layout, new Outputs(bench, names));
        List<List<Page>> byInput = List.copyOf(section.pages.stream()
                .collect(Collectors.groupingBy(Page::input, TreeMap::new, Collectors.toList()))
                .values());
        long windowBytes = Math.min(MOST_WINDOW_BYTES, bench.limits().taskBytes() / (4L * Math.max(1, byInput.size())));
        List<Cursor> cursors = bench.computeAside(
                byInput,
                REQUESTS_AT_ONCE,
                pages -> new Cursor(
                        pages.stream()
                                        .allMatch(page -> fetched.containsKey(
                                                page.bounds().extent()))
                                ? pages.stream()
                                        .map(page -> requireNonNull(
                                                fetched.get(page.bounds().extent())))
                                        .iterator()
                                : new PageStream(bench, Lists.transform(pages, Page::listed), windowBytes),
                        inputs.get(pages.getFirst().input).adoption,
                        section.range,
                        writer));
        Set<Value> large = new TreeSet<>(order);
        section.pages.forEach(page -> filling(page.bounds()).ifPresent(large::add));
        for (Value value : large) {
            mergeWhile(cursors, other -> order.compare(other, value) < 0, writer);
            mergeWhile(cursors, other -> order.compare(other, value) <= 0, writer);
        }
        mergeWhile(cursors, _ -> true, writer);
        return writer.finishAndStore();
    }

    private void mergeWhile(List<Cursor> cursors, Predicate<Value> isDue, PartWriter writer) {
        Iterator<KeyMerge.Merged> merged = layout.merge(
                cursors.stream().map(cursor -> cursor.takeWhile(isDue)).toList());
        for (Key last = new Key(new byte[0]); merged.hasNext(); ) {
            KeyMerge.Merged next = merged.next();
            // An input's pages of one value are in no order among themselves, but each page must be sorted.
            if (next.keys().compare(0, last) < 0) {
                writer.endPage();
            }
            writer.add(next.rows());
            last = next.keys().key(next.keys().size() - 1);
        }
        writer.endPage();
    }

    /** How far one input has been read. */
    private final class Cursor {
        private final PeekingIterator<PageStream.Page> pages;
        private final Adoption adoption;
        private final ValueRange range;
        private final PartWriter writer;
        private @Nullable RowBlock rest;

        Cursor(Iterator<PageStream.Page> pages, Adoption adoption, ValueRange range, PartWriter writer) {
            this.pages = Iterators.peekingIterator(pages);
            this.adoption = adoption;
            this.range = range;
            this.writer = writer;
        }

        /** The next entries, as long as their values are due. Pages that can be copied go straight to the writer. */
        Iterator<RowBlock> takeWhile(Predicate<Value> isDue) {
            return new AbstractIterator<>() {
                @Override
                protected @Nullable RowBlock computeNext() {
                    RowBlock block = rest != null ? rest : openNext(isDue);
                    int due = block == null ? 0 : countWhile(block, isDue);
                    if (block == null || due == 0) {
                        rest = block;
                        return endOfData();
                    }
                    rest = due == block.size() ? null : block.slice(due, block.size());
                    return block.slice(0, due);
                }
            };
        }

        private @Nullable RowBlock openNext(Predicate<Value> isDue) {
            while (pages.hasNext()) {
                Optional<Value> filling = filling(requireNonNull(pages.peek()).bounds());
                if (filling.filter(isDue.negate()).isPresent()) {
                    break;
                }
                PageStream.Page page = requireNonNull(pages.next());
                ParquetReader reader = page.open();
                Optional<EncodedFile> copy =
                        filling.flatMap(_ -> adoption.copy(page.bounds().file(), reader));
                if (copy.isPresent()) {
                    writer.addPage(copy.get());
                } else {
                    RowBlock entries = adoption.adopt(withinRange(reader.readAll(layout.columns())));
                    if (entries.size() > 0) {
                        return entries;
                    }
                }
            }
            return null;
        }

        private RowBlock withinRange(RowBlock entries) {
            Value after = range.after();
            Value through = range.through();
            return entries.slice(
                    after == null ? 0 : countWhile(entries, value -> order.compare(value, after) <= 0),
                    through == null
                            ? entries.size()
                            : countWhile(entries, value -> order.compare(value, through) <= 0));
        }

        private int countWhile(RowBlock entries, Predicate<Value> test) {
            ColumnVector values = entries.column(layout.sortPlace());
            int low = 0;
            for (int high = entries.size(); low < high; ) {
                int middle = (low + high) >>> 1;
                if (test.test(requireNonNull(values.value(middle)))) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }
}
