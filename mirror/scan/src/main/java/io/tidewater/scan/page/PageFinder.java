package io.tidewater.scan.page;

import io.tidewater.scan.column.ValueSet;
import io.tidewater.scan.column.ValueTest;
import io.tidewater.scan.index.IndexDamage;
import io.tidewater.scan.index.PageList;
import io.tidewater.scan.index.RunPages;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.tail.TailRows;
import io.tidewater.scan.tail.TailWindow;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.Strays;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pages of an index, and the rows of its tail, that a search must read. It may fetch directories and links. If one of
 * those is damaged, it asks for a repair and gives null.
 */
public final class PageFinder {
    /** So many are read in no time, whatever the table's size. */
    public static final long FEW_ENTRIES = 4096;

    /** An entry that holds its row costs about as much as scanning this many, if the caches hold those. */
    public static final int ROWS_PER_ENTRY = 8;

    private static final long[] NO_LABELS = {};

    /** Of more, the parents' keys may well rule out most. */
    private static final int MOST_ENTRIES_AHEAD = 1 << 17;

    /**
     * What is known of where some parents' children lie.
     *
     * @param labels those of the tenants that the parents belonged to at the version, unless they are newer than it
     * @param unproven the parents of which that is not known
     */
    public record Placement(long[] labels, JoinKeys unproven) {}

    private PageFinder() {}

    /**
     * An index that is not by tenant has no entries for NULL, and may be on a column with few values. So it also gives null if it
     * would be asked for those, or for much of the table.
     *
     * @param filter allows no other tenants
     */
    public static @Nullable PageSearch ofTenants(IndexView view, Tenancy tenants, Predicate filter) {
        if (!view.index().definition().byTenant()) {
            PageSearch search = tenants.in(view.column()) instanceof Predicate.Within listed
                            && Labels.hasCodes(view.column().type())
                    ? ofValues(view, listed, filter)
                    : null;
            return search != null && search.mayHaveAtMost(Math.max(FEW_ENTRIES, view.coveredRows() / ROWS_PER_ENTRY))
                    ? search
                    : null;
        }
        return unlessDamaged(view, () -> {
            long[] codes = tenants.codes();
            return search(
                    view,
                    labelled(view, tenants.labels()),
                    tenants.labels(),
                    inTail(view, codes, codes.length),
                    filter);
        });
    }

    /**
     * @param condition on the index's column. It must list its values if the index is by tenant, or the view has a tail.
     * @param filter implies the condition
     */
    public static @Nullable PageSearch ofValues(IndexView view, Predicate.Within condition, Predicate filter) {
        IndexDefinition index = view.index().definition();
        return unlessDamaged(view, () -> {
            long[] codes = index.byTenant() || view.hasTail() ? ValueTest.codesOf(condition.values()) : NO_LABELS;
            TailRows tail = inTail(view, codes, codes.length);
            var pages = new PageList();
            if (index.isChild()) {
                LongStream.Builder all = LongStream.builder();
                view.runs().forEach(run -> addPages(view, run, linked(view, run, codes), pages, all));
                return search(view, pages, ascending(all.build()), tail, filter);
            } else if (index.byTenant()) {
                long[] labels = ascending(Arrays.stream(codes).map(Labels::ofCode));
                return search(view, labelled(view, labels), labels, tail, filter);
            }
            runPages(view).find(view.schema().id(), view.runs(), condition, pages);
            return search(view, pages, NO_LABELS, tail, filter);
        });
    }

    /** @param placement asked for only if strays vouch for some run. If it gives null, nothing is known. */
    public static @Nullable PageSearch ofChildren(
            IndexView view, JoinKeys parents, Supplier<@Nullable Placement> placement, Predicate filter) {
        Strays strays = view.index().strays();
        Placement known = strays.vouchesForAny() && parents.size() > 0 ? placement.get() : null;
        return unlessDamaged(view, () -> {
            long[] labels = known == null ? NO_LABELS : withStrays(known.labels, parents, strays);
            long[] unproven = known == null ? NO_LABELS : withDoubted(known.unproven, parents, strays);
            TailRows tail = inTail(view, parents.codes(), parents.size());
            if (known != null && unproven.length == 0 && view.isVouchedFor()) {
                return search(view, labelled(view, labels), labels, tail, filter)
                        .narrowed(view.column(), parents);
            }
            long[] everyParent = known != null && view.isVouchedFor() ? NO_LABELS : codesOf(parents);
            var pages = new PageList();
            LongStream.Builder all = LongStream.builder();
            for (IndexRun run : view.runs()) {
                long[] own = known != null && view.isVouchedFor(run)
                        ? ascending(
                                LongStream.concat(Arrays.stream(labels), Arrays.stream(linked(view, run, unproven))))
                        : linked(view, run, everyParent);
                addPages(view, run, own, pages, all);
            }
            return search(view, pages, ascending(all.build()), tail, filter).narrowed(view.column(), parents);
        });
    }

    /** Starts to fetch the pages under the tenants' labels, if those are few. */
    public static void fetchUnder(IndexView view, Tenancy tenants, List<Column> output) {
        PageSearch search = ofTenants(view, tenants, Predicate.All.TRUE);
        if (search != null && search.entries() <= MOST_ENTRIES_AHEAD) {
            search.fetchAhead(output);
        }
    }

    private static long[] withStrays(long[] labels, JoinKeys parents, Strays strays) {
        if (strays.listed().isEmpty()) {
            return labels;
        }
        LongStream.Builder all = LongStream.builder();
        Arrays.stream(labels).forEach(all);
        for (int i = 0; i < parents.size(); i++) {
            for (long label : strays.labelsOf(parents.codes()[i])) {
                all.add(label);
            }
        }
        return ascending(all.build());
    }

    private static long[] withDoubted(JoinKeys unproven, JoinKeys parents, Strays strays) {
        if (strays.doubts().isEmpty()) {
            return unproven.size() == 0 ? NO_LABELS : codesOf(unproven);
        }
        return ascending(LongStream.concat(
                Arrays.stream(unproven.codes(), 0, unproven.size()),
                Arrays.stream(parents.codes(), 0, parents.size()).filter(code -> strays.isDoubted(0, code))));
    }

    private static long[] codesOf(JoinKeys keys) {
        return ascending(Arrays.stream(keys.codes(), 0, keys.size()));
    }

    /** Each once. */
    static long[] ascending(LongStream numbers) {
        long[] sorted = numbers.toArray();
        Arrays.sort(sorted);
        int count = 0;
        for (long number : sorted) {
            if (count == 0 || number != sorted[count - 1]) {
                sorted[count++] = number;
            }
        }
        return count == sorted.length ? sorted : Arrays.copyOf(sorted, count);
    }

    private static long[] linked(IndexView view, IndexRun run, long[] codes) {
        return runPages(view).labelsOf(view.schema().id(), run, codes);
    }

    private static void addPages(IndexView view, IndexRun run, long[] labels, PageList pages, LongStream.Builder all) {
        find(view, List.of(run), labels, pages);
        Arrays.stream(labels).forEach(all);
    }

    private static PageList labelled(IndexView view, long[] labels) {
        var pages = new PageList();
        find(view, view.runs(), labels, pages);
        return pages;
    }

    private static void find(IndexView view, List<IndexRun> runs, long[] labels, PageList pages) {
        if (labels.length == 1) {
            runPages(view).find(view.schema().id(), runs, labels[0], pages);
        } else if (labels.length > 1) {
            List<Value> values =
                    Arrays.stream(labels).<Value>mapToObj(Value.OfLong::new).toList();
            var listed = new Predicate.Within(Labels.LABEL, ValueSet.of(ValueOrder.INTEGERS, values));
            runPages(view).find(view.schema().id(), runs, listed, pages);
        }
    }

    private static TailRows inTail(IndexView view, long[] codes, int count) {
        TailWindow window = view.window();
        return window == null ? TailRows.NONE : window.find(view.column(), codes, count);
    }

    private static PageSearch search(IndexView view, PageList pages, long[] labels, TailRows tail, Predicate filter) {
        return new PageSearch(view, pages, labels, tail, Predicate.All.TRUE, List.of(), null).narrowed(filter);
    }

    private static RunPages runPages(IndexView view) {
        return view.caches().runPages();
    }

    private static @Nullable PageSearch unlessDamaged(IndexView view, Supplier<PageSearch> search) {
        try {
            return search.get();
        } catch (CorruptDataException | MissingFileException e) {
            askForRepair(view, e);
            return null;
        }
    }

    static void askForRepair(IndexView view, RuntimeException damage) {
        IndexDamage.of(damage)
                .map(object ->
                        IndexRequest.repair(view.schema().id(), view.column().id(), object))
                .ifPresent(view.caches().indexDemand()::insist);
    }
}
