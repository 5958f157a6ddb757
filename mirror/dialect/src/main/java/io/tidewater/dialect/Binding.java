package io.tidewater.dialect;

import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.TopN;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values that one run gives to a translation.
 *
 * @param parameters for the engine's {@code $1}, {@code $2} and so on: Boolean, Long, Double or String. The SQL casts
 *     each to its type.
 * @param scans by the index of their {@link ScanPlan}
 * @param evaluator knows what the parameters stand for, so that a function which acts is not called again
 */
public record Binding(List<@Nullable Object> parameters, List<ScanBounds> scans, Evaluator evaluator) {

    /**
     * The rows that a scan may leave out. Unless its table {@linkplain Catalog#appliesFilters applies filters}, the SQL checks
     * everything again. A scan may ignore {@code topN}, and may use it only together with {@code filter}.
     */
    public record ScanBounds(
            Filter filter, @Nullable TopN topN, @Nullable Listing listing) {
        public ScanBounds(Filter filter, @Nullable TopN topN) {
            this(filter, topN, null);
        }
    }

    /**
     * Says that the statement lists rows in a scan's order, though not each of those may yield one.
     *
     * @param rows the statement's limit. A result of so many is right, whatever later rows the scan has left out.
     */
    public record Listing(TopN order, long rows) {}
}
