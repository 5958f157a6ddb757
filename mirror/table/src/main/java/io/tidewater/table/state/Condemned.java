package io.tidewater.table.state;

import io.tidewater.log.LogSlot;
import java.time.Duration;
import java.util.List;

/**
 * What one version made useless. It may be deleted once {@code tables.retention} and its {@link #grace} have passed on the log's clock.
 *
 * @param metalogFloor no reader of this version or a later one needs the metalog below this slot
 * @param versionFloor the same for the version log
 */
public record Condemned(long clockMillis, List<String> objects, LogSlot metalogFloor, LogSlot versionFloor) {
    public Condemned {
        objects = List.copyOf(objects);
    }

    /** For how long after a version was replaced a read may still begin on it, and have its whole retention. */
    public static Duration grace(Duration retention) {
        return retention.dividedBy(2);
    }
}
