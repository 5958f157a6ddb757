package io.tidewater.scan.page;

import com.google.common.collect.ImmutableList;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.index.PageList;
import io.tidewater.scan.page.PagePass.Noting;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.SplitPlanner;
import io.tidewater.scan.tail.TailRows;
import io.tidewater.scan.view.Group;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.page.BoundsOfPages;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Labels;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live rows that pass a filter, among some pages of an index and some rows of its tail. {@link PageFinder} makes it, and making
 * it reads no page. With its {@link #rest} it has all such rows of the table.
 *
 * @param labels ascending. If there are any, no other entry is wanted.
 * @param keyTerms further conditions, from joins
 * @param common if there are any, they are all that it searches
 */
public record PageSearch(
        IndexView view,
        PageList pages,
        long[] labels,
        TailRows tail,
        Predicate filter,
        List<KeyTerm> keyTerms,
        @Nullable CommonRows common) {
    /** A page that several tenants or values share is taken to have so many. */
    private static final int VALUES_PER_SHARED_PAGE = 8;

    record KeyTerm(Column column, JoinKeys keys) {}

    /** A search of rows that are at hand, in the same table. */
    public PageSearch among(CommonRows rows, Predicate condition) {
        return new PageSearch(view, new PageList(), new long[0], TailRows.NONE, Predicate.All.TRUE, List.of(), rows)
                .narrowed(condition);
    }

    public PageSearch narrowed(Predicate term) {
        PageList left = filtered(pages, page -> term.verdict(pages.statistics(page)) != Verdict.NONE);
        return new PageSearch(view, left, labels, tail, Predicate.All.of(List.of(filter, term)), keyTerms, common);
    }

    public PageSearch narrowed(Column column, JoinKeys keys) {
        PageList left = filtered(pages, page -> {
            BoundsOfPages.Integers bounds = pages.directory(page).integerBounds(column.id());
            return bounds == null
                    ? keys.size() > 0
                    : keys.mayMeet(bounds.least(pages.page(page)), bounds.greatest(pages.page(page)));
        });
        return new PageSearch(
                view,
                left,
                labels,
                tail,
                filter,
                ImmutableList.<KeyTerm>builder()
                        .addAll(keyTerms)
                        .add(new KeyTerm(column, keys))
                        .build(),
                common);
    }

    /** For keys that are mostly recent, since a pass ends once it has found them all. */
    public PageSearch newestFirst() {
        return with(IntStream.range(0, pages.size()).map(page -> pages.size() - 1 - page), tail);
    }

    /** A table has one live row for each key. */
    long mostLiveRows() {
        long most = Long.MAX_VALUE;
        for (KeyTerm term : keyTerms) {
            if (view.keyColumns().size() == 1 && view.keyColumns().getFirst().id() == term.column.id()) {
                most = Math.min(most, term.keys.size());
            }
        }
        return most;
    }

    public boolean hasKeysFor(Column column) {
        return keyTerms.stream().anyMatch(term -> term.column.id() == column.id());
    }

    private static PageList filtered(PageList pages, IntPredicate stays) {
        PageList left = null;
        for (int page = 0; page < pages.size(); page++) {
            if (!stays.test(page)) {
                left = left != null ? left : pages.first(page);
            } else if (left != null) {
                left.add(pages, page);
            }
        }
        return left != null ? left : pages;
    }

    /** With only these of its pages, in this order, and without its tail's rows. */
    PageSearch withPages(IntStream numbers) {
        return with(numbers, TailRows.NONE);
    }

    private PageSearch with(IntStream numbers, TailRows rows) {
        var some = new PageList();
        numbers.forEachOrdered(page -> some.add(pages, page));
        return new PageSearch(view, some, labels, rows, filter, keyTerms, common);
    }

    /** All of its pages, whatever their values, and the rows that it has found in the tail. */
    public long entries() {
        long entries = tail.size() + (common == null ? 0L : common.size());
        for (int page = 0; page < pages.size(); page++) {
            entries += pages.rows(page);
        }
        return entries;
    }

    /** A guess from the pages' bounds, which takes no account of its keys. */
    public long estimatedRows() {
        int indexed = view.index().definition().columnId();
        int sorted = labels.length > 0 ? Labels.LABEL.id() : indexed;
        List<Predicate> terms = new ArrayList<>(((Predicate.All) filter).terms());
        terms.removeIf(term -> term instanceof Predicate.OnColumn one
                ? one.column().id() == indexed
                : term.conditions().allMatch(condition -> condition.column().id() == indexed));
        var others = new Predicate.All(terms);
        boolean filters = !terms.isEmpty();

        double rows = tail.size() + (common == null ? 0 : common.size());
        for (int page = 0; page < pages.size(); page++) {
            BoundsOfPages.Integers bounds = pages.directory(page).integerBounds(sorted);
            boolean shared = labels.length > 0
                    ? bounds != null && bounds.least(pages.page(page)) != bounds.greatest(pages.page(page))
                    : filter.verdict(pages.statistics(page)) != Verdict.ALL
                            && pages.size() <= 2 * view.runs().size();
            rows += pages.rows(page)
                    * (filters ? others.selectivity(pages.statistics(page)) : 1)
                    / (shared ? VALUES_PER_SHARED_PAGE : 1);
        }
        return (long) Math.ceil(rows);
    }

    /** What neither the runs nor the tail have, and its statistics cannot rule out. */
    public Split rest(List<Column> output) {
        return common != null
                        || (view.rest().settled().rows() == 0
                                && view.rest().pending().isEmpty())
                ? new Split(view.parts().table(), filter, output, List.of())
                : SplitPlanner.plan(view.rest(), output, filterOfFiles());
    }

    Predicate filterOfFiles() {
        return Predicate.All.of(Stream.concat(
                Stream.of(filter),
                keyTerms.stream()
                        .map(term -> new Predicate.Within(
                                term.column, term.keys.toValueSet(ValueOrder.of(term.column.type()))))));
    }

    /** It starts to fetch the pages that the node lacks. */
    public PagePass open(List<Column> output, Cancellation cancellation) {
        return new PagePass(this, output, Noting.FETCHED, cancellation);
    }

    /** What this node would have to fetch for it, but for what earlier misses have left in its caches. */
    public long lackingBytes(List<Column> output) {
        return pages.lackingBytes(columnsReadFor(output));
    }

    /** Starts to fetch the pages that the node lacks, so that a statement waits for all its tables together. */
    public void fetchAhead(List<Column> output) {
        var _ = view.caches().runPages().fetch(pages, columnsReadFor(output));
    }

    /** Whether its pages are too large to stay on the node. */
    public boolean passesCaches(List<Column> output) {
        return view.caches().runPages().passesCaches(lackingBytes(output));
    }

    List<Column> columnsReadFor(List<Column> output) {
        List<Column> columns = new ArrayList<>(output.size() + 8);
        columns.add(IndexPages.FILE);
        columns.add(IndexPages.ROW);
        if (labels.length > 0) {
            columns.add(Labels.LABEL);
        }
        output.forEach(column -> addNew(column, columns));
        view.keyColumns().forEach(column -> addNew(column, columns));
        keyTerms.forEach(term -> addNew(term.column, columns));
        for (Predicate term : ((Predicate.All) filter).terms()) {
            if (term instanceof Predicate.OnColumn one) {
                addNew(one.column(), columns);
            } else {
                term.conditions().forEach(condition -> addNew(condition.column(), columns));
            }
        }
        return columns;
    }

    private static void addNew(Column column, List<Column> columns) {
        for (Column known : columns) {
            if (known.id() == column.id()) {
                return;
            }
        }
        columns.add(column);
    }

    void askForRepair(RuntimeException damage) {
        PageFinder.askForRepair(view, damage);
    }

    /**
     * Shows the values of a column to whoever looks for the first N, the most promising pages first.
     *
     * @param offer takes some, and returns a condition that the first N are known to pass
     */
    public void offerBest(
            TopN topN, Column column, Function<ColumnVector, Predicate> offer, Cancellation cancellation) {
        PageSearch ordered = with(
                IntStream.range(0, pages.size())
                        .boxed()
                        .sorted(Comparator.comparingLong(page -> rank(page, topN)))
                        .mapToInt(Integer::intValue),
                tail);
        var pass = new PagePass(ordered, List.of(column), Noting.FETCHED, cancellation);
        var walk = new Walk(pass, Masks.Rows.LIVE);
        if (topN.descending()) {
            walk.goBackwards();
        }
        while (walk.next()) {
            walk.bound(offer.apply(walk.read(column).copy()));
        }
        walk.close();
        pass.recover().forEachRemaining(batch -> {
            var _ = offer.apply(batch.columns().getFirst());
        });
    }

    /** Lower for a page that is more likely to have some of the first N. */
    private long rank(int page, TopN topN) {
        BoundsOfPages.Integers bounds = pages.directory(page).integerBounds(topN.columnId());
        if (bounds == null) {
            return topN.descending() ? -page : page;
        }
        return topN.descending() ? ~bounds.greatest(pages.page(page)) : bounds.least(pages.page(page));
    }

    /** The values of a column in those of its rows whose keys have been updated or deleted since the version. It needs a tail. */
    public JoinKeys rewrittenValues(Column column, Cancellation cancellation) {
        if (tail.size() == 0) {
            return JoinKeys.none(column.type().isLong());
        }
        return JoinKeys.of(column.type().isLong(), 0, add -> {
            var pass = new PagePass(with(IntStream.empty(), tail), List.of(column), Noting.NOTHING, cancellation);
            var walk = new Walk(pass, Masks.Rows.REWRITTEN);
            while (walk.next()) {
                add.accept(walk.read(column).view(), walk.count());
            }
            walk.close();
        });
    }

    /**
     * At least those of the keys that none of its rows had in the column at the version, nor was first inserted with since then.
     * It takes the newest pages first, and ends once it has found all.
     */
    public JoinKeys lackedOriginally(Column column, JoinKeys keys, Cancellation cancellation) {
        PageSearch newestFirst = narrowed(column, keys).newestFirst();
        var walk =
                new Walk(new PagePass(newestFirst, List.of(column), Noting.NOTHING, cancellation), Masks.Rows.ORIGINAL);
        var found = new BitSet();
        for (int left = keys.size(); left > 0 && walk.next(); ) {
            left -= keys.mark(walk.read(column).view(), walk.count(), found);
        }
        walk.close();
        return keys.without(found);
    }

    RowsByFile listRows(Cancellation cancellation) {
        return new PagePass(this, List.of(), Noting.ALL, cancellation).listRows();
    }

    /** By what the directories say. The pages at both ends of a run's matches may hold any number of other values. */
    public boolean mayHaveAtMost(long rows) {
        long certain = 0;
        int largest = 0;
        for (int page = 0; page < pages.size(); page++) {
            certain += filter.verdict(pages.statistics(page)) == Verdict.ALL ? pages.rows(page) : 0;
            largest = Math.max(largest, pages.rows(page));
        }
        return certain <= rows && entries() <= 2L * view.runs().size() * largest + 4 * rows;
    }

    /** @param rows a guess at how many of them pass the search's filter */
    public record RowGroups(Split split, long rows) {}

    /**
     * For an index that lacks some of a split's columns: the same split of only the row groups that its entries name, and of the
     * files that it does not cover. Null if the entries are too many, or damaged. Its view must have no tail.
     */
    public @Nullable RowGroups withRowGroups(Split whole, long mostEntries, Cancellation cancellation) {
        List<RowsByFile.OfFile> files;
        try {
            files = listRows(cancellation).files();
        } catch (CorruptDataException | MissingFileException _) {
            return null;
        }
        long rows = files.stream()
                .mapToLong(some -> some.rows().getLongCardinality())
                .sum();
        if (rows > mostEntries) {
            return null;
        }
        Split rest = SplitPlanner.plan(view.rest(), whole.columns(), whole.filter());
        List<Split.Slice> slices = new ArrayList<>(rest.slices());
        files = files.stream()
                .filter(some -> whole.filter().verdict(some.file()) != Verdict.NONE)
                .toList();
        files.forEach(some -> view.files().readIndexAhead(some.file()));
        files.forEach(some -> addGroups(some, slices));
        return new RowGroups(whole.with(slices), (long)
                Math.ceil(rows * (1 + (double) rest.rows() / view.coveredRows())));
    }

    private void addGroups(RowsByFile.OfFile named, List<Split.Slice> slices) {
        long start = 0;
        boolean follows = false;
        for (Group group : view.files().groups(named.file())) {
            boolean wanted = named.rows().intersects(start, start + group.rows());
            if (wanted) {
                int first = follows ? slices.removeLast().firstGroup() : group.index();
                slices.add(new Split.Slice(named.file(), first, group.index() + 1));
            }
            follows = wanted;
            start += group.rows();
        }
    }
}
