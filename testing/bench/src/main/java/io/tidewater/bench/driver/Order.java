package io.tidewater.bench.driver;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidewater.bench.dashboard.Analysts.Answer;
import io.tidewater.bench.dashboard.Analysts.Read;
import io.tidewater.bench.kestrel.RowClock;
import io.tidewater.bench.kestrel.Workload;
import io.tidewater.bench.portal.PortalOptions;
import io.tidewater.bench.portal.PortalQuery;
import io.tidewater.bench.portal.Visit;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What a run tells a driver, which answers each with {@link News}. Times are on the driver's clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(Order.Prepare.class),
    @JsonSubTypes.Type(Order.Connect.class),
    @JsonSubTypes.Type(Order.Begin.class),
    @JsonSubTypes.Type(Order.Progress.class),
    @JsonSubTypes.Type(Order.Stop.class)
})
sealed interface Order {
    record Prepare(
            long seed,
            int rate,
            long startRows,
            Set<Workload.Variant> variants,
            long patienceMillis,
            int samples,
            Optional<PortalOptions> portal)
            implements Order {}

    record Connect(int first, int end) implements Order {}

    record Begin(long start, RowClock clock) implements Order {}

    /** @param highestPosition of all reads that have finished, on any machine */
    record Progress(int booked, long highestPosition) implements Order {}

    record Stop() implements Order {}

    /** All that has happened since the last. Answers come at the stop, with each value as text. */
    record News(
            long now,
            List<Read> reads,
            List<String> violations,
            List<Answer> answers,
            List<PortalQuery> visits,
            List<Visit.Answer> portalAnswers) {}
}
