package io.tidewater.postgres.audit;

import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.Notice;
import io.tidewater.table.schema.Attributes;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/**
 * Has every table compared in full once in each period. The period's start is an attribute of the database, so it is
 * stored in one commit with the list of tables to compare, and a restart neither forgets nor repeats the work.
 */
final class AuditSchedule {
    private static final String TOPIC = "audit";
    private static final String PERIOD_START = "period_start";

    private final MirrorCatalog catalog;
    private final Duration period;

    /** Tables that are older than the attribute were stored by 0.5.0 or earlier, which could lose changes. */
    private final boolean beganWithTables;

    AuditSchedule(MirrorCatalog catalog, Duration period) {
        this.catalog = catalog;
        this.period = period;
        this.beganWithTables = !catalog.tables().isEmpty();
    }

    /** What it changes commits with the transaction. A clock that was set far back begins a period too. */
    void beforeCommit(Instant now) {
        Optional<Instant> start =
                catalog.database().get(TOPIC + "." + PERIOD_START).map(Instant::parse);
        if (start.isPresent() && Duration.between(start.get(), now).abs().compareTo(period) < 0) {
            return;
        }
        if (start.isPresent() || beganWithTables) {
            catalog.doubtAll();
        }
        catalog.learn(new Notice.Learned(TOPIC, Attributes.of(Map.of(PERIOD_START, now.toString()))));
    }
}
