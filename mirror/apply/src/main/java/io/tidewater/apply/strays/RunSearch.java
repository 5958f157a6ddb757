package io.tidewater.apply.strays;

import com.google.common.collect.Maps;
import io.tidewater.apply.work.Masks;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.Directory;
import io.tidewater.table.page.PageReader;
import io.tidewater.table.page.PartSource;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.LinkPairs;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Searches a packed run's links and entries, in the store. */
final class RunSearch {
    private static final int FETCHED_BYTES = 1 << 20;

    record Pair(long link, long label) {}

    /** A live entry. */
    record Witness(IndexRun run, long fileId, int row) {}

    /** The least and the greatest value of a column in some pages. */
    private record Range(long least, long most) {
        static Range of(@Nullable ColumnStats stats) {
            return stats != null
                            && stats.min() instanceof Value.OfLong(long least)
                            && stats.max() instanceof Value.OfLong(long most)
                    ? new Range(least, most)
                    : new Range(Long.MIN_VALUE, Long.MAX_VALUE);
        }
    }

    private record Page(DataFile part, Directory directory, int number) {
        int from() {
            return directory.offset(number);
        }

        int to() {
            return directory.offset(number + 1);
        }
    }

    private final Workbench bench;
    private final DeleteVectors vectors;
    private final ChildIndex child;
    private final IndexRun run;

    RunSearch(Workbench bench, DeleteVectors vectors, ChildIndex child, IndexRun run) {
        this.bench = bench;
        this.vectors = vectors;
        this.child = child;
        this.run = run;
    }

    static boolean mayHaveOrphans(IndexRun run) {
        return run.links().stream().anyMatch(part -> Range.of(part.stats(Labels.LABEL)).least == Labels.NONE);
    }

    /** Its links of these parents that pass the test. */
    LinkPairs links(LinkPairs parents, LinkPairs.Test test) {
        return links(
                bounds -> {
                    Range links = bounds.apply(Labels.LINK);
                    return parents.hasLinkWithin(links.least, links.most);
                },
                (link, label) -> parents.hasLink(link) && test.passes(link, label),
                Integer.MAX_VALUE);
    }

    /** Its links without a label. It stops once it has more than so many. */
    LinkPairs orphans(int most) {
        return links(
                bounds -> bounds.apply(Labels.LABEL).least == Labels.NONE, (_, label) -> label == Labels.NONE, most);
    }

    private LinkPairs links(Predicate<Function<Column, Range>> mayMatch, LinkPairs.Test test, int most) {
        var found = new LinkPairs.Builder();
        read(run.links(), mayMatch, false, () -> found.size() <= most, page -> {
            long[] links = Labels.codes(page.vector(Labels.LINK));
            long[] labels = Labels.codes(page.vector(Labels.LABEL));
            for (int row = 0; row < page.rows(); row++) {
                if (test.passes(links[row], labels[row])) {
                    found.add(links[row], labels[row]);
                }
            }
        });
        return found.build();
    }

    /** A live entry for each of the pairs that has one. */
    Map<Pair, Witness> witnesses(LinkPairs pairs) {
        Map<Pair, Witness> found = new HashMap<>();
        if (pairs.isEmpty()) {
            return found;
        }
        var swapped = new LinkPairs.Builder();
        for (int i = 0; i < pairs.size(); i++) {
            swapped.add(pairs.label(i), pairs.link(i));
        }
        LinkPairs byLabel = swapped.build();
        Column referring = child.table()
                .schema()
                .column(child.index().definition().columnId())
                .orElseThrow();
        Map<Long, TargetFile> files = child.table().files();
        Map<Long, Mask> masks = Masks.of(
                bench,
                vectors,
                run.fileIds().stream()
                        .flatMap(id -> Stream.ofNullable(files.get(id)))
                        .toList());
        read(
                run.parts(),
                bounds -> mayHold(byLabel, bounds.apply(Labels.LABEL), bounds.apply(referring)),
                !referring.type().isLong(),
                () -> found.size() < pairs.size(),
                page -> {
                    long[] links = Labels.codes(page.vector(referring));
                    int first = 0;
                    // A parent's children lie together, and most pages have none that is sought.
                    while (first < page.rows()
                            && ((first > 0 && links[first] == links[first - 1]) || !pairs.hasLink(links[first]))) {
                        first++;
                    }
                    if (first < page.rows()) {
                        addWitnesses(page, links, pairs, masks, found);
                    }
                });
        return found;
    }

    private void addWitnesses(
            PageReader page, long[] links, LinkPairs pairs, Map<Long, Mask> masks, Map<Pair, Witness> found) {
        long[] labels = Labels.codes(page.vector(Labels.LABEL));
        long[] places = Labels.codes(page.vector(IndexPages.FILE));
        long[] rows = Labels.codes(page.vector(IndexPages.ROW));
        boolean sought = false;
        for (int i = 0; i < page.rows(); i++) {
            if (i == 0 || links[i] != links[i - 1] || labels[i] != labels[i - 1]) {
                sought = pairs.contains(links[i], labels[i]);
            }
            if (sought) {
                long fileId = run.fileIds().get((int) places[i]);
                Mask mask = masks.get(fileId);
                if (mask != null && !mask.hides((int) rows[i])) {
                    found.put(new Pair(links[i], labels[i]), new Witness(run, fileId, (int) rows[i]));
                }
            }
        }
    }

    /** @param byLabel pairs with the label first */
    private static boolean mayHold(LinkPairs byLabel, Range labels, Range links) {
        for (int at = byLabel.placeOf(labels.least); at < byLabel.size() && byLabel.link(at) <= labels.most; at++) {
            if (byLabel.label(at) >= links.least && byLabel.label(at) <= links.most) {
                return true;
            }
        }
        return false;
    }

    /** Gives the pages one at a time, in no order. */
    private void read(
            List<DataFile> parts,
            Predicate<Function<Column, Range>> mayMatch,
            boolean readsStrings,
            BooleanSupplier goesOn,
            Consumer<PageReader> use) {
        List<Page> pages = bench
                .request(
                        parts.stream()
                                .filter(part ->
                                        mayMatch.test(column -> Range.of(part.has(column) ? part.stats(column) : null)))
                                .toList(),
                        part -> {
                            var directory = new Directory(
                                    part.object(),
                                    IndexPages.directoryOf(part).read(bench.environment(), bench.store()));
                            return IntStream.range(0, directory.pageCount())
                                    .filter(page -> mayMatch.test(column -> Range.of(directory.stats(page, column))))
                                    .mapToObj(page -> new Page(part, directory, page))
                                    .toList();
                        })
                .stream()
                .flatMap(List::stream)
                .toList();
        Map<Extent, Dictionaries> dictionaries = dictionaries(readsStrings ? pages : List.of());
        bench.lookUp(neighbours(pages), 2 * FETCHED_BYTES, some -> {
            synchronized (this) {
                if (!goesOn.getAsBoolean()) {
                    return some;
                }
            }
            Page first = some.getFirst();
            var source = PartSource.of(
                    first.directory,
                    run.dictionariesOf(first.part).map(dictionaries::get).orElseGet(Dictionaries::new),
                    ByteSource.of(bench.environment(), bench.store(), first.part)
                            .fetched(first.from(), some.getLast().to() - first.from()));
            var reader = new PageReader();
            for (Page page : some) {
                reader.open(source, page.number);
                synchronized (this) {
                    use.accept(reader);
                }
            }
            return some;
        });
    }

    private Map<Extent, Dictionaries> dictionaries(List<Page> pages) {
        List<Extent> needed = pages.stream()
                .flatMap(page -> run.dictionariesOf(page.part).stream())
                .distinct()
                .toList();
        List<Dictionaries> read = bench.request(
                needed,
                stored -> Dictionaries.decode(stored.object(), stored.read(bench.environment(), bench.store())));
        return Maps.toMap(needed, stored -> read.get(needed.indexOf(stored)));
    }

    /** Each list takes one request. */
    private static List<List<Page>> neighbours(List<Page> pages) {
        List<List<Page>> lists = new ArrayList<>();
        for (Page page : pages) {
            List<Page> last = lists.isEmpty() ? List.of() : lists.getLast();
            if (last.isEmpty()
                    || !last.getFirst().directory.equals(page.directory)
                    || page.from() - last.getLast().to() > ByteRange.CHEAP_GAP_BYTES
                    || page.to() - last.getFirst().from() > FETCHED_BYTES) {
                lists.add(new ArrayList<>());
            }
            lists.getLast().add(page);
        }
        return lists;
    }
}
