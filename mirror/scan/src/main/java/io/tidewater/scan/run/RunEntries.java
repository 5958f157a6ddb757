package io.tidewater.scan.run;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.tidewater.scan.Batch;
import io.tidewater.scan.chunk.ReplacedRows;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.index.Coverage;
import io.tidewater.scan.index.IndexReader;
import io.tidewater.scan.index.PageEntries;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.Mask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The live rows that pass a filter, among those of the files that an index's runs cover. */
final class RunEntries {
    private final IndexDefinition index;
    private final TableCaches caches;
    private final TableView view;
    /** Whether any of the view's pending segments can replace rows. */
    private final boolean rewritten;

    private final Coverage coverage;
    private final Predicate filter;
    private final List<IndexReader.Page> pages;

    RunEntries(
            IndexDefinition index,
            TableCaches caches,
            TableView view,
            boolean rewritten,
            Coverage coverage,
            Predicate filter,
            List<IndexReader.Page> found) {
        this.index = index;
        this.caches = caches;
        this.view = view;
        this.rewritten = rewritten;
        this.coverage = coverage;
        this.filter = filter;
        pages = found.stream()
                .filter(page -> filter.verdict(page.bounds()) != Verdict.NONE)
                .toList();
    }

    /** Those that may hold any of its rows. */
    List<IndexReader.Page> pages() {
        return pages;
    }

    /** Those of its pages, whatever their values. */
    long entries() {
        return entriesOf(pages);
    }

    static long entriesOf(List<IndexReader.Page> some) {
        return some.stream().mapToLong(page -> page.bounds().rows()).sum();
    }

    /** With one more condition, and only some of its pages. */
    RunEntries narrowed(Predicate term, List<IndexReader.Page> some) {
        return new RunEntries(
                index, caches, view, rewritten, coverage, Predicate.All.of(Stream.of(filter, term)), some);
    }

    boolean isOfOneTenant(IndexReader.Page page) {
        return page.isOfOneTenant(index.sortColumn(view.schema()));
    }

    /** For one thread. It gives the rows of each page. */
    Function<PageEntries, LiveEntries> selector() {
        Function<PageEntries, LiveEntries> undeleted = selector(filter);
        return entries -> {
            LiveEntries live = undeleted.apply(entries);
            int[] rows = live.selected();
            if (rewritten && rows.length > 0) {
                TableSchema table = view.schema();
                long[] replaced = Bits.allocate(rows.length);
                ReplacedRows.mark(
                        KeyEncoding.of(table)
                                .keys(table.keyColumns().stream()
                                        .map(column -> entries.column(column).take(rows))
                                        .toList()),
                        keys -> view.rewritesOf(() -> keys),
                        replaced);
                live.remove(replaced);
            }
            return live;
        };
    }

    /** The same by another test, and with the rows that pending segments replace. */
    Function<PageEntries, LiveEntries> selector(Predicate test) {
        var deletes = new IdentityHashMap<Part.Target, Mask>();
        return entries -> new LiveEntries(entries, test, coverage, view, deletes);
    }

    /** The files of the runs that have the object. */
    List<Part.Target> filesOf(String object) {
        return coverage.runs().stream()
                .filter(run -> run.objects().anyMatch(object::equals))
                .flatMap(run ->
                        Arrays.stream(requireNonNull(coverage.filesByRun().get(run.id()))))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Its rows in one of the files, read from that, without those whose numbers are given. */
    Iterator<Batch> readFile(Part.Target file, RoaringBitmap skipped, List<Column> output) {
        List<Group> groups = filter.verdict(file) == Verdict.NONE ? List.of() : view.groups(file);
        List<Supplier<Batch>> batches = new ArrayList<>();
        List<Group> matching = new ArrayList<>();
        int start = 0;
        for (Group group : groups) {
            int first = start;
            start += group.rows();
            if (filter.verdict(group) != Verdict.NONE) {
                matching.add(group);
                batches.add(() -> {
                    Selection selection = Selection.all(group.rows());
                    filter.retain(group, selection);
                    selection.retainIf(row -> !skipped.contains(first + row));
                    if (!selection.isEmpty()) {
                        view.removeHidden(group, selection);
                    }
                    return batchOf(group, selection.rows(), output);
                });
            }
        }
        view.readAhead(
                matching,
                Stream.concat(filter.conditions().map(Predicate.OnColumn::column), output.stream())
                        .toList());
        return Iterators.transform(batches.iterator(), Supplier::get);
    }

    /** It has no columns if it has no rows. */
    static Batch batchOf(Predicate.Rows source, int[] rows, List<Column> output) {
        return new Batch(
                rows.length,
                rows.length == 0
                        ? List.of()
                        : output.stream()
                                .map(column -> rows.length == source.rows()
                                        ? source.column(column).vector()
                                        : source.column(column).take(rows))
                                .toList());
    }
}
