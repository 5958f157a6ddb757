package io.tidewater.scan.split;

import com.google.common.collect.Range;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.column.Verdict;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.FeedPage;
import java.util.List;

/** Picks the pages of a feed that a request needs. Of a page that is not read, only its positions and commit times are known. */
public final class PageChoice {
    private record Bounds(FeedPage page) implements Statistics {
        @Override
        public int rows() {
            return Math.clamp(page.rows(), 0, Integer.MAX_VALUE);
        }

        @Override
        public long recency() {
            return page.positions().upperEndpoint();
        }

        @Override
        public ColumnStats stats(Column column) {
            Range<Long> range = range(page, column.id());
            return new ColumnStats(
                    column.id(),
                    0,
                    0,
                    new Value.OfLong(range.lowerEndpoint()),
                    new Value.OfLong(range.upperEndpoint()));
        }
    }

    private PageChoice() {}

    public static List<FeedPage> of(List<FeedPage> pages, ScanRequest request, TableAt table) {
        Predicate filter = Predicate.of(request.filter(), table::column);
        TopN topN = request.topN();
        Range<Long> best = topN != null
                        && isBounded(topN.columnId())
                        && request.semiJoins().isEmpty()
                ? holdingBest(pages, filter, topN)
                : Range.all();
        return pages.stream()
                .filter(page -> verdict(filter, page) != Verdict.NONE)
                .filter(page -> topN == null || best.isConnected(range(page, topN.columnId())))
                .toList();
    }

    /** A range in which enough rows are certain to pass. */
    private static Range<Long> holdingBest(List<FeedPage> pages, Predicate filter, TopN topN) {
        Range<Long> values = topN.descending() ? Range.atLeast(Long.MAX_VALUE) : Range.atMost(Long.MIN_VALUE);
        long rows = 0;
        for (FeedPage page : topN.descending() ? pages.reversed() : pages) {
            if (verdict(filter, page) == Verdict.ALL) {
                values = values.span(range(page, topN.columnId()));
                rows += page.rows();
                if (rows >= topN.limit()) {
                    return values;
                }
            }
        }
        return Range.all();
    }

    private static Verdict verdict(Predicate filter, FeedPage page) {
        return switch (filter) {
            case Predicate.All(List<Predicate> terms) ->
                terms.stream().map(term -> verdict(term, page)).reduce(Verdict.ALL, Verdict::and);
            case Predicate.Any(List<Predicate> terms) ->
                terms.stream().map(term -> verdict(term, page)).reduce(Verdict.NONE, Verdict::or);
            case Predicate.OnColumn term ->
                isBounded(term.column().id()) ? term.verdict(new Bounds(page)) : Verdict.SOME;
        };
    }

    private static boolean isBounded(int columnId) {
        return columnId == ChangeColumns.POSITION.id() || columnId == ChangeColumns.COMMIT_TIME.id();
    }

    private static Range<Long> range(FeedPage page, int columnId) {
        return columnId == ChangeColumns.POSITION.id() ? page.positions() : page.commitMicros();
    }
}
