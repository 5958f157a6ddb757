package io.tidewater.scan.page;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.column.Selection;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.index.PageFetch;
import io.tidewater.scan.index.PageList;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.page.Blocks;
import io.tidewater.table.page.PageReader;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * One pass over the tail's rows and the pages of a search. Its threads take these a unit at a time: a block of the tail, or a page.
 *
 * <p>If a page proves damaged, the last cursor reads the files of its run for the rows that the run's other pages have not given.
 */
public final class PagePass {
    /** Of which pages it notes the rows that pass its filter. */
    enum Noting {
        NOTHING,
        /** Those that the node does not keep, as recovering needs. */
        FETCHED,
        ALL
    }

    private final PageSearch search;
    private final List<Column> output;
    private final List<Column> columns;
    private final Cancellation cancellation;
    private final PageFetch fetch;
    private final int tailBlocks;
    private final int units;
    private final AtomicInteger taken = new AtomicInteger();
    private final AtomicInteger finished = new AtomicInteger();
    private final AtomicLong cursorBytes = new AtomicLong();
    private final AtomicLong liveRowsLeft;
    private final AtomicLong masked = new AtomicLong();
    private final Map<Integer, RuntimeException> damaged = new ConcurrentSkipListMap<>();

    /** The pages that it may be unable to read again, and the rows that those have given. */
    private final BitSet noted = new BitSet(0);

    private final RowsByFile given = new RowsByFile();

    PagePass(PageSearch search, List<Column> output, Noting noting, Cancellation cancellation) {
        this.search = search;
        this.output = output;
        this.cancellation = cancellation;
        columns = search.columnsReadFor(output);
        for (int page = 0; page < search.pages().size() && noting != Noting.NOTHING; page++) {
            if (noting == Noting.ALL || !search.pages().isLocal(page, columns)) {
                noted.set(page);
            }
        }
        IndexView view = search.view();
        IndexDefinition index = view.index().definition();
        int weight = cancellation.dealt().weightOfPages(index.isChild());
        fetch = view.caches().runPages().fetch(view.schema().id(), index, search.pages(), columns, weight);
        liveRowsLeft = new AtomicLong(search.mostLiveRows());
        CommonRows common = search.common();
        tailBlocks =
                common != null ? common.blocks() : Blocks.count(search.tail().size());
        units = tailBlocks + search.pages().size();
    }

    /** @param isTransient see {@link Scan.Pass#transientCursor} */
    public Scan.Cursor cursor(int maxRows, boolean isTransient) {
        return new PageCursor(this, output, maxRows, isTransient);
    }

    public long heldBytes() {
        return cursorBytes.get() + fetch.heldBytes() + given.retainedBytes();
    }

    /** The entries that have passed the filter, but had been replaced or deleted. */
    public long rowsMasked() {
        return masked.get();
    }

    PageSearch search() {
        return search;
    }

    /** All but the labels, which a walk has read by then if it needs them. */
    void loadColumns(PageReader reader) {
        for (int i = 0; i < columns.size(); i++) {
            if (columns.get(i).id() != Labels.LABEL.id()) {
                var _ = reader.column(columns.get(i));
            }
        }
    }

    int tailBlocks() {
        return tailBlocks;
    }

    boolean notesRows(int page) {
        return noted.get(page);
    }

    /** The next unit, or -1. */
    int take() {
        cancellation.giveWay();
        if (liveRowsLeft.get() <= 0) {
            return -1;
        }
        int unit = taken.getAndUpdate(next -> Math.min(next + 1, units));
        return unit < units ? unit : -1;
    }

    /** Returns whether that was the last unit to end. */
    boolean finish(RowsByFile.@Nullable Noted rows) {
        if (rows != null) {
            given.add(rows);
        }
        return finished.incrementAndGet() == units;
    }

    void open(int page, PageReader reader) {
        fetch.open(page, reader);
    }

    void noteHeld(long moreBytes) {
        if (moreBytes != 0) {
            cursorBytes.addAndGet(moreBytes);
        }
    }

    void noteLive(int rows) {
        liveRowsLeft.addAndGet(-rows);
    }

    void noteMasked(int rows) {
        if (rows > 0) {
            masked.addAndGet(rows);
        }
    }

    void noteDamage(int page, RuntimeException damage) {
        search.askForRepair(damage);
        damaged.put(page, damage);
    }

    /** Reads all pages, and returns the rows of files that pass. It throws if one is damaged. */
    RowsByFile listRows() {
        var walk = new Walk(this, Masks.Rows.ORIGINAL);
        while (walk.next() && damaged.isEmpty()) {
            cancellation.check();
        }
        walk.close();
        if (!damaged.isEmpty()) {
            throw damaged.values().iterator().next();
        }
        return given;
    }

    /** The rows that damage has kept back. For when all units have ended. */
    Iterator<Batch> recover() {
        if (damaged.isEmpty()) {
            return Collections.emptyIterator();
        }
        PageList pages = search.pages();
        Map<Long, IndexRun> runs = new HashMap<>();
        damaged.keySet().forEach(page -> runs.put(pages.run(page).id(), pages.run(page)));
        RowsByFile kept = search.withPages(IntStream.range(0, pages.size())
                        .filter(page -> !damaged.containsKey(page)
                                && !noted.get(page)
                                && runs.containsKey(pages.run(page).id())))
                .listRows(cancellation);
        Map<Part.Identity, RoaringBitmap> skipped = new HashMap<>();
        for (RowsByFile.OfFile some : Iterables.concat(given.files(), kept.files())) {
            skipped.merge(some.file().identity(), some.rows(), (one, other) -> RoaringBitmap.or(one, other));
        }
        Predicate filter = search.filterOfFiles();
        return Iterators.concat(Iterators.transform(
                runs.values().stream()
                        .flatMap(run -> search.view().filesOf(run).all().stream())
                        .filter(file -> filter.verdict(file) != Verdict.NONE)
                        .iterator(),
                file -> readFile(file, filter, skipped.getOrDefault(file.identity(), new RoaringBitmap()))));
    }

    private Iterator<Batch> readFile(Part.Target file, Predicate filter, RoaringBitmap skipped) {
        TableView view = search.view().files();
        List<Supplier<Batch>> batches = new ArrayList<>();
        List<Group> matching = new ArrayList<>();
        int start = 0;
        for (Group group : view.groups(file)) {
            int first = start;
            start += group.rows();
            if (filter.verdict(group) != Verdict.NONE) {
                matching.add(group);
                batches.add(() -> {
                    cancellation.check();
                    Selection selection = Selection.all(group.rows());
                    filter.retain(group, selection);
                    selection.retainIf(row -> !skipped.contains(first + row));
                    if (!selection.isEmpty()) {
                        view.removeHidden(group, selection);
                    }
                    int[] rows = selection.rows();
                    return new Batch(
                            rows.length,
                            output.stream()
                                    .filter(_ -> rows.length > 0)
                                    .map(column -> group.column(column).take(rows))
                                    .toList());
                });
            }
        }
        view.readAhead(
                matching,
                Stream.concat(filter.conditions().map(Predicate.OnColumn::column), output.stream())
                        .toList());
        return Iterators.filter(Iterators.transform(batches.iterator(), Supplier::get), batch -> batch.size() > 0);
    }
}
