package io.tidewater.scan.history;

import io.tidewater.scan.ScanRequest;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.history.HistoryGap;
import io.tidewater.table.history.TableHistory;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Lineage;
import java.util.List;

/**
 * Tells the reads that need no {@link SpannedScan}. They ask for the rows of one position or time, before any end that is not stored
 * yet, so they get the same rows if such ends stay null.
 */
final class SettledReads {
    private final List<HistoryGap> gaps;
    private long firstEnd = Long.MAX_VALUE;
    private long firstEndTime = Long.MAX_VALUE;

    private SettledReads(TableHistory history) {
        gaps = history.gaps();
        history.debts().stream().flatMap(debt -> debt.enders().stream()).forEach(step -> {
            firstEnd = Math.min(firstEnd, step.firstPosition().value());
            firstEndTime = Math.min(
                    firstEndTime,
                    step instanceof Segment segment
                            ? Lineage.of(segment).firstCommitMicros()
                            : step.lastCommit().timeMicros());
        });
    }

    /** @param present the last position that the read may show */
    static boolean include(ScanRequest request, TableHistory history, long present) {
        TopN topN = request.topN();
        // A batch that the read cuts has later rows too.
        if (history.debts().stream().anyMatch(debt -> debt.through().position() > present)
                || request.columnIds().stream().anyMatch(HistoryColumns::isOne)
                || (topN != null && HistoryColumns.isOne(topN.columnId()))) {
            return false;
        }
        var reads = new SettledReads(history);
        List<Filter> terms = Filter.conjuncts(request.filter()).stream()
                .filter(term -> Filter.testedColumns(term).anyMatch(HistoryColumns::isOne))
                .toList();
        return terms.stream().anyMatch(reads::boundsStart)
                && terms.stream().allMatch(term -> reads.boundsStart(term) || reads.boundsEnd(term));
    }

    private boolean boundsStart(Filter term) {
        return term instanceof Filter.Range(int id, Filter.Bound lower, Filter.Bound upper)
                && (id == HistoryColumns.FROM_POSITION.id() || id == HistoryColumns.FROM_TIME.id())
                && lower == null
                && upper != null
                && isSettled(ValueOrder.number(upper.value()) - (upper.inclusive() ? 0 : 1), id, gaps);
    }

    private boolean boundsEnd(Filter term) {
        return term instanceof Filter.Or(List<Filter> either)
                && either.stream().anyMatch(it -> it instanceof Filter.IsNull(int id) && isEnd(id))
                && either.stream().allMatch(it -> switch (it) {
                    case Filter.IsNull(int id) -> isEnd(id);
                    case Filter.Range(int id, Filter.Bound lower, Filter.Bound upper) ->
                        isEnd(id)
                                && upper == null
                                && lower != null
                                && isSettled(
                                        ValueOrder.number(lower.value()) - (lower.inclusive() ? 1 : 0),
                                        id,
                                        gaps.subList(1, gaps.size()));
                    default -> false;
                })
                && either.stream().anyMatch(Filter.Range.class::isInstance);
    }

    private static boolean isEnd(int columnId) {
        return columnId == HistoryColumns.TO_POSITION.id() || columnId == HistoryColumns.TO_TIME.id();
    }

    private boolean isSettled(long bound, int columnId, List<HistoryGap> avoided) {
        return (columnId == HistoryColumns.FROM_TIME.id() || columnId == HistoryColumns.TO_TIME.id())
                ? bound < firstEndTime
                        && bound >= 0
                        && avoided.stream()
                                .noneMatch(gap -> gap.first().earliest() <= bound
                                        && bound < gap.end().latest())
                : bound < firstEnd && bound >= 0 && avoided.stream().noneMatch(gap -> gap.contains(bound));
    }
}
